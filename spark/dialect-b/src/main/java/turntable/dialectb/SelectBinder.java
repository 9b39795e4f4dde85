package turntable.dialectb;

import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import turntable.dialectb.Rows.Field;
import turntable.sql.SqlException;
import turntable.sql.SqlState;
import turntable.sql.pack.SparkType.Simple;
import turntable.sql.pack.WindowShape;
import turntable.sql.plan.AggregateCall;
import turntable.sql.plan.Column;
import turntable.sql.plan.Expr;
import turntable.sql.plan.Exprs;
import turntable.sql.plan.Plan;
import turntable.sql.plan.SortKey;
import turntable.sql.plan.WindowCall;
import turntable.sql.type.SqlType;

/** Binds one SELECT: its filter, grouping, windows, list and order. */
final class SelectBinder {
  private record WindowKeys(List<Expr> partition, List<SortKey> order) {}

  private final Compilation compilation;
  private final Query.Select select;
  private final Rows input;
  private final TermBinder rowTerms;
  private final TermBinder listTerms;
  private final List<Term> keyTerms = new ArrayList<>();
  private final List<Typed> keyValues = new ArrayList<>();

  /** A key that is given by position is that item, and no other with the same text. */
  private final Map<Integer, Typed> keysOfItems = new HashMap<>();

  private final List<Plan.Assignment> keys = new ArrayList<>();
  private final List<AggregateCall> calls = new ArrayList<>();
  private final Map<WindowKeys, List<WindowCall>> windows = new LinkedHashMap<>();
  private final @Nullable Column groupingId;

  SelectBinder(QueryBinder queries, Query.Select select) {
    this.select = select;
    compilation = queries.compilation();
    input = queries.from(select.from());
    VisibleNames scope = queries.outer().with(input.fields());
    rowTerms = queries.terms(scope);
    listTerms = new TermBinder(compilation, scope, this::computedEarlier);
    groupingId = select.sets().isEmpty() ? null : compilation.newColumn(SqlType.INT8);
  }

  Rows bind(List<Term.Ordering> order) {
    Plan plan =
        select.where() == null
            ? input.plan()
            : new Plan.Filter(input.plan(), rowTerms.condition(select.where()));
    select.groupBy().forEach(this::addKey);
    List<Field> fields =
        select.items().isEmpty()
            ? input.fields()
            : IntStream.range(0, select.items().size()).mapToObj(this::item).toList();
    List<Typed> values = new ArrayList<>(fields.stream().map(Field::value).toList());
    List<Integer> sortPositions =
        order.stream().map(key -> position(key.value(), fields, values)).toList();
    if (!keys.isEmpty() || !calls.isEmpty()) {
      plan = group(plan, values);
    }
    for (Map.Entry<WindowKeys, List<WindowCall>> window : windows.entrySet()) {
      plan =
          new Plan.Window(
              plan, window.getKey().partition(), window.getKey().order(), window.getValue());
    }
    Set<Column> available = new HashSet<>(plan.output());
    if (!values.stream()
        .allMatch(value ->
            value.expr() instanceof Expr.Reference(var column) && available.contains(column))) {
      Projection projection = new Projection(compilation, plan);
      values.replaceAll(projection::add);
      plan = projection.plan();
    }
    if (!order.isEmpty()) {
      plan =
          new Plan.Sort(
              plan,
              IntStream.range(0, order.size())
                  .mapToObj(i ->
                      new SortKey(
                          values.get(sortPositions.get(i)).expr(),
                          order.get(i).descending(),
                          order.get(i).nullsFirst()))
                  .toList());
    }
    return new Rows(
        plan,
        IntStream.range(0, fields.size())
            .mapToObj(i -> new Field("", fields.get(i).name(), values.get(i)))
            .toList());
  }

  private Field item(int position) {
    Query.Item item = select.items().get(position);
    Typed key = keysOfItems.get(position);
    return new Field("", item.name(), key != null ? key : listTerms.bind(item.value()));
  }

  /** Finds a sort key in the list by its position or name, or else adds it as a hidden value. */
  private int position(Term key, List<Field> fields, List<Typed> values) {
    int listed = ordinal(key, fields.size());
    if (key instanceof Term.Name name && name.qualifier() == null) {
      listed = fields.stream().map(Field::name).toList().indexOf(name.name());
    }
    if (listed >= 0) {
      return listed;
    }
    values.add(listTerms.bind(key));
    return values.size() - 1;
  }

  private static int ordinal(Term term, int count) {
    if (!(term instanceof Term.Literal(Long position, var type)) || type != Simple.INT) {
      return -1;
    }
    if (position < 1 || position > count) {
      throw new SqlException(
          SqlState.INVALID_COLUMN_REFERENCE,
          "engine B: position " + position + " is not in the select list");
    }
    return position.intValue() - 1;
  }

  private void addKey(Term written) {
    int position = ordinal(written, select.items().size());
    Term term = position < 0 ? written : select.items().get(position).value();
    Typed value = rowTerms.bind(term);
    Column column = compilation.newColumn(value.type().inMemory());
    keyTerms.add(term);
    keyValues.add(new Typed(new Expr.Reference(column), value.type()));
    keysOfItems.put(position, keyValues.getLast());
    keys.add(new Plan.Assignment(column, value.expr()));
  }

  private Plan group(Plan rows, List<Typed> values) {
    Set<Column> ungrouped = new HashSet<>(rows.output());
    if (values.stream()
        .anyMatch(value -> !Collections.disjoint(ungrouped, Exprs.freeColumns(value.expr())))) {
      throw new SqlException(
          SqlState.GROUPING_ERROR, "engine B: a column is neither grouped nor aggregated");
    }
    if (select.sets().contains(List.<Term>of())) {
      throw SqlException.unsupported("an empty grouping set on engine B");
    }
    return new Plan.Aggregate(
        rows,
        keys,
        select.sets().stream().map(set -> set.stream().map(keyTerms::indexOf).toList()).toList(),
        calls,
        groupingId);
  }

  /** The column for a key, an aggregate or a window function; null for any other term. */
  private @Nullable Typed computedEarlier(Term term) {
    int key = keyTerms.indexOf(term);
    if (key >= 0
        && !Exprs.any(
            keys.get(key).value(),
            node -> node instanceof Expr.Call call && call.function().runsEveryTime())) {
      return keyValues.get(key);
    }
    if (!(term instanceof Term.Apply call)) {
      return null;
    }
    if (call.name().equals("grouping_id") && groupingId != null) {
      return new Typed(new Expr.Reference(groupingId), Simple.BIGINT);
    }
    if (WindowFunctions.isWindow(call)) {
      WindowFunctions.Bound bound = new WindowFunctions(listTerms).bind(call);
      WindowShape.Call window = bound.call();
      windows
          .computeIfAbsent(
              new WindowKeys(window.partition(), window.order()), _ -> new ArrayList<>())
          .add(window.function());
      return new Typed(new Expr.Reference(window.function().output()), bound.type());
    }
    if (!Aggregates.NAMES.contains(call.name())) {
      return null;
    }
    Aggregates.Bound bound = Aggregates.bind(call.name(), rowTerms.bind(call.arguments()));
    Column output = compilation.newColumn(bound.function().result());
    calls.add(
        new AggregateCall(
            output,
            bound.function(),
            bound.arguments(),
            call.distinct(),
            call.filter() == null ? null : rowTerms.condition(call.filter()),
            bound.order()));
    return new Typed(new Expr.Reference(output), bound.type());
  }
}
