package turntable.sql.bind;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import turntable.sql.SqlException;
import turntable.sql.SqlState;
import turntable.sql.StatementLimits;
import turntable.sql.function.Functions;
import turntable.sql.function.ScalarFunction;
import turntable.sql.function.ScalarFunction.Volatility;
import turntable.sql.memory.Effort;
import turntable.sql.memory.WorkMemory;
import turntable.sql.plan.BoundStatement;
import turntable.sql.plan.BoundStatement.ResultColumn;
import turntable.sql.plan.Column;
import turntable.sql.plan.Expr;
import turntable.sql.plan.Exprs;
import turntable.sql.plan.FoldedModifiers;
import turntable.sql.plan.Hoisting;
import turntable.sql.plan.Plan;
import turntable.sql.plan.Plans;
import turntable.sql.plan.Program;
import turntable.sql.plan.WindowCall;
import turntable.sql.schema.Definition;
import turntable.sql.schema.Namespace;
import turntable.sql.schema.Relation;
import turntable.sql.syntax.Query;
import turntable.sql.syntax.Statement;
import turntable.sql.type.NamedType;
import turntable.sql.type.RowShape;
import turntable.sql.type.SqlType;
import turntable.sql.type.TypeKind;

/** Everything that accumulates while one statement is bound. */
final class Binding {
  private static final int EXPRESSIONS_PER_CHARGE = 1024;

  private final Slots slots;
  private final Parameters parameters;
  private final Collations collations = new Collations();
  private final KeyForms forms = new KeyForms(this);
  private final WrittenShapes shapes = new WrittenShapes();
  private final Map<Integer, Origin> origins = new HashMap<>();

  /** By identity, the values that clients are told come from a view; and by id, such columns. */
  private final IdentityHashMap<Expr, Shown> shownValues = new IdentityHashMap<>(0);

  private final Map<Integer, Shown> shownColumns = new HashMap<>();
  private final Map<Expr, List<Column>> recordFields = new HashMap<>();

  private final Map<NamedType.Row, List<Column>> rowFields = new HashMap<>();
  private final IdentityHashMap<Expr, Expr> untypedFields = new IdentityHashMap<>(0);

  /** The query of each EXISTS, with the select list that its plan lacks. Inner ones come first. */
  private final List<Plan> testedQueries = new ArrayList<>(0);

  private Volatility volatility = Volatility.IMMUTABLE;
  private @Nullable LockingSubquery lockingSubquery;
  private Query.@Nullable With stepsWith;
  private Map<Long, Integer> touchedRows = Map.of();

  private boolean firesTriggers;
  private boolean marksRows;
  private boolean wantsMarks;
  private boolean wantsVersions;
  private boolean hasVersions;
  private @Nullable Object written;
  private int nextId;
  private int depth;
  private int expressions;

  /** The stored column that a value merely repeats. */
  private record Origin(int slot, int columnId) {}

  private record Shown(long relationId, int columnId) {}

  Binding(Namespace namespace, List<SqlType> declared) {
    this.slots = new Slots(namespace);
    this.parameters = new Parameters(declared);
  }

  /**
   * Binds a statement, a second time if it needs {@link #marksRows} or had parameters to infer. An
   * engine is told every parameter's type, and must arrive at the very same plan.
   */
  static BoundStatement run(
      Statement.@Nullable Plannable tree,
      Namespace namespace,
      List<SqlType> declared,
      Function<Scope, BoundStatement> statement) {
    Binding first = new Binding(namespace, declared);
    try {
      return run(first, declared, statement);
    } catch (SqlException error) {
      if (!first.wantsVersions || tree == null || !RowVersions.areOnlyCompared(tree)) {
        throw error;
      }
      Binding again = new Binding(namespace, declared);
      again.hasVersions = true;
      return run(again, declared, statement);
    }
  }

  /** Whether tables have their {@link RowVersions}. Few statements need them. */
  boolean hasVersions() {
    return hasVersions;
  }

  void wantVersions() {
    wantsVersions = true;
  }

