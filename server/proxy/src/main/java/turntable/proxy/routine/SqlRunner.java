package turntable.proxy.routine;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import turntable.metadata.Entries;
import turntable.proxy.dispatch.retry.RetryBudget;
import turntable.proxy.execution.Answer;
import turntable.proxy.execution.Authority;
import turntable.proxy.execution.Call;
import turntable.proxy.execution.CallerSnapshot;
import turntable.proxy.execution.NestedRows;
import turntable.proxy.plan.CachedPlan;
import turntable.proxy.plan.Refusals;
import turntable.proxy.plan.RoutineCode;
import turntable.proxy.plan.RoutineCode.Meaning;
import turntable.proxy.planning.Planned;
import turntable.proxy.planning.Prepared;
import turntable.proxy.session.Session;
import turntable.proxy.transaction.PlaceInTransaction;
import turntable.proxy.transaction.RelationLocks;
import turntable.sql.SqlException;
import turntable.sql.SqlState;
import turntable.sql.bind.RowSteps;
import turntable.sql.bind.VariableUses;
import turntable.sql.bind.Variables;
import turntable.sql.function.ScalarFunction;
import turntable.sql.plan.Expr;
import turntable.sql.plan.Folding;
import turntable.sql.plan.Plans;
import turntable.sql.plan.RoutineCall;
import turntable.sql.plan.RowsInStep;
import turntable.sql.syntax.Procedural;
import turntable.sql.syntax.Sourced;
import turntable.sql.syntax.Statement;
import turntable.sql.type.Environment;
import turntable.sql.type.RowShape;
import turntable.sql.type.RowValue;
import turntable.sql.type.SqlType;

/** Runs the SQL of one call of a routine. An expression that reads no table makes no round trip. */
final class SqlRunner {
  static final long ALL = Long.MAX_VALUE;

  /** A statement that is ready to run. Only a query, a write or a CALL has a plan. */
  record Ready(
      String text,
      Statement tree,
      List<SqlType> types,
      List<@Nullable Object> arguments,
      @Nullable CachedPlan plan) {
    Prepared.Utility asUtility() {
      return new Prepared.Utility(text, tree, types);
    }
  }

  private final RoutineRunner routines;
  private final Session session;
  private final Locals frame;
  private final Meanings meanings;

  /** Null in a volatile routine, each of whose statements has its own. */
  private final @Nullable CallerSnapshot snapshot;

  /** What GET DIAGNOSTICS gives. */
  long rowCount;

  SqlRunner(
      RoutineRunner routines, RoutineCode code, Locals frame, @Nullable CallerSnapshot snapshot) {
    this.routines = routines;
    this.session = routines.session;
    this.frame = frame;
    this.meanings = new Meanings(session, routines.planning, code, frame);
    this.snapshot = snapshot;
  }

  Ready prepare(Procedural.Sql sql) {
    Meaning meaning = meanings.toRun(sql);
    if (meaning.plan() != null && meaning.plan().callsRoutines() && routines.commits.catchUp()) {
      meaning = meanings.toRun(sql);
    }
    VariableUses.Rewritten rewritten = meaning.rewritten();
    List<@Nullable Object> arguments = new ArrayList<>(rewritten.parameters().size());
    rewritten.parameters().forEach(name -> arguments.add(frame.valueOf(name)));
    List<SqlType> types = new ArrayList<>(rewritten.types());
    for (int i = 0; i < types.size(); i++) {
      if (arguments.get(i) == null && types.get(i).isDomain() && !allowsNull(types.get(i))) {
        // A field of a missing row is NULL all the same, whereas a parameter must pass its domain.
        types.set(i, types.get(i).plain());
      }
    }
    CachedPlan plan =
        meaning.plan() == null || types.equals(rewritten.types())
            ? meaning.plan()
            : routines.planning.plan(Planned.Recipe.of(rewritten.text(), types)).plan();
    noteEffectsOf(plan);
    return new Ready(rewritten.text(), meaning.tree(), types, arguments, plan);
  }

  private void noteEffectsOf(@Nullable CachedPlan plan) {
    if (snapshot != null
        && plan != null
        && (plan.hasEffects()
            || plan.readsSystemView()
            || plan.bound().volatility() == ScalarFunction.Volatility.VOLATILE
            || plan.sessionValues().statement().program().queries().stream()
                .anyMatch(query -> Plans.anyExpression(query, RowsInStep::isLastValue)))) {
      session.nesting().noteEffect();
    }
  }

  private boolean allowsNull(SqlType domain) {
    try {
      return new Value(null, domain.plain()).as(domain, frame.environment()) == null;
    } catch (SqlException _) {
      return false;
    }
  }

