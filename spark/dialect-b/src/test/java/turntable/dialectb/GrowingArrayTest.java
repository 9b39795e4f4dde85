package turntable.dialectb;

import static org.assertj.core.api.Assertions.assertThat;

import java.math.BigDecimal;
import java.util.List;
import org.junit.jupiter.api.Test;
import turntable.sql.type.RowValue;
import turntable.sql.type.SqlType;

class GrowingArrayTest {
  private static RowValue struct(String number) {
    return new RowValue(
        List.of("c0"), List.of(SqlType.NUMERIC), new Object[] {new BigDecimal(number)});
  }

  @Test
  void extendingAnArrayTwiceGivesTwoSeparateArrays() {
    GrowingArray base = GrowingArray.of(List.of(struct("1")));
    GrowingArray first = base.plus(List.of(struct("2")));
    GrowingArray second = base.plus(List.of(struct("3")));
    List<RowValue> candidates = List.of(struct("1.0"), struct("2"), struct("3"), struct("3.0"));

    assertThat(base.absent(candidates)).containsExactly(struct("2"), struct("3"));
    assertThat(first.absent(candidates)).containsExactly(struct("3"));
    assertThat(second).containsExactly(struct("1"), struct("3"));
  }
}
