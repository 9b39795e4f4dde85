package turntable.engine.write.piece;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import turntable.engineapi.Piece;

/**
 * The newest route that any piece has named for each table. The catalog would reject a piece on an
 * older one, but only after it had waited for its turn and ended the chains of those behind it.
 */
final class NewestRoutes {
  /** Forgetting one costs such a rejection. */
  private static final int MAX_TABLES = 10_000;

  private final Cache<Long, Long> epochs =
      Caffeine.newBuilder().maximumSize(MAX_TABLES).executor(Runnable::run).build();

  /** Returns whether that shows a flip, which earlier pieces may have missed. */
  boolean note(Piece piece) {
    boolean flipped = false;
    for (Piece.Table table : piece.tables()) {
      Long known = epochs.getIfPresent(table.id());
      if (known == null || known < epochOf(table)) {
        epochs.asMap().merge(table.id(), epochOf(table), Math::max);
        flipped |= known != null;
      }
    }
    return flipped;
  }

  boolean isOutdated(Piece piece) {
    for (Piece.Table table : piece.tables()) {
      Long known = epochs.getIfPresent(table.id());
      if (known != null && known > epochOf(table)) {
        return true;
      }
    }
    return false;
  }

  private static long epochOf(Piece.Table table) {
    return table.target().head().route().epoch();
  }
}
