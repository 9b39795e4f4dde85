package turntable.kernel.planning;

import java.util.BitSet;
import java.util.Collection;
import java.util.List;
import turntable.kernel.eval.Compiler;
import turntable.sql.plan.Column;
import turntable.sql.plan.Plan;
import turntable.sql.plan.Plans;

/**
 * A volatile subquery runs again for each outer row if it names an outer column, even one that
 * changes nothing. This finds the names that must therefore not be simplified away.
 */
final class Correlations {
  /** The columns that such subqueries name, and those that these are made of. */
  private final BitSet named = new BitSet();

  /** Those of them that come out of a query which PostgreSQL does not merge with its reader. */
  private final BitSet opaque = new BitSet();

  /** The outer columns for which a subquery's volatile calls are made again. */
  static Collection<Column> of(Plan query) {
    if (!Plans.anyExpression(query, Compiler::isVolatile)) {
      return List.of();
    }
    Plan part = query;
    while (isMerged(part)) {
      part = Plans.children(part).getFirst();
    }
    return Plans.freeColumns(part);
  }

  private static boolean isMerged(Plan plan) {
    return (plan instanceof Plan.Project || plan instanceof Plan.Filter)
        && Plans.expressions(plan).stream().noneMatch(Terms::isVolatile)
        && !isGrouped(Plans.children(plan).getFirst());
  }

  private static boolean isGrouped(Plan plan) {
    return plan instanceof Plan.Aggregate
        || plan instanceof Plan.Window
        || (plan instanceof Plan.Filter having && isGrouped(having.input()));
  }

  void noteSubquery(Plan query) {
    of(query).forEach(column -> named.set(column.id()));
  }

  /** From the top down, and after the node's own subqueries. */
  void noteNode(Plan plan) {
    if (named.isEmpty() || plan instanceof Plan.Join || plan instanceof Plan.With) {
      return;
    }
    boolean hides =
        switch (plan) {
          case Plan.Project project -> !isMerged(project);
          case Plan.Filter _ -> false;
          default -> true;
        };
    if (hides) {
      plan.output().stream().mapToInt(Column::id).filter(named::get).forEach(opaque::set);
    }
    if (plan instanceof Plan.Project project) {
      for (Plan.Assignment each : project.assignments()) {
        for (BitSet columns : List.of(named, opaque)) {
          if (columns.get(each.column().id())) {
            columns.or(Terms.reads(each.value()));
          }
        }
      }
    }
  }

  /** Whether it must stay a column even if its value is constant. */
  boolean needs(Column column) {
    return opaque.get(column.id());
  }
}
