package turntable.table.index;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.LongArrays;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** Entries end to end in memory, and their sorting. */
final class EntryLot {
  /** An entry's number and five of its bytes make one long, and longs sort fastest. */
  private static final int NUMBER_BITS = 24;

  private static final int DIGIT_BYTES = 5;
  private static final int NUMBER_MASK = (1 << NUMBER_BITS) - 1;
  private static final int FEW = 8;

  /** Entries that are alike for this long are compared whole, which bounds the recursion. */
  private static final int MAX_DEPTH = 200;

  private final EntryBytes entries = new EntryBytes();
  private final IntArrayList starts = IntArrayList.of(0);

  void add(EntryBytes entry) {
    entries.add(entry.array(), 0, entry.size());
    starts.add(entries.size());
  }

  int size() {
    return starts.size() - 1;
  }

  /** With what sorting it takes. */
  long bytes() {
    return entries.size() + (long) (Integer.BYTES + Long.BYTES) * size();
  }

  void clear() {
    entries.cutTo(0);
    starts.size(1);
  }

  /** Valid until the lot is changed. */
  EntryCursor sorted() {
    long[] order = new long[size()];
    Arrays.setAll(order, number -> number);
    sort(order, 0, order.length, 0);
    return new EntryCursor() {
      private int next;

      @Override
      public byte @Nullable [] next() {
        if (next == order.length) {
          return null;
        }
        long item = order[next++];
        return Arrays.copyOfRange(entries.array(), start(item), end(item));
      }
    };
  }

  private void sort(long[] order, int from, int to, int depth) {
    byte[] bytes = entries.array();
    if (to - from <= FEW || depth > MAX_DEPTH) {
      LongArrays.quickSort(
          order,
          from,
          to,
          (a, b) -> Arrays.compareUnsigned(bytes, start(a), end(a), bytes, start(b), end(b)));
      return;
    }
    for (int i = from; i < to; i++) {
      long digit = 0;
      for (int at = start(order[i]) + depth, end = end(order[i]), stop = at + DIGIT_BYTES;
          at < stop;
          at++) {
        digit = (digit << Byte.SIZE) | (at < end ? bytes[at] & 0xff : 0);
      }
      order[i] = ((digit << NUMBER_BITS) | (order[i] & NUMBER_MASK)) ^ Long.MIN_VALUE;
    }
    Arrays.sort(order, from, to);
    for (int start = from, end = from + 1; start < to; start = end++) {
      while (end < to && order[end] >>> NUMBER_BITS == order[start] >>> NUMBER_BITS) {
        end++;
      }
      if (end - start > 1) {
        sort(order, start, end, depth + DIGIT_BYTES);
      }
    }
  }

  private int start(long item) {
    return starts.getInt((int) item & NUMBER_MASK);
  }

  private int end(long item) {
    return starts.getInt(((int) item & NUMBER_MASK) + 1);
  }
}
