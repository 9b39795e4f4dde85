package turntable.sql.bind;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import turntable.sql.SqlException;
import turntable.sql.SqlState;
import turntable.sql.StatementLimits;
import turntable.sql.plan.Column;
import turntable.sql.plan.Expr;
import turntable.sql.plan.Exprs;
import turntable.sql.plan.Plan;
import turntable.sql.plan.Plans;
import turntable.sql.plan.RoutineCall;
import turntable.sql.plan.SortKey;
import turntable.sql.syntax.Expression;
import turntable.sql.syntax.Query;
import turntable.sql.type.SqlType;

/** The last steps of a query: its select list, DISTINCT, ORDER BY and LIMIT. */
final class Ordering {
  private record Key(int item, boolean descending, boolean nullsFirst) {}

  private final Query query;
  private final SelectList list;
  private final Scope scope;
  private final boolean distinctRows;
  private final List<Key> order = new ArrayList<>();
  private final Set<Integer> distinctOn = new LinkedHashSet<>();
  private final Set<Integer> keyItems = new HashSet<>();

  /** Finds each key among the items, adding hidden ones where it must. */
  Ordering(Query query, boolean distinct, List<Expression> on, SelectList list, Scope scope) {
    this.query = query;
    this.list = list;
    this.scope = scope;
    this.distinctRows = distinct && on.isEmpty();
    for (Query.Ordering written : query.order()) {
      int item = list.find(written.value(), "ORDER BY");
      if (useAsKey(item, true)) {
        order.add(new Key(item, written.descending(), written.nullsFirst()));
      }
      if (distinctRows && list.hasHidden()) {
        throw new SqlException(
                SqlState.INVALID_COLUMN_REFERENCE,
                "for SELECT DISTINCT, ORDER BY expressions must appear in select list")
            .at(written.value().position());
      }
    }
    on.forEach(written -> distinctOn.add(list.find(written, "DISTINCT ON")));
    if (!order.stream().limit(distinctOn.size()).allMatch(key -> distinctOn.contains(key.item()))) {
      throw new SqlException(
              SqlState.INVALID_COLUMN_REFERENCE,
              "SELECT DISTINCT ON expressions must match initial ORDER BY expressions")
          .at(on.getFirst().position());
    }
    for (int item : distinctOn) {
      if (useAsKey(item, false)) {
        order.add(new Key(item, false, false));
      }
    }
    if (distinctRows) {
      IntStream.range(0, list.visible()).forEach(item -> useAsKey(item, false));
    }
  }

  private boolean useAsKey(int item, boolean ordering) {
    if (item >= 2 * StatementLimits.MAX_COLUMNS) {
      throw new SqlException(SqlState.TOO_MANY_COLUMNS, "too many sort keys");
    }
    list.key(item, ordering);
    return keyItems.add(item);
  }

  /**
   * Under ORDER BY, PostgreSQL applies DISTINCT ON before the set-returning functions, unless a key
   * needs their rows.
   */
  Plan beforeSetFunctions(Plan input) {
    if (distinctOn.isEmpty()
        || query.order().isEmpty()
        || keyItems.stream()
            .map(this::value)
            .anyMatch(key -> !input.output().containsAll(setColumns(key)))) {
      return input;
    }
    List<Plan.Assignment> columns = Plans.passOn(input.output());
    for (Key key : order) {
      Field item = list.items().get(key.item());
      columns.add(scope.binding().assignment(item.name(), item.value()));
      list.items()
          .set(key.item(), new Field(item.name(), new Expr.Reference(columns.getLast().column())));
    }
    Plan kept =
        new Plan.DistinctOn(
            new Plan.Sort(new Plan.Project(input, columns), sortKeys(list.items())),
            distinctOn.stream().map(this::value).toList());
    distinctOn.clear();
    return kept;
  }

  private Expr value(int item) {
    return list.items().get(item).value();
  }

  private List<Column> setColumns(Expr value) {
    return Exprs.freeColumns(value).stream()
        .filter(column -> scope.block().hasSetFunction(new Expr.Reference(column)))
        .toList();
  }

  private List<SortKey> sortKeys(List<Field> items) {
    return order.stream()
        .map(key -> new SortKey(items.get(key.item()).value(), key.descending(), key.nullsFirst()))
        .toList();
  }