  private static BoundStatement run(
      Binding first, List<SqlType> declared, Function<Scope, BoundStatement> statement) {
    BoundStatement bound = statement.apply(Scope.root(first));
    if (!first.wantsMarks && bound.parameters().equals(declared)) {
      return bound;
    }
    Binding second = new Binding(first.slots().namespace(), bound.parameters());
    second.hasVersions = first.hasVersions;
    second.marksRows = first.wantsMarks;
    return statement.apply(Scope.root(second));
  }

  /**
   * Whether each item of FROM carries a column that is never NULL, by which its rows can be told
   * from an outer join's padding. Few statements need it.
   */
  boolean marksRows() {
    return marksRows;
  }

  void wantMarks() {
    if (marksRows) {
      throw SqlException.unsupported(
          "the whole row of a function or a join on the optional side of an outer join");
    }
    wantsMarks = true;
  }

  Slots slots() {
    return slots;
  }

  Parameters parameters() {
    return parameters;
  }

  /** Notes the piece of syntax that is being bound, and returns the one before. */
  @Nullable Object enter(@Nullable Object syntax) {
    Object outer = written;
    written = syntax;
    return outer;
  }

  /** As {@link ClientText#reject}, for the piece that is being bound. */
  void rejectIfSent(Supplier<SqlException> error) {
    ClientText.reject(written, error);
  }

  Collations collations() {
    return collations;
  }

  KeyForms forms() {
    return forms;
  }

  WrittenShapes shapes() {
    return shapes;
  }

  void noteTested(Plan query) {
    testedQueries.add(query);
  }

  int testedCount() {
    return testedQueries.size();
  }

  /** Those noted since there were {@code count}. */
  List<Plan> testedSince(int count) {
    return List.copyOf(testedQueries.subList(count, testedQueries.size()));
  }

  @Nullable LockingSubquery lockingSubquery() {
    return lockingSubquery;
  }

  /** From now on this clause's queries are bound apart from the statement that it stands before. */
  void startSteps(Query.With with, Map<Long, Integer> touched) {
    stepsWith = with;
    touchedRows = touched;
  }

  @SuppressWarnings("ReferenceEquality") // It is this very clause, and no other of the same text.
  boolean isOfSteps(Query.@Nullable With with) {
    return with != null && with == stepsWith;
  }

  /** As {@link WriteSteps.Step#touches}. */
  int touchedRows(Relation table) {
    return touchedRows.getOrDefault(table.id(), -1);
  }

  /**
   * All the statement's writes are then computed by the proxy, where none sees what a trigger does.
   */
  void noteTriggers() {
    firesTriggers = true;
    note(Volatility.VOLATILE);
  }

  boolean firesTriggers() {
    return firesTriggers;
  }

  void allow(@Nullable LockingSubquery subquery) {
    lockingSubquery = subquery;
  }

  boolean sameOrigin(Column one, Column other) {
    return origins.containsKey(one.id()) && origins.get(one.id()).equals(origins.get(other.id()));
  }

  int newId() {
    return nextId++;
  }

  Column column(String name, SqlType type) {
    return new Column(newId(), name, type);
  }

  /** A new column to hold a value, which keeps what is known about the value. */
  Column column(String name, Expr value) {
    Column column = column(name, value.type());
    if (value instanceof Expr.Reference(var source) && origins.containsKey(source.id())) {
      origins.put(column.id(), origins.get(source.id()));
    }
    collations.declare(column, collations.toHold(value));
    Shown shown = shownValues.get(value);
    if (shown == null && value instanceof Expr.Reference(var source)) {
      shown = shownColumns.get(source.id());
    }
    if (shown != null) {
      shownColumns.put(column.id(), shown);
    }
    shareFields(value, new Expr.Reference(column));
    return column;
  }

