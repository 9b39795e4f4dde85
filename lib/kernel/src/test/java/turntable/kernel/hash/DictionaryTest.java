package turntable.kernel.hash;

import static org.assertj.core.api.Assertions.assertThat;

import java.math.BigDecimal;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Random;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import turntable.kernel.vector.Vector;
import turntable.kernel.vector.Vectors;
import turntable.sql.type.NonFinite;
import turntable.sql.type.SqlType;

class DictionaryTest {
  private static final long[] CENTRES = {0, Long.MIN_VALUE, Long.MAX_VALUE, 1_000_000};

  /**
   * The spread changes from batch to batch, so the dictionary moves between its array and its hash
   * table.
   */
  @Test
  void numbersValuesInOrderOfFirstAppearance() {
    for (int seed = 0; seed < 200; seed++) {
      Random random = new Random(seed);
      Dictionary dictionary = Dictionary.of(SqlType.INT8, true);
      Map<Long, Integer> model = new HashMap<>();
      for (int batch = 0; batch < 6; batch++) {
        List<Long> values = values(random, CENTRES[seed % CENTRES.length]);
        Vector vector = Vectors.of(SqlType.INT8, values);
        assertThat(dictionary.ids(vector, false))
            .isEqualTo(
                values.stream()
                    .mapToInt(value -> model.getOrDefault(value, Dictionary.ABSENT))
                    .toArray());
        assertThat(dictionary.ids(vector, true))
            .isEqualTo(
                values.stream()
                    .mapToInt(value -> model.computeIfAbsent(value, _ -> model.size()))
                    .toArray());
      }
      List<Long> sorted = model.keySet().stream().filter(Objects::nonNull).sorted().toList();
      assertThat(dictionary.sortedValues()).isEqualTo(sorted);
      assertThat(dictionary.mayContain(Vectors.of(SqlType.INT8, sorted))).doesNotContain(false);
    }
  }

  @Test
  void numericsAreEqualWhateverTheirScaleAndForm() {
    Dictionary dictionary = Dictionary.of(SqlType.NUMERIC, false);
    assertThat(
            dictionary.ids(Vectors.constant(SqlType.NUMERIC, new BigDecimal("1.50"), 1000), true))
        .containsOnly(0);
    assertThat(
            dictionary.ids(
                Vectors.of(
                    SqlType.NUMERIC,
                    Arrays.asList(
                        new BigDecimal("1.5"), NonFinite.NAN, null, new BigDecimal("1.500"))),
                true))
        .containsExactly(0, 1, Dictionary.ABSENT, 0);
  }

  private static List<Long> values(Random random, long centre) {
    int spread = 1 << random.nextInt(15);
    long side = centre == Long.MAX_VALUE ? -1 : 1;
    return Stream.generate(() ->
            random.nextInt(20) == 0
                ? null
                : (Long)
                    (centre
                        + side * random.nextInt(spread)
                        - (random.nextInt(3000) == 0 ? side * spread : 0)))
        .limit(2L << random.nextInt(10))
        .toList();
  }
}
