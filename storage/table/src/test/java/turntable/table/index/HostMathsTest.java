package turntable.table.index;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.function.DoubleUnaryOperator;
import org.junit.jupiter.api.Test;
import turntable.sql.function.ScalarFunction;
import turntable.sql.plan.Expr;
import turntable.sql.type.SqlType;

class HostMathsTest {
  @Test
  void aLibraryThatDiffersInOneLastDigitOfAThousandHasAnotherFingerprint() {
    DoubleUnaryOperator other =
        x -> Double.hashCode(x) % 1000 == 0 ? Math.nextUp(StrictMath.sin(x)) : StrictMath.sin(x);
    assertThat(fingerprint(StrictMath::sin))
        .isEqualTo(fingerprint(StrictMath::sin))
        .isNotEqualTo(fingerprint(other));
  }

  private static String fingerprint(DoubleUnaryOperator sin) {
    return HostMaths.fingerprint(
        call(Math::rint, call(sin, new Expr.Constant(1.0, SqlType.FLOAT8))));
  }

  private static Expr call(DoubleUnaryOperator function, Expr argument) {
    return new Expr.Call(
        new ScalarFunction(
            "f",
            List.of(SqlType.FLOAT8),
            SqlType.FLOAT8,
            ScalarFunction.Volatility.IMMUTABLE,
            true,
            ScalarFunction.Intrinsic.NONE,
            (values, _) -> function.applyAsDouble((Double) values[0])),
        List.of(argument));
  }
}
