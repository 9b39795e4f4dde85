package turntable.control.migration;

import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import turntable.controlapi.ControlProtocol;
import turntable.controlapi.Pace;
import turntable.controlapi.TrafficWindow;
import turntable.net.Deadline;

/**
 * Has the proxies rehearse on an idle engine B before tables move to it, and while they do. A way
 * back to A is wanted in a hurry, and has none.
 */
public final class WarmUpPhase {
  /** About what the compiler needs before it optimises a statement's path. */
  private static final long ENOUGH_STATEMENTS_PER_NODE = 40_000;

  /** The more nodes share the statements, the longer each takes to see enough of them. */
  private static final Duration TIME_PER_NODE = Duration.ofMillis(500);

  private static final Duration LEAST_LEAD = Duration.ofSeconds(20);
  private static final Duration MOST_LEAD = Duration.ofSeconds(60);

  /** Traffic that is this light warms nothing, and an engine with more is warm already. */
  private static final long FEW_STATEMENTS = 100L * ControlProtocol.TRAFFIC_WINDOW_SECONDS;

  /** A small move is over before a rehearsal would be. */
  private static final int FEW_TABLES = 1_000;

  private static final Duration STEP = Duration.ofMillis(250);

  private final TrafficWindow traffic;
  private final AtomicLong rehearsed = new AtomicLong();

  /** Null unless a move that has rehearsed is under way. */
  private volatile @Nullable Pace pacing;

  public WarmUpPhase(TrafficWindow traffic) {
    this.traffic = traffic;
  }

  /** Takes a proxy's count, and tells it whether to rehearse. */
  public boolean report(long statements) {
    rehearsed.addAndGet(statements);
    Pace pace = pacing;
    return pace != null && pace.wasCalm();
  }

  void end() {
    pacing = null;
  }

  boolean isNeededFor(int tables) {
    ControlProtocol.Traffic now = traffic.recent();
    return tables >= FEW_TABLES
        && now.a().statements() >= FEW_STATEMENTS
        && now.b().statements() < FEW_STATEMENTS;
  }

  /** Returns once the first wave may go, with how many statements were tried by then. */
  long rehearse(
      int nodes,
      Pace pace,
      Preloading preloading,
      Consumer<Duration> announce,
      BooleanSupplier isWanted) {
    Duration lead =
        Collections.min(
            List.of(
                MOST_LEAD,
                Collections.max(List.of(LEAST_LEAD, TIME_PER_NODE.multipliedBy(nodes)))));
    // The time for which it gives way to clients does not count, up to as much again.
    Duration longest = lead.multipliedBy(2);
    announce.accept(longest);
    rehearsed.set(0);
    pacing = pace;
    Deadline end = Deadline.after(longest);
    for (long steps = lead.dividedBy(STEP);
        steps > 0
            && rehearsed.get() < ENOUGH_STATEMENTS_PER_NODE * nodes
            && !end.passed()
            && isWanted.getAsBoolean();
        steps--) {
      pace.awaitCalm();
      preloading.loadAheadFor(STEP);
    }
    return rehearsed.get();
  }
}
