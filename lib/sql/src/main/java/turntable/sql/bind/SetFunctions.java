package turntable.sql.bind;

import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import turntable.sql.SqlException;
import turntable.sql.SqlState;
import turntable.sql.function.EventFunctions;
import turntable.sql.function.Functions;
import turntable.sql.function.TableFunction;
import turntable.sql.plan.Column;
import turntable.sql.plan.Expr;
import turntable.sql.plan.Exprs;
import turntable.sql.plan.Plan;
import turntable.sql.plan.Plans;
import turntable.sql.plan.RowsByTurns;
import turntable.sql.plan.SortKey;
import turntable.sql.schema.Relation;
import turntable.sql.syntax.Expression;
import turntable.sql.syntax.Expression.ColumnId;
import turntable.sql.syntax.Expression.FunctionCall;
import turntable.sql.syntax.FromItem;
import turntable.sql.syntax.Outline;
import turntable.sql.type.NamedType;
import turntable.sql.type.SqlType;
import turntable.sql.type.TypeKind;

/** Functions as sources of rows, in FROM and in the select list. */
final class SetFunctions {
  private SetFunctions() {}

  /**
   * Leaves the call with its query level, where equal calls advance together and so share their
   * rows.
   */
  static Expr inSelectList(FunctionCall call, Scope scope) {
    return inSelectList(() -> firstLike(call, scope), scope);
  }

  /**
   * Two bindings of a subquery are never equal, so a call that holds one gives way to its first
   * copy.
   */
  private static Plan.FunctionScan firstLike(FunctionCall call, Scope scope) {
    Binding binding = scope.binding();
    int before = binding.testedCount();
    Plan.FunctionScan made = scan(call, scope);
    if (!Plans.anyExpression(made, node -> Exprs.subquery(node) != null)) {
      return made;
    }
    Block block = scope.block();
    var bound =
        new Copies.Bound<>(made, call, binding.testedSince(before), () -> Plans.freeColumns(made));
    if (scope.clause() == Clause.GROUP_BY
        || made.arguments().stream().noneMatch(Repeated::wouldShow)) {
      for (Copies.Bound<Plan.FunctionScan> known : block.writtenSetFunctions) {
        if (bound.isCopyOf(known)) {
          return known.value();
        }
      }
    }
    block.writtenSetFunctions.add(bound);
    return made;
  }

  static Expr inSelectList(Supplier<Plan.FunctionScan> call, Scope scope) {
    if (scope.clause() != Clause.SELECT && scope.clause() != Clause.GROUP_BY) {
      throw scope.clause().forbids("set-returning functions", SqlState.FEATURE_NOT_SUPPORTED, 0);
    }
    Plan.FunctionScan made = call.get();

    List<Plan.FunctionScan> scans = scope.block().setFunctions;
    Plan.FunctionScan scan =
        scans.stream()
            .filter(known ->
                known.function().equals(made.function())
                    && known.arguments().equals(made.arguments()))
            .findFirst()
            .orElse(made);
    if (!scans.contains(scan)) {
      scans.add(scan);
    }
    return valueOf(scan, scope);
  }

  /**
   * If each call is a whole item, PostgreSQL makes them all, even equal ones. That shows if they
   * are volatile, so those are bound again.
   */
  static void separateRepeats(
      List<Field> items,
      Map<Integer, Expression> written,
      List<Plan.FunctionScan> inKeys,
      Scope scope) {
    Block block = scope.block();
    Map<Expr, Plan.FunctionScan> calls = new HashMap<>();
    block.setFunctions.forEach(scan -> calls.put(valueOf(scan, scope), scan));
    if (calls.isEmpty()
        || calls.values().stream()
            .flatMap(scan -> scan.arguments().stream())
            .anyMatch(block::hasSetFunction)
        || !Field.values(items).stream()
            .filter(block::hasSetFunction)
            .allMatch(calls::containsKey)) {
      return;
    }
    Set<Expr> seen = new HashSet<>();
    for (int i = 0; i < items.size(); i++) {
      Field item = items.get(i);
      Plan.FunctionScan scan = calls.get(item.value());
      if (scan != null
          && !inKeys.contains(scan)
          && !seen.add(item.value())
          && written.get(i) instanceof FunctionCall call
          && scope.binding().isVolatile(scan)) {
        List<Plan.FunctionScan> earlier = List.copyOf(block.setFunctions);
        block.setFunctions.clear();
        items.set(i, new Field(item.name(), scope.bind(call)));
        block.setFunctions.addAll(0, earlier);
      }
    }
    List<Expr> values = Field.values(items);
    block.setFunctions.sort(Comparator.comparingInt(scan -> values.indexOf(valueOf(scan, scope))));
  }

