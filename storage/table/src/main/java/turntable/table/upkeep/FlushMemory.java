package turntable.table.upkeep;

import java.time.Duration;
import java.util.function.Supplier;
import turntable.catalog.api.TableLog;
import turntable.sql.memory.MemoryAccount;
import turntable.table.cache.Turns;

/** Admits a node's flushes by the size of their tails. */
public final class FlushMemory {
  private static final Duration MAX_WAIT = Duration.ofSeconds(8);

  /**
   * A tail is held as it arrived and decoded, and one part also as a tree and as a history file.
   */
  private static final int COPIES_OF_A_TAIL = 2;

  private static final int COPIES_OF_A_PART = 4;

  private final Turns turns;

  public FlushMemory(MemoryAccount account) {
    turns = new Turns(account, "a flush", MAX_WAIT);
  }

  /** The log need not hold its tail. The largest run alone. It throws 40001 after a long wait. */
  public <T> T admit(TableLog log, Supplier<T> flush) {
    return turns.take(
        COPIES_OF_A_TAIL * log.tailBytes()
            + COPIES_OF_A_PART * Math.min(log.tailBytes(), Upkeep.PART_BYTES),
        flush);
  }
}
