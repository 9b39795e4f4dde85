package turntable.table;

import static org.assertj.core.api.Assertions.assertThat;
import static turntable.table.Fixture.TABLE;

import java.util.List;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Gatherers;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import turntable.blob.BlobException;
import turntable.blob.MemoryStore;
import turntable.catalog.api.TableLog;
import turntable.sql.memory.MemoryAccount;
import turntable.sql.type.SqlType;
import turntable.table.upkeep.FlushMemory;

/** What an outage of the blob nodes leaves behind. */
final class LongTailTest {
  private final Fixture fixture =
      new Fixture(Fixture.table(List.of(1), SqlType.INT8, SqlType.TEXT));
  private final StoredTables node = fixture.node();

  @AfterEach
  void close() {
    fixture.close();
  }

  private void putMegabytes(long first, long last) {
    for (long key = first; key <= last; key++) {
      fixture.commit(
          node,
          new Change.Rows(
              List.of(new Row(key, key, false, new Object[] {key, "x".repeat(1 << 20)}))));
    }
  }

  private List<Object> keysAt(long version) {
    return keysOf(fixture.node().at(TABLE, version, fixture.now().position(), fixture.definition));
  }

  private static List<Object> keysOf(Snapshot snapshot) {
    return Fixture.scan(snapshot, 1).stream().map(List::getFirst).toList();
  }

  @Test
  void itIsFlushedInPartsAndKeepsEveryVersion() {
    putMegabytes(1, 2);
    fixture.commit(node, new Change.Truncate());
    putMegabytes(4, 13);
    node.upkeep(TABLE, true);
    assertThat(fixture.checkpoint().version()).isEqualTo(13);
    assertThat(fixture.files()).filteredOn(name -> name.endsWith(".history")).hasSize(4);
    for (long version = 0; version <= 13; version++) {
      assertThat(keysAt(version))
          .isEqualTo(LongStream.rangeClosed(version < 3 ? 1 : 4, version).boxed().toList());
    }
  }

  @Test
  void largeFlushesTakeTurnsAndAreCounted() {
    putMegabytes(1, 2);
    TableLog log = fixture.catalog.tableLog(TABLE, 0, 0, Fixture.soon()).join().orElseThrow();
    MemoryAccount account = new MemoryAccount(64 << 20);
    FlushMemory memory = new FlushMemory(account);
    AtomicInteger running = new AtomicInteger();
    assertThat(
            LongStream.range(0, 8)
                .boxed()
                .gather(
                    Gatherers.mapConcurrent(
                        8,
                        _ ->
                            memory.admit(
                                log,
                                () -> {
                                  int together = running.incrementAndGet();
                                  assertThat(account.used()).isGreaterThan(log.tailBytes());
                                  LockSupport.parkNanos(5_000_000);
                                  running.decrementAndGet();
                                  return together;
                                }))))
        .containsOnly(1);
    assertThat(account.used()).isZero();
  }

  @Test
  @Timeout(60)
  void theWriterFlushesOnceTheStoreIsBackThoughNoCommitAsks() throws InterruptedException {
    CountDownLatch refused = new CountDownLatch(1);
    MemoryStore store =
        new MemoryStore() {
          @Override
          public void put(String name, byte[] contents) {
            if (refused.getCount() > 0) {
              refused.countDown();
              throw new BlobException(BlobException.Reason.UNAVAILABLE, "too few nodes");
            }
            super.put(name, contents);
          }
        };
    try (StoredTables writer =
        new StoredTables(
            fixture.catalog, store, new StoredTables.Settings(1 << 20, 128, 1 << 20, 1))) {
      fixture.latest(writer);
      fixture.commit(
          writer, new Change.Rows(List.of(new Row(1, 1, false, new Object[] {1L, "x"}))));
      refused.await();
      while (fixture.checkpoint().version() == 0) {
        Thread.sleep(10);
      }
      assertThat(keysOf(fixture.latest(writer))).containsExactly(1L);
    }
  }
}