  /**
   * Beside a longer call, the record of one that has ended is NULL, and not a row of NULLs. Such a
   * call gets its row number, by which the items tell.
   */
  static Plan endingInNull(Plan call, List<Field> items, Scope scope) {
    if (call.output().size() == 1) {
      return call;
    }
    Binding binding = scope.binding();
    Expr record = valueOf((Plan.FunctionScan) call, scope);
    if (Field.values(items).stream().noneMatch(item -> Exprs.any(item, record::equals))) {
      return call;
    }
    Plan numbered = numbered(call, binding);
    Expr ended = new Expr.IsNull(new Expr.Reference(numbered.output().getLast()));
    Expr value =
        new Expr.Case(
            List.of(new Expr.When(ended, Coercions.nullOf(record.type()))), record, record.type());
    binding.shareFields(record, value);
    items.replaceAll(item ->
        Exprs.any(item.value(), record::equals)
            ? new Field(
                item.name(),
                Exprs.rewrite(item.value(), node -> node.equals(record) ? value : node))
            : item);
    return numbered;
  }

  private static Expr valueOf(Plan.FunctionScan scan, Scope scope) {
    return scan.output().size() == 1
        ? new Expr.Reference(scan.output().getFirst())
        : scope.binding().row(Field.of(scan.output()), SqlType.of(TypeKind.RECORD));
  }

  private static List<Expr> arguments(FunctionCall call, Scope scope) {
    String name = CallBinder.name(call);
    return JsonPaths.arguments(name, CallBinder.positional(name, call, scope.binding()), scope);
  }

  /** The calls whose rows these values need, directly or through other calls' arguments. */
  static List<Plan.FunctionScan> readBy(List<Expr> values, Block block) {
    Set<Column> needed = new HashSet<>();
    values.forEach(value -> needed.addAll(Exprs.freeColumns(value)));
    List<Plan.FunctionScan> read = new ArrayList<>();
    for (Plan.FunctionScan scan : block.setFunctions.reversed()) {
      if (!Collections.disjoint(needed, scan.output())) {
        read.addFirst(scan);
        needed.addAll(Plans.freeColumns(scan));
      }
    }
    return read;
  }

  /**
   * Repeats each input row for the calls' rows. Calls advance together, but after those in their
   * own arguments. The join is lateral even if they read no column: they run afresh for each row,
   * and keep the input's order. {@code readers} are computed for each of the rows.
   */
  static Plan expand(Plan input, List<? extends Plan> calls, List<Expr> readers, Binding binding) {
    long drawing =
        calls.stream().filter(binding::isVolatile).count()
            + readers.stream().filter(binding::isVolatile).count();
    return expand(input, calls, drawing > 1 || calls.size() > 1, binding);
  }

  private static Plan expand(
      Plan input, List<? extends Plan> calls, boolean byTurns, Binding binding) {
    if (calls.isEmpty()) {
      return input;
    }
    Set<Column> pending =
        calls.stream().flatMap(call -> call.output().stream()).collect(Collectors.toSet());
    List<Plan.FunctionScan> next =
        calls.stream()
            .filter(call -> Collections.disjoint(Plans.freeColumns(call), pending))
            .map(Plan.FunctionScan.class::cast)
            .toList();
    Plan ready =
        next.stream().allMatch(call -> RowsByTurns.pausableIn(call) == null)
            ? sideBySide(next, false, binding)
            : byTurns ? RowsByTurns.of(next) : RowsByTurns.lone(next.getFirst());
    Plan expanded =
        input.equals(FromBinder.ONE_ROW)
            ? ready
            : new Plan.Join(Plan.JoinKind.INNER, input, ready, Exprs.TRUE, true);
    return expand(
        expanded,
        calls.stream()
            .filter(call -> !Collections.disjoint(Plans.freeColumns(call), pending))
            .toList(),
        byTurns,
        binding);
  }

  static Plan.FunctionScan scan(FunctionCall call, Scope scope) {
    return scan(CallBinder.name(call), arguments(call, scope), scope.binding());
  }

  static Plan.FunctionScan scan(String name, List<Expr> arguments, Binding binding) {
    if (name.equals(EventFunctions.COMMANDS) && arguments.isEmpty()) {
      return scan(
          name, List.of(CallBinder.scalar(binding, EventFunctions.ROWS, List.of())), binding);
    }
    return scan(Functions.table(name, Coercions.types(arguments)), arguments, binding);
  }

