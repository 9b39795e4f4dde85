package turntable.sql.memory;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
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

  /** Threads are interrupted only when their node stops. */
  public static SqlException interrupted() {
    return new SqlException(
        SqlState.ADMIN_SHUTDOWN, "terminating connection due to administrator command");
  }
}
