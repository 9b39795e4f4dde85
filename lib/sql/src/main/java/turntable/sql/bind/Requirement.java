package turntable.sql.bind;

import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import turntable.sql.SqlException;
import turntable.sql.SqlState;
import turntable.sql.function.ScalarFunction;
import turntable.sql.plan.Expr;
import turntable.sql.type.SqlType;

/** Tests, as a statement runs, something that its binding had to assume. */
public final class Requirement {
  public static final ScalarFunction FUNCTION =
      function(
          "require that",
          List.of(SqlType.BOOL, SqlType.TEXT, SqlType.TEXT),
          arguments ->
              new SqlException(
                  SqlState.valueOf(String.valueOf(arguments[1])), String.valueOf(arguments[2])));

  private Requirement() {}

  /**
   * It gives true if its first argument is, and else fails. It is not immutable, so that it fails
   * only if the statement gets to it.
   */
  static ScalarFunction function(
      String name, List<SqlType> parameters, Function<@Nullable Object[], SqlException> failure) {
    return new ScalarFunction(
        name,
        parameters,
        SqlType.BOOL,
        ScalarFunction.Volatility.STABLE,
        false,
        ScalarFunction.Intrinsic.NONE,
        (arguments, _) -> {
          if (!Boolean.TRUE.equals(arguments[0])) {
            throw failure.apply(arguments);
          }
          return true;
        });
  }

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