  static Plan.FunctionScan scan(TableFunction function, List<Expr> arguments, Binding binding) {
    List<Column> output =
        IntStream.range(0, function.columnNames().size())
            .mapToObj(
                i -> binding.column(function.columnNames().get(i), function.columnTypes().get(i)))
            .toList();
    binding.collations().declareResults(output, arguments);
    return new Plan.FunctionScan(
        function, Coercions.arguments(binding, arguments, function.parameters()), false, output);
  }

  static Rows inFrom(FromItem.FunctionRows item, Scope scope) {
    Binding binding = scope.binding();
    List<Plan> sources = new ArrayList<>();
    boolean records = !item.definitions().isEmpty() || JsonRecords.isOne(item.calls().getFirst());
    if (records) {
      RoutineCalls.Bound routine =
          item.calls().size() == 1 && item.calls().getFirst() instanceof FunctionCall call
              ? RoutineCalls.find(call, scope.in(Clause.FROM_FUNCTION))
              : null;
      sources.add(
          routine != null
              ? RoutineCalls.rows(routine, "", item.definitions(), binding)
              : JsonRecords.rows(item, scope.in(Clause.FROM_FUNCTION)));
    } else {
      item.calls().forEach(call -> sources.addAll(sources(call, scope.in(Clause.FROM_FUNCTION))));
    }
    Plan plan = sideBySide(sources, item.ordinality(), binding);
    // They are rerun together, whereas PostgreSQL reruns only those whose arguments have changed.
    if (sources.stream()
        .anyMatch(call ->
            binding.isVolatile(call) && !Plans.freeColumns(call).equals(Plans.freeColumns(plan)))) {
      throw SqlException.unsupported(
          "a volatile call in ROWS FROM, beside one that reads other outer columns,");
    }
    String function = SelectList.label(item.calls().getFirst());
    FromItem.Alias alias =
        item.alias() != null ? item.alias() : new FromItem.Alias(function, List.of());
    Outline outline = item.outline();
    int number = outline == null ? 0 : outline.number();
    // A record is spread only if it is all that its function returns, or a view was stored so.
    List<Column> output = plan.output();
    List<Column> whole =
        output.stream()
            .filter(column -> CompositeBinder.isRecord(column.type()))
            .filter(column ->
                wasSpread(output.indexOf(column), outline)
                    || (!records
                        && sources.stream()
                            .anyMatch(source -> source.output().equals(List.of(column)))))
            .toList();
    // An older view was made with one column for each record, and must keep its columns.
    if (!whole.isEmpty() && (outline == null || !outline.wholeRecords())) {
      return spread(plan, whole, alias, number, scope);
    }
    List<Field> fields = Field.of(plan.output());
    boolean single = fields.size() == (item.ordinality() ? 2 : 1);
    // A lone value takes the alias as its name, unless the function names it.
    if (single && fields.getFirst().name().equals(function)) {
      fields.set(0, new Field(alias.name(), fields.getFirst().value()));
    }
    for (int i = 0; i < fields.size(); i++) {
      fields.set(i, fields.get(i).with(new ColumnId(number, 1, i), 0));
    }
    scope.block().addInputs(alias.name(), plan.output());
    return new Rows(
        plan,
        List.of(
            Range.aliased(alias, fields)
                .with(new Range.WholeRow(null, false, fields.size() == 1 && !records, null, true))),
        true);
  }

  private static boolean wasSpread(int part, @Nullable Outline outline) {
    List<Outline.Label> stored = outline == null ? null : outline.columns();
    return stored != null
        && stored.stream().anyMatch(label -> label.id().part() == part && label.relation() != 0);
  }

  /** A function that gives rows of a table has a column for each of their fields. */
  private static Rows spread(
      Plan values, List<Column> whole, FromItem.Alias alias, int number, Scope scope) {
    Binding binding = scope.binding();
    List<Plan.Assignment> columns = new ArrayList<>();
    List<Field> visible = new ArrayList<>();
    for (int part = 0; part < values.output().size(); part++) {
      Column column = values.output().get(part);
      Expr value = new Expr.Reference(column);
      if (!whole.contains(column)) {
        columns.add(new Plan.Assignment(column, value));
        visible.add(new Field(column.name(), value).with(new ColumnId(number, 1, part), 0));
      } else if (column.type().named() instanceof NamedType.Row) {
        List<Plan.Assignment> own =
            CompositeBinder.fields(value, binding).stream()
                .map(field -> binding.assignment(field.name(), field.value()))
                .toList();
        columns.addAll(own);
        visible.addAll(
            Field.identified(
                Field.of(own.stream().map(Plan.Assignment::column).toList()),
                number,
                part,
                binding.slots().relationOf(column.type())));
      } else {
        throw JsonRecords.needsDefinitions();
      }
    }
    Plan plan = new Plan.Project(values, columns);
    Range range = Range.aliased(alias, visible);
    Relation table =
        values.output().size() == 1
            ? binding.slots().relationOf(values.output().getFirst().type())
            : null;
    return FromBinder.rows(
        plan,
        table == null
            ? range
            : range
                .withOwn(Field.of(plan.output()))
                .with(new Range.WholeRow(null, false, false, table, true)),
        true,
        scope);
  }

