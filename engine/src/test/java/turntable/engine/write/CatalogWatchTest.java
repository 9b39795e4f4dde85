package turntable.engine.write;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.locks.LockSupport;
import org.junit.jupiter.api.Test;
import turntable.catalog.LocalCatalog;
import turntable.net.Deadline;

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
    Deadline deadline = Deadline.after(Duration.ofMinutes(1));
    while (!watch.blamesCatalog(LONG_WAIT)) {
      assertThat(deadline.passed()).isFalse();
      LockSupport.parkNanos(1_000_000);
    }
    assertThat(watch.blamesCatalog(SHORT_WAIT)).isFalse();
  }
}
