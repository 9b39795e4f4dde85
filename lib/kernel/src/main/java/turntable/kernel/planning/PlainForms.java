package turntable.kernel.planning;

import java.util.List;
import turntable.kernel.eval.Compiler;
import turntable.sql.function.ScalarFunction;
import turntable.sql.plan.Expr;
import turntable.sql.plan.Expr.Comparison;
import turntable.sql.plan.Exprs;
import turntable.sql.plan.Plan;
import turntable.sql.plan.Plans;
import turntable.sql.plan.WindowCall;

/**
 * Finds the plain form of two things that engine B's text must say in a roundabout way, as people
 * sometimes do too. Both engines then make the same plan, which reads the same rows and so meets
 * the same errors.
 */
final class PlainForms {
  private PlainForms() {}

  /**
   * A lateral join whose right side only filters by the left row is an ordinary join on that
   * filter.
   */
  static Plan.Join withoutLateral(Plan.Join join) {
    Plan.Project computed = join.right() instanceof Plan.Project project ? project : null;
    if (!join.lateral()
        || !((computed == null ? join.right() : computed.input())
            instanceof Plan.Filter(Plan rows, Expr filter))) {
      return join;
    }
    Plan right = computed == null ? rows : new Plan.Project(rows, computed.assignments());
    return Terms.reads(right, Terms.ids(join.left().output()))
            || Plans.anyExpression(join.right(), Compiler::isVolatile)
            || (computed != null && !right.output().containsAll(rows.output()))
        ? join
        : new Plan.Join(
            join.kind(),
            join.left(),
            right,
            Exprs.and(Terms.concat(Exprs.conjuncts(filter), Exprs.conjuncts(join.condition()))),
            false);
  }

  /** A filter that keeps the first row numbers needs only the first rows. */
  static Plan withLimit(Plan.Filter filter) {
    if (!(filter.input() instanceof Plan.Window window)
        || !window.partition().isEmpty()
        || window.order().isEmpty()
        || window.calls().stream().anyMatch(call -> call.kind() != WindowCall.Kind.ROW_NUMBER)
        || Terms.values(window.order()).stream().anyMatch(Terms::isVolatile)) {
      return filter;
    }
    Expr number = new Expr.Reference(window.calls().getFirst().output());
    for (Expr term : Exprs.conjuncts(filter.condition())) {
      if (term instanceof Expr.Compare(var comparison, Expr left, Expr last)
          && comparison == Comparison.LESS_OR_EQUAL
          && withoutZero(left).equals(number)
          && Terms.isFixed(last, Terms.ids(window.output()))
          && !Terms.hasSubquery(last)) {
        Expr zero = new Expr.Constant(0L, last.type());
        Expr count =
            last instanceof Expr.Constant(Long given, _) && given > 0
                ? last
                : new Expr.Case(
                    List.of(new Expr.When(new Expr.Compare(Comparison.GREATER, last, zero), last)),
                    zero,
                    last.type());
        Plan first =
            Normalizer.belowProjection(
                new Plan.Limit(
                    Normalizer.belowProjection(new Plan.Sort(window.input(), window.order())),
                    count,
                    null,
                    List.of()));
        return new Plan.Filter(
            new Plan.Window(first, List.of(), window.order(), window.calls()), filter.condition());
      }
    }
    return filter;
  }

  private static Expr withoutZero(Expr value) {
    return value instanceof Expr.Call(var function, var operands)
            && function.intrinsic() == ScalarFunction.Intrinsic.SUBTRACT
            && operands.getLast() instanceof Expr.Constant(Long less, _)
            && less == 0
        ? operands.getFirst()
        : value;
  }
}
