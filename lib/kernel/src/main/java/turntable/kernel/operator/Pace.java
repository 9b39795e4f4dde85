package turntable.kernel.operator;

import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import turntable.kernel.eval.Tape;
import turntable.kernel.runtime.RowStream;
import turntable.kernel.runtime.Rows;
import turntable.sql.SqlException;
import turntable.sql.SqlState;
import turntable.sql.function.Functions;
import turntable.sql.function.ScalarFunction;
import turntable.sql.memory.WorkMemory;
import turntable.sql.plan.ChancePlaces;
import turntable.sql.plan.Expr;
import turntable.sql.plan.Exprs;
import turntable.sql.plan.Plan;
import turntable.sql.plan.Plans;
import turntable.sql.plan.RoutineCall;

/**
 * How a filter or a projection must go through its rows for its calls to behave as they would row
 * by row.
 */
public enum Pace {
  /** Any number of batches at once. */
  FREE,
  /** One batch at a time, since a call has an effect or needs the session. */
  SERIAL,
  /** Likewise, but it only draws from sequences or by chance, which can be replayed. */
  DRAWING,
  /** One row at a time, since effects must interleave, or end when the reader stops. */
  ROW_BY_ROW;

  /**
   * The name of a call that passes on its argument, and marks it as needing {@link #ROW_BY_ROW}.
   */
  private static final String MARK = "row by row";

  public static Pace of(List<Expr> exprs) {
    List<Expr.Call> calls = calls(exprs);
    if (calls.isEmpty()) {
      return FREE;
    }
    List<Expr.Call> effects = calls.stream().filter(Pace::hasEffect).toList();
    if (calls.stream().anyMatch(call -> isMark(call) || mindsItsMoment(call.function()))
        || exprs.stream().anyMatch(Pace::hasEffectInSubquery)
        || interfere(effects)) {
      return ROW_BY_ROW;
    }
    boolean replays =
        !effects.isEmpty()
            || calls.stream().anyMatch(call -> ChancePlaces.isNumbered(call.function()));
    return replays && areDraws(effects) ? DRAWING : SERIAL;
  }

  private static boolean areDraws(List<Expr.Call> effects) {
    return effects.stream().allMatch(call -> call.function().equals(Functions.nextValue()));
  }

  /** Any stored routine may fail or draw, and a name may be made while earlier rows are read. */
  private static boolean mindsItsMoment(ScalarFunction function) {
    return !function.runsEveryTime()
        && (function.body() instanceof RoutineCall || function.name().startsWith("to_reg"));
  }

  private static List<Expr.Call> calls(List<Expr> exprs) {
    List<Expr.Call> calls = new ArrayList<>();
    for (Expr expr : exprs) {
      boolean _ =
          Exprs.any(
              expr,
              node -> {
                if (node instanceof Expr.Call call
                    && call.function().volatility().compareTo(ScalarFunction.Volatility.SESSION)
                        >= 0) {
                  calls.add(call);
                }
                return false;
              });
    }
    return calls;
  }

  public static List<Expr.Call> effects(List<Expr> exprs) {
    return calls(exprs).stream().filter(Pace::hasEffect).toList();
  }

  /** A call without arguments, such as random(), names nothing that another call could change. */
  public static boolean hasEffect(Expr node) {
    return node instanceof Expr.Call call && hasEffect(call.function(), call.arguments().size());
  }

  public static boolean hasEffect(ScalarFunction function, int arguments) {
    return function.runsEveryTime()
        && !ChancePlaces.isNumbered(function)
        && (arguments > 0
            || function.body() instanceof ScalarFunction.ProxyBody
            || function.volatility() == ScalarFunction.Volatility.SESSION);
  }

  /** Whether a subquery has an effect for each row. No {@link Tape} could take that back. */
  public static boolean hasEffectInSubquery(Expr expr) {
    return Exprs.any(
        expr,
        node -> {
          Plan query = Exprs.subquery(node);
          return query != null
              && Plans.anyExpression(query, Pace::hasEffect)
              && !Plans.freeColumns(query).isEmpty();
        });
  }

  /** Whether the order of these effects matters. That of draws from separate sequences does not. */
  public static boolean interfere(List<Expr.Call> effects) {
    boolean separateSequences = areDraws(effects) && Set.copyOf(effects).size() == effects.size();
    return effects.size() > 1 && !separateSequences;
  }

  /** The same expression, which makes its calls with an effect for one row at a time. */
  public static Expr rowByRow(Expr expr) {
    return marked(expr, ScalarFunction.Intrinsic.IDENTITY);
  }

  /**
   * Likewise for a plan that has yet to be planned, which drops calls that only pass a value on.
   */
  public static Expr plannedRowByRow(Expr expr) {
    return marked(expr, ScalarFunction.Intrinsic.NONE);
  }

  private static Expr marked(Expr expr, ScalarFunction.Intrinsic intrinsic) {
    return Exprs.rewrite(
        expr,
        node ->
            hasEffect(node)
                ? new Expr.Call(
                    new ScalarFunction(
                        MARK,
                        List.of(node.type()),
                        node.type(),
                        ScalarFunction.Volatility.VOLATILE,
                        false,
                        intrinsic,
                        (values, _) -> values[0]),
                    List.of(node))
                : node);
  }

  public static boolean isMark(Expr node) {
    return node instanceof Expr.Call call && call.function().name().equals(MARK);
  }

  public int limit(int maxStreams) {
    return this == FREE ? maxStreams : 1;
  }

  RowStream apply(RowStream input, UnaryOperator<Rows> step) {
    return switch (this) {
      case FREE -> new Replaying(input, step, SqlState::isAboutData);
      case SERIAL, DRAWING -> {
        Tape tape = new Tape();
        yield new Replaying(
            input,
            rows -> tape.attempt(() -> step.apply(rows)),
            this == DRAWING ? SqlState::isAboutData : SqlState.OUT_OF_MEMORY::equals);
      }
      case ROW_BY_ROW -> input.flatMap(Pace::singly).map(step);
    };
  }

  public static RowStream singly(Rows rows) {
    Iterator<Integer> rest = IntStream.range(0, rows.size()).iterator();
    return () -> rest.hasNext() ? rows.slice(rest.next(), 1) : null;
  }

  /**
   * Goes through a batch that failed again, row by row. So the error is that of the first bad row,
   * and a reader that stops before that row sees none.
   */
  private static final class Replaying implements RowStream {
    private final RowStream input;
    private final UnaryOperator<Rows> step;
    private final Predicate<SqlState> repeats;
    private RowStream replay = EMPTY;

    Replaying(RowStream input, UnaryOperator<Rows> step, Predicate<SqlState> repeats) {
      this.repeats = repeats;
      this.input = input;
      this.step = step;
    }

    @Override
    public @Nullable Rows next() {
      while (true) {
        Rows result = replay.next();
        if (result != null) {
          return result;
        }
        Rows rows = input.next();
        if (rows == null) {
          return null;
        }
        long mark = WorkMemory.mark();
        try {
          result = step.apply(rows);
          if (result.size() > 0) {
            return result;
          }
        } catch (SqlException e) {
          if (rows.size() == 1 || !repeats.test(e.state())) {
            throw e;
          }
          WorkMemory.forgetValuesSince(mark);
          replay = singly(rows).map(step);
        }
      }
    }
  }
}
