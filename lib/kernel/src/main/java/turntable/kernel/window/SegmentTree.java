package turntable.kernel.window;

import java.util.ArrayList;
import java.util.List;
import java.util.function.BinaryOperator;
import org.jspecify.annotations.Nullable;
import turntable.kernel.spill.Shelf;
import turntable.kernel.vector.Form;

/**
 * Combines the values in any range of rows in logarithmic time, left to right, skipping NULLs.
 * Ranges are given as {@link Frames#ranges} gives them.
 */
final class SegmentTree {
  private final BinaryOperator<Object> operation;

  /** The leaves, and then levels in which node i combines nodes 2i and 2i + 1 of the one below. */
  private final List<Shelf> levels = new ArrayList<>();

  private final Shelf valuesBefore;

  SegmentTree(Chunk chunk, Shelf leaves, BinaryOperator<Object> operation) {
    this.operation = operation;
    levels.add(leaves);
    while (levels.getLast().size() > 1) {
      Shelf below = levels.getLast();
      levels.add(chunk.newShelf(Form.BOXED, Chunk.MOVING_PAGES));
      for (int node = 1; node < below.size(); node += 2) {
        levels.getLast().add(combine(below.get(node - 1), below.get(node)));
      }
    }
    valuesBefore = chunk.newShelf(Form.LONGS, Chunk.MOVING_PAGES);
    valuesBefore.addInt(0);
    for (int row = 0, count = 0; row < leaves.size(); row++) {
      count += leaves.get(row) == null ? 0 : 1;
      valuesBefore.addInt(count);
    }
  }

  long count(int[] ranges) {
    long count = 0;
    for (int i = 0; i < ranges.length; i += 2) {
      count += Math.max(0, valuesBefore.intAt(ranges[i + 1]) - valuesBefore.intAt(ranges[i]));
    }
    return count;
  }

  @Nullable Object fold(int[] ranges) {
    Object result = null;
    for (int i = 0; i < ranges.length; i += 2) {
      Object right = null;
      for (int level = 0, low = ranges[i], high = ranges[i + 1];
          low < high;
          level++, low /= 2, high /= 2) {
        if (low % 2 == 1) {
          result = combine(result, levels.get(level).get(low++));
        }
        if (high % 2 == 1) {
          right = combine(levels.get(level).get(--high), right);
        }
      }
      result = combine(result, right);
    }
    return result;
  }

  private @Nullable Object combine(@Nullable Object left, @Nullable Object right) {
    return left == null ? right : right == null ? left : operation.apply(left, right);
  }
}
