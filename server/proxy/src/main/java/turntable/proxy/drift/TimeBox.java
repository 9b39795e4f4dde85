package turntable.proxy.drift;

import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import turntable.engineapi.Terms;
import turntable.proxy.dispatch.retry.Cancellation;
import turntable.sql.SqlException;
import turntable.sql.SqlState;

/**
 * Cancels a repeat of a statement, for which no client waits. It may be endless where the client's
 * run was short, since it has other draws and none of the transaction's changes.
 */
final class TimeBox implements AutoCloseable {
  private final Cancellation cancellation;
  private final CompletableFuture<Boolean> overdue = new CompletableFuture<>();

  TimeBox(Duration limit) {
    this(limit, Terms.NEVER_BATCH);
  }

  TimeBox(Duration limit, long batchRows) {
    cancellation = new Cancellation(Terms.NONE.withBatchRows(batchRows));
    var _ =
        overdue
            .completeOnTimeout(true, limit.toMillis(), TimeUnit.MILLISECONDS)
            .thenAccept(late -> {
              if (late) {
                cancellation.cancel(
                    new SqlException(SqlState.QUERY_CANCELED, "the repeat took too long"));
              }
            });
  }

  Cancellation cancellation() {
    return cancellation;
  }

  @Override
  public void close() {
    overdue.complete(false);
  }
}
