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
 * untouched. A large page is decoded only once the rows before it have been handed on, so layers
 * that do not overlap hold one such page between them.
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
    private Object @Nullable [] floor;

    Side(Cursor cursor) {
      this.cursor = cursor;
    }

    @Nullable Chunk current() {
      if (!ended && (chunk == null || row == chunk.size())) {
        // The last chunk must be garbage while the next is made.
        chunk = null;
        floor = null;
        chunk = cursor.next();
        row = 0;
        ended = chunk == null;
      }
      return chunk;
    }

    /** Null unless its next rows are large, and have yet to be decoded. */
    Object @Nullable [] floor() {
      if (floor == null && !ended && (chunk == null || row == chunk.size())) {
        chunk = null;
        floor = cursor.floor();
      }
      return floor;
    }

    /** A key that none of its rows lies below. Null at its end. */
    Object @Nullable [] least(KeyOrder order) {
      if (floor() != null) {
        return floor;
      }
      Chunk rows = current();
      return rows == null ? null : order.key(rows, row);
    }

    boolean drop(Object[] key, KeyOrder order) {
      boolean dropped = floor != null && order.compare(floor, key) == 0 && cursor.drop(key);
      if (dropped) {
        floor = null;
      }
      return dropped;
    }

    Chunk take(int count) {
      row += count;
      return requireNonNull(chunk).slice(row - count, count);
    }

    /** As {@link #take}, but lets go of the values, which newer pages may have put there. */
    Chunk cutOff(int count) {
      Chunk taken = take(count);
      chunk = row == requireNonNull(chunk).size() ? null : takeRest();
      row = 0;
      return taken;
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
    Object[] least = newer.least(order);
    return least == null || order.compare(least, key) > 0;
  }

  @Override
  public Object @Nullable [] floor() {
    if (older.floor() == null && newer.floor() == null) {
      return null;
    }
    Object[] under = older.least(order);
    Object[] over = newer.least(order);
    return over == null || (under != null && order.compare(under, over) < 0) ? under : over;
  }

  @Override
  public boolean drop(Object[] key) {
    return older.drop(key, order) || newer.drop(key, order);
  }

  /** The older side is asked for a chunk only once all of its last has been handed on. */
  @Override
  public void lend(Scratch scratch) {
    older.cursor.lend(scratch);
  }

  @Override
  public @Nullable Chunk next() {
    while (true) {
      Chunk early = beforeLargePage();
      if (early != null) {
        return early;
      }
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

  /** The rows of one side that come before the other's large page, if there are any. */
  private @Nullable Chunk beforeLargePage() {
    while (true) {
      Object[] under = older.floor();
      Object[] over = newer.floor();
      if (under == null && over == null) {
        return null;
      }
      boolean olderWaits = over == null || (under != null && order.compare(under, over) >= 0);
      Side ahead = olderWaits ? newer : older;
      Object[] limit = requireNonNull(olderWaits ? under : over);
      Chunk chunk = ahead.current();
      if (chunk == null) {
        return null;
      }
      if (chunk.keysAfter() != null) {
        return ahead.takeRest();
      }
      int end =
          KeyOrder.countWhileNear(
              ahead.row, chunk.size(), row -> order.compare(order.key(chunk, row), limit) < 0);
      if (end > ahead.row) {
        return ahead.cutOff(end - ahead.row);
      }
      if (!olderWaits
          || !tie.equals(Tie.NEWER_WINS)
          || !older.drop(order.key(chunk, newer.row), order)) {
        return null;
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
