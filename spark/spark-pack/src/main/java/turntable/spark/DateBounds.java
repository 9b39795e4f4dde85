package turntable.spark;

import java.util.concurrent.TimeUnit;
import org.apache.spark.sql.catalyst.expressions.Expression;
import org.apache.spark.sql.catalyst.expressions.GreaterThan;
import org.apache.spark.sql.catalyst.expressions.GreaterThanOrEqual;
import org.apache.spark.sql.catalyst.expressions.LessThan;
import org.apache.spark.sql.catalyst.expressions.LessThanOrEqual;
import org.apache.spark.sql.catalyst.expressions.Literal;
import org.apache.spark.sql.catalyst.plans.logical.LogicalPlan;
import org.apache.spark.sql.catalyst.rules.Rule;
import org.apache.spark.sql.types.DataTypes;
import org.jspecify.annotations.Nullable;

/**
 * Turns {@code day < timestamp}, for which the pack would widen each row's date, into a comparison
 * of two dates. Storage can prune by that.
 */
public final class DateBounds extends Rule<LogicalPlan> {
  private static final long MICROS_PER_DAY = TimeUnit.DAYS.toMicros(1);

  /** 5,000 years either side of 1970, well inside both types. */
  private static final long MAX_MICROS = 5_000 * 365 * MICROS_PER_DAY;

  @Override
  public LogicalPlan apply(LogicalPlan plan) {
    return plan.mapChildren(this::apply).mapExpressions(DateBounds::inside);
  }

  private static Expression inside(Expression expression) {
    Expression narrowed =
        switch (expression) {
          case LessThan less -> below(less.left(), less.right(), false);
          case LessThanOrEqual less -> below(less.left(), less.right(), true);
          case GreaterThan greater -> below(greater.right(), greater.left(), false);
          case GreaterThanOrEqual greater -> below(greater.right(), greater.left(), true);
          default -> null;
        };
    return narrowed != null ? narrowed : expression.mapChildren(DateBounds::inside);
  }

  private static @Nullable Expression below(Expression low, Expression high, boolean orEqual) {
    Expression first = widenedDate(low);
    Expression second = first != null ? dayOf(high, !orEqual) : widenedDate(high);
    first = first != null || second == null ? first : dayOf(low, orEqual);
    if (first == null || second == null) {
      return null;
    }
    return orEqual ? new LessThanOrEqual(first, second) : new LessThan(first, second);
  }

  private static @Nullable Expression widenedDate(Expression expression) {
    return expression instanceof PackScalar call && call.calls("comparison_cast(date) timestamp")
        ? call.children().head()
        : null;
  }

  private static @Nullable Expression dayOf(Expression timestamp, boolean roundUp) {
    if (timestamp instanceof Literal literal
        && literal.value() instanceof Long micros
        && micros > -MAX_MICROS
        && micros < MAX_MICROS) {
      long day =
          roundUp ? Math.ceilDiv(micros, MICROS_PER_DAY) : Math.floorDiv(micros, MICROS_PER_DAY);
      return new Literal((int) day, DataTypes.DateType);
    }
    return null;
  }
}
