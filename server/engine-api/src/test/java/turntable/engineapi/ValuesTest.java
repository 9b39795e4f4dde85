package turntable.engineapi;

import static org.assertj.core.api.Assertions.assertThat;

import java.math.BigDecimal;
import java.util.Arrays;
import java.util.Iterator;
import java.util.List;
import java.util.UUID;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import turntable.sql.type.Interval;
import turntable.sql.type.NonFinite;
import turntable.sql.type.RowValue;
import turntable.sql.type.SqlType;

class ValuesTest {
  @Test
  void everyFormComesBackAsItWas() {
    List<@Nullable Object> values =
        Arrays.asList(
            null,
            true,
            false,
            Long.MIN_VALUE,
            -0.0,
            Double.NaN,
            new BigDecimal("-12345678901234567890.100"),
            NonFinite.NAN,
            "",
            "żółw 🐢",
            new byte[] {0, -1},
            new UUID(1, -2),
            new Interval(1, -2, 3),
            Arrays.asList(1L, null, List.of("nested")));
    assertThat(Values.decode(Values.encode(values)).toArray()).isEqualTo(values.toArray());
  }

  @Test
  void aRecordKeepsItsFieldNames() {
    RowValue record = new RowValue(List.of("a"), List.of(SqlType.INT4), new Object[] {1L});
    assertThat(Values.decode(Values.encode(List.of(record))).getFirst())
        .isInstanceOfSatisfying(
            RowValue.class, back -> assertThat(back.names()).containsExactly("a"));
  }

  @Test
  void rowsAreEncodedUntilTheyFillTheLimit() {
    Iterator<@Nullable Object[]> rows =
        LongStream.range(0, 100).<@Nullable Object[]>mapToObj(n -> new Object[] {n}).iterator();
    List<@Nullable Object[]> first = Values.decodeRows(Values.encodeRows(rows, 100));
    List<@Nullable Object[]> rest = Values.decodeRows(Values.encodeRows(rows, Integer.MAX_VALUE));
    assertThat(first).hasSizeBetween(1, 99);
    assertThat(Stream.concat(first.stream(), rest.stream()).map(row -> row[0]))
        .containsExactlyElementsOf(LongStream.range(0, 100).boxed().toList());
  }
}
