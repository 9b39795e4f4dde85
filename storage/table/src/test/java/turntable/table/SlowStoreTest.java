package turntable.table;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import turntable.blob.MemoryStore;
import turntable.kernel.vector.Batches;
import turntable.sql.type.SqlType;

final class SlowStoreTest {
  private static final int ROWS = 800_000;

  @Test
  void aLongScanFetchesOnlyItsColumns() {
    try (Fixture fixture = new Fixture(Fixture.table(List.of(1), SqlType.INT8, SqlType.INT8))) {
      Random random = new Random(1);
      StoredTables writer = fixture.node();
      fixture.commit(
          writer,
          fixture.write(
              writer,
              LongStream.range(0, ROWS)
                  .mapToObj(key -> new Object[] {key, random.nextLong(), key, 1L})));
      AtomicLong fetched = new AtomicLong();
      MemoryStore slow =
          new MemoryStore() {
            @Override
            public byte[] get(String name, int[] offsets, int[] lengths) {
              fetched.addAndGet(Arrays.stream(lengths).sum());
              return CompletableFuture.supplyAsync(
                      () -> fixture.blobs.get(name, offsets, lengths),
                      CompletableFuture.delayedExecutor(30, TimeUnit.MILLISECONDS))
                  .join();
            }
          };
      try (StoredTables reader =
          new StoredTables(fixture.catalog, slow, StoredTables.Settings.defaults(64 << 20))) {
        List<Object[]> rows =
            Batches.rows(fixture.latest(reader).scan(new int[] {0}, List.of(), 1).getFirst());

        assertThat(rows.stream().mapToLong(row -> (Long) row[0]).toArray())
            .isEqualTo(LongStream.range(0, ROWS).toArray());
        assertThat(fetched.get()).isLessThan(fixture.bytesPut.get() / 2);
      }
    }
  }
}
