package turntable.sql.bind;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import turntable.sql.SqlException;
import turntable.sql.SqlState;
import turntable.sql.function.Functions;
import turntable.sql.plan.Column;
import turntable.sql.plan.Expr;
import turntable.sql.plan.Exprs;
import turntable.sql.plan.Plan;
import turntable.sql.plan.Program;
import turntable.sql.plan.Source;
import turntable.sql.schema.Access;
import turntable.sql.schema.Definition;
import turntable.sql.schema.Relation;
import turntable.sql.schema.Trigger;
import turntable.sql.syntax.Expression;
import turntable.sql.syntax.Modification.ColumnTarget;
import turntable.sql.syntax.Modification.Insert;
import turntable.sql.syntax.Modification.NewRows;
import turntable.sql.syntax.Modification.Overriding;
import turntable.sql.syntax.Query;

/** INSERT, and the inserts behind COPY and CREATE TABLE AS. */
final class InsertBinder {
  private InsertBinder() {}

  static Program.Write<Plan> bind(Insert insert, Scope root) {
    CommonTables tables = new CommonTables(insert.with(), root);
    Scope scope = tables.scope();
    WriteTarget target = WriteTarget.of(insert, scope.binding());
    target.need(Access.Privilege.INSERT);
    Plan changes = changes(target, insert.rows(), scope);
    ConflictBinder conflicts = new ConflictBinder();
    Program.OnConflict<Plan> onConflict =
        insert.onConflict() == null ? null : conflicts.bind(insert.onConflict(), target, tables);
    changes = conflicts.requiringAssumed(changes, scope.binding());
    ChangedRows changed = new ChangedRows(target);
    if (!target.isView() && !target.isDivided() && UpsertMark.isTestedIn(insert.returning())) {
      changed.offer(UpsertMark.column(scope.binding()));
      changes = UpsertMark.added(changes, false, scope.binding());
      Plan update = onConflict == null ? null : onConflict.update();
      if (onConflict != null && update != null) {
        onConflict =
            new Program.OnConflict<>(
                onConflict.arbiter(), UpsertMark.added(update, true, scope.binding()));
      }
    }
    changed.bindReturning(insert.returning(), List.of(), tables, scope.nested());
    return target.finish(
        Program.Command.INSERT,
        ConflictBinder.strength(insert.onConflict(), target),
        tables.around(changes),
        onConflict,
        changed);
  }

  static Program.Write<Plan> supplied(Relation table, List<String> names, Scope scope) {
    Binding binding = scope.binding();
    WriteTarget target = new WriteTarget(table, null, Trigger.Event.INSERT, binding);
    binding.slots().dependOn(table);
    target.need(Access.Privilege.INSERT);
    List<Integer> indexes =
        indexes(
                target,
                names.stream().map(name -> new ColumnTarget(name, 0)).toList(),
                Integer.MAX_VALUE)
            .stream()
            .filter(index -> !names.isEmpty() || !target.columns().get(index).generated())
            .toList();
    // The rows come as their domains' base types, to be checked here.
    List<Column> columns =
        indexes.stream()
            .map(target.columns()::get)
            .map(column -> binding.column(column.name(), column.type().plain()))
            .toList();
    Plan rows =
        Slots.scan(
            binding.slots().add(table, Slots.keyless(Source.Role.SUPPLIED, columns)), columns);
    return target.finish(
        Program.Command.INSERT,
        changes(target, rows, indexes, Overriding.ANYTHING),
        null,
        new ChangedRows(target));
  }

  static Program.Write<Plan> fill(Relation table, Query query, Scope scope) {
    WriteTarget target = new WriteTarget(table, null, scope.binding());
    target.keepGenerated();
    return target.finish(
        Program.Command.INSERT,
        changes(target, new NewRows(List.of(), Overriding.ANYTHING, query), scope),
        null,
        new ChangedRows(target));
  }

  private static Plan changes(WriteTarget target, NewRows rows, Scope scope) {
    Binding binding = scope.binding();
    Query source = rows.source();
    List<List<Expression>> values =
        source != null
                && QueryBinder.isBare(source)
                && source.body() instanceof Query.ValueRows(var written)
            ? written
            : null;
    if (source == null
        || (values != null
            && values.size() == 1
            && values.getFirst().stream()
                .noneMatch(value -> isStar(value) || returnsSet(value, binding)))) {
      return binding.project(
          FromBinder.ONE_ROW,
          target.changes(
              WriteTarget.action(Program.Action.INSERT), null, singleRow(target, rows, scope)));
    }
    if (values != null && values.size() > 1) {
      List<Integer> indexes = indexes(target, rows, QueryBinder.width(values));
      Plan plan =
          new Plan.Values(
              values.stream()
                  .map(row -> row(target, indexes, row, rows.overriding(), scope))
                  .toList(),
              binding.columns(indexes.stream().map(target.columns()::get).toList()));
      return changes(target, plan, indexes, Overriding.ANYTHING);
    }
    Plan query = QueryBinder.untyped(values == null ? source : asSelect(values.getFirst()), scope);
    List<Integer> indexes = indexes(target, rows, query.output().size());
    Plan assigned =
        Coercions.mapColumns(binding, query, (i, value) -> target.assign(indexes.get(i), value));
    return changes(target, assigned, indexes, rows.overriding());
  }