  /** Each statement of a string is planned only when its turn comes. */
  List<Supplier<Ready>> prepare(Procedural.Source source) {
    if (!source.dynamic()) {
      return List.of(() -> prepare(source.sql()));
    }
    String script = value(source.sql()).text(frame.environment());
    if (script == null) {
      throw new SqlException(
          SqlState.NULL_VALUE_NOT_ALLOWED, "query string argument of EXECUTE is null");
    }
    List<Value> using = source.using().stream().map(this::value).toList();
    return routines.commands.parse(script).stream()
        .<Supplier<Ready>>map(each -> () -> prepare(each, using))
        .toList();
  }

  private Ready prepare(Sourced<Statement> statement, List<Value> using) {
    if (!(statement.tree() instanceof Statement.SetTransaction)) {
      var _ = routines.commits.catchUp();
    }
    DynamicVariables variables = new DynamicVariables(frame, using);
    if (variables.hasTables()) {
      VariableUses.Rewritten rewritten =
          VariableUses.rewrite(
              statement.text(),
              variables,
              session.names(session.transaction().entries(), List.of()));
      if (rewritten.parameters().stream().anyMatch(name -> name.contains(Variables.TABLES))) {
        return prepare(
            routines.commands.parse(rewritten.text()).getFirst(),
            rewritten.types(),
            rewritten.parameters().stream().<@Nullable Object>map(variables::valueOf).toList());
      }
    }
    return prepare(
        statement,
        using.stream().map(Value::type).toList(),
        using.stream().<@Nullable Object>map(Value::value).toList());
  }

  private Ready prepare(
      Sourced<Statement> statement, List<SqlType> types, List<@Nullable Object> arguments) {
    String text = Meanings.asQuery(statement.tree(), statement.text());
    CachedPlan plan =
        statement.tree() instanceof Statement.Plannable tree
            ? routines.planning.planToRun(text, tree, types).plan()
            : text.equals(statement.text())
                ? null
                : routines.planning.plan(Planned.Recipe.of(text, types)).plan();
    if (plan != null && plan.parameters().size() > types.size()) {
      throw new SqlException(
          SqlState.UNDEFINED_PARAMETER, "there is no parameter $" + plan.parameters().size());
    }
    noteEffectsOf(plan);
    return new Ready(text, statement.tree(), types, arguments, plan);
  }

  Value value(Procedural.Sql sql) {
    Ready query = prepare(sql);
    CachedPlan plan = query.plan();
    Expr simple = plan == null ? null : Meanings.onlyValue(plan);
    if (plan != null && simple != null) {
      if (meanings.countsRows(query.tree(), plan)) {
        rowCount = 1;
      }
      return new Value(
          here(
              plan,
              environment ->
                  this.<@Nullable Object>underOwnTerms(
                      () -> Folding.evaluate(simple, query.arguments(), environment))),
          simple.type());
    }
    NestedRows rows = run(query, 2);
    rowCount = rows.count();
    RowShape shape = rows.shape();
    if (shape == null || shape.size() != 1) {
      throw new SqlException(
          SqlState.SYNTAX_ERROR,
          "query returned " + (shape == null ? 0 : shape.size()) + " columns");
    }
    if (rows.count() > 1) {
      throw new SqlException(SqlState.CARDINALITY_VIOLATION, "query returned more than one row");
    }
    return new Value(
        rows.rows().isEmpty() ? null : rows.rows().getFirst()[0], shape.types().getFirst());
  }

  @Nullable Object value(Procedural.Sql sql, SqlType type) {
    Value value = value(sql);
    return value.type().equals(type) ? value.value() : value.as(type, frame.environment());
  }

  boolean holds(Procedural.Sql condition) {
    return Boolean.TRUE.equals(value(condition, SqlType.BOOL));
  }

  /** The result is that of the last statement, with at most so many of its rows. */
  NestedRows run(Procedural.Source source, long most) {
    return runToFailure(source, most, false).whole();
  }

  /**
   * The same, but it may return the rows from before a failure: a read's, or {@code ofWrites} too.
   */
  NestedRows runToFailure(Procedural.Source source, long most, boolean ofWrites) {
    NestedRows rows = new NestedRows(null, List.of(), 0, 0);
    for (Supplier<Ready> statement : prepare(source)) {
      var _ = rows.whole();
      Ready ready = statement.get();
      rows = underOwnTerms(() -> execute(ready, most, ofWrites));
    }
    return rows;
  }

  NestedRows run(Ready statement, long most) {
    return runToFailure(statement, most).whole();
  }

  NestedRows runToFailure(Ready statement, long most) {
    return underOwnTerms(() -> execute(statement, most, false));
  }

  private <T extends @Nullable Object> T underOwnTerms(Supplier<T> statement) {
    return session
        .cancellation()
        .waitingAs(
            session.settings().values().terms().lockTimeoutMillis(),
            session.transaction().advisoryOwnerId(),
            statement);
  }

