package turntable.table.cache;

import java.time.Duration;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import turntable.sql.memory.Charge;
import turntable.sql.memory.MemoryAccount;

/**
 * Admits one kind of work by its size, up to a quarter of an account. The work counts in the
 * account, but waits only for its own kind: the statements that fill the account may be waiting for
 * it. Work that has a turn must not ask for another.
 */
public final class Turns {
  private static final int KB = 1 << 10;

  private final MemoryAccount account;
  private final String purpose;
  private final Duration maxWait;
  private final int totalKb;
  private final Semaphore freeKb;

  public Turns(MemoryAccount account, String purpose, Duration maxWait) {
    this.account = account;
    this.purpose = purpose;
    this.maxWait = maxWait;
    totalKb = (int) (account.capacity() / 4 / KB);
    freeKb = new Semaphore(totalKb, true);
  }

  /** The largest run alone. It throws 40001 after a long wait. */
  public <T> T take(long bytes, Supplier<T> work) {
    int kb = Math.clamp(bytes / KB, 1, totalKb);
    try (Charge charge = account.open(purpose)) {
      if (!acquire(kb)) {
        throw charge.busy();
      }
      try {
        charge.overdraw((long) kb * KB);
        return work.get();
      } finally {
        freeKb.release(kb);
      }
    }
  }

  private boolean acquire(int kb) {
    try {
      return freeKb.tryAcquire(kb, maxWait.toNanos(), TimeUnit.NANOSECONDS);
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
      return false;
    }
  }
}
