package turntable.sql.plan;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import org.jspecify.annotations.Nullable;
import turntable.sql.function.TableFunction;
import turntable.sql.schema.Routine;
import turntable.sql.type.Environment;
import turntable.sql.type.SqlType;

/**
 * The set-returning calls of a select list, as one function that takes a row from each in turn.
 * PostgreSQL runs the last query of a function in SQL only as far as its next row, which shows
 * beside another volatile call, and to a reader that stops early.
 */
public record RowsByTurns(List<Member> members) implements TableFunction.Body {
  /** {@code paused} is the routine that may stop after a row, if the function is one. */
  public record Member(TableFunction function, boolean numbered, @Nullable RoutineCall paused) {}

  /** Marks the only call of a select list. Each pause is a round trip, so by itself it has none. */
  private record Lone(TableFunction.Body whole) implements TableFunction.Body {
    @Override
    public Iterator<@Nullable Object[]> rows(
        @Nullable Object[] arguments, Environment environment) {
      return whole.rows(arguments, environment);
    }
  }

  private static final String NO_CURSOR = "";

  /** The routine that a scan calls, if it is a volatile one in SQL. */
  public static @Nullable RoutineCall pausableIn(Plan.FunctionScan scan) {
    return scan.arguments().size() == 1
            && scan.arguments().getFirst() instanceof Expr.Call call
            && call.function().body() instanceof RoutineCall stored
            && stored.routine().returnsSet()
            && stored.routine().isVolatile()
            && stored.routine().language() == Routine.Language.SQL
        ? stored
        : null;
  }

  public static Plan lone(Plan.FunctionScan scan) {
    TableFunction call = scan.function();
    return new Plan.FunctionScan(
        new TableFunction(
            call.name(),
            call.parameters(),
            call.columnNames(),
            call.columnTypes(),
            new Lone(call.body())),
        scan.arguments(),
        scan.ordinality(),
        scan.output());
  }

  public static boolean anyLoneIn(Plan query) {
    return PlanCutter.anyNode(query, RowsByTurns::isLone);
  }

  private static boolean isLone(Plan node) {
    return node instanceof Plan.FunctionScan scan && scan.function().body() instanceof Lone;
  }

  /** Lets each {@link #lone} call pause whose reader may stop, or has effects between the rows. */
  public static Plan whereNoticed(Plan node, boolean mayStop) {
    boolean stops =
        (JoinedDraws.mayStopInput(node, mayStop) && !(node instanceof Plan.Sort))
            || Plans.expressions(node).stream()
                .anyMatch(expr -> Exprs.any(expr, CallOrder::hasEffect));
    Plan visited =
        Plans.mapExpressions(
            Plans.mapChildren(node, input -> whereNoticed(input, stops)),
            RowsByTurns::inSubqueries);
    return mayStop && isLone(visited) ? of(List.of((Plan.FunctionScan) visited)) : visited;
  }

  private static Expr inSubqueries(Expr expr) {
    return Exprs.mapSubquery(
        Exprs.mapChildren(expr, RowsByTurns::inSubqueries),
        query -> whereNoticed(query, expr instanceof Expr.Exists));
  }

  public static Plan of(List<Plan.FunctionScan> scans) {
    List<Member> members = new ArrayList<>();
    List<Expr> arguments = new ArrayList<>();
    for (Plan.FunctionScan scan : scans) {
      RoutineCall paused = pausableIn(scan);
      members.add(new Member(scan.function(), scan.ordinality(), paused));
      if (paused == null) {
        arguments.addAll(scan.arguments());
      } else {
        arguments.add(
            new Expr.Call(
                paused.doing(RoutineCall.Portion.FIRST_ROWS).function(),
                Exprs.children(scan.arguments().getFirst())));
      }
    }
    List<Column> output = scans.stream().flatMap(scan -> scan.output().stream()).toList();
    List<SqlType> parameters =
        scans.stream().flatMap(scan -> scan.function().parameters().stream()).toList();
    return new Plan.FunctionScan(
        new TableFunction(
            "rows by turns",
            parameters,
            output.stream().map(Column::name).toList(),
            Plans.types(output),
            new RowsByTurns(members)),
        arguments,
        false,
        output);
  }

  /** A routine's values so far, and the cursor that may have more. */
  public static List<Object> partial(Object values, @Nullable String cursor) {
    return List.of(values, cursor == null ? NO_CURSOR : cursor);
  }

  @Override
  public Iterator<@Nullable Object[]> rows(@Nullable Object[] arguments, Environment environment) {
    List<Iterator<@Nullable Object[]>> sources = new ArrayList<>();
    int used = 0;
    for (Member member : members) {
      int count = member.function().parameters().size();
      sources.add(
          member.paused() == null
              ? member
                  .function()
                  .body()
                  .rows(Arrays.copyOfRange(arguments, used, used + count), environment)
              : new Resumed(member, arguments[used], environment));
      used += count;
    }
    List<Runnable> closers = new ArrayList<>();
    for (Iterator<?> source : sources) {
      if (source instanceof Resumed routine && !routine.cursor.equals(NO_CURSOR)) {
        closers.add(
            environment.service(RoutineCall.Runner.class).takeOver((String) routine.cursor));
      }
    }
    if (closers.isEmpty() && members.size() == 1 && !members.getFirst().numbered()) {
      return sources.getFirst();
    }
    return new TableFunction.OnDemand() {
      private long made;

      @Override
      public void abandon() {
        closers.forEach(Runnable::run);
      }

      @Override
      public boolean hasNext() {
        boolean any = false;
        for (Iterator<?> source : sources) {
          any |= source.hasNext();
        }
        return any;
      }

      @Override
      public @Nullable Object[] next() {
        List<@Nullable Object> row = new ArrayList<>();
        made++;
        for (int i = 0; i < sources.size(); i++) {
          int width = members.get(i).function().columnTypes().size();
          Iterator<@Nullable Object[]> source = sources.get(i);
          boolean goesOn = source.hasNext();
          row.addAll(Arrays.asList(goesOn ? source.next() : new Object[width]));
          if (members.get(i).numbered()) {
            row.add(goesOn ? made : null);
          }
        }
        return row.toArray();
      }
    };
  }

  /** The rows of a routine, which goes on whenever those so far are used up. */
  private static final class Resumed implements Iterator<@Nullable Object[]> {
    private final Member member;
    private final Environment environment;
    private Iterator<@Nullable Object[]> rows = Collections.emptyIterator();
    private Object cursor = NO_CURSOR;

    Resumed(Member member, @Nullable Object first, Environment environment) {
      this.member = member;
      this.environment = environment;
      take(first);
    }

    /** A strict routine with a NULL argument has no result. */
    private void take(@Nullable Object result) {
      if (result instanceof List<?> partial) {
        rows = member.function().body().rows(new Object[] {partial.getFirst()}, environment);
        cursor = partial.getLast();
      }
    }

    @Override
    public boolean hasNext() {
      if (!rows.hasNext() && !cursor.equals(NO_CURSOR)) {
        take(
            requireNonNull(member.paused())
                .doing(RoutineCall.Portion.NEXT_ROW)
                .apply(new Object[] {cursor}, environment));
      }
      return rows.hasNext();
    }

    @Override
    public @Nullable Object[] next() {
      return rows.next();
    }
  }
}
