package turntable.proxy.routine;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import turntable.metadata.Entries;
import turntable.metadata.Item;
import turntable.proxy.dispatch.retry.RetryBudget;
import turntable.proxy.execution.NestedRows;
import turntable.proxy.session.Session;
import turntable.proxy.transaction.Savepoints;
import turntable.sql.SqlException;
import turntable.sql.SqlState;
import turntable.sql.memory.ValueSizes;
import turntable.sql.parse.Identifiers;
import turntable.sql.plan.RoutineCall;
import turntable.sql.schema.Routine;
import turntable.sql.syntax.Expression;
import turntable.sql.syntax.Modification;
import turntable.sql.syntax.Procedural;
import turntable.sql.syntax.Procedural.Line;
import turntable.sql.syntax.Statement;
import turntable.sql.type.PseudoType;
import turntable.sql.type.SqlType;
import turntable.sql.type.TypeKind;
import turntable.sql.type.Types;

/** Runs one call of a PL/pgSQL body. */
final class Interpreter {
  /** No client can give a savepoint this name. */
  private static final String SAVEPOINT = "";

  /** How statements were left early: by RETURN, EXIT or CONTINUE. */
  private record Leap(Procedural.@Nullable Jump jump) {
    static final Leap RETURN = new Leap(null);
  }

  private final RoutineRunner routines;
  private final Session session;
  private final RoutineCall call;
  private final Locals frame;
  private final SqlRunner sql;
  private final Results results;
  private final Raising raising;
  private final Cursors cursors;
  private final Variable found;
  private final boolean mayCommit;
  private int guardedBlocks;
  private @Nullable Line current;
  private @Nullable SqlException handled;

  /** The last error to have been given this call's line. */
  private @Nullable SqlException placed;

  Interpreter(
      RoutineRunner routines, RoutineCall call, Locals frame, SqlRunner sql, boolean mayCommit) {
    this.routines = routines;
    this.session = routines.session;
    this.call = call;
    this.frame = frame;
    this.sql = sql;
    this.mayCommit = mayCommit;
    this.results = new Results(call, frame);
    this.raising = new Raising(session, frame, sql);
    this.cursors = new Cursors(routines, frame, sql);
    this.found = frame.variable(List.of("found"));
  }

  @Nullable Object run(Procedural.Body body) {
    routines.interpreters.push(this);
    try {
      var _ = run(List.of(body.block()));
    } finally {
      routines.interpreters.pop();
    }
    if (!call.routine().returnsSet() && results.isEmpty()) {
      if (!frame.outputs().isEmpty()) {
        results.addOutputs();
      } else if (call.result().kind() == TypeKind.VOID) {
        return "";
      } else {
        throw Raising.inContext(
            new SqlException(
                SqlState.FUNCTION_EXECUTED_NO_RETURN,
                "control reached end of "
                    + (PseudoType.isTrigger(call.routine().result())
                        ? "trigger procedure"
                        : "function")
                    + " without RETURN"),
            name(call, session));
      }
    }
    return results.value();
  }

  private static String name(RoutineCall call, Session session) {
    Entries entries = session.transaction().entries();
    Item stored = call.id() == 0 ? null : entries.byId(call.id());
    String schema = stored == null ? null : entries.schemaName(stored);
    return "PL/pgSQL function "
        + (schema == null || session.names(entries, List.of()).searchPath().contains(schema)
            ? Identifiers.quote(call.name())
            : Identifiers.quote(schema, call.name()))
        + (call.id() == 0
            ? ""
            : call.inputTypes().stream()
                .map(Types::displayName)
                .collect(Collectors.joining(",", "(", ")")));
  }

  private String place(Line line) {
    return place(call, line, session);
  }

  static String place(RoutineCall call, Line line, Session session) {
    return name(call, session) + " line " + line.number() + " at " + line.name();
  }

  private @Nullable Leap run(List<Line> lines) {
    for (Line line : lines) {
      try {
        session.checkCancelled();
        current = line;
        Leap leap = run(line.statement());
        if (leap != null) {
          return leap;
        }
      } catch (SqlException error) {
        placed = error.equals(placed) ? error : Raising.inContext(error, place(line));
        throw placed;
      }
    }
    return null;
  }

