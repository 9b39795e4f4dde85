package turntable.kernel.operator;

import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Set;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import turntable.kernel.eval.Compiler;
import turntable.kernel.runtime.RowStream;
import turntable.kernel.runtime.Rows;
import turntable.sql.SqlException;
import turntable.sql.SqlState;
import turntable.sql.function.Functions;
import turntable.sql.function.ScalarFunction;
import turntable.sql.plan.Expr;
import turntable.sql.plan.Exprs;

/**
 * How a filter or a projection must go through its rows for its calls to behave as they would row
 * by row.
 */
public enum Pace {
  /** Any number of batches at once. */
  FREE,
  /** One batch at a time and once only, since a call has an effect or needs the session. */
  SERIAL,
  /** One row at a time, since the effects of several calls must interleave. */
  ROW_BY_ROW;

  public static Pace of(List<Expr> exprs) {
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
    if (calls.isEmpty()) {
      return FREE;
    }
    // A call without arguments, such as random(), names nothing that another call could change.
    List<Expr.Call> effects =
        calls.stream()
            .filter(call ->
                Compiler.isVolatile(call)
                    && (!call.arguments().isEmpty()
                        || call.function().volatility() == ScalarFunction.Volatility.SESSION))
            .toList();
    boolean separateSequences =
        effects.stream().allMatch(call -> call.function().equals(Functions.nextValue()))
            && Set.copyOf(effects).size() == effects.size();
    return effects.size() > 1 && !separateSequences ? ROW_BY_ROW : SERIAL;
  }

  public int limit(int maxStreams) {
    return this == FREE ? maxStreams : 1;
  }

  RowStream apply(RowStream input, UnaryOperator<Rows> step) {
    return switch (this) {
      case FREE -> new Replaying(input, step);
      case SERIAL -> input.map(step);
      case ROW_BY_ROW -> input.flatMap(Pace::singly).map(step);
    };
  }

  private static RowStream singly(Rows rows) {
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
    private RowStream replay = EMPTY;

    Replaying(RowStream input, UnaryOperator<Rows> step) {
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
        try {
          result = step.apply(rows);
          if (result.size() > 0) {
            return result;
          }
        } catch (SqlException e) {
          if (rows.size() == 1 || !isAboutData(e.state())) {
            throw e;
          }
          replay = singly(rows).map(step);
        }
      }
    }

    private static boolean isAboutData(SqlState state) {
      return state == SqlState.CARDINALITY_VIOLATION
          || state == SqlState.OUT_OF_MEMORY
          || state.code().startsWith("22");
    }
  }
}
