package turntable.table;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.Collections;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import turntable.blob.BlobException;
import turntable.blob.MemoryStore;
import turntable.sql.type.SqlType;
import turntable.table.upkeep.TableCleanUp;
import turntable.table.upkeep.TailFlusher;

class TailFlusherTest {
  private final Fixture fixture =
      new Fixture(Fixture.table(List.of(1), SqlType.INT8, SqlType.TEXT));
  private final StoredTables node = fixture.node();

  @AfterEach
  void stop() {
    fixture.close();
  }

  private void insert(long key, long bytes) {
    fixture.commit(
        node,
        new Change.Rows(
            List.of(new Row(key, key, false, new Object[] {key, "x".repeat((int) bytes)}))));
  }

  @Test
  void flushesALongTailOrWhenAllTogetherAreTooLong() {
    try (TailFlusher relaxed =
            new TailFlusher(fixture.catalog, fixture.blobs, TailFlusher.DEFAULT_TOTAL_BYTES);
        TailFlusher pressed = new TailFlusher(fixture.catalog, fixture.blobs, 100)) {
      insert(1, 200);
      assertThat(relaxed.flushLargest()).isZero();
      assertThat(pressed.flushLargest()).isEqualTo(1);
      insert(2, TailFlusher.TABLE_BYTES);
      assertThat(relaxed.flushLargest()).isEqualTo(1);
      assertThat(fixture.catalog.totals().tailBytes()).isZero();
      assertThat(Fixture.scan(fixture.latest(fixture.node()), 1)).hasSize(2);
    }
  }

  @Test
  void flushesAShorterTailOnceItsTableIsRedefined() {
    try (TailFlusher flusher =
        new TailFlusher(fixture.catalog, fixture.blobs, TailFlusher.DEFAULT_TOTAL_BYTES)) {
      fixture.catalog.raiseVersion(fixture.catalog.version(), Fixture.soon()).join();
      insert(1, TailFlusher.TABLE_BYTES / 2);
      long before = fixture.now().position();
      assertThat(flusher.flushLargest()).isZero();
      assertThat(flusher.flushLargest()).isZero();
      for (int i = 0; i < 200; i++) {
        fixture.redefine(fixture.definition);
        flusher.flushLargest();
      }
      assertThat(Fixture.scan(node.asItWas(Fixture.TABLE, before, fixture.definition), 1))
          .hasSize(1);
    }
  }

  @Test
  void goesOnAfterOneFileCannotBeStoredButFailsIfNoneCan() {
    AtomicInteger refusals = new AtomicInteger(Integer.MAX_VALUE);
    MemoryStore store =
        new MemoryStore() {
          @Override
          public void put(String name, byte[] contents) {
            if (refusals.getAndDecrement() > 0) {
              throw new BlobException(
                  BlobException.Reason.UNAVAILABLE, "too few blob nodes answered");
            }
            super.put(name, contents);
          }
        };
    insert(1, 200);
    List<Long> tables = Collections.nCopies(20, Fixture.TABLE);
    try (TailFlusher flusher = new TailFlusher(fixture.catalog, store, 100)) {
      assertThatThrownBy(() -> flusher.flush(tables)).isInstanceOf(BlobException.class);
      refusals.set(1);
      assertThat(flusher.flush(tables)).isPositive();
    }
    assertThat(fixture.catalog.totals().tailBytes()).isZero();
  }

  @Test
  void flushesWhileTheTablesOlderFilesAreOutOfReach() {
    MemoryStore unreadable =
        new MemoryStore() {
          @Override
          public void put(String name, byte[] contents) {
            fixture.blobs.put(name, contents);
          }

          @Override
          public byte[] get(String name, int[] offsets, int[] lengths) {
            return getWhole(name);
          }

          @Override
          public byte[] getWhole(String name) {
            throw new BlobException(
                BlobException.Reason.UNAVAILABLE, "too few blob nodes answered");
          }
        };
    for (int key = 1; key <= 3; key++) {
      insert(key, 200);
      try (TailFlusher flusher = new TailFlusher(fixture.catalog, unreadable, 100)) {
        assertThat(flusher.flushLargest()).isEqualTo(1);
      }
    }
    assertThat(fixture.catalog.totals().tailBytes()).isZero();
    assertThat(Fixture.scan(fixture.latest(fixture.node()), 1)).hasSize(3);
  }

  @Test
  void leavesTheWorkToTheWriter() {
    MemoryStore unused = new MemoryStore();
    insert(1, 200);
    try (TailFlusher flusher =
        new TailFlusher(
            fixture.catalog,
            unused,
            100,
            (table, position) -> {
              node.flush(table.id(), position);
              return true;
            })) {
      assertThat(flusher.flushLargest()).isEqualTo(1);
    }
    assertThat(unused.list("", 1)).isEmpty();
    assertThat(fixture.catalog.totals().tailBytes()).isZero();
    assertThat(Fixture.scan(fixture.latest(fixture.node()), 1)).hasSize(1);
  }

  @Test
  void aQuietTableGivesBackWhatItTruncated() {
    fixture.commit(
        node,
        fixture.write(
            node, LongStream.range(0, 1000).mapToObj(key -> new Object[] {key, "x", key, key})));
    fixture.commit(node, new Change.Truncate());
    TableCleanUp cleanUp = new TableCleanUp(fixture.catalog, fixture.blobs);
    try (TailFlusher flusher =
        new TailFlusher(fixture.catalog, fixture.blobs, TailFlusher.DEFAULT_TOTAL_BYTES)) {
      assertThat(flusher.flush(cleanUp.sweep(fixture.now().position()).untidy())).isEqualTo(1);
    }
    assertThat(cleanUp.sweep(fixture.now().position()).untidy()).isEmpty();
    assertThat(fixture.files()).noneMatch(name -> name.endsWith("parquet"));
  }
}
