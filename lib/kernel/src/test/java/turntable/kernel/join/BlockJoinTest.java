package turntable.kernel.join;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import turntable.kernel.Resources;
import turntable.kernel.runtime.RowStream;
import turntable.kernel.runtime.Rows;
import turntable.kernel.runtime.Run;
import turntable.kernel.spill.Spool;
import turntable.kernel.vector.Vector;
import turntable.kernel.vector.Vectors;
import turntable.sql.pack.FixedZone;
import turntable.sql.type.SqlType;

class BlockJoinTest {
  private static final List<SqlType> TYPES = List.of(SqlType.INT8, SqlType.INT8);

  /** Ten batches of a key, which may be NULL, and the row's number. */
  private static List<Rows> side(long seed) {
    Random random = new Random(seed);
    List<Rows> batches = new ArrayList<>();
    for (long start = 0; start < 200; start += 20) {
      List<@Nullable Long> keys = new ArrayList<>();
      List<Long> numbers = new ArrayList<>();
      for (long row = start; row < start + 20; row++) {
        keys.add(random.nextInt(10) == 0 ? null : random.nextLong(150));
        numbers.add(row);
      }
      batches.add(
          new Rows(
              new Vector[] {Vectors.of(SqlType.INT8, keys), Vectors.of(SqlType.INT8, numbers)},
              20));
    }
    return batches;
  }

  private static RowStream stream(List<Rows> batches) {
    return RowStream.concat(batches.stream().map(RowStream::of).toList());
  }

  private static List<String> sorted(RowStream stream) {
    List<String> lines = new ArrayList<>();
    stream.forEach(rows -> {
      for (int row = 0; row < rows.size(); row++) {
        int at = row;
        lines.add(
            IntStream.range(0, rows.width())
                .mapToObj(i -> String.valueOf(rows.column(i).get(at)))
                .toList()
                .toString());
      }
    });
    return lines.stream().sorted().toList();
  }

  @ParameterizedTest
  @EnumSource
  void givesWhatOneTableWould(JoinMode mode, @TempDir Path spill) {
    JoinSpec spec = new JoinSpec(mode, List.of(SqlType.INT8), false, TYPES, TYPES, null);
    try (Resources resources = new Resources(64 << 20, spill, 0);
        Run run = new Run(new Run.Inputs(_ -> null, List.of(), FixedZone.UTC, resources), 0)) {
      Spool build = new Spool(run);
      side(2).forEach(build::add);
      assertThat(sorted(new BlockJoin(spec, run, stream(side(1)), List.of(build)).rows()))
          .isNotEmpty()
          .isEqualTo(
              sorted(HashJoin.join(spec, run, stream(side(1)), List.of(stream(side(2))), 0)));
    }
  }
}