  /** In FROM that is syntax, which no stored function can take over. */
  private static boolean unnestsSeveral(FunctionCall call) {
    return call.name().schema() == null
        && call.name().name().equals("unnest")
        && call.arguments().size() > 1;
  }

  private static List<Plan> sources(Expression expression, Scope scope) {
    Binding binding = scope.binding();
    RoutineCalls.Bound routine =
        expression instanceof FunctionCall stored && !unnestsSeveral(stored)
            ? RoutineCalls.find(stored, scope)
            : null;
    if (routine != null) {
      return List.of(RoutineCalls.rows(routine, SelectList.label(expression), List.of(), binding));
    }
    if (expression instanceof FunctionCall call
        && JsonRecords.populatesSet(CallBinder.name(call))) {
      CallBinder.rejectAggregateSyntax(call);
      return List.of(
          JsonRecords.populatedRows(CallBinder.name(call), scope.bind(call.arguments()), binding));
    }
    if (!(expression instanceof FunctionCall call)
        || Functions.kind(CallBinder.name(call)) != Functions.Kind.TABLE) {
      return List.of(
          binding.project(
              FromBinder.ONE_ROW,
              List.of(new Field(SelectList.label(expression), scope.typed(expression)))));
    }
    try {
      CallBinder.rejectAggregateSyntax(call);
      String name = CallBinder.name(call);
      List<Expr> arguments = arguments(call, scope);
      return name.equals("unnest") && arguments.size() > 1
          ? arguments.stream().<Plan>map(array -> scan(name, List.of(array), binding)).toList()
          : List.of(scan(name, arguments, binding));
    } catch (SqlException e) {
      throw e.at(call.position());
    }
  }

  /**
   * Puts the sources' nth rows beside each other, until the longest ends. The row number comes
   * last, if it is wanted.
   */
  private static Plan sideBySide(
      List<? extends Plan> sources, boolean ordinality, Binding binding) {
    if (sources.size() == 1) {
      return ordinality ? numbered(sources.getFirst(), binding) : sources.getFirst();
    }
    binding.requireRoomFor(sources.size());
    Plan joined = numbered(sources.getFirst(), binding);
    Expr number = new Expr.Reference(joined.output().getLast());
    for (Plan source : sources.subList(1, sources.size())) {
      Plan next = numbered(source, binding);
      Expr nextNumber = new Expr.Reference(next.output().getLast());
      // A join reads its right side first, and volatile calls must start in their order.
      boolean inOrder = binding.isVolatile(source);
      joined =
          new Plan.Join(
              Plan.JoinKind.FULL,
              inOrder ? next : joined,
              inOrder ? joined : next,
              new Expr.Compare(Expr.Comparison.EQUAL, number, nextNumber),
              false);
      number = new Expr.Coalesce(List.of(number, nextNumber), SqlType.INT8);
    }
    List<Plan.Assignment> columns =
        Plans.passOn(sources.stream().flatMap(source -> source.output().stream()).toList());
    if (ordinality) {
      columns.add(binding.assignment("ordinality", number));
    }
    return new Plan.Project(
        new Plan.Sort(joined, List.of(new SortKey(number, false, false))), columns);
  }

  private static Plan numbered(Plan source, Binding binding) {
    if (source instanceof Plan.FunctionScan scan && scan.ordinality()) {
      return source;
    }
    if (source instanceof Plan.Project(Plan.FunctionScan scan, var values)) {
      Plan rows = numbered(scan, binding);
      List<Plan.Assignment> number = Plans.passOn(List.of(rows.output().getLast()));
      return new Plan.Project(rows, Stream.concat(values.stream(), number.stream()).toList());
    }
    Column number = binding.column("ordinality", SqlType.INT8);
    if (source instanceof Plan.FunctionScan scan) {
      return new Plan.FunctionScan(
          scan.function(),
          scan.arguments(),
          true,
          Stream.concat(scan.output().stream(), Stream.of(number)).toList());
    }
    List<Plan.Assignment> columns = Plans.passOn(source.output());
    columns.add(new Plan.Assignment(number, new Expr.Constant(1L, SqlType.INT8)));
    return new Plan.Project(source, columns);
  }
}
