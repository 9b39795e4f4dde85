package turntable.bench.faults.work;

import java.util.concurrent.atomic.AtomicLong;
import turntable.bench.faults.history.Ledger;

/**
 * Hands out write ids, and moves a small window of busy keys along, so that writes collide but
 * trails stay short.
 */
final class Keys {
  static final int WINDOW = 8;
  private static final int IDS_PER_STEP = 1_000;
  private static final int IDS_PER_PAYOUT = 25;

  private final AtomicLong lastId = new AtomicLong();
  private final AtomicLong lastBatch = new AtomicLong();

  long nextId() {
    return lastId.incrementAndGet();
  }

  long lastId() {
    return lastId.get();
  }

  /** The key of a batch whose insert was acknowledged, or 0. */
  long lastBatch() {
    return lastBatch.get();
  }

  void inserted(long batch) {
    lastBatch.set(batch);
  }

  long windowStart(Ledger ledger) {
    return switch (ledger) {
      case ACCOUNTS, SAVINGS, TALLIES, REBUILT ->
          lastId() / IDS_PER_STEP % (Ledger.PREFILLED_KEYS - WINDOW);
      case GUARDED -> lastId() / IDS_PER_STEP * WINDOW % Ledger.PREFILLED_KEYS;
      case PAYOUTS -> lastId() / IDS_PER_PAYOUT % (Ledger.PREFILLED_KEYS - WINDOW);
      case ENTRIES, ORDERS, LINES -> lastId() - 3 * WINDOW;
      case BATCHES -> lastBatch();
    };
  }

  long windowEnd(Ledger ledger) {
    return ledger == Ledger.ENTRIES || ledger == Ledger.BATCHES
        ? lastId() + WINDOW
        : Math.min(windowStart(ledger) + WINDOW, Ledger.PREFILLED_KEYS) - 1;
  }
}
