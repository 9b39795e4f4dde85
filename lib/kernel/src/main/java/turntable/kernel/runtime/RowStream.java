package turntable.kernel.runtime;

import java.util.Iterator;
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
        long count = rows.size() == 1 ? 1 : Math.ceilDiv(Batches.bytes(rows.toBatch()), maxBytes);
        if (count <= 1) {
          return rows;
        }
        pieces = of(rows, (int) Math.max(1, rows.size() / count));
        return pieces.next();
      }
    };
  }

  /** Runs an action once, when this stream ends. */
  default RowStream then(Runnable action) {
    return concat(
        List.of(
            this,
            deferred(() -> {
              action.run();
              return EMPTY;
            })));
  }

  /** The rows, in batches of the usual size. */
  static RowStream of(Rows rows) {
    return of(rows, Batches.ROWS);
  }

  private static RowStream of(Rows rows, int batchRows) {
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
        return opened.next();
      }
    };
  }

  static RowStream concat(List<RowStream> streams) {
    if (streams.size() == 1) {
      return streams.getFirst();
    }
    Iterator<RowStream> rest = streams.iterator();
    return chain(() -> rest.hasNext() ? rest.next() : null);
  }

  /** Reads each stream that the supplier gives, until it gives null. */
  static RowStream chain(Supplier<@Nullable RowStream> streams) {
    return new RowStream() {
      private @Nullable RowStream current = EMPTY;

      @Override
      public @Nullable Rows next() {
        for (; current != null; current = streams.get()) {
          Rows rows = current.next();
          if (rows != null) {
            return rows;
          }
        }
        return null;
      }
    };
  }
}