  /** {@code carried} holds columns to return after the visible items. */
  Plan finish(Plan input, List<Field> carried) {
    Binding binding = scope.binding();
    List<Field> items = new ArrayList<>(list.items());
    items.addAll(carried);
    if (order.isEmpty() && !distinctRows && query.limit() == null && query.offset() == null) {
      return binding.project(input, items);
    }

    UnaryOperator<Expr> inTurn =
        RoutineCall.inTurnAmong(order.isEmpty() ? Field.values(items) : List.of());
    List<Plan.Assignment> early = new ArrayList<>();
    Set<Column> neededLate = new LinkedHashSet<>();
    List<Field> results = new ArrayList<>();
    for (Field item : items) {
      if (isLate(results.size(), inTurn.apply(item.value()))) {
        neededLate.addAll(Exprs.freeColumns(item.value()));
        results.add(item);
      } else {
        early.add(binding.assignment(item.name(), item.value()));
        results.add(new Field(item.name(), new Expr.Reference(early.getLast().column())));
      }
    }
    early.addAll(Plans.passOn(input.output().stream().filter(neededLate::contains).toList()));
    Plan plan =
        distinctRows
            ? new Plan.Aggregate(input, early, List.of(), List.of(), null)
            : new Plan.Project(input, early);
    List<SortKey> keys = sortKeys(results);
    if (!keys.isEmpty()) {
      plan = new Plan.Sort(plan, keys);
    }
    if (!distinctOn.isEmpty()) {
      plan =
          new Plan.DistinctOn(
              plan, distinctOn.stream().map(item -> results.get(item).value()).toList());
    }
    Expr offset = count(query.offset(), Clause.OFFSET);
    if (offset != null) {
      plan = drawForSkippedRows(plan, results);
    }
    plan = limit(plan, offset, keys);
    results.subList(list.visible(), list.items().size()).clear();
    return neededLate.isEmpty() && Field.values(results).equals(Exprs.references(plan.output()))
        ? plan
        : binding.project(plan, results);
  }

  /**
   * As in PostgreSQL, a volatile item such as nextval is computed in the rows' final order. An
   * untyped one must be in the last projection.
   */
  private boolean isLate(int item, Expr value) {
    return !keyItems.contains(item) && (Coercions.isUntyped(value) || runsEveryTime(value));
  }

  private static boolean runsEveryTime(Expr value) {
    return Exprs.any(
        value, node -> node instanceof Expr.Call call && call.function().runsEveryTime());
  }

  /** The rows that OFFSET steps over make their volatile calls too. */
  private Plan drawForSkippedRows(Plan rows, List<Field> results) {
    List<Plan.Assignment> drawn = new ArrayList<>();
    results.replaceAll(item -> {
      if (!runsEveryTime(item.value())) {
        return item;
      }
      drawn.add(scope.binding().assignment(item.name(), item.value()));
      return new Field(item.name(), new Expr.Reference(drawn.getLast().column()));
    });
    return drawn.isEmpty()
        ? rows
        : new Plan.Project(
            rows, Stream.concat(Plans.passOn(rows.output()).stream(), drawn.stream()).toList());
  }

  private Plan limit(Plan input, @Nullable Expr offset, List<SortKey> keys) {
    Expr count = count(query.limit(), Clause.LIMIT);
    if (query.withTies() && Coercions.nullOf(SqlType.INT8).equals(count)) {
      throw new SqlException(
          SqlState.INVALID_ROW_COUNT_IN_LIMIT_CLAUSE,
          "row count cannot be null in FETCH FIRST ... WITH TIES clause");
    }
    return count == null && offset == null
        ? input
        : new Plan.Limit(input, count, offset, query.withTies() ? keys : List.of());
  }

  private @Nullable Expr count(@Nullable Expression written, Clause clause) {
    if (written == null) {
      return null;
    }
    Expr count = scope.in(clause).argument(written, SqlType.INT8, clause.toString());
    if (scope.block().readsInput(count)) {
      throw new SqlException(
              SqlState.INVALID_COLUMN_REFERENCE,
              "argument of " + clause + " must not contain variables")
          .at(written.position());
    }
    return count;
  }
}
