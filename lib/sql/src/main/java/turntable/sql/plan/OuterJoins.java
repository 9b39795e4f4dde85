package turntable.sql.plan;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import turntable.sql.plan.Expr.Comparison;
import turntable.sql.plan.Plan.JoinKind;

/**
 * Makes an outer join plainer where a condition above it would drop its NULL-padded rows anyway.
 * Done before the rewrite, it gives both engines the same join.
 */
public final class OuterJoins {
  private OuterJoins() {}

  public static Plan reduce(Plan plan) {
    return reduce(plan, List.of());
  }

  private static Plan reduce(Plan plan, List<Expr> above) {
    Plan reduced =
        switch (plan) {
          case Plan.Filter(Plan input, Expr condition) ->
              new Plan.Filter(reduce(input, with(above, condition)), condition);
          case Plan.Join join -> {
            JoinKind kind = reduced(join, above).kind();
            yield new Plan.Join(
                kind,
                reduce(join.left(), forSide(kind, JoinKind.LEFT, above, join)),
                reduce(join.right(), forSide(kind, JoinKind.RIGHT, above, join)),
                join.condition(),
                join.lateral());
          }
          default -> Plans.mapChildren(plan, OuterJoins::reduce);
        };
    return Plans.mapExpressions(reduced, OuterJoins::inSubqueries);
  }

  private static Expr inSubqueries(Expr expr) {
    return Exprs.mapSubquery(Exprs.mapChildren(expr, OuterJoins::inSubqueries), OuterJoins::reduce);
  }

  /**
   * The conditions that a row of one side must pass to be of any use. {@code keeping} is the kind
   * that keeps all of that side.
   */
  static List<Expr> forSide(JoinKind kind, JoinKind keeping, List<Expr> above, Plan.Join join) {
    return switch (kind) {
      case INNER -> with(above, join.condition());
      case LEFT, RIGHT -> kind == keeping ? above : List.of(join.condition());
      case FULL -> List.of();
    };
  }

  private static List<Expr> with(List<Expr> terms, Expr more) {
    List<Expr> all = new ArrayList<>(terms);
    all.add(more);
    return all;
  }

  /** The join without the NULL-padded rows that the terms above it would drop. */
  public static Plan.Join reduced(Plan.Join join, List<Expr> terms) {
    if (join.kind() == JoinKind.INNER || terms.isEmpty()) {
      return join;
    }
    Expr all = new Expr.And(terms);
    boolean padsRight = join.kind() != JoinKind.RIGHT && !rejectsNulls(all, ids(join.right()));
    boolean padsLeft = join.kind() != JoinKind.LEFT && !rejectsNulls(all, ids(join.left()));
    JoinKind kind =
        padsRight
            ? (padsLeft ? JoinKind.FULL : JoinKind.LEFT)
            : padsLeft ? JoinKind.RIGHT : JoinKind.INNER;
    return new Plan.Join(kind, join.left(), join.right(), join.condition(), join.lateral());
  }

  private static BitSet ids(Plan side) {
    BitSet ids = new BitSet();
    side.output().forEach(column -> ids.set(column.id()));
    return ids;
  }

  /** Whether the condition cannot be true when all these columns are NULL. */
  private static boolean rejectsNulls(Expr condition, BitSet columns) {
    return switch (condition) {
      case Expr.And and -> and.terms().stream().anyMatch(term -> rejectsNulls(term, columns));
      case Expr.Or or -> or.terms().stream().allMatch(term -> rejectsNulls(term, columns));
      case Expr.Not(Expr.IsNull(var operand)) -> isNullWith(operand, columns);
      default -> isNullWith(condition, columns);
    };
  }

  private static boolean isNullWith(Expr expr, BitSet columns) {
    return switch (expr) {
      case Expr.Reference(var column) -> columns.get(column.id());
      case Expr.Call call ->
          call.function().strict()
              && call.arguments().stream().anyMatch(argument -> isNullWith(argument, columns));
      case Expr.Compare(var comparison, var left, var right) ->
          comparison != Comparison.DISTINCT
              && comparison != Comparison.NOT_DISTINCT
              && (isNullWith(left, columns) || isNullWith(right, columns));
      case Expr.Not(var operand) -> isNullWith(operand, columns);
      case Expr.InList in -> isNullWith(in.value(), columns);
      case Expr.Constant constant -> constant.value() == null;
      case Expr.Case choice ->
          isNullWith(choice.otherwise(), columns)
              && choice.branches().stream()
                  .allMatch(branch ->
                      isNullWith(branch.result(), columns)
                          || isNullWith(branch.condition(), columns));
      default -> false;
    };
  }
}
