package turntable.kernel.eval;

import java.util.List;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import turntable.kernel.operator.Pace;
import turntable.sql.SqlException;
import turntable.sql.SqlState;
import turntable.sql.memory.WorkMemory;
import turntable.sql.plan.Expr;

/** How to go through a batch whose values on the way may not fit in memory. */
public enum Halving {
  /** A part that does not fit is computed again in halves. */
  PLAIN,
  /** Likewise, with the same results of its calls with an effect. */
  TAPED,
  /** One row at a time from the start. */
  SINGLY;

  /** Computes some of the batch's rows. */
  public interface Part<T> {
    T of(int start, int count);
  }

  public static Halving of(List<Expr> exprs) {
    if (exprs.stream().anyMatch(Pace::hasEffectInSubquery)) {
      return SINGLY;
    }
    return Pace.effects(exprs).isEmpty() ? PLAIN : TAPED;
  }

  /** Gives the result of each part to {@code use}, in the order of the rows. */
  public <T> void forEach(int rows, Part<T> part, Consumer<T> use) {
    Tape tape = this == TAPED ? new Tape() : null;
    int size = this == SINGLY ? 1 : rows;
    for (int start = 0; start < rows; ) {
      int first = start;
      int count = Math.min(size, rows - start);
      Supplier<T> attempt = () -> part.of(first, count);
      T result = ifItFits(tape == null ? attempt : () -> tape.attempt(attempt), count);
      if (result == null) {
        size = count / 2;
      } else {
        use.accept(result);
        start += count;
      }
    }
  }

  private static <T> @Nullable T ifItFits(Supplier<T> attempt, int rows) {
    long mark = WorkMemory.mark();
    try {
      return attempt.get();
    } catch (SqlException e) {
      if (e.state() != SqlState.OUT_OF_MEMORY || rows == 1) {
        throw e;
      }
      WorkMemory.forgetValuesSince(mark);
      return null;
    }
  }
}
