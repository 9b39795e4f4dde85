package turntable.table;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import turntable.kernel.Restriction;
import turntable.parquet.Bounds;
import turntable.sql.type.SqlType;
import turntable.table.cache.FileStore;
import turntable.table.cache.SharedCache;
import turntable.table.format.FileName;
import turntable.table.format.Schema;
import turntable.table.format.Segment;
import turntable.table.format.StoredBounds;
import turntable.table.format.Values;
import turntable.table.layer.Run;
import turntable.table.read.KeyRange;
import turntable.table.read.Projection;
import turntable.table.read.Pruner;
import turntable.table.write.RunWriter;

/** Planning over the metadata of 200,000 files. The files themselves do not exist. */
class PlanningTest {
  static final int FILES = 200_000;
  static final long FILE_KEYS = 1000;
  static final Schema SCHEMA =
      new Schema(Fixture.table(List.of(1), SqlType.INT8, SqlType.TIMESTAMP, SqlType.INT8));

  /** The second column rises with the key; the third is scattered. */
  static Run describeFiles(FileStore store) {
    RunWriter writer = new RunWriter(store, 1, 1, Projection.all(SCHEMA));
    for (long i = 0; i < FILES; i++) {
      ByteBuf bounds = Unpooled.buffer();
      StoredBounds.write(new Bounds(i * 10, i * 10 + 9), 2, bounds);
      StoredBounds.write(new Bounds(i * 7919 % FILES, i * 7919 % FILES), 3, bounds);
      writer.reuse(
          new Segment(
              new FileName(1, 1, i, FileName.Kind.PARQUET),
              1,
              0,
              0,
              0,
              FILE_KEYS,
              0,
              Values.toBytes(new Object[] {i * FILE_KEYS}),
              Values.toBytes(new Object[] {(i + 1) * FILE_KEYS - 1}),
              ByteBufUtil.getBytes(bounds)));
    }
    return writer.finish();
  }

  static List<Long> plan(FileStore store, Run run, Restriction restriction) {
    List<Restriction> restrictions = List.of(restriction);
    return Stream.generate(
            store.dataFiles(
                run.root(),
                KeyRange.covering(SCHEMA, restrictions).getFirst(),
                new Pruner(SCHEMA, restrictions)))
        .takeWhile(Objects::nonNull)
        .map(file -> file.file().unique())
        .toList();
  }

  @Test
  void aPrunedPlanReadsOneManifestOfEachLevel() {
    try (Fixture fixture = new Fixture(SCHEMA.definition())) {
      FileStore store = new FileStore(fixture.blobs, new SharedCache(64 << 20));
      Run run = describeFiles(store);
      assertThat(Run.STORED.wrap(run)).hasSizeLessThan(100);
      assertThat(
              plan(store, run, new Restriction.Range(0, 100_000_500L, true, 100_002_000L, false)))
          .containsExactly(100_000L, 100_001L);
      assertThat(fixture.gets).hasValue(2);
      assertThat(plan(store, run, new Restriction.Range(1, 1_900_009L, false, 1_900_020L, true)))
          .containsExactly(190_001L, 190_002L);
      assertThat(fixture.gets).hasValue(3);
      assertThat(plan(store, run, new Restriction.OneOf(2, List.of(7919L)))).containsExactly(1L);
    }
  }
}
