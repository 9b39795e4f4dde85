package turntable.proxy.routine;

import static java.util.Objects.requireNonNull;

import java.util.Iterator;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import turntable.proxy.execution.NestedRows;
import turntable.proxy.plan.CachedPlan;
import turntable.proxy.plan.Refusals;
import turntable.sql.SqlException;
import turntable.sql.SqlState;
import turntable.sql.parse.Identifiers;
import turntable.sql.parse.Parser;
import turntable.sql.syntax.Procedural;
import turntable.sql.syntax.Query;
import turntable.sql.syntax.Statement;
import turntable.sql.type.SqlType;

/**
 * A routine's cursors. They are the session's own, so a client can fetch from one that it is given.
 */
record Cursors(RoutineRunner routines, Locals frame, SqlRunner sql) {
  void open(Procedural.Open open) {
    Variable variable = frame.variable(open.cursor());
    if (!variable.declared.equals(SqlType.REFCURSOR)) {
      throw new SqlException(
          SqlState.DATATYPE_MISMATCH,
          "variable \"" + variable.name + "\" must be of type cursor or refcursor");
    }
    SqlRunner.Ready query = queryOf(open);
    open(
        variable,
        open.scroll(),
        query.tree() instanceof Statement.Execute execute ? prepared(execute) : query);
  }

  private SqlRunner.Ready prepared(Statement.Execute execute) {
    Commands.Executed found = routines.commands.resolve(execute);
    CachedPlan plan = routines.planning.current(found.statement());
    String text = plan.statement().text();
    return new SqlRunner.Ready(
        text,
        Parser.parseStatement(text),
        plan.parameters(),
        found.statement().arguments(found.arguments()),
        plan);
  }

  void open(Variable variable, String scroll, SqlRunner.Ready query) {
    if (!(query.tree() instanceof Query)) {
      if (query.plan() != null && !query.plan().fields().isEmpty()) {
        Refusals.ofCursor(query.tree());
      }
      throw new SqlException(
          SqlState.INVALID_CURSOR_DEFINITION, "cannot open this statement as cursor");
    }
    sql.requireVolatility(query);
    if (variable.value == null) {
      variable.requireAssignable();
    }
    String name = variable.value instanceof String given ? given : routines.newCursorName();
    run(
        "DECLARE " + Identifiers.quote(name) + " " + scroll + " CURSOR FOR " + query.text(),
        query.types(),
        query.arguments());
    variable.value = name;
  }

  SqlRunner.Ready queryOf(Procedural.Source source) {
    List<Supplier<SqlRunner.Ready>> statements = sql.prepare(source);
    if (statements.size() != 1) {
      throw new SqlException(
          SqlState.INVALID_CURSOR_DEFINITION, "cannot open multi-query plan as cursor");
    }
    return statements.getFirst().get();
  }

  SqlRunner.Ready queryOf(Procedural.Open open) {
    if (open.query() != null) {
      return queryOf(open.query());
    }
    Variable variable = frame.variable(open.cursor());
    Procedural.Cursor cursor = requireNonNull(variable.cursor);
    Iterator<Value> arguments = open.arguments().stream().map(sql::value).toList().iterator();
    return frame.within(
        requireNonNull(variable.level),
        cursor.name(),
        () -> {
          cursor
              .parameters()
              .forEach(parameter -> frame.assign(frame.declare(parameter), arguments.next()));
          return sql.prepare(cursor.query());
        });
  }

  /** Returns how many rows it went over. */
  long fetch(Procedural.Fetch fetch) {
    Object count = fetch.count() == null ? "ALL" : sql.value(fetch.count(), SqlType.INT4);
    if (count == null) {
      throw new SqlException(
          SqlState.NULL_VALUE_NOT_ALLOWED, "relative or absolute cursor position is null");
    }
    boolean move = fetch.into().isEmpty();
    NestedRows rows =
        run(
            (move ? "MOVE " : "FETCH ")
                + fetch.direction()
                + " "
                + count
                + " FROM "
                + nameOf(fetch.cursor()),
            List.of(),
            List.of());
    if (!move) {
      frame.assign(
          fetch.into(),
          requireNonNull(rows.shape()),
          rows.rows().isEmpty() ? null : rows.rows().getFirst());
    }
    return rows.count();
  }

  NestedRows next(List<String> cursor, int rows) {
    return run("FETCH " + rows + " FROM " + nameOf(cursor), List.of(), List.of());
  }

  /** Keeps a loop's cursor from being replaced, and returns what closes it. */
  Runnable pin(List<String> cursor) {
    return routines.commands.portals().pin((String) requireNonNull(frame.valueOf(cursor)));
  }

  void close(List<String> cursor) {
    run("CLOSE " + nameOf(cursor), List.of(), List.of());
  }

  private String nameOf(List<String> cursor) {
    if (frame.valueOf(cursor) instanceof String name) {
      return Identifiers.quote(name);
    }
    throw new SqlException(
        SqlState.NULL_VALUE_NOT_ALLOWED, "cursor variable \"" + cursor.getLast() + "\" is null");
  }

  private NestedRows run(String text, List<SqlType> types, List<@Nullable Object> arguments) {
    return sql.command(
        new SqlRunner.Ready(text, Parser.parseStatement(text), types, arguments, null),
        SqlRunner.ALL);
  }
}
