package turntable.proxy.routine;

import static java.util.Objects.requireNonNull;

import java.util.Iterator;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import turntable.proxy.execution.NestedRows;
import turntable.proxy.plan.CachedPlan;
import turntable.sql.SqlException;
import turntable.sql.SqlState;
import turntable.sql.bind.RowSteps;
import turntable.sql.memory.ValueSizes;
import turntable.sql.parse.Parser;
import turntable.sql.plan.LiveSettings;
import turntable.sql.plan.Plans;
import turntable.sql.syntax.Modification;
import turntable.sql.syntax.Nodes;
import turntable.sql.syntax.Procedural;
import turntable.sql.syntax.Query;
import turntable.sql.syntax.Statement;
import turntable.sql.type.RowShape;
import turntable.sql.type.RowValue;
import turntable.sql.type.SqlType;
import turntable.sql.type.Types;

/** What PL/pgSQL's loops go round for. */
record Loops(Locals frame, SqlRunner sql, Cursors cursors, boolean mayCommit) {
  /** No variable can have this name. */
  private static final String CURSOR = "the cursor of the loop";

  /** How many rows PostgreSQL fetches for a loop over a query, at first and from then on. */
  private static final int FIRST_ROWS = 10;

  private static final int LATER_ROWS = 50;

  /** Sets the loop's variables for its next turn, if there is one. */
  interface Turn {
    boolean next();

    /** For a loop that has ended without an error. */
    default void end() {}

    default boolean outlastsCommit() {
      return true;
    }
  }

  /** Call it inside the loop's own block. */
  Turn start(Procedural.Loop loop) {
    return switch (loop.turns()) {
      case Procedural.While(var condition) -> () -> condition == null || sql.holds(condition);
      case Procedural.Count count -> count(count);
      case Procedural.EachRow each -> overQuery(each, loop);
      case Procedural.EachFetched each -> overCursor(each, loop);
      case Procedural.EachElement each -> overElements(each);
    };
  }

  private Turn overQuery(Procedural.EachRow each, Procedural.Loop loop) {
    SqlRunner.Ready query = cursors.queryOf(each.query());
    if (!goesByFetches(query, loop, false, !mayCommit)) {
      return overRows(each.targets(), query, !mayCommit);
    }
    cursors.open(frame.declare(CURSOR, SqlType.REFCURSOR, false), "NO SCROLL", query);
    return fetching(each.targets(), !mayCommit);
  }

  private Turn overCursor(Procedural.EachFetched each, Procedural.Loop loop) {
    SqlRunner.Ready query = cursors.queryOf(each.cursor());
    Variable cursor = frame.variable(each.cursor().cursor());
    List<List<String>> targets = List.of(List.of(each.variable()));
    frame.declare(each.variable(), Value.RECORD, false);
    boolean shared = has(loop, Procedural.Fetch.class);
    if (!goesByFetches(query, loop, shared, false)) {
      return overRows(targets, query, false);
    }
    Variable own = frame.declare(CURSOR, SqlType.REFCURSOR, false);
    own.value = cursor.value;
    cursors.open(own, each.cursor().scroll(), query);
    return fetching(targets, false);
  }

  /**
   * Whether anyone could tell if all the rows were read first, and a cursor would last through the
   * loop.
   */
  private boolean goesByFetches(
      SqlRunner.Ready query, Procedural.Loop loop, boolean shared, boolean ahead) {
    CachedPlan plan = query.plan();
    return plan != null
        && (shared
            || (plan.writes() && !endsWithFirstFetch(plan, query, ahead))
            || plan.hasEffects()
            || (plan.callsRoutines()
                && (has(loop, Procedural.Jump.class) || has(loop, Procedural.Return.class)))
            || readsSettings(plan))
        && (shared || Meanings.onlyValue(plan) == null)
        && plan.steps().isEmpty()
        && onlyReads(query)
        && !(mayCommit
            && (has(loop, Procedural.EndTransaction.class)
                || Nodes.all(Procedural.Run.class, loop).anyMatch(Loops::mayEndTransaction)));
  }

  private static boolean endsWithFirstFetch(CachedPlan plan, SqlRunner.Ready query, boolean ahead) {
    return RowSteps.mostRows(plan.bound(), query.arguments()) <= (ahead ? FIRST_ROWS : 1);
  }

  private static boolean readsSettings(CachedPlan plan) {
    return Plans.anyExpression(
        plan.sessionValues().statement().program().queries().getFirst(), LiveSettings::isRead);
  }

  private static boolean onlyReads(SqlRunner.Ready query) {
    return query.tree() instanceof Query && !has(query.tree(), Modification.class);
  }

  private static boolean mayEndTransaction(Procedural.Run run) {
    Statement statement =
        run.source().dynamic() ? null : Parser.parseStatement(run.source().sql().text());
    return statement instanceof Statement.CallProcedure || statement instanceof Statement.Do;
  }

  private static boolean has(Object tree, Class<?> kind) {
    return Nodes.all(kind, tree).findAny().isPresent();
  }

