package turntable.kernel.planning;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import turntable.kernel.vector.Form;
import turntable.sql.function.ScalarFunction;
import turntable.sql.plan.Expr;
import turntable.sql.plan.Expr.Comparison;
import turntable.sql.plan.Exprs;
import turntable.sql.type.SqlType;
import turntable.sql.type.TypeKind;

/**
 * Rewrites one expression node, whose operands are already simple, into a form that the planner can
 * use.
 */
final class Simplifier {
  private Simplifier() {}

  static Expr simplify(Expr expr) {
    return switch (expr) {
      case Expr.Call call when isTransparent(call.function()) -> call.arguments().getFirst();
      // PostgreSQL folds these too, so their other operands must raise no error.
      case Expr.Call call when call.function().strict() && hasNullOperand(call) ->
          new Expr.Constant(null, call.type());
      case Expr.Compare compare
          when compare.comparison() != Comparison.DISTINCT
              && compare.comparison() != Comparison.NOT_DISTINCT
              && hasNullOperand(compare) ->
          new Expr.Constant(null, SqlType.BOOL);
      case Expr.And and when and.terms().contains(Exprs.FALSE) -> Exprs.FALSE;
      case Expr.Or or when or.terms().contains(Exprs.TRUE) -> Exprs.TRUE;
      case Expr.And and -> Exprs.and(Exprs.conjuncts(and));
      case Expr.Or or ->
          factor(
              new Expr.Or(
                  or.terms().stream()
                      .flatMap(term ->
                          term instanceof Expr.Or inner ? inner.terms().stream() : Stream.of(term))
                      .toList()));
      case Expr.Not(Expr.Not(var operand)) -> operand;
      case Expr.InList(var value, var candidates) when candidates.size() == 1 ->
          new Expr.Compare(Comparison.EQUAL, value, candidates.getFirst());
      default -> expr;
    };
  }

  private static boolean hasNullOperand(Expr expr) {
    return Exprs.children(expr).stream()
        .anyMatch(operand -> operand instanceof Expr.Constant constant && constant.value() == null);
  }

  /** Whether a cast changes neither the value nor how it compares. */
  private static boolean isTransparent(ScalarFunction function) {
    if (function.intrinsic() != ScalarFunction.Intrinsic.IDENTITY) {
      return false;
    }
    SqlType from = function.parameters().getFirst();
    SqlType to = function.result();
    return Form.of(from) == Form.of(to)
        && (Form.of(to) != Form.BOXED
            || from.unmodified().equals(to.unmodified())
            || (isPlainText(from) && isPlainText(to)));
  }

  static boolean isPlainText(SqlType type) {
    return !type.array()
        && (type.kind() == TypeKind.TEXT
            || type.kind() == TypeKind.VARCHAR
            || type.kind() == TypeKind.NAME);
  }

  /** (a AND b) OR (a AND c) becomes a AND (b OR c), which may uncover a join's key. */
  private static Expr factor(Expr.Or or) {
    List<List<Expr>> branches = or.terms().stream().map(Exprs::conjuncts).toList();
    List<Expr> common = new ArrayList<>(branches.getFirst());
    branches.forEach(common::retainAll);
    common.removeIf(Terms::mayFail);
    if (common.isEmpty()) {
      return or;
    }
    branches.forEach(branch -> branch.removeAll(common));
    if (branches.stream().noneMatch(List::isEmpty)) {
      common.add(new Expr.Or(branches.stream().map(Exprs::and).toList()));
    }
    return Exprs.and(common);
  }
}
