package turntable.bench.work;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.function.ToIntFunction;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import turntable.bench.data.LedgerTable;
import turntable.bench.data.LedgerTable.Row;

/** The shortcuts by which a dashboard is recomputed give what the rows' own formulas give. */
class TallyTest {
  private static final int NOISES = 1_000_003;

  private final LedgerTable table = new LedgerTable("s", 1, 10_000_000, 999_999, 250, false);

  @ParameterizedTest
  @ValueSource(longs = {1, 999_000, 9_990_000})
  void additionsGiveTheNoiseOfEachRow(long first) {
    int[] noise = new int[10_000];
    table.noises(first, noise, noise.length);
    assertThat(noise)
        .isEqualTo(
            LongStream.range(first, first + noise.length)
                .mapToInt(id -> table.row(id).noise())
                .toArray());
  }

  @Test
  void everyRowHasTheGroupOfItsPlaceInTheCycle() {
    for (Grouping grouping : Grouping.values()) {
      if (!grouping.isByTime()) {
        assertRepeats(grouping.period(table), row -> (int) grouping.of(row, table, table));
      }
    }
    assertRepeats(Row.CENTS_PERIOD, row -> (int) row.cents());
  }

  private static void assertRepeats(int period, ToIntFunction<Row> value) {
    Cycle cycle = new Cycle(period, value);
    assertThat(
            IntStream.range(0, NOISES)
                .filter(noise -> cycle.at(noise) != (byte) value.applyAsInt(new Row(noise)))
                .findFirst())
        .isEmpty();
  }
}