  /** Notes that these are the first columns of a relation that has no slot, such as a view. */
  List<Field> shownAs(Relation relation, List<Definition.TableColumn> columns, List<Field> fields) {
    List<Field> own = new ArrayList<>();
    for (Field field : fields) {
      // Two of a view's columns may share one reference.
      Expr value =
          field.value() instanceof Expr.Reference(var column)
              ? new Expr.Reference(column)
              : field.value();
      Definition.TableColumn stored = columns.get(own.size());
      value = collations.with(value, Derivation.implicit(stored.effectiveCollation()));
      shownValues.put(value, new Shown(relation.oid(), stored.id()));
      own.add(new Field(field.name(), value));
    }
    return own;
  }

  /** Notes that {@code other} has the fields of {@code value}, if that is a record. */
  void shareFields(Expr value, Expr other) {
    List<Column> fields = fieldsOf(value);
    if (fields != null) {
      recordFields.put(other, fields);
    }
  }

  List<Column> columns(List<Definition.TableColumn> definitions) {
    List<Column> columns = new ArrayList<>(definitions.size());
    for (Definition.TableColumn definition : definitions) {
      columns.add(column(definition.name(), definition.type()));
      collations.declare(columns.getLast(), Derivation.implicit(definition.effectiveCollation()));
    }
    return columns;
  }

  /** New columns with the names and types of these. */
  List<Column> copies(List<Column> columns) {
    List<Column> copies = new ArrayList<>(columns.size());
    for (Column column : columns) {
      copies.add(column(column.name(), column.type()));
      collations.declare(copies.getLast(), collations.of(column));
    }
    return copies;
  }

  /** New columns for a table's own, which clients can trace back to it. */
  List<Column> storedColumns(int slot, List<Definition.TableColumn> definitions) {
    List<Column> columns = columns(definitions);
    for (int i = 0; i < columns.size(); i++) {
      origins.put(columns.get(i).id(), new Origin(slot, definitions.get(i).id()));
    }
    return columns;
  }

  Plan.Assignment assignment(String name, Expr value) {
    return new Plan.Assignment(column(name, value), value);
  }

  Plan project(Plan input, List<Field> fields) {
    List<Plan.Assignment> assignments = new ArrayList<>(fields.size());
    fields.forEach(field -> assignments.add(assignment(field.name(), field.value())));
    return new Plan.Project(input, assignments);
  }

  boolean mayReadSession() {
    return volatility.compareTo(ScalarFunction.Volatility.SESSION) >= 0;
  }

  /** Every call is made here, so that the statement's volatility is known. */
  Expr call(ScalarFunction function, List<Expr> arguments) {
    note(function.volatility());
    return new Expr.Call(function, arguments);
  }

  private void note(Volatility called) {
    if (called.compareTo(volatility) > 0) {
      volatility = called;
    }
  }

  void noteFunctionsOf(Program<Plan> program) {
    program.queries().forEach(query -> Plans.forEach(query, this::noteFunctionsOf));
  }

  private void noteFunctionsOf(Plan node) {
    switch (node) {
      case Plan.FunctionScan scan -> note(Volatility.ofOperands(scan.function().parameters()));
      case Plan.Aggregate group ->
          group.calls().forEach(call -> note(Volatility.ofOperands(call.function().parameters())));
      case Plan.Window window ->
          window.calls().stream()
              .map(WindowCall::aggregate)
              .filter(Objects::nonNull)
              .forEach(function -> note(Volatility.ofOperands(function.parameters())));
      default -> {}
    }
  }

  /** Makes volatile operands columns, so that each runs once for each row. */
  Hoisting hoisting() {
    return new Hoisting(this::isVolatile, value -> column("value", value));
  }

  boolean isVolatile(Expr expr) {
    return volatility == Volatility.VOLATILE && Exprs.any(expr, Binding::isVolatileCall);
  }

  boolean isVolatile(Plan plan) {
    return volatility == Volatility.VOLATILE && Plans.anyExpression(plan, Binding::isVolatileCall);
  }

  private static boolean isVolatileCall(Expr expr) {
    return expr instanceof Expr.Call call && call.function().volatility() == Volatility.VOLATILE;
  }