  private NestedRows execute(Ready statement, long most, boolean keepsWritten) {
    CachedPlan plan = statement.plan();
    if (statement.tree() instanceof Statement.CallProcedure && plan != null) {
      return call(statement, false);
    }
    requireVolatility(statement);
    if (plan == null) {
      LastingCommands.admit(statement.tree(), session.roles());
      return command(statement, most);
    }
    long[] tables = plan.statement().tableIds();
    boolean stops =
        most != ALL
            && (plan.callsRoutines()
                ? RowSteps.mayPauseCall(plan.bound())
                : plan.hasEffects() && RowSteps.showInFetches(plan.bound()));
    if (tables.length == 0 && !plan.writes() && !stops) {
      if (RelationLocks.readsSequence(plan, session.transaction().entries())) {
        routines.executor.lockTablesOf(
            routines.planning.plan(Planned.Recipe.of(statement.text(), statement.types())));
      }
      return here(
          plan,
          environment ->
              NestedRows.here(
                  plan,
                  statement.arguments(),
                  most,
                  environment,
                  session.host(),
                  routines.executor));
    }

    RetryBudget.current().goOnToNext();
    if (snapshot == null) {
      session.nesting().lockComputedRows();
    }
    if (snapshot == null || !snapshot.isTaken()) {
      Entries entries = session.transaction().entries();
      session
          .nesting()
          .beforeStatementOn(id ->
              LongStream.of(tables).anyMatch(own -> own == id)
                  || snapshot != null
                  || plan.callsRoutines()
                  || (plan.writes() && entries.hasForeignKeys(id)));
    }
    session.nesting().noteInner(plan.statement());
    return NestedRows.of(
        routines.planning.plan(Planned.Recipe.of(statement.text(), statement.types())),
        authority(),
        statement.arguments(),
        most,
        keepsWritten,
        snapshot,
        session.host(),
        routines.executor);
  }

  /** Runs a statement that has no plan, such as a schema change. */
  NestedRows command(Ready statement, long most) {
    Refusals.ofRoutine(statement.tree());
    boolean asValues = statement.tree() instanceof Statement.Execute;
    beforeCommand();
    return rowsOf(
        routines.commands.run(statement.asUtility(), callOf(statement.arguments(), asValues)),
        asValues,
        most);
  }

  /** Starts a query whose rows {@link #nextOfPaused} takes one by one. */
  String pause(Ready query) {
    requireVolatility(query);
    beforeCommand();
    return routines.commands.pause(
        query.asUtility(), callOf(query.arguments(), false), authority());
  }

  NestedRows nextOfPaused(String paused) {
    beforeCommand();
    return rowsOf(routines.commands.nextOfPaused(paused, callOf(List.of(), false)), false, ALL);
  }

  private void beforeCommand() {
    RetryBudget.current().goOnToNext();
    session.nesting().beforeStatementOn(_ -> true);
    session.nesting().noteEffect();
  }

  private Call callOf(List<@Nullable Object> arguments, boolean asValues) {
    return new Call(
        arguments, List.of(true), PlaceInTransaction.FOLLOWED, ALL, asValues, snapshot, null);
  }

  private NestedRows rowsOf(Answer answer, boolean asValues, long most) {
    try (answer) {
      NestedRows rows = NestedRows.of(answer, asValues, most, session.host()).whole();
      String tag = answer.tag(rows.count());
      String last = tag.substring(tag.lastIndexOf(' ') + 1);
      return new NestedRows(
          rows.shape(),
          rows.rows(),
          last.matches("\\d+") ? Long.parseLong(last) : rows.count(),
          rows.bytes());
    }
  }

  /** Runs a CALL. Its one row, if it has any, holds the procedure's outputs. */
  NestedRows call(Ready statement, boolean mayCommit) {
    requireVolatility(statement);
    CachedPlan plan = requireNonNull(statement.plan());
    Expr.Call call = RoutineRunner.procedureIn(plan);
    RowValue outputs =
        routines.callProcedure(
            call,
            here(
                plan,
                environment -> RoutineRunner.argumentsOf(call, statement.arguments(), environment)),
            mayCommit);
    return outputs == null
        ? new NestedRows(null, List.of(), 0, 0)
        : new NestedRows(
            ((RoutineCall) call.function().body()).fields(),
            Collections.singletonList(outputs.toArray()),
            1,
            0);
  }

  private <T extends @Nullable Object> T here(CachedPlan plan, Function<Environment, T> work) {
    if (!plan.bound().uses().isEmpty()) {
      authority().require(plan.bound().uses(), session.transaction().entries(), session.host());
    }
    return plan.callsRoutines()
            || plan.hasEffects()
            || (snapshot != null && plan.bound().volatility() == ScalarFunction.Volatility.VOLATILE)
        ? CallerSnapshot.<T>around(List.of(plan.bound()), session.host(), snapshot, work)
        : work.apply(frame.environment());
  }

  private Authority authority() {
    return meanings.code().isParsed() ? new Authority.ParsedBody() : new Authority.CurrentRole();
  }

  void requireVolatility(Ready statement) {
    if (snapshot != null) {
      Refusals.ofStableRoutine(statement.tree(), statement.plan());
    }
  }
}