  private Turn fetching(List<List<String>> targets, boolean ahead) {
    Runnable close = cursors.pin(List.of(CURSOR));
    return new Turn() {
      private @Nullable NestedRows rows;
      private int taken;

      @Override
      public boolean next() {
        boolean first = rows == null;
        if (rows == null || taken == rows.rows().size()) {
          rows = cursors.next(List.of(CURSOR), !ahead ? 1 : first ? FIRST_ROWS : LATER_ROWS);
          taken = 0;
        }
        boolean more = !rows.rows().isEmpty();
        if (more || first) {
          frame.assign(
              targets, requireNonNull(rows.shape()), more ? rows.rows().get(taken++) : null);
        }
        return more;
      }

      @Override
      public void end() {
        close.run();
      }
    };
  }

  private Turn count(Procedural.Count count) {
    long first = integer(count.first(), "lower bound");
    long last = integer(count.last(), "upper bound");
    long step = count.step() == null ? 1 : integer(count.step(), "BY value");
    if (step <= 0) {
      throw new SqlException(
          SqlState.INVALID_PARAMETER_VALUE, "BY value of FOR loop must be greater than zero");
    }
    Variable variable = frame.declare(count.variable(), SqlType.INT4, false);
    return over(
        (count.reverse()
                ? LongStream.iterate(first, n -> n >= last, n -> n - step)
                : LongStream.iterate(first, n -> n <= last, n -> n + step))
            .iterator(),
        n -> variable.value = n);
  }

  private long integer(Procedural.Sql value, String what) {
    if (sql.value(value, SqlType.INT4) instanceof Long number) {
      return number;
    }
    throw new SqlException(SqlState.NULL_VALUE_NOT_ALLOWED, what + " of FOR loop cannot be null");
  }

  /**
   * All are read first, so neither the body's writes nor its commits change them. An error comes
   * with the fetch that would have met it.
   */
  private Turn overRows(List<List<String>> targets, SqlRunner.Ready query, boolean ahead) {
    NestedRows rows =
        query.plan() != null && !query.plan().writes() && !query.plan().hasEffects()
            ? sql.runToFailure(query, SqlRunner.ALL)
            : sql.run(query, SqlRunner.ALL);
    RowShape shape = rows.shape();
    if (shape == null) {
      throw new SqlException(
          SqlState.INVALID_CURSOR_DEFINITION, "cannot open this statement as cursor");
    }
    frame.holdInBlock("the rows of the loop", rows.bytes());
    if (rows.rows().isEmpty()) {
      frame.assign(targets, shape, null);
    }
    int read = rows.rows().size();
    int fetched =
        rows.failure() == null || !ahead
            ? read
            : read < FIRST_ROWS ? 0 : read - (read - FIRST_ROWS) % LATER_ROWS;
    Turn each =
        over(rows.rows().subList(0, fetched).iterator(), row -> frame.assign(targets, shape, row));
    boolean outlasts = onlyReads(query);
    return new Turn() {
      @Override
      public boolean next() {
        if (each.next()) {
          return true;
        }
        var _ = rows.whole();
        return false;
      }

      @Override
      public boolean outlastsCommit() {
        return outlasts;
      }
    };
  }

  private Turn overElements(Procedural.EachElement each) {
    Value array = sql.value(each.array());
    if (array.value() == null) {
      throw new SqlException(
          SqlState.NULL_VALUE_NOT_ALLOWED, "FOREACH expression must not be null");
    }
    if (!array.type().array()) {
      throw new SqlException(
          SqlState.DATATYPE_MISMATCH,
          "FOREACH expression must yield an array, not type " + Types.displayName(array.type()));
    }
    int dimensions = 0;
    for (Object part = array.value();
        part instanceof List<?> list && !(part instanceof RowValue) && !list.isEmpty();
        part = list.getFirst()) {
      dimensions++;
    }
    if (each.slice() > dimensions) {
      throw new SqlException(
          SqlState.ARRAY_SUBSCRIPT_ERROR,
          "slice dimension (%d) is out of the valid range 0..%d"
              .formatted(each.slice(), dimensions));
    }
    boolean slices = each.slice() > 0;
    if (requireNonNull(frame.find(each.targets().getFirst())).type().array() != slices
        && each.targets().size() == 1) {
      throw new SqlException(
          SqlState.DATATYPE_MISMATCH,
          slices
              ? "FOREACH ... SLICE loop variable must be of an array type"
              : "FOREACH loop variable must not be of an array type");
    }
    frame.holdInBlock("the array of the loop", ValueSizes.of(array.value()));
    Stream<?> parts = dimensions == 0 ? Stream.empty() : Stream.of(array.value());
    for (int i = each.slice(); i < dimensions; i++) {
      parts = parts.flatMap(part -> ((List<?>) part).stream());
    }
    SqlType type = slices ? array.type() : array.type().element();
    return over(
        parts.map(part -> new Value(part, type)).iterator(),
        element -> {
          if (each.targets().size() == 1) {
            frame.assign(each.targets().getFirst(), element);
          } else if (element.value() instanceof RowValue row) {
            frame.assign(each.targets(), frame.shapeOf(type, row), row.toArray());
          } else if (element.value() == null) {
            each.targets().forEach(target -> frame.assign(target, Value.NULL));
          } else {
            throw new SqlException(
                SqlState.DATATYPE_MISMATCH, "cannot assign non-composite value to a row variable");
          }
        });
  }

  private static <T> Turn over(Iterator<T> values, Consumer<T> assign) {
    return () -> {
      boolean more = values.hasNext();
      if (more) {
        assign.accept(values.next());
      }
      return more;
    };
  }
}