  private static boolean isStar(Expression value) {
    return value instanceof Expression.FieldOf fields && fields.field() == null;
  }

  private static boolean returnsSet(Expression value, Binding binding) {
    return value instanceof Expression.FunctionCall call
        && (Functions.kind(CallBinder.name(call)) == Functions.Kind.TABLE
            || RoutineCalls.mayReturnSet(call, binding));
  }

  /**
   * A single row of VALUES may expand a record or call a set-returning function, as a select list
   * may.
   */
  private static Query asSelect(List<Expression> row) {
    return Query.of(
        new Query.Select(
            false,
            List.of(),
            row.stream().map(value -> new Query.Item(value, null)).toList(),
            List.of(),
            null,
            List.of(),
            false,
            null,
            List.of()));
  }

  /** Every column of the one row that DEFAULT VALUES or a single row of VALUES makes. */
  static List<Expr> singleRow(WriteTarget target, NewRows rows, Scope scope) {
    List<Expression> written =
        rows.source() != null && rows.source().body() instanceof Query.ValueRows(var values)
            ? values.getFirst()
            : List.of();
    List<Integer> indexes = indexes(target, rows, written.size());
    return wholeRow(
        target,
        indexes,
        row(target, indexes, written, rows.overriding(), scope),
        Overriding.ANYTHING);
  }

  private static List<Expr> row(
      WriteTarget target,
      List<Integer> indexes,
      List<Expression> written,
      Overriding overriding,
      Scope scope) {
    Scope inner = scope.in(Clause.VALUES);
    List<Expr> row = new ArrayList<>(written.size());
    for (int i = 0; i < written.size(); i++) {
      Expr value = target.assign(indexes.get(i), written.get(i), inner);
      row.add(
          written.get(i) instanceof Expression.Default
              ? value
              : given(target, indexes.get(i), value, overriding));
    }
    return row;
  }

  /**
   * What a column takes when a value is given for it, which for an identity column may not be that
   * value.
   */
  private static Expr given(WriteTarget target, int index, Expr value, Overriding overriding) {
    Definition.TableColumn column = target.declared(index);
    if (column.generated() && overriding != Overriding.ANYTHING) {
      throw new SqlException(
              SqlState.GENERATED_ALWAYS,
              "cannot insert a non-DEFAULT value into column \"" + column.name() + '"')
          .with('D', "Column \"" + column.name() + "\" is a generated column.");
    }
    if (column.identity() == Definition.Identity.ALWAYS && overriding == Overriding.NOTHING) {
      throw new SqlException(
              SqlState.GENERATED_ALWAYS,
              "cannot insert a non-DEFAULT value into column \"" + column.name() + '"')
          .with(
              'D',
              "Column \"" + column.name() + "\" is an identity column defined as GENERATED ALWAYS.")
          .with('H', "Use OVERRIDING SYSTEM VALUE to override.");
    }
    return column.isIdentity() && overriding == Overriding.USER_VALUE
        ? target.defaultOf(index)
        : value;
  }

  private static List<Expr> wholeRow(
      WriteTarget target, List<Integer> indexes, List<Expr> values, Overriding overriding) {
    Map<Integer, Expr> byColumn = new HashMap<>();
    for (int i = 0; i < indexes.size(); i++) {
      byColumn.put(
          indexes.get(i),
          given(target, indexes.get(i), target.assign(indexes.get(i), values.get(i)), overriding));
    }
    return IntStream.range(0, target.columns().size())
        .mapToObj(index -> byColumn.computeIfAbsent(index, target::defaultOf))
        .toList();
  }

  private static Plan changes(
      WriteTarget target, Plan rows, List<Integer> indexes, Overriding overriding) {
    List<Expr> row = wholeRow(target, indexes, Exprs.references(rows.output()), overriding);
    return target
        .binding()
        .project(rows, target.changes(WriteTarget.action(Program.Action.INSERT), null, row));
  }

  /** The table's columns that rows of this width go into. */
  private static List<Integer> indexes(WriteTarget target, NewRows rows, int width) {
    List<Integer> indexes = indexes(target, rows.columns(), width);
    if (width > indexes.size()) {
      throw new SqlException(
          SqlState.SYNTAX_ERROR, "INSERT has more expressions than target columns");
    }
    if (width < rows.columns().size()) {
      throw new SqlException(
              SqlState.SYNTAX_ERROR, "INSERT has more target columns than expressions")
          .at(rows.columns().get(width).position());
    }
    return indexes.subList(0, width);
  }

  private static List<Integer> indexes(WriteTarget target, List<ColumnTarget> named, int width) {
    if (named.isEmpty()) {
      List<Integer> first = target.firstPlaces(width);
      if (target.isView() && Set.copyOf(first).size() < first.size()) {
        throw new SqlException(SqlState.SYNTAX_ERROR, "multiple assignments to same column");
      }
      return first;
    }
    Set<Integer> indexes = new LinkedHashSet<>();
    for (ColumnTarget column : named) {
      if (!indexes.add(target.indexOf(column))) {
        throw new SqlException(
                SqlState.DUPLICATE_COLUMN,
                "column \"" + column.name() + "\" specified more than once")
            .at(column.position());
      }
    }
    return List.copyOf(indexes);
  }
}
