package turntable.catalog.server;

import java.time.Duration;
import java.util.List;
import turntable.catalog.host.Scheduler;
import turntable.catalog.protocol.Request;
import turntable.catalog.raft.Replica;
import turntable.catalog.state.Command;
import turntable.catalog.state.Limits;
import turntable.net.Deadline;

/**
 * Has ids and keys remembered for longer once commits come so fast that an id would not outlast a
 * statement.
 */
final class MemoryWatch {
  private static final Duration PERIOD = Duration.ofSeconds(10);

  /** The longer memory takes about half a gigabyte more. */
  private static final long LEAST_HEAP_BYTES = 3L << 30;

  private final Replica replica;
  private final Scheduler scheduler;

  private Deadline next;
  private long lastPosition = Long.MAX_VALUE;

  MemoryWatch(Replica replica, Scheduler scheduler) {
    this.replica = replica;
    this.scheduler = scheduler;

    next = scheduler.after(PERIOD);
  }

  void tick() {
    if (!scheduler.passed(next)) {
      return;
    }
    next = scheduler.after(PERIOD);
    long position = replica.state().position();
    if (position - lastPosition > Limits.DEFAULT.idPositions()
        && !replica.state().hasLongMemory()
        && Runtime.getRuntime().maxMemory() >= LEAST_HEAP_BYTES) {
      Request.Commands batch = new Request.Commands(List.of(new Command.LengthenMemory()));
      replica
          .servingTerm()
          .ifPresent(term -> {
            var _ = replica.submit(term, batch, false);
          });
    }
    lastPosition = position;
  }
}
