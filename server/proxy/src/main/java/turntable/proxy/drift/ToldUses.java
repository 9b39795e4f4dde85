package turntable.proxy.drift;

import it.unimi.dsi.fastutil.HashCommon;
import java.util.concurrent.atomic.AtomicLongArray;
import turntable.proxy.dispatch.statement.Statement;

/**
 * Remembers for which tables a plan's shape has been reported, in eight bytes each. A use that is
 * forgotten is reported again.
 */
final class ToldUses {
  private static final int MAX_SLOTS = 1 << 20;

  private final AtomicLongArray marks;

  ToldUses(long maxBytes) {
    marks =
        new AtomicLongArray(Integer.highestOneBit(Math.clamp(maxBytes / Long.BYTES, 1, MAX_SLOTS)));
  }

  /** A statement that is bound again has new notes, and so a new mark. */
  static long markOf(long shape, Statement statement, long[] tableIds) {
    long mark = HashCommon.murmurHash3(shape) + System.identityHashCode(statement.notes());
    for (long table : tableIds) {
      mark = HashCommon.murmurHash3(mark) + table;
    }
    return HashCommon.murmurHash3(mark);
  }

  boolean has(long mark) {
    return marks.get(slotOf(mark)) == mark;
  }

  void add(long mark) {
    marks.set(slotOf(mark), mark);
  }

  private int slotOf(long mark) {
    return (int) mark & (marks.length() - 1);
  }
}
