package turntable.sql.memory;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import turntable.net.EagerThreads;
import turntable.sql.SqlException;
import turntable.sql.SqlState;

/** Waiting in slices, as both ends do to notice cancels and silent nodes. */
public final class Futures {
  private Futures() {}

  /** Waits at most this long, and says whether the future is done, well or badly. */
  public static boolean awaitFor(CompletableFuture<?> future, long nanos) {
    try {
      future.get(nanos, TimeUnit.NANOSECONDS);
      return true;
    } catch (ExecutionException _) {
      return true;
    } catch (TimeoutException _) {
      return false;
    } catch (InterruptedException _) {
      throw interrupted();
    }
  }

  /** As {@link #awaitFor}, but far cheaper if it runs out. The caller must hold no lock. */
  public static boolean awaitSlice(CompletableFuture<?> future, long nanos) {
    if (future.isDone()) {
      return true;
    }
    CompletableFuture<?> either = EagerThreads.orAfter(future, nanos);
    if (either == null) {
      return awaitFor(future, nanos);
    }
    either.handle((_, _) -> true).join();
    return future.isDone();
  }

  /** Threads are interrupted only when their node stops. */
  public static SqlException interrupted() {
    return new SqlException(
        SqlState.ADMIN_SHUTDOWN, "terminating connection due to administrator command");
  }
}
