package turntable.proxy.drift;

import java.util.ArrayList;
import java.util.List;
import turntable.sql.plan.Expr;
import turntable.sql.plan.Exprs;
import turntable.sql.plan.Plan;
import turntable.sql.plan.Plans;

/** Flattens a plan, subqueries included. */
record PlanParts(List<Plan> nodes, List<Expr> expressions) {
  static PlanParts of(List<Plan> plans) {
    PlanParts parts = new PlanParts(new ArrayList<>(), new ArrayList<>());
    plans.forEach(parts::add);
    return parts;
  }

  private void add(Plan plan) {
    nodes.add(plan);
    Plans.expressions(plan).forEach(this::add);
    Plans.children(plan).forEach(this::add);
  }

  private void add(Expr expr) {
    expressions.add(expr);
    if (expr instanceof Expr.ScalarSubquery subquery) {
      add(subquery.query());
    }
    if (expr instanceof Expr.Exists exists) {
      add(exists.query());
    }
    if (expr instanceof Expr.CompareSubquery compare) {
      add(compare.query());
    }
    Exprs.children(expr).forEach(this::add);
  }
}
