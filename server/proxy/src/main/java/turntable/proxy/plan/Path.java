package turntable.proxy.plan;

import static turntable.proxy.plan.Need.CLOCK;
import static turntable.proxy.plan.Need.HELD_ROWS;
import static turntable.proxy.plan.Need.OTHERS_LOCKS;
import static turntable.proxy.plan.Need.ROUTINES;
import static turntable.proxy.plan.Need.ROW_STEPS;
import static turntable.proxy.plan.Need.SAVED_ROWS;
import static turntable.proxy.plan.Need.SEARCH;
import static turntable.proxy.plan.Need.SESSION;
import static turntable.proxy.plan.Need.SESSION_VALUES;
import static turntable.proxy.plan.Need.SOURCES;
import static turntable.proxy.plan.Need.SUPPLIED_ROWS;
import static turntable.proxy.plan.Need.TABLES;
import static turntable.proxy.plan.Need.VOLATILE_CALLS;
import static turntable.proxy.plan.Need.WRITER;

import java.util.EnumSet;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The general ways to run a plan, cheapest first. Each lists the needs that it meets beyond those
 * of the path that it builds on.
 */
public enum Path {
  /** One request to one engine. */
  ENGINE_READ(null, TABLES, SOURCES, SAVED_ROWS, SESSION_VALUES, CLOCK, VOLATILE_CALLS),
  /** The proxy's own kernel runs it, and its functions, on any rows that engines send. */
  PROXY_READ(ENGINE_READ, SESSION, ROUTINES),
  /** Its table's writer runs it whole. */
  WRITE(ENGINE_READ, WRITER, SEARCH, HELD_ROWS, OTHERS_LOCKS, SUPPLIED_ROWS, SESSION),
  /** The proxy computes its rows, between its functions and triggers, and the writer takes them. */
  CALLING_WRITE(WRITE, ROUTINES),
  /** An engine finds its rows, and the proxy has them locked one after another. */
  LOCKING_READ(CALLING_WRITE, ROW_STEPS),
  /** Each of its writes and locks takes a path of its own, in turn. */
  STEPS(LOCKING_READ, Need.STEPS);

  @SuppressWarnings("ImmutableEnumChecker") // It is never changed.
  private final Set<Need> met = EnumSet.noneOf(Need.class);

  Path(@Nullable Path base, Need... more) {
    if (base != null) {
      met.addAll(base.met);
    }
    met.addAll(List.of(more));
  }

  static Path cheapestFor(Set<Need> needs) {
    for (Path path : values()) {
      if (path.met.containsAll(needs)) {
        return path;
      }
    }
    throw new IllegalStateException("no path meets " + needs);
  }

  String label() {
    return name().toLowerCase(Locale.ROOT).replace('_', ' ');
  }
}
