package turntable.table.index;

import java.util.Arrays;
import java.util.Random;
import java.util.stream.Collectors;
import turntable.sql.SqlException;
import turntable.sql.function.ScalarFunction;
import turntable.sql.plan.Expr;
import turntable.sql.plan.Exprs;
import turntable.sql.type.SqlType;

/**
 * Functions of floats come from the host's C library, as in PostgreSQL, and two libraries can
 * differ in the last digit. A node must not search an index that was computed with another.
 */
final class HostMaths {
  private static final int PROBES = 20_000;

  private HostMaths() {}

  /** A checksum of what each function of floats in the expression gives for fixed arguments. */
  static String fingerprint(Expr expr) {
    return (expr instanceof Expr.Call call && isOfFloats(call.function())
            ? "~" + checksum(call.function())
            : "")
        + Exprs.children(expr).stream().map(HostMaths::fingerprint).collect(Collectors.joining());
  }

  private static boolean isOfFloats(ScalarFunction function) {
    return function.volatility() == ScalarFunction.Volatility.IMMUTABLE
        && function.intrinsic() == ScalarFunction.Intrinsic.NONE
        && function.result().equals(SqlType.FLOAT8)
        && function.parameters().stream().allMatch(SqlType.FLOAT8::equals);
  }

  private static long checksum(ScalarFunction function) {
    // This generator's sequence is the same in every JDK.
    Random random = new Random(0);
    Object[] arguments = new Object[function.parameters().size()];
    long sum = 0;
    for (int i = 0; i < PROBES; i++) {
      Arrays.setAll(arguments, _ -> Math.scalb(random.nextDouble(), random.nextInt(-2, 6)));
      try {
        if (function.body().apply(arguments, TableIndex.Immutable.ENVIRONMENT)
            instanceof Double value) {
          sum = 31 * sum + Double.doubleToLongBits(value);
        }
      } catch (SqlException _) {
        // Outside its domain, in any library.
      }
    }
    return sum;
  }
}
