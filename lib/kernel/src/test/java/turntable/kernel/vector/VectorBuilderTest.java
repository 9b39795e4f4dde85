package turntable.kernel.vector;

import static org.assertj.core.api.Assertions.assertThat;

import java.math.BigDecimal;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import turntable.sql.type.NonFinite;
import turntable.sql.type.SqlType;

class VectorBuilderTest {
  private final VectorBuilder builder = new VectorBuilder(SqlType.NUMERIC, 1);

  @Test
  void numericsOfOneScaleStayPrimitive() {
    builder.appendNull();
    builder.append(new BigDecimal("-1.50"));
    builder.appendDecimal(225, 2);
    assertThat(builder.build()).isInstanceOf(Vector.Decimals.class);
    assertThat(values(builder.build()))
        .containsExactly(null, new BigDecimal("-1.50"), new BigDecimal("2.25"));
  }

  @Test
  void anyOtherNumericKeepsItsValueAndScale() {
    List<Object> expected =
        Arrays.asList(
            new BigDecimal("1.50"),
            null,
            new BigDecimal("0"),
            new BigDecimal("12345678901234567890.12"),
            NonFinite.NAN);
    expected.forEach(value -> builder.append(Vectors.constant(SqlType.NUMERIC, value, 2), 1, 1));
    assertThat(values(builder.build())).isEqualTo(expected);
  }

  @Test
  void laterAppendsLeaveABuiltVectorAlone() {
    builder.appendDecimal(1, 1);
    Vector first = builder.build();
    builder.appendNull();
    builder.appendDecimal(1, 2);
    assertThat(values(first)).containsExactly(new BigDecimal("0.1"));
  }

  private static List<Object> values(Vector vector) {
    return IntStream.range(0, vector.size()).mapToObj(vector::get).toList();
  }
}
