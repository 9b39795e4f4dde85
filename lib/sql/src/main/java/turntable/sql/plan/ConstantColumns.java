package turntable.sql.plan;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import turntable.sql.function.ScalarFunction;
import turntable.sql.type.TypeKind;

/**
 * Folds the constants of a whole query. PostgreSQL merges a plain subquery in FROM into the query
 * around it, so a constant column of that subquery is a constant there too.
 */
final class ConstantColumns {
  /** The columns known to be constant at the node being folded, by id. */
  private final Map<Integer, Expr> known = new HashMap<>();

  private final Folding folding = new Folding(null, query -> prune(query).plan());

  /**
   * @param merges false once the query has a clause that keeps it apart from the one around it
   */
  private record Pruned(Plan plan, boolean merges) {}

  private ConstantColumns() {}

  static Plan fold(Plan query) {
    return new ConstantColumns().prune(query).plan();
  }

  private Pruned prune(Plan plan) {
    if (plan instanceof Plan.Join join) {
      return new Pruned(join(join), true);
    }
    boolean[] inputsMerge = {true};
    Plan node =
        foldOwn(
            Plans.mapChildren(
                plan,
                child -> {
                  Pruned input = prune(child);
                  inputsMerge[0] &= input.merges();
                  return input.plan();
                }));
    switch (node) {
      case Plan.Project project when inputsMerge[0] && !isVolatile(project) ->
          project.assignments().forEach(it -> learn(it.column(), it.value()));
      case Plan.Values(List<List<Expr>> rows, List<Column> output) when rows.size() == 1 -> {
        for (int i = 0; i < output.size(); i++) {
          learn(output.get(i), rows.getFirst().get(i));
        }
      }
      case Plan.Filter _, Plan.Window _ -> {}
      default -> forget(node);
    }
    boolean merges =
        switch (node) {
          case Plan.Filter _ -> inputsMerge[0];
          case Plan.SameColumns _, Plan.Aggregate _, Plan.Window _ -> false;
          default -> true;
        };
    return new Pruned(node, merges);
  }

  /** A side that may be replaced by NULLs has no constants above the join. */
  private Plan join(Plan.Join join) {
    Plan node = Plans.mapChildren(join, side -> prune(side).plan());
    if (join.kind() == Plan.JoinKind.FULL) {
      forget(node);
    }
    Plan folded = foldOwn(node);
    switch (join.kind()) {
      case LEFT -> forget(join.right());
      case RIGHT -> forget(join.left());
      case INNER, FULL -> {}
    }
    return folded;
  }

  /** A column that is merely repeated stays a column. */
  private Plan foldOwn(Plan node) {
    return Plans.mapExpressions(
        node, expr -> expr instanceof Expr.Reference ? expr : folding.apply(withConstants(expr)));
  }

  private Expr withConstants(Expr expr) {
    if (known.isEmpty()) {
      return expr;
    }
    return expr instanceof Expr.Reference(var column)
        ? known.getOrDefault(column.id(), expr)
        : Exprs.mapChildren(expr, this::withConstants);
  }

  private void learn(Column column, Expr value) {
    // A record has no literal.
    if (column.type().kind() != TypeKind.RECORD) {
      folding
          .constant(withConstants(value), column.type())
          .ifPresent(constant -> known.put(column.id(), constant));
    }
  }

  private void forget(Plan node) {
    if (!known.isEmpty()) {
      node.output().forEach(column -> known.remove(column.id()));
    }
  }

  private static boolean isVolatile(Plan.Project project) {
    return project.assignments().stream().anyMatch(it -> callsVolatile(it.value()));
  }

  private static boolean callsVolatile(Expr expr) {
    return (expr instanceof Expr.Call call
            && call.function().volatility() == ScalarFunction.Volatility.VOLATILE)
        || Exprs.children(expr).stream().anyMatch(ConstantColumns::callsVolatile);
  }
}