  private @Nullable Leap run(Procedural statement) {
    switch (statement) {
      case Procedural.Block block -> {
        Leap leap = frame.within(block.label(), () -> block(block));
        boolean left =
            leap != null
                && leap.jump() != null
                && block.label() != null
                && block.label().equals(leap.jump().label());
        return left ? null : leap;
      }
      case Procedural.Choose choice -> {
        return run(chosen(choice));
      }
      case Procedural.Loop loop -> {
        return frame.within(loop.label(), () -> loop(loop));
      }
      case Procedural.Jump jump -> {
        return jump.condition() == null || sql.holds(jump.condition()) ? new Leap(jump) : null;
      }
      case Procedural.Return(var value) -> {
        if (value != null) {
          results.add(sql.value(value));
        }
        return Leap.RETURN;
      }
      case Procedural.Assign assign -> frame.assign(assign.target(), sql.value(assign.value()));
      case Procedural.ReturnNext(var value) when value != null -> results.add(sql.value(value));
      case Procedural.ReturnNext _ -> results.addOutputs();
      case Procedural.ReturnQuery(var query) -> {
        NestedRows rows = sql.runToFailure(query, SqlRunner.ALL, guardedBlocks > 0);
        results.addExactly(rows);
        count(rows.whole().count());
      }
      case Procedural.Raise raise -> raising.raise(raise);
      case Procedural.RaiseAgain _ -> {
        placed = handled("RAISE without parameters");
        throw placed;
      }
      case Procedural.Assert assertion -> raising.check(assertion);
      case Procedural.Run run -> statement(run);
      case Procedural.Perform(var query) ->
          count(sql.run(sql.prepare(query), SqlRunner.ALL).count());
      case Procedural.GetDiagnostics get ->
          get.items().forEach(each -> frame.assign(each.target(), diagnostic(each.item())));
      case Procedural.Open open -> cursors.open(open);
      case Procedural.Fetch fetch -> count(cursors.fetch(fetch));
      case Procedural.Close(var cursor) -> cursors.close(cursor);
      case Procedural.EndTransaction end -> endTransaction(end);
    }
    return null;
  }

  private void count(long rows) {
    sql.rowCount = rows;
    found.value = rows > 0;
  }

  private @Nullable Leap block(Procedural.Block block) {
    for (Procedural.Declaration declaration : block.declarations()) {
      if (declaration instanceof Procedural.Variable variable) {
        // Its own name still means an outer variable here.
        Value initial = variable.initial() == null ? Value.NULL : sql.value(variable.initial());
        frame.assign(frame.declare(variable), initial);
      } else {
        frame.declare(declaration);
      }
    }
    return block.handlers().isEmpty() ? run(block.body()) : guarded(block);
  }

  private @Nullable Leap guarded(Procedural.Block block) {
    Savepoints savepoints = session.transaction().savepoints();
    session.nesting().flushWrites();
    savepoints.add(SAVEPOINT);
    SqlException failure;
    guardedBlocks++;
    try {
      Leap leap = run(block.body());
      savepoints.release(SAVEPOINT);
      return leap;
    } catch (RuntimeException | Error thrown) {
      savepoints.abandon(SAVEPOINT);
      if (!(thrown instanceof SqlException error)) {
        throw thrown;
      }
      failure = error;
    } finally {
      guardedBlocks--;
    }
    Procedural.Handler handler =
        block.handlers().stream()
            .filter(each -> raising.isTakenBy(failure, each))
            .findFirst()
            .orElseThrow(() -> failure);
    SqlException outer = handled;
    handled = routines.commands.disclosed(failure);
    try {
      frame.declare("sqlstate", SqlType.TEXT, false).value = handled.code();
      frame.declare("sqlerrm", SqlType.TEXT, false).value = handled.getMessage();
      frame.holdInBlock(
          "the error of the handler",
          ValueSizes.of(failure.getMessage())
              + ValueSizes.of(List.copyOf(failure.fields().values())));
      return run(handler.body());
    } finally {
      handled = outer;
    }
  }

  private SqlException handled(String statement) {
    if (handled == null) {
      throw new SqlException(
          SqlState.STACKED_DIAGNOSTICS_WITHOUT_HANDLER,
          statement + " cannot be used outside an exception handler");
    }
    return handled;
  }

  private Value diagnostic(String item) {
    return switch (item) {
      case "row_count" -> new Value(sql.rowCount, SqlType.INT8);
      case "pg_context" ->
          Value.of(
              routines.interpreters.stream()
                  .map(each -> each.place(requireNonNull(each.current)))
                  .collect(Collectors.joining("\n")));
      default -> Value.of(Raising.diagnostic(handled("GET STACKED DIAGNOSTICS"), item));
    };
  }

  private List<Line> chosen(Procedural.Choose choice) {
    Procedural.Sql written = choice.operand();
    if (written == null) {
      return firstThatHolds(choice);
    }
    Value operand = sql.value(written);
    return frame.within(
        null,
        () -> {
          frame.assign(frame.declare(Procedural.Choose.OPERAND, operand.type(), false), operand);
          return firstThatHolds(choice);
        });
  }

  private List<Line> firstThatHolds(Procedural.Choose choice) {
    for (Procedural.Branch branch : choice.branches()) {
      if (sql.holds(branch.condition())) {
        return branch.body();
      }
    }
    if (choice.otherwise() == null) {
      throw new SqlException(SqlState.CASE_NOT_FOUND, "case not found")
          .with('H', "CASE statement is missing ELSE part.");
    }
    return choice.otherwise();
  }

