package turntable.sql.bind;

import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import turntable.sql.SqlException;
import turntable.sql.SqlState;
import turntable.sql.plan.Expr;
import turntable.sql.syntax.Expression;
import turntable.sql.syntax.Expression.FunctionCall;
import turntable.sql.syntax.Query;
import turntable.sql.type.SqlType;

/**
 * {@code rank(value) WITHIN GROUP (ORDER BY key)} and its kin: where one more row would stand. Each
 * is a count of the rows before it.
 */
final class HypotheticalRanks {
  private HypotheticalRanks() {}

  static Expr bind(String name, FunctionCall call, Scope scope) {
    if (!Set.of("rank", "dense_rank", "percent_rank", "cume_dist").contains(name)
        || call.arguments().size() != call.order().size()) {
      throw new SqlException(
          SqlState.UNDEFINED_FUNCTION,
          "function " + name + " does not exist with these arguments and WITHIN GROUP");
    }
    if (call.over() != null || call.order().size() > 1) {
      throw SqlException.unsupported("a hypothetical-set aggregate with OVER or several keys");
    }
    Binding binding = scope.binding();
    Query.Ordering key = call.order().getFirst();
    Expression value = call.arguments().getFirst();
    Expr direct = scope.bind(value);
    if (scope.block().readsInput(direct)
        || binding.isVolatile(direct)
        || binding.isVolatile(scope.bind(key.value()))) {
      throw SqlException.unsupported(
          "a hypothetical-set aggregate whose value varies from row to row, or whose key is volatile");
    }
    Expression ahead = isAhead(key, value, name.equals("cume_dist"), call.position());
    Expression counted =
        call.filter() == null
            ? ahead
            : new Expression.Junction(true, List.of(call.filter(), ahead), call.position());
    // In a row, NULL is one more value to count.
    Expr before =
        count(
            name.equals("dense_rank")
                ? new Expression.RowOf(List.of(key.value()), call.position())
                : null,
            counted,
            call,
            scope);
    return switch (name) {
      case "percent_rank" ->
          share(
              before,
              CallBinder.scalar(
                  binding,
                  "greatest",
                  List.of(
                      count(null, call.filter(), call, scope),
                      new Expr.Constant(1L, SqlType.INT8))),
              binding);
      case "cume_dist" ->
          share(
              plusOne(before, binding),
              plusOne(count(null, call.filter(), call, scope), binding),
              binding);
      default -> plusOne(before, binding);
    };
  }

  private static Expression isAhead(Query.Ordering key, Expression value, boolean orLevel, int at) {
    Expression compared =
        new Expression.Infix(
            (key.descending() ? ">" : "<") + (orLevel ? "=" : ""), key.value(), value, at);
    Expression byNulls =
        new Expression.Junction(
            !orLevel,
            List.of(
                new Expression.Is(key.value(), Expression.Tested.NULL, !key.nullsFirst(), at),
                new Expression.Is(value, Expression.Tested.NULL, key.nullsFirst(), at)),
            at);
    return new Expression.SpecialForm(Expression.Form.COALESCE, List.of(compared, byNulls), at);
  }

  private static Expr count(
      @Nullable Expression distinct, @Nullable Expression filter, FunctionCall call, Scope scope) {
    return scope.bind(
        new FunctionCall(
            FunctionCall.of("count", List.of(), call.position()).name(),
            distinct == null ? List.of() : List.of(distinct),
            distinct == null,
            distinct != null,
            List.of(),
            false,
            filter,
            null));
  }

  private static Expr plusOne(Expr count, Binding binding) {
    return ExpressionBinder.operator(
        binding, "+", List.of(count, new Expr.Constant(1L, SqlType.INT8)));
  }

  private static Expr share(Expr part, Expr whole, Binding binding) {
    return ExpressionBinder.operator(
        binding,
        "/",
        Coercions.arguments(
            binding, List.of(part, whole), List.of(SqlType.FLOAT8, SqlType.FLOAT8)));
  }
}
