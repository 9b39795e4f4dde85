package turntable.table.format;

import static java.util.Objects.requireNonNull;

import java.util.Arrays;
import java.util.List;
import java.util.function.IntPredicate;
import turntable.kernel.vector.Vector;
import turntable.sql.type.SqlType;
import turntable.sql.type.TypeCodec;
import turntable.sql.type.Types;
import turntable.table.layer.Chunk;

/** The order of a table's keys. A key that is shorter than another compares as a prefix. */
public final class KeyOrder {
  private final TypeCodec[] codecs;

  public KeyOrder(List<SqlType> types) {
    codecs = types.stream().map(Types::codec).toArray(TypeCodec[]::new);
  }

  public int width() {
    return codecs.length;
  }

  public int compare(int column, Object left, Object right) {
    return left instanceof Long number
        ? Long.compare(number, (Long) right)
        : codecs[column].compare(left, right);
  }

  public int compare(Object[] left, Object[] right) {
    int order = 0;
    for (int i = 0; order == 0 && i < left.length && i < right.length; i++) {
      order = compare(i, left[i], right[i]);
    }
    return order;
  }

  /** Compares a stored key with another, or with a prefix of one. */
  public int compare(byte[] stored, int start, Object[] key) {
    return key.length == 1 && key[0] instanceof Long number
        ? Long.compare(Values.longAt(stored, start), number)
        : compare(Values.readKey(stored, start, key.length), key);
  }

  /** The first row from {@code start} on whose key is not below that of a row of another chunk. */
  public int seek(Chunk chunk, int start, Chunk other, int otherRow) {
    if (codecs.length == 1
        && start < chunk.size()
        && chunk.column(0) instanceof Vector.Longs keys) {
      long key = ((Vector.Longs) other.column(0)).values()[otherRow];
      // Right whenever the keys between have no gaps.
      long guess = start + key - keys.values()[start];
      if (guess >= start && guess < chunk.size() && keys.values()[(int) guess] == key) {
        return (int) guess;
      }
      int found = Arrays.binarySearch(keys.values(), start, chunk.size(), key);
      return found < 0 ? ~found : found;
    }
    return countWhileNear(start, chunk.size(), row -> compare(chunk, row, other, otherRow) < 0);
  }

  public int compare(Chunk left, int leftRow, Chunk right, int rightRow) {
    int order = 0;
    for (int i = 0; order == 0 && i < codecs.length; i++) {
      Vector a = left.column(i);
      Vector b = right.column(i);
      order =
          a instanceof Vector.Longs x && b instanceof Vector.Longs y
              ? Long.compare(x.values()[leftRow], y.values()[rightRow])
              : codecs[i].compare(requireNonNull(a.get(leftRow)), requireNonNull(b.get(rightRow)));
    }
    return order;
  }

  public Object[] key(Chunk chunk, int row) {
    Object[] key = new Object[codecs.length];
    for (int i = 0; i < key.length; i++) {
      key[i] = requireNonNull(chunk.column(i).get(row), "a key holds NULL");
    }
    return key;
  }

  public Object[] key(byte[] stored) {
    return Values.readKey(stored, 0, codecs.length);
  }

  /**
   * The first index in a range for which a test fails, given that it holds only for a leading part.
   */
  public static int countWhile(int start, int end, IntPredicate test) {
    int low = start;
    int high = end;
    while (low < high) {
      int middle = (low + high) >>> 1;
      if (test.test(middle)) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return low;
  }

  /**
   * As countWhile, but quicker when the answer is near the start: steps double until one
   * overshoots.
   */
  public static int countWhileNear(int start, int end, IntPredicate test) {
    int step = 1;
    while (start + step <= end && test.test(start + step - 1)) {
      step *= 2;
    }
    return countWhile(start + step / 2, Math.min(end, start + step - 1), test);
  }
}
