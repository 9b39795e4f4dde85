package turntable.table.cache;

import java.util.concurrent.Semaphore;
import java.util.function.Supplier;
import turntable.net.TimeLimits;
import turntable.sql.memory.MemoryAccount;

/**
 * Bounds the copies that a node's threads make while they decode pages and encode files, whoever
 * they work for.
 */
public final class CodingMemory {
  /** Smaller steps are over before many can gather. */
  private static final long LEAST_COUNTED_BYTES = 1 << 20;

  /** One may be a long compaction, which must not keep every flush waiting. */
  private static final int WIDE_MERGES = 2;

  private static final String PURPOSE = "a table's large rows";

  private final MemoryAccount account = MemoryAccount.ofHeap();
  private final Turns turns = new Turns(account, PURPOSE, TimeLimits.MEMORY);
  private final Semaphore wideMerges = new Semaphore(WIDE_MERGES, true);

  /** Runs a step that takes this much for a moment. It may wait, or throw. */
  public <T> T during(long bytes, Supplier<T> step) {
    if (bytes < LEAST_COUNTED_BYTES) {
      return step.get();
    }
    // A step that runs alone may also use the room that the collector works in.
    if (bytes > account.capacity() + account.capacity() / 2) {
      throw account.open(PURPOSE).refusal(bytes, false);
    }
    return turns.take(bytes, step);
  }

  /** A place for each merge that holds large pages, and that no client waits for. */
  public Semaphore wideMerges() {
    return wideMerges;
  }
}
