package turntable.kernel.planning;

import java.util.BitSet;
import java.util.List;
import java.util.Set;
import java.util.function.IntUnaryOperator;
import turntable.kernel.eval.Compiler;
import turntable.sql.plan.Column;
import turntable.sql.plan.Expr;
import turntable.sql.plan.Expr.Comparison;
import turntable.sql.plan.Exprs;
import turntable.sql.plan.Plan;
import turntable.sql.plan.Plans;
import turntable.sql.plan.SortKey;
import turntable.sql.plan.WindowCall;

/**
 * Finds the plain form of the things that engine B's text must say in a roundabout way, as people
 * sometimes do too. Both engines then make the same plan, which reads the same rows and so meets
 * the same errors.
 */
final class PlainForms {
  private static final Set<WindowCall.Kind> NUMBERING =
      Set.of(WindowCall.Kind.ROW_NUMBER, WindowCall.Kind.RANK);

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

  /**
   * Whether a side of a full join only adds subqueries that the condition alone reads. They are
   * then run in the condition, for rows whose keys match.
   *
   * @param uses counts the readers of each column id
   */
  static boolean servesCondition(Plan.Project side, Plan.Join join, IntUnaryOperator uses) {
    BitSet own = Terms.ids(side.input().output());
    List<Plan.Assignment> computed =
        side.assignments().stream()
            .filter(
                it -> !(it.value() instanceof Expr.Reference(var column) && own.get(column.id())))
            .toList();
    return join.kind() == Plan.JoinKind.FULL
        && !computed.isEmpty()
        && computed.stream()
            .allMatch(it ->
                Terms.hasSubquery(it.value())
                    && !Terms.isVolatile(it.value())
                    && uses.applyAsInt(it.column().id())
                        == mentions(join.condition(), it.column()));
  }

  private static int mentions(Expr expr, Column column) {
    return expr instanceof Expr.Reference(var read) && read.id() == column.id()
        ? 1
        : Exprs.children(expr).stream().mapToInt(child -> mentions(child, column)).sum();
  }

  /** A filter that keeps the first row numbers or ranks needs only the first rows. */
  static Plan withLimit(Plan.Filter filter) {
    if (!(filter.input() instanceof Plan.Window window)
        || !window.partition().isEmpty()
        || !window.calls().stream().allMatch(call -> NUMBERING.contains(call.kind()))
        || Terms.values(window.order()).stream().anyMatch(Terms::isVolatile)) {
      return filter;
    }
    for (Expr term : Exprs.conjuncts(filter.condition())) {
      for (WindowCall call : window.calls()) {
        if (term instanceof Expr.Compare(var comparison, Expr.Reference(var number), Expr last)
            && comparison == Comparison.LESS_OR_EQUAL
            && number.id() == call.output().id()
            && Terms.isFixed(last, Terms.ids(window.output()))) {
          boolean withTies = call.kind() == WindowCall.Kind.RANK;
          Plan first = firstRows(window, last, withTies);
          // What every row now passes must go, or the planner would expect fewer rows.
          List<Expr> rest = Exprs.conjuncts(filter.condition());
          rest.removeIf(
              other -> (!withTies && other.equals(term)) || isPositive(other, window.calls()));
          return new Plan.Filter(
              new Plan.Window(first, List.of(), window.order(), window.calls()), Exprs.and(rest));
        }
      }
    }
    return filter;
  }

  private static boolean isPositive(Expr term, List<WindowCall> numbers) {
    return term
            instanceof
            Expr.Compare(var comparison, Expr.Reference(var column), Expr.Constant(Long bound, _))
        && comparison == Comparison.GREATER
        && bound == 0
        && numbers.stream().anyMatch(number -> number.output().id() == column.id());
  }

  private static Plan firstRows(Plan.Window window, Expr last, boolean withTies) {
    List<SortKey> keys =
        window.order().stream().filter(key -> !(key.value() instanceof Expr.Constant)).toList();
    if (keys.isEmpty() && withTies) {
      return window.input();
    }
    Expr zero = new Expr.Constant(0L, last.type());
    Expr count =
        last instanceof Expr.Constant(Long given, _) && given > 0
            ? last
            : new Expr.Case(
                List.of(new Expr.When(new Expr.Compare(Comparison.GREATER, last, zero), last)),
                zero,
                last.type());
    Plan sorted =
        keys.isEmpty()
            ? window.input()
            : Normalizer.belowProjection(new Plan.Sort(window.input(), keys));
    return Normalizer.belowProjection(
        new Plan.Limit(sorted, count, null, withTies ? keys : List.of()));
  }
}
