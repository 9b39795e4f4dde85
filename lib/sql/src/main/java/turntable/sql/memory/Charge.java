package turntable.sql.memory;

import java.util.concurrent.atomic.AtomicLong;
import turntable.net.Deadline;
import turntable.sql.SqlException;
import turntable.sql.SqlState;

/**
 * What one piece of work holds of a {@link MemoryAccount}. A call that fails adds nothing. Safe for
 * several threads, and usable again after it is closed.
 */
public final class Charge implements AutoCloseable {
  /** Up to this much is a short statement's, and may come from the part that large work leaves. */
  public static final long SMALL_BYTES = 256 << 10;

  private final MemoryAccount account;
  private final String purpose;
  private final AtomicLong held = new AtomicLong();

  Charge(MemoryAccount account, String purpose) {
    this.account = account;
    this.purpose = purpose;
  }

  public long bytes() {
    return held.get();
  }

  /** For what can go to disk or to storage instead: on false, it should. */
  public boolean addOrSpill(long bytes) {
    return isSmall(bytes)
        ? take(bytes, account.capacity())
        : !account.hasWaiters() && take(bytes, account.spillLimit());
  }

  /** For what must stay in memory. It never waits. */
  public boolean tryAdd(long bytes) {
    return take(bytes, isSmall(bytes) ? account.capacity() : account.largestCharge());
  }

  /** As {@link #tryAdd}, but throws 53200 if it could never fit, and 40001 if it might later. */
  public void add(long bytes) {
    if (!tryAdd(bytes)) {
      throw failure(bytes);
    }
  }

  /** As {@link #add(long)}, but waits its turn until the deadline or an interrupt. */
  public void add(long bytes, Deadline deadline) {
    long before = held.get();
    boolean newcomer = before <= SMALL_BYTES;
    if ((isSmall(bytes) || !newcomer || !account.hasWaiters()) && tryAdd(bytes)) {
      return;
    }
    if (before + bytes > account.largestCharge()
        || !(newcomer
            ? account.awaitFirst(bytes, deadline)
            : account.awaitMore(before, bytes, deadline))) {
      throw failure(bytes);
    }
    held.addAndGet(bytes);
  }

  /** Gives back this much, or all that is held if that is less. */
  public void remove(long bytes) {
    long before = held.getAndUpdate(now -> now - Math.min(now, bytes));
    if (before > 0) {
      account.giveBack(Math.min(before, bytes));
    }
  }

  @Override
  public void close() {
    remove(Long.MAX_VALUE);
  }

  private boolean isSmall(long more) {
    return held.get() + more <= SMALL_BYTES;
  }

  private boolean take(long bytes, long limit) {
    boolean taken = account.take(bytes, limit);
    if (taken) {
      held.addAndGet(bytes);
    }
    return taken;
  }

  private SqlException failure(long more) {
    if (held.get() + more > account.largestCharge()) {
      return new SqlException(SqlState.OUT_OF_MEMORY, "out of memory")
          .with(
              'D',
              "The node has no memory for %s: one piece of work may hold %d MB."
                  .formatted(purpose, account.largestCharge() >> 20));
    }
    return new SqlException(
            SqlState.SERIALIZATION_FAILURE, "other work holds the memory needed for " + purpose)
        .with('H', "Nothing was changed. Send it again.");
  }
}
