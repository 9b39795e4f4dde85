package turntable.kernel.window;

import java.util.function.BinaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * Combines the values in any range of rows in logarithmic time, left to right, skipping NULLs.
 * Ranges are given as {@link Frames#ranges} gives them.
 */
final class SegmentTree {
  private final BinaryOperator<Object> operation;
  private final int size;

  /** Node i combines nodes 2i and 2i + 1, and the leaves start at {@code size}. */
  private final @Nullable Object[] nodes;

  private final int[] valuesBefore;

  SegmentTree(@Nullable Object[] leaves, BinaryOperator<Object> operation) {
    this.operation = operation;
    size = leaves.length;
    nodes = new Object[2 * size];
    System.arraycopy(leaves, 0, nodes, size, size);
    for (int node = size - 1; node > 0; node--) {
      nodes[node] = combine(nodes[2 * node], nodes[2 * node + 1]);
    }
    valuesBefore = new int[size + 1];
    for (int row = 0; row < size; row++) {
      valuesBefore[row + 1] = valuesBefore[row] + (leaves[row] == null ? 0 : 1);
    }
  }

  long count(int[] ranges) {
    long count = 0;
    for (int i = 0; i < ranges.length; i += 2) {
      count += Math.max(0, valuesBefore[ranges[i + 1]] - valuesBefore[ranges[i]]);
    }
    return count;
  }

  @Nullable Object fold(int[] ranges) {
    Object result = null;
    for (int i = 0; i < ranges.length; i += 2) {
      Object right = null;
      for (int low = ranges[i] + size, high = ranges[i + 1] + size;
          low < high;
          low /= 2, high /= 2) {
        if (low % 2 == 1) {
          result = combine(result, nodes[low++]);
        }
        if (high % 2 == 1) {
          right = combine(nodes[--high], right);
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
