package turntable.table.read;

import static java.util.Objects.requireNonNull;

import org.jspecify.annotations.Nullable;
import turntable.kernel.vector.Batches;
import turntable.kernel.vector.Scratch;
import turntable.table.format.KeyOrder;
import turntable.table.layer.Chunk;
import turntable.table.layer.Cursor;

/**
 * Lays newer rows over older ones. A chunk that the other side does not reach into passes through
 * untouched.
 */
public final class Overlay implements Cursor {
  /** Decides between two rows with one key. */
  public interface Tie {
    Tie NEWER_WINS = (_, _, _, _) -> true;

    boolean newerWins(Chunk older, int olderRow, Chunk newer, int newerRow);
  }

  private static final class Side {
    private final Cursor cursor;
    private @Nullable Chunk chunk;
    private int row;
    private boolean ended;

    Side(Cursor cursor) {
      this.cursor = cursor;
    }

    @Nullable Chunk current() {
      if (!ended && (chunk == null || row == chunk.size())) {
        chunk = cursor.next();
        row = 0;
        ended = chunk == null;
      }
      return chunk;
    }

    Chunk take(int count) {
      row += count;
      return requireNonNull(chunk).slice(row - count, count);
    }

    Chunk takeRest() {
      return take(requireNonNull(chunk).size() - row);
    }
  }

  private final Side older;
  private final Side newer;

  private final KeyOrder order;
  private final Tie tie;

  Overlay(Cursor older, Cursor newer, KeyOrder order, Tie tie) {
    this.older = new Side(older);
    this.newer = new Side(newer);

    this.order = order;
    this.tie = tie;
  }

  /** Whether the newer rows that are still to come all lie past this key. */
  boolean isClearUpTo(Object[] key) {
    Chunk over = newer.current();
    return over == null || order.compare(order.key(over, newer.row), key) > 0;
  }

  /** The older side is asked for a chunk only once all of its last has been handed on. */
  @Override
  public void lend(Scratch scratch) {
    older.cursor.lend(scratch);
  }

  @Override
  public @Nullable Chunk next() {
    while (true) {
      Chunk under = older.current();
      Chunk over = newer.current();
      if (under == null) {
        return over == null ? null : newer.takeRest();
      }
      if (over == null
          || under.keysAfter() != null
          || order.compare(under, under.size() - 1, over, newer.row) < 0) {
        return older.takeRest();
      }
      if (order.compare(over, over.size() - 1, under, older.row) < 0) {
        return newer.takeRest();
      }
      if (!overwrite(under, over)) {
        return interleave(under, over);
      }
    }
  }

  /**
   * Takes the newer rows up to the first whose key the older chunk lacks, and says whether there
   * were any. Updates then copy no other row.
   */
  private boolean overwrite(Chunk under, Chunk over) {
    int first = newer.row;
    Patch patch = new Patch(Math.min(over.size() - first, under.size()));
    for (int row = older.row; newer.row < over.size(); newer.row++, row++) {
      row = order.seek(under, row, over, newer.row);
      if (row == under.size() || order.compare(under, row, over, newer.row) != 0) {
        break;
      }
      if (tie.newerWins(under, row, over, newer.row)) {
        patch.add(newer.row, row);
      }
    }
    older.chunk = patch.apply(under, over, order.width());
    return newer.row > first;
  }

  /** Merges until one chunk ends, a stretch at a time, so a few newer rows cost few comparisons. */
  private Chunk interleave(Chunk under, Chunk over) {
    Splice splice = new Splice();
    while (splice.size() < Batches.ROWS && older.row < under.size() && newer.row < over.size()) {
      int side = order.compare(under, older.row, over, newer.row);
      int room = Batches.ROWS - splice.size();
      if (side < 0) {
        int count = countBefore(under, older.row, room, over, newer.row);
        splice.addOlder(older.row, count);
        older.row += count;
      } else if (side > 0) {
        int count = countBefore(over, newer.row, room, under, older.row);
        splice.addNewer(newer.row, count);
        newer.row += count;
      } else {
        if (tie.newerWins(under, older.row, over, newer.row)) {
          splice.addNewer(newer.row, 1);
        } else {
          splice.addOlder(older.row, 1);
        }
        older.row++;
        newer.row++;
      }
    }
    return splice.apply(under, over);
  }

  /** How many rows from {@code start}, which is one of them, come before the other row. */
  private int countBefore(Chunk chunk, int start, int most, Chunk other, int otherRow) {
    return KeyOrder.countWhileNear(
            start + 1,
            Math.min(chunk.size(), start + most),
            row -> order.compare(chunk, row, other, otherRow) < 0)
        - start;
  }
}
