package turntable.sql.plan;

import java.util.List;
import java.util.stream.Stream;
import turntable.sql.function.ScalarFunction;
import turntable.sql.type.TypeKind;

/**
 * The type modifiers of a query's columns once constants are worked out. Branches with different
 * modifiers give a CASE none, but when PostgreSQL runs the query it looks only at the branches that
 * are left.
 */
public final class FoldedModifiers {
  private FoldedModifiers() {}

  public static List<Integer> of(Plan query) {
    List<Column> output = query.output();
    if (output.stream()
            .map(column -> column.type().kind())
            .noneMatch(kind -> kind.isFittedAfterCast() || kind == TypeKind.INTERVAL)
        || !Plans.anyExpression(
            query, expr -> expr instanceof Expr.Case || expr instanceof Expr.Coalesce)) {
      return output.stream().map(column -> column.type().typmod()).toList();
    }
    Plan folded = Folding.prune(Plans.rewriteExpressions(query, FoldedModifiers::withOwnBranches));
    return output.stream().map(column -> modifier(column, folded, true)).toList();
  }

  /** A branch without the cast that took its modifier away. */
  public static Expr asWritten(Expr branch) {
    return branch instanceof Expr.Call(var function, var arguments)
            && function.intrinsic() == ScalarFunction.Intrinsic.IDENTITY
            && arguments.getFirst().type().ownUnmodified().equals(branch.type())
        ? arguments.getFirst()
        : branch;
  }

  private static Expr withOwnBranches(Expr expr) {
    Expr choice =
        expr instanceof Expr.Coalesce(var operands, var type)
            ? new Expr.Coalesce(operands, type.unmodified())
            : expr;
    return branches(choice).isEmpty()
        ? expr
        : Exprs.mapChildren(choice, FoldedModifiers::asWritten);
  }

  private static List<Expr> branches(Expr expr) {
    return switch (expr) {
      case Expr.Case choice ->
          Stream.concat(
                  choice.branches().stream().map(Expr.When::result), Stream.of(choice.otherwise()))
              .toList();
      case Expr.Coalesce coalesce -> coalesce.operands();
      case Expr.Call(var function, var arguments)
          when function.name().equals("greatest") || function.name().equals("least") ->
          arguments;
      default -> List.of();
    };
  }

  /**
   * @param bare whether the column has only been passed on so far. Otherwise it is hidden in a
   *     subquery that sorts, limits or groups, which PostgreSQL plans apart.
   */
  private static int modifier(Column column, Plan plan, boolean bare) {
    return switch (plan) {
      case Plan.Project(Plan input, var assignments) ->
          assigned(
              column,
              assignments,
              input,
              bare && assignments.stream().allMatch(it -> it.value() instanceof Expr.Reference));
      case Plan.Aggregate group ->
          bare ? assigned(column, group.keys(), group.input(), false) : column.type().typmod();
      case Plan.Values(List<List<Expr>> rows, List<Column> output)
          when rows.size() == 1 && output.contains(column) ->
          modifier(
              rows.getFirst().get(output.indexOf(column)),
              new Plan.Values(List.of(), List.of()),
              false);
      case Plan.Filter filter ->
          modifier(column, filter.input(), bare && filter.input() instanceof Plan.Aggregate);
      case Plan.With with -> modifier(column, with.input(), bare);
      case Plan.Window window -> modifier(column, window.input(), bare);
      case Plan.SameColumns node when bare -> modifier(column, node.input(), true);
      case Plan.Join join ->
          modifier(
              column, join.left().output().contains(column) ? join.left() : join.right(), false);
      default -> column.type().typmod();
    };
  }

  private static int assigned(
      Column column, List<Plan.Assignment> assignments, Plan input, boolean bare) {
    return assignments.stream()
        .filter(it -> it.column().id() == column.id())
        .map(it -> modifier(it.value(), input, bare || input instanceof Plan.Aggregate))
        .findFirst()
        .orElse(column.type().typmod());
  }

  private static int modifier(Expr expr, Plan input, boolean bare) {
    if (expr instanceof Expr.Reference(Column column)) {
      return modifier(column, input, bare);
    }
    List<Integer> left =
        branches(expr).stream().map(branch -> modifier(branch, input, bare)).distinct().toList();
    return left.isEmpty() ? expr.type().typmod() : left.size() == 1 ? left.getFirst() : -1;
  }
}
