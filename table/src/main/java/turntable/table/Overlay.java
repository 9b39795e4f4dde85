package turntable.table;

import static java.util.Objects.requireNonNull;

import org.jspecify.annotations.Nullable;
import turntable.kernel.vector.Batches;

/**
 * Lays newer rows over older ones. A chunk that the other side does not reach into passes through
 * untouched.
 */
final class Overlay implements Cursor {
  /** Decides between two rows with one key. */
  interface Tie {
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
  private final Projection projection;
  private final KeyOrder order;
  private final Tie tie;

  Overlay(Cursor older, Cursor newer, Projection projection, Tie tie) {
    this.older = new Side(older);
    this.newer = new Side(newer);
    this.projection = projection;
    this.order = projection.order();
    this.tie = tie;
  }

  @Override
  public @Nullable Chunk next() {
    Chunk under = older.current();
    Chunk over = newer.current();
    if (under == null) {
      return over == null ? null : newer.takeRest();
    }
    if (over == null || order.compare(under, under.size() - 1, over, newer.row) < 0) {
      return older.takeRest();
    }
    return order.compare(over, over.size() - 1, under, older.row) < 0
        ? newer.takeRest()
        : interleave(under, over);
  }

  /**
   * Merges until one chunk ends. A pick is a row of the older chunk, or the complement of one of
   * the newer.
   */
  private Chunk interleave(Chunk under, Chunk over) {
    int[] picks =
        new int[Math.min(Batches.ROWS, under.size() - older.row + over.size() - newer.row)];
    int count = 0;
    int i = older.row;
    int j = newer.row;
    while (count < picks.length && i < under.size() && j < over.size()) {
      int side = order.compare(under, i, over, j);
      if (side == 0) {
        picks[count++] = tie.newerWins(under, i, over, j) ? ~j : i;
        i++;
        j++;
      } else {
        picks[count++] = side < 0 ? i++ : ~j++;
      }
    }
    older.row = i;
    newer.row = j;
    return splice(under, over, picks, count);
  }

  private Chunk splice(Chunk under, Chunk over, int[] picks, int count) {
    ChunkBuilder out = new ChunkBuilder(projection, count);
    int width = projection.columns().length;
    for (int start = 0, end; start < count; start = end) {
      boolean isNewer = picks[start] < 0;
      Chunk source = isNewer ? over : under;
      int first = isNewer ? ~picks[start] : picks[start];
      boolean deleted = source.isDelete(first);
      int step = isNewer ? -1 : 1;
      end = start + 1;
      while (end < count
          && picks[end] == picks[end - 1] + step
          && source.isDelete(first + end - start) == deleted) {
        end++;
      }
      for (int column = 0; column < width; column++) {
        if (end - start == 1) {
          out.column(column).append(source.column(column), first);
        } else {
          out.column(column).append(source.column(column), first, end - start);
        }
      }
      out.endRows(end - start, deleted);
    }
    return out.build();
  }
}
