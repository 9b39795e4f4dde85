package turntable.control;

import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import turntable.controlapi.ControlProtocol;
import turntable.net.Deadline;

/**
 * Has the proxies rehearse on an idle engine B before tables move to it. A way back to A is wanted
 * in a hurry, and has none.
 */
final class WarmUpPhase {
  /** About what the compiler needs before it optimises a statement's path. */
  private static final long ENOUGH_STATEMENTS_PER_NODE = 40_000;

  /** The more nodes share the statements, the longer each takes to see enough of them. */
  private static final Duration TIME_PER_NODE = Duration.ofMillis(500);

  private static final Duration LEAST_MAX_TIME = Duration.ofSeconds(30);
  private static final Duration MAX_TIME = Duration.ofSeconds(60);

  /** Traffic that is this light warms nothing, and an engine with more is warm already. */
  private static final long FEW_STATEMENTS = 100L * ControlProtocol.TRAFFIC_WINDOW_SECONDS;

  /** A small move is over before a rehearsal would be. */
  private static final int FEW_TABLES = 1_000;

  private static final int TABLES_PER_NODE_AT_ONCE = 100;
  private static final long POLL_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

  private final TrafficWindow traffic;
  private final AtomicLong rehearsed = new AtomicLong();
  private volatile boolean rehearsing;

  WarmUpPhase(TrafficWindow traffic) {
    this.traffic = traffic;
  }

  /** Takes a proxy's count, and tells it whether to rehearse. */
  boolean report(long statements) {
    rehearsed.addAndGet(statements);
    return rehearsing;
  }

  /**
   * Has B load the tables meanwhile, since its pauses hurt no one yet. Returns how many statements
   * were tried.
   */
  long rehearse(List<Long> tables, int nodes, Consumer<List<Long>> load) {
    ControlProtocol.Traffic now = traffic.recent();

    if (tables.size() < FEW_TABLES
        || now.a().statements() < FEW_STATEMENTS
        || now.b().statements() >= FEW_STATEMENTS) {
      return 0;
    }
    rehearsed.set(0);
    rehearsing = true;
    Deadline loaded = Deadline.after(MAX_TIME);
    Duration allowed = Collections.max(List.of(LEAST_MAX_TIME, TIME_PER_NODE.multipliedBy(nodes)));
    Deadline end = Deadline.after(allowed).atMost(MAX_TIME);
    try {
      int step = TABLES_PER_NODE_AT_ONCE * nodes;
      for (int from = 0; from < tables.size() && !loaded.passed(); from += step) {
        long began = System.nanoTime();
        load.accept(tables.subList(from, Math.min(tables.size(), from + step)));
        // At full speed the loading slows the clients' statements, which share the catalog and the
        // blob nodes.
        LockSupport.parkNanos(System.nanoTime() - began);
      }
      while (rehearsed.get() < ENOUGH_STATEMENTS_PER_NODE * nodes && !end.passed()) {
        LockSupport.parkNanos(POLL_NANOS);
      }
    } finally {
      rehearsing = false;
    }
    return rehearsed.get();
  }
}
