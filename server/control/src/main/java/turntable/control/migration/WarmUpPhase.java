package turntable.control.migration;

import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import turntable.controlapi.ControlProtocol;
import turntable.controlapi.TrafficWindow;
import turntable.net.Deadline;

/**
 * Has the proxies rehearse on an idle engine B before tables move to it, and while the first do. A
 * way back to A is wanted in a hurry, and has none.
 */
public final class WarmUpPhase {
  /** About what the compiler needs before it optimises a statement's path. */
  private static final long ENOUGH_STATEMENTS_PER_NODE = 40_000;

  /** The more nodes share the statements, the longer each takes to see enough of them. */
  private static final Duration TIME_PER_NODE = Duration.ofMillis(500);

  private static final Duration LEAST_LEAD = Duration.ofSeconds(15);
  private static final Duration MOST_LEAD = Duration.ofSeconds(60);

  /** The first waves give B too few statements of its own. */
  private static final Duration INTO_THE_WAVES = Duration.ofSeconds(10);

  /** Traffic that is this light warms nothing, and an engine with more is warm already. */
  private static final long FEW_STATEMENTS = 100L * ControlProtocol.TRAFFIC_WINDOW_SECONDS;

  /** A small move is over before a rehearsal would be. */
  private static final int FEW_TABLES = 1_000;

  private static final Duration STEP = Duration.ofMillis(250);

  private final TrafficWindow traffic;
  private final AtomicLong rehearsed = new AtomicLong();
  private volatile long enough;
  private volatile Deadline end = Deadline.after(Duration.ZERO);

  public WarmUpPhase(TrafficWindow traffic) {
    this.traffic = traffic;
  }

  /** Takes a proxy's count, and tells it whether to rehearse. */
  public boolean report(long statements) {
    return rehearsed.addAndGet(statements) < enough && !end.passed();
  }

  /** Returns once the first wave may go, with how many statements were tried by then. */
  long rehearse(int tables, int nodes, Preloading preloading, Consumer<Duration> announce) {
    ControlProtocol.Traffic now = traffic.recent();
    if (tables < FEW_TABLES
        || now.a().statements() < FEW_STATEMENTS
        || now.b().statements() >= FEW_STATEMENTS) {
      return 0;
    }
    Duration lead =
        Collections.min(
            List.of(
                MOST_LEAD,
                Collections.max(List.of(LEAST_LEAD, TIME_PER_NODE.multipliedBy(nodes)))));
    announce.accept(lead);
    rehearsed.set(0);
    enough = ENOUGH_STATEMENTS_PER_NODE * nodes;
    end = Deadline.after(lead.plus(INTO_THE_WAVES));
    for (Deadline first = Deadline.after(lead); rehearsed.get() < enough && !first.passed(); ) {
      preloading.loadAheadFor(STEP);
    }
    return rehearsed.get();
  }
}
