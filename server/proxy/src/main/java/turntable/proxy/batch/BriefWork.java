package turntable.proxy.batch;

import java.time.Duration;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import turntable.net.Deadline;
import turntable.sql.memory.WorkMemory;

/**
 * Bounds what a network thread does with a client's values. Whatever could be cancelled on a
 * session's own thread is ended here after one slice of time, and left to that thread.
 */
final class BriefWork {
  /** As long as a session's own thread computes before it gives way. */
  private static final Duration SLICE = Duration.ofMillis(2);

  /** Far more than the values in a batch's short messages, unless they are computed. */
  private static final long MAX_BYTES = 1 << 20;

  private final WorkMemory memory = WorkMemory.confinedTo(MAX_BYTES);

  /** Null until the first pause, which most requests never come to. */
  private @Nullable Deadline end;

  BriefWork() {
    memory.pauseBy(this::pause);
  }

  /** The work must have no effect, since it may be ended anywhere. */
  <T> T compute(Supplier<T> work) {
    end = null;
    try {
      return memory.computing(work);
    } finally {
      memory.finish();
    }
  }

  private void pause() {
    if (end == null) {
      end = Deadline.after(SLICE);
    } else if (end.passed()) {
      throw new MissedException(Miss.SIZE);
    }
  }
}
