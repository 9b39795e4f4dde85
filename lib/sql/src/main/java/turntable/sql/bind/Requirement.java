package turntable.sql.bind;

import java.util.List;
import turntable.sql.SqlException;
import turntable.sql.SqlState;
import turntable.sql.function.ScalarFunction;
import turntable.sql.plan.Expr;
import turntable.sql.type.SqlType;

/** Tests, as a statement runs, something that its binding had to assume. */
public final class Requirement {
  /** It is not immutable, so that it fails only if the statement gets to it. */
  public static final ScalarFunction FUNCTION =
      new ScalarFunction(
          "require that",
          List.of(SqlType.BOOL, SqlType.TEXT, SqlType.TEXT),
          SqlType.BOOL,
          ScalarFunction.Volatility.STABLE,
          false,
          ScalarFunction.Intrinsic.NONE,
          (arguments, _) -> {
            if (!Boolean.TRUE.equals(arguments[0])) {
              throw new SqlException(
                  SqlState.valueOf(String.valueOf(arguments[1])), String.valueOf(arguments[2]));
            }
            return true;
          });

  private Requirement() {}

  /** Gives true, or fails. */
  static Expr that(Expr condition, SqlState state, String message, Binding binding) {
    return binding.call(
        FUNCTION,
        List.of(
            condition,
            new Expr.Constant(state.name(), SqlType.TEXT),
            new Expr.Constant(message, SqlType.TEXT)));
  }
}
