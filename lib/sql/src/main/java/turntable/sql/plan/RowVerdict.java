package turntable.sql.plan;

import java.util.List;
import turntable.sql.function.ScalarFunction;
import turntable.sql.type.SqlType;

/**
 * A condition that is tested once for each row of one input of a join, however many rows that one
 * is paired with. It is a call of the condition and of a bigint that tells the input's rows apart.
 * No engine is ever sent one.
 */
public final class RowVerdict {
  private static final ScalarFunction FUNCTION =
      new ScalarFunction(
          "once for each row",
          List.of(SqlType.BOOL, SqlType.INT8),
          SqlType.BOOL,
          ScalarFunction.Volatility.IMMUTABLE,
          false,
          ScalarFunction.Intrinsic.NONE,
          (_, _) -> {
            throw new IllegalStateException("only the kernel keeps the verdicts on rows");
          });

  private RowVerdict() {}

  static Expr of(Expr condition, Column row) {
    return new Expr.Call(FUNCTION, List.of(condition, new Expr.Reference(row)));
  }

  public static boolean is(Expr node) {
    return node instanceof Expr.Call call && call.function().body().equals(FUNCTION.body());
  }
}
