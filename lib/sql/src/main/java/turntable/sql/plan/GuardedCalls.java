package turntable.sql.plan;

import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * Finds the session calls that may fail, and that PostgreSQL makes only if a row gets to them. It
 * makes those of a plain condition while it plans, and those of a lone row in any case.
 */
final class GuardedCalls {
  private final Set<Expr> unguarded = new HashSet<>();

  private GuardedCalls() {}

  static List<Expr> among(List<Expr> calls, Program<Plan> program) {
    List<Expr> fallible = calls.stream().filter(GuardedCalls::mayBeUnset).toList();
    if (fallible.isEmpty()) {
      return fallible;
    }
    GuardedCalls found = new GuardedCalls();
    found.visit(
        switch (program) {
          case Program.Read<Plan>(Plan query) -> query;
          case Program.Write<Plan> write -> write.changes();
        });
    return fallible.stream().filter(call -> !found.unguarded.contains(call)).toList();
  }

  private static boolean mayBeUnset(Expr expr) {
    return expr instanceof Expr.Call(var function, var arguments)
        && arguments.size() < 2
        && Set.of("current_setting", "currval", "lastval").contains(function.name());
  }

  private void visit(Plan node) {
    if (node instanceof Plan.Filter
        || node instanceof Plan.Join
        || node instanceof Plan.Limit
        || hasRowsForSure(node)) {
      Plans.expressions(node).forEach(this::visit);
    }
    Plans.children(node).forEach(this::visit);
  }

  private static boolean hasRowsForSure(Plan node) {
    return node instanceof Plan.Values
        || (node instanceof Plan.Project project && hasRowsForSure(project.input()));
  }

  private void visit(Expr expr) {
    if (mayBeUnset(expr)) {
      unguarded.add(expr);
    } else if (expr instanceof Expr.Coalesce coalesce) {
      visit(coalesce.operands().getFirst());
    } else if (expr instanceof Expr.Or or) {
      visit(or.terms().getFirst());
    } else if (!(expr instanceof Expr.Case)) {
      Exprs.children(expr).forEach(this::visit);
    }
  }
}
