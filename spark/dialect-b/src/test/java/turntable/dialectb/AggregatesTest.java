package turntable.dialectb;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatExceptionOfType;

import java.math.BigDecimal;
import java.util.List;
import org.junit.jupiter.api.Test;
import turntable.sql.SqlException;
import turntable.sql.SqlState;
import turntable.sql.function.AggregateFunction.Accumulator;
import turntable.sql.pack.FixedZone;
import turntable.sql.pack.SparkType;
import turntable.sql.plan.Expr;

class AggregatesTest {
  @Test
  void aSumThatOutgrowsItsDecimalIsABlocker() {
    SparkType type = new SparkType.Decimal(3, 2);
    Typed value = new Typed(new Expr.Parameter(0, type.inMemory()), type);
    Accumulator sum = Aggregates.bind("sum", List.of(value)).function().accumulator().get();
    sum.addTotal(new BigDecimal("99999999999.99"), 20_000_000_000L);
    assertThat(sum.result(FixedZone.UTC)).isEqualTo(new BigDecimal("99999999999.99"));
    sum.addTotal(new BigDecimal("0.01"), 1);
    assertThatExceptionOfType(SqlException.class)
        .isThrownBy(() -> sum.result(FixedZone.UTC))
        .extracting(SqlException::state)
        .isEqualTo(SqlState.BEYOND_ENGINE);
  }
}
