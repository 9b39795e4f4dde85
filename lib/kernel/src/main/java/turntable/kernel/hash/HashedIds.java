package turntable.kernel.hash;

/**
 * Ids by the hashes of their values, which the caller keeps and compares. A cell holds both, so
 * neither a miss nor growth reads any value.
 */
final class HashedIds {
  private static final int SPREAD = 0x9E3779B9;

  /** A hash above an id plus one, or zero. At most half are taken. */
  private long[] cells = new long[8];

  private int size;

  /** The first cell that has this hash, or else the free one where it belongs. */
  int first(int hash) {
    return next(hash, home(hash) - 1);
  }

  /** Likewise, after a cell whose value proved to be another. */
  int next(int hash, int after) {
    int mask = cells.length - 1;
    int cell = (after + 1) & mask;
    while (cells[cell] != 0 && hashIn(cells[cell]) != hash) {
      cell = (cell + 1) & mask;
    }
    return cell;
  }

  /** ABSENT if the cell is free. */
  int idAt(int cell) {
    return cells[cell] == 0 ? Dictionary.ABSENT : (int) cells[cell] - 1;
  }

  /** Fills a free cell that a search for this hash has just given. */
  void put(int cell, int hash, int id) {
    cells[cell] = ((long) hash << Integer.SIZE) | (id + 1);
    if (++size > cells.length / 2) {
      long[] old = cells;
      cells = new long[2 * old.length];
      for (long entry : old) {
        if (entry != 0) {
          int place = home(hashIn(entry));
          while (cells[place] != 0) {
            place = (place + 1) & (cells.length - 1);
          }
          cells[place] = entry;
        }
      }
    }
  }

  private int home(int hash) {
    return (hash * SPREAD) >>> (Integer.numberOfLeadingZeros(cells.length) + 1);
  }

  private static int hashIn(long entry) {
    return (int) (entry >>> Integer.SIZE);
  }

  long bytes() {
    return (long) Long.BYTES * cells.length;
  }

  /** What a larger table would take, if this many more ids may call for one. */
  long bytesToGrow(int more) {
    return size + more > cells.length / 2 ? 2 * bytes() : 0;
  }
}
