package turntable.proxy.dispatch.retry;

import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The one loop that starts work again after an attempt that had no effect. */
public final class Reruns {
  /** Other sessions would have to overtake one statement this often. */
  public static final int MAX_ATTEMPTS = 20;

  private Reruns() {}

  /** {@code recover} prepares for the next attempt, or throws if none may follow this cause. */
  public static <T extends @Nullable Object> T repeat(
      Supplier<Attempt<T>> attempt, Consumer<RerunException> recover) {
    for (int lost = 0; ; ) {
      try {
        if (attempt.get() instanceof Attempt.Done<T> done) {
          return done.result();
        }
      } catch (RerunException cause) {
        recover.accept(cause);
        // Any number of others may be ahead in a queue, so only the deadline limits those.
        boolean queued = cause.movedUpInQueue() || cause instanceof RerunException.RowsTaken;
        if (!queued && ++lost == MAX_ATTEMPTS) {
          throw cause;
        }
      }
    }
  }

  /** Repeats work that has nothing to undo, until no change of a definition overtakes it. */
  public static <T extends @Nullable Object> T untilCurrent(Supplier<T> work) {
    return Reruns.<T>repeat(() -> new Attempt.Done<T>(work.get()), Reruns::requireStalePlan);
  }

  public static void runUntilCurrent(Runnable work) {
    untilCurrent(() -> {
      work.run();
      return true;
    });
  }

  public static void requireStalePlan(RerunException cause) {
    if (!(cause instanceof StalePlanException)) {
      throw cause;
    }
  }
}
