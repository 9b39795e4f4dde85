package turntable.sql.function;

import static java.util.Objects.requireNonNull;

import java.util.List;
import org.jspecify.annotations.Nullable;
import turntable.sql.SqlException;
import turntable.sql.function.ScalarFunction.Intrinsic;
import turntable.sql.type.DateTimes;
import turntable.sql.type.Environment;
import turntable.sql.type.SqlArrays;
import turntable.sql.type.SqlType;
import turntable.sql.type.TypeKind;

/**
 * Widens a date or a timestamp only to compare it. One that the wider type has no room for lies
 * between all its finite values and its infinity.
 */
public record ComparisonCast(ScalarFunction.Body element) implements ScalarFunction.Body {
  public static final String NAME = "comparison_cast";

  /** Null if the ordinary cast between these types serves. */
  public static @Nullable ScalarFunction find(SqlType operand, SqlType to) {
    SqlType from = operand.unmodified().plain();
    boolean widens =
        (from.kind() == TypeKind.DATE && to.kind() == TypeKind.TIMESTAMP)
            || ((from.kind() == TypeKind.DATE || from.kind() == TypeKind.TIMESTAMP)
                && to.kind() == TypeKind.TIMESTAMPTZ);
    if (!widens) {
      return null;
    }
    ScalarFunction cast =
        requireNonNull(Casts.find(from.element(), to.element(), Casts.Context.IMPLICIT));
    return new ScalarFunction(
        NAME,
        List.of(from),
        to,
        cast.volatility(),
        true,
        Intrinsic.NONE,
        new ComparisonCast(cast.body()));
  }

  @Override
  public @Nullable Object apply(@Nullable Object[] arguments, Environment environment) {
    return arguments[0] instanceof List<?> array
        ? SqlArrays.map(array, each -> each == null ? null : widen((Long) each, environment))
        : widen((Long) requireNonNull(arguments[0]), environment);
  }

  private @Nullable Object widen(long value, Environment environment) {
    try {
      return element.apply(new Object[] {value}, environment);
    } catch (SqlException _) {
      return value > 0 ? DateTimes.INFINITY - 1 : DateTimes.NEGATIVE_INFINITY + 1;
    }
  }
}
