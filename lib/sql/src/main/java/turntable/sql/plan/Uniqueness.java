package turntable.sql.plan;

import java.util.List;

/**
 * Works out which orderings leave no ties, from the sources' keys. It errs toward saying that there
 * may be ties.
 */
public record Uniqueness(List<Source> sources) {
  /** Whether no two rows of the plan agree on all of these expressions. */
  public boolean identify(List<Expr> expressions, Plan plan) {
    return switch (plan) {
      case Plan.Scan scan -> {
        List<Integer> key = sources.get(scan.slot()).key();
        yield !key.isEmpty()
            && key.stream()
                .allMatch(field ->
                    scan.fields().contains(field)
                        && has(expressions, scan.output().get(scan.fields().indexOf(field))));
      }
      case Plan.Project project ->
          identify(
              expressions.stream().map(expr -> origin(expr, project)).toList(), project.input());
      case Plan.Aggregate aggregate ->
          aggregate.sets().isEmpty()
              && aggregate.keys().stream().allMatch(key -> has(expressions, key.column()));
      case Plan.Join join ->
          !join.lateral()
              && identify(expressions, join.left())
              && identify(expressions, join.right());
      case Plan.Window window -> identify(expressions, window.input());
      case Plan.SameColumns same -> identify(expressions, same.input());
      case Plan.SetOperation set ->
          !set.all() && set.output().stream().allMatch(column -> has(expressions, column));
      case Plan.Values values -> values.rows().size() <= 1;
      case Plan.FunctionScan _, Plan.Recursive _, Plan.SharedScan _ -> false;
    };
  }

  /** Whether the plan's rows can come in only one order. */
  public boolean fullyOrdered(Plan plan) {
    return switch (plan) {
      case Plan.Sort sort -> identify(values(sort.keys()), sort.input());
      case Plan.Project project -> fullyOrdered(project.input());
      case Plan.SameColumns same -> fullyOrdered(same.input());
      default -> identify(List.of(), plan);
    };
  }

  public static List<Expr> values(List<SortKey> keys) {
    return keys.stream().map(SortKey::value).toList();
  }

  /** The expression that a projection's column repeats, or else the expression itself. */
  public static Expr origin(Expr expr, Plan.Project project) {
    return project.assignments().stream()
        .filter(assignment -> has(List.of(expr), assignment.column()))
        .map(Plan.Assignment::value)
        .findFirst()
        .orElse(expr);
  }

  public static boolean has(List<Expr> expressions, Column column) {
    return expressions.stream()
        .anyMatch(expr ->
            expr instanceof Expr.Reference reference && reference.column().id() == column.id());
  }
}