  /** Types a field of ROW(...) as text, until a cast of the row asks for another type. */
  Expr asField(Expr value) {
    if (!(value instanceof Expr.Parameter parameter && Coercions.isUntyped(value))) {
      Expr typed = Coercions.typed(this, value);
      untypedFields.put(typed, value);
      return typed;
    }
    parameters.textUnlessInferred(parameter.index());
    Expr typed = new Expr.Parameter(parameter.index(), SqlType.TEXT);
    untypedFields.put(typed, value);
    return typed;
  }

  /** Undoes {@link #asField}. */
  Expr asWritten(Expr field) {
    return untypedFields.getOrDefault(field, field);
  }

  void noteFields(Expr record, RowShape shape) {
    recordFields.put(
        record,
        IntStream.range(0, shape.size())
            .mapToObj(i -> column(shape.names().get(i), shape.types().get(i)))
            .toList());
  }

  /** Builds a record, and remembers its fields. */
  Expr row(List<Field> fields, SqlType type) {
    List<Column> shape = fields.stream().map(field -> column(field.name(), field.value())).toList();
    Expr row =
        call(
            Functions.row(shape.stream().map(Column::name).toList(), Plans.types(shape), type),
            Field.values(fields));
    if (type.named() instanceof NamedType.Row named) {
      rowFields.put(named, shape);
    } else {
      recordFields.put(row, shape);
    }
    return row;
  }

  /** The names and types of a record's fields, if they are known. */
  @Nullable List<Column> fieldsOf(Expr value) {
    if (value.type().kind() != TypeKind.RECORD || value.type().array()) {
      return null;
    }
    List<Column> known = recordFields.get(value);
    if (known != null || !(value.type().named() instanceof NamedType.Row row)) {
      return known;
    }
    Relation relation = rowFields.containsKey(row) ? null : slots.relationOf(value.type());
    return relation == null ? rowFields.get(row) : columns(relation.definition().columns());
  }

  void descend(int levels) {
    depth += levels;
    if (depth > StatementLimits.MAX_DEPTH) {
      throw StatementLimits.tooDeep();
    }
    if (++expressions > StatementLimits.MAX_EXPRESSIONS) {
      throw new SqlException(
          SqlState.STATEMENT_TOO_COMPLEX,
          "statement expands to more than " + StatementLimits.MAX_EXPRESSIONS + " expressions");
    }
    if (expressions % EXPRESSIONS_PER_CHARGE == 0) {
      WorkMemory.expect((long) expressions * StatementLimits.BYTES_PER_EXPRESSION);
      Effort.pause();
    }
  }

  /** Checks the depth of a chain that is built in a loop. */
  void requireRoomFor(int levels) {
    descend(levels);
    ascend(levels);
  }

  void ascend(int levels) {
    depth -= levels;
  }

  BoundStatement read(Plan query) {
    return finish(new Program.Read<>(query), query);
  }

  BoundStatement write(Program.Write<Plan> write) {
    BoundStatement statement =
        finish(write, write.returning() == null ? FromBinder.ONE_ROW : write.returning());
    if (stepsWith == null) {
      LockingSubquery.requireWriterCanPick(statement);
    }
    return statement;
  }

  private BoundStatement finish(Program<Plan> program, Plan answer) {
    List<Integer> modifiers = FoldedModifiers.of(answer);
    List<ResultColumn> results = new ArrayList<>(modifiers.size());
    for (Column column : answer.output()) {
      Shown shown = shownColumns.get(column.id());
      Origin origin =
          shown != null
              ? new Origin(-1, shown.columnId())
              : origins.getOrDefault(column.id(), new Origin(-1, 0));
      results.add(
          new ResultColumn(
              column.name(),
              column.type(),
              origin.slot(),
              shown == null ? 0 : shown.relationId(),
              origin.columnId(),
              modifiers.get(results.size()),
              collations.ofResult(column)));
    }
    noteFunctionsOf(program);
    return new BoundStatement(
        program,
        slots.sources(),
        slots.relations(),
        slots.dependencies(),
        parameters.resolved(),
        results,
        volatility,
        slots.uses());
  }
}
