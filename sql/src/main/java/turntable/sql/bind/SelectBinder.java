package turntable.sql.bind;

import java.util.ArrayList;
import java.util.List;
import java.util.function.UnaryOperator;
import turntable.sql.SqlException;
import turntable.sql.SqlState;
import turntable.sql.plan.Expr;
import turntable.sql.plan.Exprs;
import turntable.sql.plan.Plan;
import turntable.sql.plan.Plans;
import turntable.sql.syntax.Query;

/**
 * One SELECT, built in the order of its meaning: filter, groups, windows, set-returning functions,
 * then the result's shape.
 */
final class SelectBinder {
  private final Query query;
  private final Query.Select select;
  private final Plan from;
  private final Scope scope;

  SelectBinder(Query query, Query.Select select, Rows from, Scope scope) {
    this.query = query;
    this.select = select;
    this.from = from.plan();
    this.scope = scope.with(from.ranges()).in(Clause.SELECT);
  }

  /** {@code carried} holds the columns that a locking read needs after the select list's own. */
  Plan bind(List<Field> carried) {
    Block block = scope.block();
    WindowBinder.define(select.windows(), scope);
    List<Field> items = SelectList.bind(select.items(), scope);
    SelectList list = new SelectList(items, scope);
    Plan plan = scope.filter(from, select.where());
    Expr having =
        select.having() == null ? null : scope.in(Clause.HAVING).condition(select.having());
    Ordering ordering = new Ordering(query, select.distinct(), select.distinctOn(), list, scope);
    boolean grouped =
        !select.groupBy().isEmpty()
            || having != null
            || !block.aggregates.isEmpty()
            || !block.groupingUses.isEmpty();
    if (!carried.isEmpty()
        && (grouped
            || select.distinct()
            || !block.windows.isEmpty()
            || !block.setFunctions.isEmpty())) {
      throw new SqlException(
          SqlState.FEATURE_NOT_SUPPORTED,
          "FOR UPDATE is not allowed with DISTINCT, GROUP BY, or aggregate, window or set-returning functions");
    }
    Groups groups = grouped ? new Groups(select, list, scope) : null;
    UnaryOperator<Expr> regroup = groups == null ? UnaryOperator.identity() : groups::over;
    if (groups != null) {
      list.replaceValues(groups::item);
    }
    Expr groupFilter = having == null ? null : regroup.apply(having);
    List<Plan.Window> windows = new ArrayList<>();
    block.windows.forEach((key, calls) ->
        windows.add(
            (Plan.Window)
                Plans.mapExpressions(
                    new Plan.Window(from, key.partition(), key.order(), calls), regroup)));
    List<Plan> sets =
        block.setFunctions.stream().map(scan -> Plans.mapExpressions(scan, regroup)).toList();

    if (groups != null) {
      plan = groups.aggregate(plan);
    }
    if (groupFilter != null) {
      plan = new Plan.Filter(plan, groupFilter);
    }
    scope.binding().descend(windows.size());
    scope.binding().ascend(windows.size());
    for (Plan.Window window : windows) {
      plan = new Plan.Window(plan, window.partition(), window.order(), window.calls());
    }
    return ordering.finish(
        sets.isEmpty() ? plan : expand(plan, SetFunctions.sideBySide(sets, false, scope.binding())),
        carried);
  }

  private static Plan expand(Plan input, Plan sets) {
    return input.equals(FromBinder.ONE_ROW)
        ? sets
        : JoinBinder.join(
            Plan.JoinKind.INNER,
            new Rows(input, List.of(), false),
            new Rows(sets, List.of(), true),
            Exprs.TRUE);
  }
}
