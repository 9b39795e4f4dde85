package turntable.kernel.operator;

import java.util.List;
import java.util.function.LongBinaryOperator;
import org.jspecify.annotations.Nullable;
import turntable.kernel.runtime.KeyHint;
import turntable.kernel.runtime.Operator;
import turntable.kernel.runtime.RowStream;
import turntable.kernel.runtime.Rows;
import turntable.kernel.runtime.Run;
import turntable.kernel.vector.Batches;
import turntable.kernel.vector.Vector;

/**
 * Finishes INTERSECT and EXCEPT. Its input's last two columns count a row's copies on each side,
 * and it repeats the rest as often as {@code copies} says.
 */
public record Repeat(Operator input, LongBinaryOperator copies) implements Operator {
  @Override
  public List<RowStream> open(Run run, List<KeyHint> hints, int maxStreams) {
    return Operator.each(
        input.open(run, List.of(), maxStreams), stream -> stream.flatMap(Copies::new));
  }

  private final class Copies implements RowStream {
    private final Rows values;
    private final long[] left;
    private final long[] right;
    private int row;
    private long made;

    Copies(Rows rows) {
      int width = rows.width() - 2;
      left = ((Vector.Longs) rows.column(width)).values();
      right = ((Vector.Longs) rows.column(width + 1)).values();
      values = rows.select(Rows.sequence(0, width));
    }

    @Override
    public @Nullable Rows next() {
      int[] picks = new int[Batches.ROWS];
      int count = 0;
      while (row < values.size() && count < picks.length) {
        if (made++ < copies.applyAsLong(left[row], right[row])) {
          picks[count++] = row;
        } else {
          row++;
          made = 0;
        }
      }
      return count == 0 ? null : values.pick(picks, count);
    }
  }
}
