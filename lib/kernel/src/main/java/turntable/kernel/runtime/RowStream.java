package turntable.kernel.runtime;

import java.util.ArrayDeque;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;
import turntable.kernel.vector.Batches;

/**
 * Rows pulled by one thread at a time. A stream frees what it holds when it ends; one that is
 * abandoned earlier is cleaned up with its {@link Run}.
 */
@FunctionalInterface
public interface RowStream {
  RowStream EMPTY = () -> null;

  /** The next rows, which are never none, or null at the end and ever after. */
  @Nullable Rows next();

  default void forEach(Consumer<Rows> action) {
    for (Rows rows = next(); rows != null; rows = next()) {
      action.accept(rows);
    }
  }

  /** Changes each batch, and drops those that become empty. */
  default RowStream map(UnaryOperator<Rows> change) {
    return () -> {
      for (Rows rows = next(); rows != null; rows = next()) {
        Rows changed = change.apply(rows);
        if (changed.size() > 0) {
          return changed;
        }
      }
      return null;
    };
  }

  default RowStream flatMap(Function<Rows, RowStream> expand) {
    return chain(() -> {
      Rows rows = next();
      return rows == null ? null : expand.apply(rows);
    });
  }

  /** Cuts batches that take more than about this much, down to single rows if need be. */
  default RowStream inPieces(long maxBytes) {
    return new RowStream() {
      private RowStream pieces = EMPTY;

      @Override
      public @Nullable Rows next() {
        Rows piece = pieces.next();
        Rows rows = piece != null ? null : RowStream.this.next();
        if (rows == null) {
          return piece;
        }
        pieces = cut(rows, maxBytes, maxBytes);
        return pieces.next();
      }
    };
  }

  /** Equal numbers of rows may take very different room, so each piece is measured again. */
  private static RowStream cut(Rows rows, long pieceBytes, long toleratedBytes) {
    long bytes = rows.size() == 1 ? 0 : Batches.bytes(rows.toBatch());
    if (bytes <= toleratedBytes) {
      return of(rows, rows.size());
    }
    return of(rows, (int) Math.max(1, rows.size() / Math.ceilDiv(bytes, pieceBytes)))
        .flatMap(piece -> cut(piece, pieceBytes, 2 * pieceBytes));
  }

  /** Runs an action once, when this stream ends. */
  default RowStream then(Runnable action) {
    return new Ending(this, action);
  }

  /** The rows, in batches of the usual size. */
  static RowStream of(Rows rows) {
    return of(rows, Batches.ROWS);
  }

  static RowStream of(Rows rows, int batchRows) {
    return new RowStream() {
      private int start;

      @Override
      public @Nullable Rows next() {
        int count = Math.min(batchRows, rows.size() - start);
        start += count;
        return count == 0 ? null : rows.slice(start - count, count);
      }
    };
  }

  /** Opens a stream when its first rows are asked for. */
  static RowStream deferred(Supplier<RowStream> opener) {
    return new RowStream() {
      private @Nullable RowStream opened;

      @Override
      public @Nullable Rows next() {
        if (opened == null) {
          opened = opener.get();
        }
        Rows rows = opened.next();
        if (rows == null) {
          opened = EMPTY;
        }
        return rows;
      }
    };
  }

  /** It lets go of each stream that has ended, whose memory the account takes to be free. */
  static RowStream concat(List<RowStream> streams) {
    if (streams.size() == 1) {
      return streams.getFirst();
    }
    return chain(new ArrayDeque<>(streams)::poll);
  }

  /** Reads each stream that the supplier gives, until it gives null. */
  static RowStream chain(Supplier<@Nullable RowStream> streams) {
    return new Chain(streams);
  }
}
