package turntable.control.storage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.time.Duration;
import java.time.Instant;
import java.time.InstantSource;
import org.junit.jupiter.api.Test;
import turntable.blob.MemoryStore;
import turntable.catalog.LocalCatalog;
import turntable.control.backup.BackupDuty;
import turntable.controlapi.Retention;
import turntable.net.Deadline;
import turntable.net.Network;
import turntable.table.upkeep.BackupHold;

class StorageChoresTest {
  @Test
  void cleanUpFollowsTheStoredRetention() {
    LocalCatalog catalog = new LocalCatalog();
    MemoryStore store = new MemoryStore();
    store.put("tables/0000000000000009/0000000000000000-0000000000000001.parquet", new byte[1]);
    store.put("unrelated", new byte[1]);
    assertThat(Retention.of(catalog).duration()).isEqualTo(Duration.ofHours(1));
    assertThatThrownBy(() -> new Retention(0)).isInstanceOf(IllegalArgumentException.class);
    assertThat(new Retention(5).save(catalog)).isTrue();
    assertThat(new Retention(120).save(catalog)).isTrue();
    try (Network network = Network.client(new byte[32]);
        StorageChores chores = new StorageChores(network, catalog, store, BackupDuty.NONE)) {
      Instant start = Instant.parse("2030-01-01T00:00:00Z");
      // A table that is gone waits one retention to be noticed, one sweep to be sampled, and
      // another retention.
      for (int hours = 0; hours <= 5; hours++) {
        assertThat(store.list("", 10)).hasSize(2);
        chores.cleanUp(InstantSource.fixed(start.plus(Duration.ofHours(hours))));
      }

      assertThat(store.list("", 10)).containsExactly("unrelated");
    }
  }

  @Test
  void aBackupHoldsCleanUpBackUntilItFallsSilent() {
    LocalCatalog catalog = new LocalCatalog();
    try (Network network = Network.client(new byte[32]);
        StorageChores chores =
            new StorageChores(network, catalog, new MemoryStore(), BackupDuty.NONE)) {
      Instant start = Instant.parse("2030-01-01T00:00:00Z");
      chores.cleanUp(InstantSource.fixed(start));
      Instant due = start.plus(Duration.ofHours(2));
      new BackupHold(catalog).close();

      chores.cleanUp(InstantSource.fixed(due));
      chores.cleanUp(InstantSource.fixed(due.plusSeconds(30)));
      assertThat(horizonOf(catalog)).isZero();

      chores.cleanUp(InstantSource.fixed(due.plusSeconds(90)));
      assertThat(horizonOf(catalog)).isPositive();
    }
  }

  private static long horizonOf(LocalCatalog catalog) {
    return catalog.advanceHorizon(0, Deadline.after(Duration.ofSeconds(5))).join();
  }
}