  private @Nullable Leap loop(Procedural.Loop loop) {
    Loops.Turn turn = new Loops(frame, sql, cursors, mayCommit).start(loop);
    boolean any = false;
    Leap leap = null;
    while (leap == null && turn.next()) {
      session.checkCancelled();
      any = true;
      leap =
          turn.outlastsCommit()
              ? run(loop.body())
              : routines.commits.<@Nullable Leap>withoutEnd(() -> run(loop.body()));
      if (leap != null
          && leap.jump() instanceof Procedural.Jump(boolean exit, var label, var _)
          && (label == null || label.equals(loop.label()))) {
        leap = null;
        if (exit) {
          break;
        }
      }
    }
    turn.end();
    if (!(loop.turns() instanceof Procedural.While)) {
      found.value = any;
    }
    return leap;
  }

  private void statement(Procedural.Run run) {
    boolean into = !run.into().isEmpty();
    boolean single = run.strict();
    NestedRows rows;
    if (run.source().dynamic()) {
      rows = sql.run(run.source(), SqlRunner.ALL);
    } else {
      SqlRunner.Ready statement = sql.prepare(run.source().sql());
      if (statement.tree() instanceof Statement.Do block && mayCommit && guardedBlocks == 0) {
        routines.runBlock(block.body(), true);
        return;
      }
      if (statement.tree() instanceof Statement.CallProcedure procedure
          && statement.plan() != null) {
        callProcedure(procedure, statement);
        return;
      }
      single |= statement.tree() instanceof Modification;
      rows = sql.run(statement, !into ? SqlRunner.ALL : single ? 2 : 1);
      if (statement.plan() != null) {
        count(rows.count());
      }
      if (!into && rows.shape() != null) {
        throw new SqlException(SqlState.SYNTAX_ERROR, "query has no destination for result data")
            .with('H', "If you want to discard the results of a SELECT, use PERFORM instead.");
      }
    }
    sql.rowCount = rows.count();
    if (into) {
      assignFirst(run, rows, single);
    }
  }

  private void assignFirst(Procedural.Run run, NestedRows rows, boolean single) {
    if (rows.shape() == null) {
      throw new SqlException(
          SqlState.SYNTAX_ERROR, "INTO used with a command that cannot return data");
    }
    if (run.strict() && rows.rows().isEmpty()) {
      throw new SqlException(SqlState.NO_DATA_FOUND, "query returned no rows");
    }
    if (single && rows.rows().size() > 1) {
      throw new SqlException(SqlState.TOO_MANY_ROWS, "query returned more than one row")
          .with('H', "Make sure the query returns a single row, or use LIMIT 1.");
    }
    frame.assign(run.into(), rows.shape(), rows.rows().isEmpty() ? null : rows.rows().getFirst());
  }

  /** Its outputs go to the variables that are their arguments. */
  private void callProcedure(Statement.CallProcedure written, SqlRunner.Ready statement) {
    List<Routine.Parameter> parameters =
        ((RoutineCall)
                RoutineRunner.procedureIn(requireNonNull(statement.plan())).function().body())
            .routine()
            .parameters();
    List<List<String>> targets = new ArrayList<>();
    for (int i = 0; i < parameters.size(); i++) {
      if (parameters.get(i).mode().isOutput()) {
        targets.add(variableFor(parameters.get(i).name(), i, written.arguments()));
        frame.variable(targets.getLast()).requireAssignable();
      }
    }
    NestedRows outputs = sql.call(statement, mayCommit && guardedBlocks == 0);
    if (outputs.shape() != null) {
      for (int i = 0; i < targets.size(); i++) {
        frame.assign(
            targets.get(i),
            new Value(outputs.rows().getFirst()[i], outputs.shape().types().get(i)));
      }
    }
  }

  private static List<String> variableFor(String parameter, int place, List<Expression> arguments) {
    Expression argument = place < arguments.size() ? arguments.get(place) : null;
    for (Expression each : arguments) {
      if (each instanceof Expression.NamedArgument named && named.name().equals(parameter)) {
        argument = named.value();
      }
    }
    return switch (argument) {
      case Expression.ColumnName name -> name.parts();
      case Expression.Placeholder number -> List.of("$" + number.number());
      case null, default ->
          throw new SqlException(
              SqlState.SYNTAX_ERROR,
              "procedure parameter \""
                  + parameter
                  + "\" is an output parameter but corresponding argument is not writable");
    };
  }

  private void endTransaction(Procedural.EndTransaction end) {
    if (!mayCommit || guardedBlocks > 0) {
      throw new SqlException(
          SqlState.INVALID_TRANSACTION_TERMINATION,
          mayCommit
              ? "cannot "
                  + (end.commit() ? "commit" : "roll back")
                  + " while a subtransaction is active"
              : "invalid transaction termination");
    }
    routines.commits.end(end.commit(), end.chain());
    if (end.commit()) {
      RetryBudget.current().noteProcedureCommit();
    }
  }
}
