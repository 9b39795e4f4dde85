package turntable.sql.bind;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import turntable.sql.SqlException;
import turntable.sql.SqlState;
import turntable.sql.plan.Column;
import turntable.sql.plan.Expr;
import turntable.sql.plan.Exprs;
import turntable.sql.plan.Hoisting;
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
    block.hasGroupingSets = GroupingSets.areIn(select);
    scope.binding().collations().leave(from);
    WindowBinder.define(select.windows(), scope);
    SelectList list = SelectList.bind(select.items(), scope);
    Plan plan = scope.filter(from, select.where());
    if (select.where() != null && query.locking().isEmpty() && scope.binding().mayReadSession()) {
      plan = Gate.first(plan);
    }
    Expr having =
        select.having() == null ? null : scope.in(Clause.HAVING).condition(select.having());
    Ordering ordering = new Ordering(query, select.distinct(), select.distinctOn(), list, scope);
    Groups groups = isGrouped() ? new Groups(select, list, scope) : null;
    // A set-returning function in a key runs before the grouping, and any other after the windows.
    List<Plan.FunctionScan> early = groups == null ? List.of() : groups.callsInKeys();
    list.separateRepeatedCalls(early);
    early.forEach(scan -> block.addInputs(scan.function().name(), scan.output()));
    UnaryOperator<Expr> regroup = groups == null ? UnaryOperator.identity() : groups::over;
    if (groups != null) {
      groups.restateItems();
    }
    Expr groupFilter = having == null ? null : regroup.apply(having);
    List<Plan.Window> windows = new ArrayList<>();
    block.windows.forEach((key, calls) -> {
      Plan.Window window = new Plan.Window(from, key.partition(), key.order(), calls);
      windows.addAll(
          groups == null
              ? List.of(window)
              : new GroupedWindows(groups, scope.binding()).over(window));
    });
    List<Plan> late = new ArrayList<>();
    block.setFunctions.stream()
        .filter(scan -> !early.contains(scan))
        .forEach(scan -> late.add(Plans.mapExpressions(scan, regroup)));

    if (groups != null) {
      late.addAll(groups.repeatedCalls());
      plan = groups.aggregate(SetFunctions.expand(plan, early, List.of(), scope.binding()));
    }
    if (late.size() > 1) {
      late.replaceAll(call -> SetFunctions.endingInNull(call, list.items(), scope));
    }
    if (groupFilter != null) {
      plan = new Plan.Filter(plan, groupFilter);
    }
    scope.binding().requireRoomFor(windows.size());
    plan = overWindows(plan, windows, list, late, carried);
    if (!late.isEmpty()) {
      plan = ordering.beforeSetFunctions(plan);
    }
    return ordering.finish(
        SetFunctions.expand(plan, late, Field.values(list.items()), scope.binding()), carried);
  }

  /**
   * A volatile key is drawn once for each row. As in PostgreSQL, an item that equals it is that
   * key.
   */
  private Plan overWindows(
      Plan rows, List<Plan.Window> written, SelectList list, List<Plan> late, List<Field> carried) {
    if (written.isEmpty()) {
      return rows;
    }
    Hoisting hoisting = scope.binding().hoisting();
    List<Plan.Window> windows = written.stream().map(hoisting::window).toList();
    Collations collations = scope.binding().collations();
    list.items()
        .replaceAll(item ->
            new Field(
                item.name(), collations.like(item.value(), hoisting.overWindows(item.value()))));
    Set<Column> read = new HashSet<>();
    Stream.concat(
            Stream.concat(windows.stream(), late.stream())
                .flatMap(node -> Plans.expressions(node).stream()),
            Stream.concat(list.items().stream(), carried.stream()).map(Field::value))
        .forEach(expr -> Exprs.forEachFreeColumn(expr, read::add));
    Plan plan = hoisting.input(rows, read::contains);
    for (Plan.Window window : windows) {
      plan = new Plan.Window(plan, window.partition(), window.order(), window.calls());
    }
    return plan;
  }

  private boolean isGrouped() {
    return !select.groupBy().isEmpty()
        || select.having() != null
        || !scope.block().aggregates.isEmpty()
        || !scope.block().groupingUses.isEmpty();
  }

  /** Checks, once the query is bound, that each of its rows stands for one stored row. */
  void requireLockable() {
    if (isGrouped()
        || select.distinct()
        || !scope.block().windows.isEmpty()
        || !scope.block().setFunctions.isEmpty()) {
      throw new SqlException(
          SqlState.FEATURE_NOT_SUPPORTED,
          "FOR UPDATE is not allowed with DISTINCT, GROUP BY, or aggregate, window or set-returning functions");
    }
  }
}
