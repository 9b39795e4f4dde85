package turntable.kernel.operator;

import java.util.List;
import org.jspecify.annotations.Nullable;
import turntable.kernel.eval.Evaluator;
import turntable.kernel.runtime.KeyHint;
import turntable.kernel.runtime.Operator;
import turntable.kernel.runtime.RowStream;
import turntable.kernel.runtime.Rows;
import turntable.kernel.runtime.Run;
import turntable.kernel.sort.Ordering;
import turntable.kernel.sort.Sorter;
import turntable.kernel.vector.RowOrder;
import turntable.sql.SqlException;
import turntable.sql.SqlState;

/** Skips some rows and stops after some more, and after any that tie with the last. */
public record Limit(Operator input, Counts counts, @Nullable Ordering ties) implements Operator {
  /** The two numbers, either of which may be absent or NULL. */
  public record Counts(@Nullable Evaluator count, @Nullable Evaluator offset) {
    long skipped(Run run) {
      return read(offset, run, 0, SqlState.INVALID_ROW_COUNT_IN_RESULT_OFFSET_CLAUSE, "OFFSET");
    }

    long taken(Run run) {
      return read(count, run, Sorter.ALL, SqlState.INVALID_ROW_COUNT_IN_LIMIT_CLAUSE, "LIMIT");
    }

    /** How many input rows are read. */
    public long total(Run run) {
      long total = skipped(run) + taken(run);
      return total < 0 ? Sorter.ALL : total;
    }

    private static long read(
        @Nullable Evaluator number, Run run, long absent, SqlState ifNegative, String clause) {
      long value = number != null && number.value(run) instanceof Long given ? given : absent;
      if (value < 0) {
        throw new SqlException(ifNegative, clause + " must not be negative");
      }
      return value;
    }
  }

  @Override
  public List<RowStream> open(Run run, List<KeyHint> hints, int maxStreams) {
    long skipped = counts.skipped(run);
    long taken = counts.taken(run);
    return List.of(
        taken == 0 ? RowStream.EMPTY : new Counting(input.open(run), skipped, taken, ties));
  }

  private static final class Counting implements RowStream {
    private final RowStream input;
    private final @Nullable Ordering ties;
    private long toSkip;
    private long toTake;

    /** The last counted row, while more may tie with it. */
    private @Nullable Rows last;

    Counting(RowStream input, long toSkip, long toTake, @Nullable Ordering ties) {
      this.input = input;
      this.toSkip = toSkip;
      this.toTake = toTake;
      this.ties = ties;
    }

    @Override
    public @Nullable Rows next() {
      while (toTake > 0 || last != null) {
        Rows rows = input.next();
        if (rows == null) {
          return null;
        }
        int start = (int) Math.min(toSkip, rows.size());
        int end = start + (int) Math.min(toTake, rows.size() - start);
        toSkip -= start;
        toTake -= end - start;
        if (ties != null && toTake == 0) {
          end = throughTies(ties, rows, end);
        }
        if (end > start) {
          return rows.slice(start, end - start);
        }
      }
      return null;
    }

    private int throughTies(Ordering ordering, Rows rows, int counted) {
      Rows tied = last == null ? rows.slice(counted - 1, 1) : last;
      RowOrder order = ordering.between(rows, tied);
      int end = counted;
      while (end < rows.size() && order.compare(end, 0) == 0) {
        end++;
      }
      last = end == rows.size() ? tied : null;
      return end;
    }
  }
}
