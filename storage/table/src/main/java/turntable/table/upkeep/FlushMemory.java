package turntable.table.upkeep;

import java.time.Duration;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import turntable.catalog.api.TableLog;
import turntable.sql.memory.Charge;
import turntable.sql.memory.MemoryAccount;

/**
 * Admits a node's flushes by the size of their tails. They count in its account, but wait only for
 * each other: the statements that fill the account may be waiting for a flush.
 */
public final class FlushMemory {
  private static final Duration MAX_WAIT = Duration.ofSeconds(8);
  private static final int KB = 1 << 10;

  /**
   * A tail is held as it arrived and decoded, and one part also as a tree and as a history file.
   */
  private static final int COPIES_OF_A_TAIL = 2;

  private static final int COPIES_OF_A_PART = 4;

  private final MemoryAccount account;
  private final int totalKb;
  private final Semaphore freeKb;

  public FlushMemory(MemoryAccount account) {
    this.account = account;
    totalKb = (int) (account.capacity() / 4 / KB);
    freeKb = new Semaphore(totalKb, true);
  }

  /** The log need not hold its tail. The largest run alone. It throws 40001 after a long wait. */
  public <T> T admit(TableLog log, Supplier<T> flush) {
    long bytes =
        COPIES_OF_A_TAIL * log.tailBytes()
            + COPIES_OF_A_PART * Math.min(log.tailBytes(), Upkeep.PART_BYTES);
    int kb = Math.clamp(bytes / KB, 1, totalKb);
    try (Charge charge = account.open("a flush")) {
      if (!acquire(kb)) {
        throw charge.busy();
      }
      try {
        charge.overdraw((long) kb * KB);
        return flush.get();
      } finally {
        freeKb.release(kb);
      }
    }
  }

  private boolean acquire(int kb) {
    try {
      return freeKb.tryAcquire(kb, MAX_WAIT.toNanos(), TimeUnit.NANOSECONDS);
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
      return false;
    }
  }
}
