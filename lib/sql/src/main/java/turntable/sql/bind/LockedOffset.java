package turntable.sql.bind;

import java.util.List;
import org.jspecify.annotations.Nullable;
import turntable.sql.SqlException;
import turntable.sql.plan.Expr;
import turntable.sql.plan.Plan;
import turntable.sql.type.SqlType;

/**
 * The OFFSET of a locking read. The rows that it steps over are locked like the others, so it is
 * applied only to the answer.
 */
final class LockedOffset {
  private static final Expr NONE = new Expr.Constant(0L, SqlType.INT8);
  private static final Expr ALL = new Expr.Constant(Long.MAX_VALUE, SqlType.INT8);

  private final Binding binding;
  private @Nullable Expr offset;

  LockedOffset(Binding binding) {
    this.binding = binding;
  }

  /** The query with the rows that it would step over. */
  Plan takeFrom(Plan query) {
    if (query instanceof Plan.Project project) {
      return new Plan.Project(takeFrom(project.input()), project.assignments());
    }
    if (!(query instanceof Plan.Limit limit) || limit.offset() == null) {
      return query;
    }
    Expr count = limit.count();
    if (binding.isVolatile(limit.offset()) || (count != null && binding.isVolatile(count))) {
      throw SqlException.unsupported("OFFSET with a volatile count in a locking query");
    }
    offset = limit.offset();
    Expr skipped = new Expr.Coalesce(List.of(offset, NONE), SqlType.INT8);
    // A negative count or offset stays, to raise its error.
    Expr negative = apply("<", skipped, NONE);
    return new Plan.Limit(
        limit.input(),
        count == null
            ? null
            : new Expr.Case(
                List.of(
                    new Expr.When(new Expr.Or(List.of(negative, apply("<=", count, NONE))), count),
                    new Expr.When(apply(">", count, apply("-", ALL, skipped)), ALL)),
                apply("+", count, skipped),
                SqlType.INT8),
        new Expr.Case(List.of(new Expr.When(negative, skipped)), NONE, SqlType.INT8),
        limit.ties());
  }

  Plan applyTo(Plan locked) {
    return offset == null ? locked : new Plan.Limit(locked, null, offset, List.of());
  }

  private Expr apply(String operator, Expr left, Expr right) {
    return ExpressionBinder.operator(binding, operator, List.of(left, right));
  }
}
