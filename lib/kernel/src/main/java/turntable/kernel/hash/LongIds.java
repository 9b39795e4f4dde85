package turntable.kernel.hash;

import it.unimi.dsi.fastutil.HashCommon;
import turntable.sql.memory.Effort;

/** An open-addressed table from longs to their ids. */
final class LongIds {
  static final int ABSENT = -1;
  private static final long GOLDEN_RATIO = 0x9E3779B97F4A7C15L;
  private static final int FIRST_BITS = 4;

  /** Only keys that crowd one part of the table need so many. */
  private static final int PROBES_BETWEEN_PAUSES = 1024;

  /** Pairs of a key and its id plus one, side by side so that a probe reads one cache line. */
  private long[] cells = new long[2 << FIRST_BITS];

  private int shift = Long.SIZE - FIRST_BITS;
  private int size;

  int find(long key) {
    return (int) cells[cellOf(key) + 1] - 1;
  }

  /** The key's id, which is {@code fresh} if the key is new. */
  int add(long key, int fresh) {
    int cell = cellOf(key);
    if (cells[cell + 1] != 0) {
      return (int) cells[cell + 1] - 1;
    }
    cells[cell] = key;
    cells[cell + 1] = fresh + 1L;
    if (++size > cells.length / 4) {
      grow();
    }
    return fresh;
  }

  interface Visitor {
    void visit(long key, int id);
  }

  void forEach(Visitor visitor) {
    for (int cell = 0; cell < cells.length; cell += 2) {
      if (cells[cell + 1] != 0) {
        visitor.visit(cells[cell], (int) cells[cell + 1] - 1);
      }
    }
  }

  /** The most that a table takes on its way to this many keys: its last two arrays. */
  static long peakBytes(long keys) {
    return 3 * HashCommon.nextPowerOfTwo(2 * keys) * Long.BYTES;
  }

  boolean hasRoomFor(long keys) {
    return keys <= cells.length / 4;
  }

  long bytes() {
    return (long) cells.length * Long.BYTES;
  }

  private int cellOf(long key) {
    long[] table = cells;
    int cell = (int) ((key * GOLDEN_RATIO) >>> shift) << 1;
    for (int probes = 1; table[cell] != key && table[cell + 1] != 0; probes++) {
      if (probes % PROBES_BETWEEN_PAUSES == 0) {
        Effort.pause();
      }
      cell = (cell + 2) & (table.length - 1);
    }
    return cell;
  }

  private void grow() {
    Effort.pause();
    long[] old = cells;
    cells = new long[old.length * 2];
    shift--;
    for (int from = 0; from < old.length; from += 2) {
      if (old[from + 1] != 0) {
        int cell = cellOf(old[from]);
        cells[cell] = old[from];
        cells[cell + 1] = old[from + 1];
      }
    }
  }
}
