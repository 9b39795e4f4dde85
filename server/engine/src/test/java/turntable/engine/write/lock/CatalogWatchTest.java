package turntable.engine.write.lock;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.locks.LockSupport;
import org.junit.jupiter.api.Test;
import turntable.catalog.LocalCatalog;
import turntable.catalog.api.ReadPoint;
import turntable.net.Deadline;
import turntable.net.RpcException;

class CatalogWatchTest {
  private static final long SHORT_WAIT = Duration.ofMillis(100).toNanos();
  private static final long LONG_WAIT = Duration.ofSeconds(3).toNanos();

  @Test
  void aHealthyCatalogIsNotBlamed() {
    CatalogWatch watch = new CatalogWatch(new LocalCatalog());
    assertThat(List.of(watch.blamesCatalog(LONG_WAIT), watch.blamesCatalog(LONG_WAIT)))
        .containsOnly(false);
  }

  @Test
  void stalledCommitsEndLongWaitsOnly() {
    CatalogWatch watch =
        new CatalogWatch(
            new LocalCatalog() {
              @Override
              public CompletableFuture<Long> reserve(long counter, long count, Deadline deadline) {
                return new CompletableFuture<>();
              }
            });
    awaitBlame(watch, LONG_WAIT, true);
    assertThat(watch.blamesCatalog(SHORT_WAIT)).isFalse();
  }

  @Test
  void aCatalogThatGivesNoReadPointEndsEvenShortWaitsUntilItIsBack() {
    AtomicBoolean down = new AtomicBoolean(true);
    CatalogWatch watch =
        new CatalogWatch(
            new LocalCatalog() {
              @Override
              public CompletableFuture<ReadPoint> readPoint(long[] tableIds, Deadline deadline) {
                return down.get()
                    ? CompletableFuture.failedFuture(
                        new RpcException(RpcException.Reason.TIMED_OUT, "no majority"))
                    : super.readPoint(tableIds, deadline);
              }
            });
    awaitBlame(watch, SHORT_WAIT, true);
    down.set(false);
    awaitBlame(watch, LONG_WAIT, false);
  }

  private static void awaitBlame(CatalogWatch watch, long waited, boolean blamed) {
    Deadline deadline = Deadline.after(Duration.ofMinutes(1));
    while (watch.blamesCatalog(waited) != blamed) {
      assertThat(deadline.passed()).isFalse();
      LockSupport.parkNanos(1_000_000);
    }
  }
}
