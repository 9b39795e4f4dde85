package turntable.sql.plan;

import java.util.HashSet;
import java.util.Set;
import java.util.function.Predicate;

/**
 * Finds the parameters, each the rows of an earlier write, that PostgreSQL could still be making
 * one by one while a statement computes something.
 */
public final class RowsInStep {
  private final Predicate<Expr> computes;
  private final Set<Integer> parameters = new HashSet<>();
  private final Set<Integer> withQueries = new HashSet<>();

  private RowsInStep(Predicate<Expr> computes) {
    this.computes = computes;
  }

  /** For its calls of currval and lastval. */
  public static Set<Integer> withLastValues(Program<Plan> program) {
    RowsInStep finder = new RowsInStep(RowsInStep::isLastValue);
    program.queries().forEach(query -> finder.walk(query, false));
    if (program instanceof Program.Write<Plan> write
        && write.forEachRow().stream()
            .skip(1)
            .anyMatch(query -> Plans.anyExpression(query, finder.computes))) {
      finder.walk(write.changes(), true);
    }
    return finder.parameters;
  }

  /** For the rows that it gives. */
  public static Set<Integer> withRowsOf(Program<Plan> program) {
    RowsInStep finder = new RowsInStep(_ -> false);
    finder.walk(program.queries().getFirst(), true);
    return finder.parameters;
  }

  public static boolean isLastValue(Expr expr) {
    return expr instanceof Expr.Call call
        && Set.of("currval", "lastval").contains(call.function().name());
  }

  /** {@code asked} says that something is computed for each row of the node. */
  private void walk(Plan node, boolean asked) {
    Plans.expressions(node).forEach(this::walkSubqueries);
    switch (node) {
      case Plan.FunctionScan scan when asked -> {
        for (Expr argument : scan.arguments()) {
          if (argument instanceof Expr.Parameter rows) {
            parameters.add(rows.index());
          }
        }
      }
      case Plan.SharedScan scan when asked -> withQueries.add(scan.id());
      case Plan.With(int id, Plan definition, Plan input) -> {
        walk(input, asked);
        walk(definition, withQueries.contains(id));
      }
      default -> {
        boolean readsAllFirst = node instanceof Plan.Aggregate || node instanceof Plan.Sort;
        boolean asks =
            (asked && !readsAllFirst)
                || Plans.expressions(node).stream().anyMatch(expr -> Exprs.any(expr, computes))
                || (node instanceof Plan.Join join
                    && join.lateral()
                    && Plans.anyExpression(join.right(), computes));
        Plans.children(node).forEach(child -> walk(child, asks));
      }
    }
  }

  private void walkSubqueries(Expr expr) {
    Exprs.children(expr).forEach(this::walkSubqueries);
    Plan query = Exprs.subquery(expr);
    if (query != null) {
      walk(query, false);
    }
  }
}
