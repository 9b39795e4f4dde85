package turntable.proxy.routine;

import static java.util.Objects.requireNonNull;

import java.util.List;
import org.jspecify.annotations.Nullable;
import turntable.proxy.execution.NestedRows;
import turntable.proxy.plan.CachedPlan;
import turntable.sql.SqlException;
import turntable.sql.plan.RoutineCall;
import turntable.sql.plan.RoutineCall.Portion;
import turntable.sql.plan.RowsByTurns;
import turntable.sql.syntax.Procedural;
import turntable.sql.syntax.Query;
import turntable.sql.type.SqlType;
import turntable.sql.type.TypeKind;

/**
 * Runs one call of a body in SQL. Between the rows of {@link RowsByTurns}, a cursor holds its
 * place.
 */
record SqlBody(RoutineRunner routines, RoutineCall call, Locals frame, SqlRunner sql) {
  /** No parameter can have this name. */
  private static final List<String> CURSOR = List.of("\0cursor");

  static void resumeIn(Locals frame, Object cursor) {
    frame.declare(CURSOR.getFirst(), SqlType.REFCURSOR, false).value = cursor;
  }

  static String place(RoutineCall call, int statement) {
    return "SQL function \"" + call.name() + "\" statement " + statement;
  }

  @Nullable Object run(List<Procedural.Sql> statements) {
    int number = call.portion() == Portion.NEXT_ROW ? statements.size() : 0;
    try {
      if (call.portion() == Portion.NEXT_ROW) {
        return nextRow();
      }
      NestedRows last = new NestedRows(null, List.of(), 0, 0);
      for (Procedural.Sql statement : statements) {
        routines.session.checkCancelled();
        boolean answers = ++number == statements.size() && returns();
        SqlRunner.Ready ready = sql.prepare(statement);
        if (answers && call.portion() == Portion.FIRST_ROWS && showsItsPace(ready)) {
          resumeIn(frame, sql.pause(ready));
          return nextRow();
        }
        last = sql.run(ready, answers && !call.routine().returnsSet() ? 1 : SqlRunner.ALL);
      }
      return call.portion() == Portion.WHOLE ? valueOf(last) : partial(last, null);
    } catch (SqlException error) {
      throw Raising.inContext(error, place(call, number));
    }
  }

  private boolean returns() {
    return call.result().kind() != TypeKind.VOID;
  }

  /** A write runs to its end in PostgreSQL too. */
  private static boolean showsItsPace(SqlRunner.Ready statement) {
    CachedPlan plan = statement.plan();
    return statement.tree() instanceof Query
        && plan != null
        && !plan.writes()
        && plan.steps().isEmpty()
        && (plan.hasEffects() || plan.callsRoutines());
  }

  private Object nextRow() {
    String paused = (String) requireNonNull(frame.valueOf(CURSOR));
    NestedRows row = sql.nextOfPaused(paused);
    if (row.rows().isEmpty()) {
      routines.commands.portals().closePaused(paused);
      return partial(row, null);
    }
    return partial(row, paused);
  }

  private Object partial(NestedRows rows, @Nullable String cursor) {
    return RowsByTurns.partial(requireNonNull(valueOf(rows)), cursor);
  }

  private @Nullable Object valueOf(NestedRows rows) {
    Results results = new Results(call, frame);
    if (returns()) {
      results.addConverted(rows.shape(), rows.rows());
    }
    return results.value();
  }
}
