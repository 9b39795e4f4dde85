package turntable.sql.bind;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import turntable.sql.SqlException;
import turntable.sql.SqlState;
import turntable.sql.plan.AggregateCall;
import turntable.sql.plan.Column;
import turntable.sql.plan.Expr;
import turntable.sql.plan.Exprs;
import turntable.sql.plan.Plan;
import turntable.sql.plan.SortKey;
import turntable.sql.plan.WindowCall;
import turntable.sql.syntax.Expression;
import turntable.sql.syntax.FromItem;
import turntable.sql.syntax.WindowSpec;

/** What one level of a query reads, and what its expressions ask to have computed before them. */
final class Block {
  /** A table's primary key, which determines the rest of its columns. */
  record KeyedTable(List<Column> key, List<Column> columns) {}

  /** A use of GROUPING, which stands in expressions as {@code result} until the keys are known. */
  record GroupingUse(Column result, List<Expr> arguments) {}

  /** Under grouping sets, equal values may be other keys. {@code spellings} tells them apart. */
  record WindowKey(List<Expr> partition, List<SortKey> order, List<List<Expr>> spellings) {}

  boolean hasGroupingSets;

  /** For the id of each column that FROM makes, the name of its range. */
  final Map<Integer, String> inputs = new HashMap<>();

  /** The joins being bound that have other items of FROM before them. */
  final List<FromItem.Joined> laterJoins = new ArrayList<>(0);

  final List<KeyedTable> keyedTables = new ArrayList<>();
  final List<AggregateCall> aggregates = new ArrayList<>();
  final List<GroupingUse> groupingUses = new ArrayList<>();
  final Map<String, WindowSpec> namedWindows = new HashMap<>();
  final Map<WindowKey, List<WindowCall>> windows = new LinkedHashMap<>();

  /** Values that gave way to equal ones. They may be written otherwise, and so not be grouped. */
  final List<Expr> merged = new ArrayList<>(0);

  /** The volatile keys of the windows, as written and as bound. */
  final Map<Expression, Expr> drawnKeys = new LinkedHashMap<>();

  final List<Plan.FunctionScan> setFunctions = new ArrayList<>();

  /** Those of them that hold subqueries, as written and as bound. */
  final List<Copies.Bound<Plan.FunctionScan>> writtenSetFunctions = new ArrayList<>(0);

  /** Each subquery with what was written for it, in the order of binding. */
  private final List<Copies.Bound<Expr>> subqueries = new ArrayList<>();

  private final IdentityHashMap<Expr, Expr> firstCopies = new IdentityHashMap<>(0);

  Expr noteSubquery(Expr bound, Object written, List<Plan> tested) {
    subqueries.add(
        new Copies.Bound<>(
            bound, List.of(bound.getClass(), written), tested, () -> Exprs.freeColumns(bound)));
    return bound;
  }

  /**
   * Each binding of a subquery has columns of its own. This is the first that was written alike, so
   * that they can be compared; or null if the value is no subquery.
   */
  @Nullable Expr firstCopyOf(Expr value) {
    return subqueries.isEmpty() ? null : firstCopies.computeIfAbsent(value, this::findFirstCopy);
  }

  private @Nullable Expr findFirstCopy(Expr value) {
    return subqueries.stream()
        .filter(each -> each.value().equals(value))
        .limit(1)
        .flatMap(own -> subqueries.stream().filter(own::isCopyOf))
        .findFirst()
        .map(Copies.Bound::value)
        .orElse(null);
  }

  void addInputs(String range, List<Column> columns) {
    columns.forEach(column -> inputs.put(column.id(), range));
  }

  boolean isInput(Column column) {
    return inputs.containsKey(column.id());
  }

  boolean readsInput(Expr expr) {
    return reads(expr, this::isInput);
  }

  boolean hasAggregate(Expr expr) {
    return (!aggregates.isEmpty()
            && reads(
                expr,
                column -> aggregates.stream().anyMatch(call -> call.output().id() == column.id())))
        || (!groupingUses.isEmpty()
            && reads(
                expr,
                column -> groupingUses.stream().anyMatch(use -> use.result().id() == column.id())));
  }

  boolean hasWindow(Expr expr) {
    return !windows.isEmpty()
        && reads(
            expr,
            column ->
                windows.values().stream()
                    .flatMap(List::stream)
                    .anyMatch(call -> call.output().id() == column.id()));
  }

  boolean hasSetFunction(Expr expr) {
    return !setFunctions.isEmpty()
        && reads(
            expr, column -> setFunctions.stream().anyMatch(scan -> scan.output().contains(column)));
  }

  /** Refuses a set-returning function where only single values make sense. */
  void rejectSetFunctions(List<Expr> exprs, String place, int position) {
    if (exprs.stream().anyMatch(this::hasSetFunction)) {
      throw new SqlException(
              SqlState.FEATURE_NOT_SUPPORTED, "set-returning functions are not allowed in " + place)
          .at(position);
    }
  }

  private static boolean reads(Expr expr, Predicate<Column> test) {
    return Exprs.any(expr, node -> node instanceof Expr.Reference(var column) && test.test(column));
  }
}
