package turntable.sql.memory;

import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;
import turntable.net.Deadline;
import turntable.net.Priority;
import turntable.net.Share;
import turntable.sql.SqlException;
import turntable.sql.SqlState;
import turntable.sql.memory.MemoryAccount.Patience;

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

  /** The statement or session that last added to it, while it holds anything. */
  private volatile @Nullable WorkMemory owner;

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
        : !account.hasWaitersForMemory() && take(bytes, account.spillLimit());
  }

  /** For what will need more before it can be freed, and so must leave room for that. */
  public boolean addIfHalfFree(long bytes) {
    return take(bytes, account.spillLimit());
  }

  /**
   * For what any number of clients may hold at once, and so must leave short statements their part.
   */
  public boolean addIfRoom(long bytes) {
    return take(bytes, account.largestCharge());
  }

  /** For what must stay in memory. It never waits. */
  public boolean tryAdd(long bytes) {
    return take(bytes, isSmall(bytes) ? account.capacity() : account.largestCharge());
  }

  /** As {@link #tryAdd}, but throws 53200 if it could never fit, and 40001 if it might later. */
  public void add(long bytes) {
    if (!tryAdd(bytes)) {
      throw refusal(bytes, account.largestCharge());
    }
  }

  /** As {@link #add(long)}, but waits its turn until the deadline or an interrupt. */
  public void add(long bytes, Deadline deadline) {
    boolean newcomer = held.get() <= account.smallBytes();
    Share share = WorkMemory.currentShare();
    if ((isSmall(bytes) || !newcomer || !account.hasWaitersBefore(share.priority()))
        && tryAdd(bytes)) {
      return;
    }
    requireThatItCouldFit(held.get() + bytes);
    Patience patience = new Patience(deadline, () -> {}, share);
    if (newcomer) {
      settle(
          bytes,
          account.largestCharge(),
          account.awaitFirst(bytes, account.largestCharge(), false, patience));
    } else {
      addMore(bytes, patience);
    }
  }

  /** Counts memory that is in use already, even beyond the account's capacity. */
  public void overdraw(long bytes) {
    boolean _ = take(bytes, Long.MAX_VALUE);
  }

  /** Throws 53200 unless an idle node would have room for this size, beside its owner's others. */
  public void requireThatItCouldFit(long bytes) {
    if (bytes + heldBesides() > account.largestCharge()) {
      throw tooLarge();
    }
  }

  /** The error for when {@link #addIfHalfFree}, or else {@link #addIfRoom}, has failed. */
  public SqlException refusal(long bytes, boolean neededHalfFree) {
    return refusal(bytes, neededHalfFree ? account.spillLimit() : account.largestCharge());
  }

  private SqlException tooLarge() {
    return new SqlException(SqlState.OUT_OF_MEMORY, "out of memory")
        .with(
            'D',
            "The node has no memory for %s: one session's work may hold %d MB."
                .formatted(purpose, account.largestCharge() >> 20));
  }

  /**
   * A node is never quite idle, so work that needs nearly all of the limit gains nothing by a
   * retry.
   */
  private SqlException refusal(long more, long limit) {
    return held.get() + more + heldBesides() > limit - limit / 16 ? tooLarge() : busy();
  }

  /** What the other charges of this thread's statement or session hold of the same account. */
  private long heldBesides() {
    WorkMemory asker = WorkMemory.current();
    return asker == null
        ? 0
        : account.chargesOf(asker.client()).stream()
            .filter(other -> !other.equals(this) && other.outlasts(asker))
            .mapToLong(Charge::bytes)
            .sum();
  }

  /** Another request that is still running may be one that was given up, and is about to end. */
  private boolean outlasts(WorkMemory asker) {
    WorkMemory last = owner;
    return last != null && (last.equals(asker) || last.isResting());
  }

  private void noteTaken(long bytes) {
    held.addAndGet(bytes);
    WorkMemory asker = WorkMemory.current();
    if (bytes > 0 && asker != null && !asker.equals(owner)) {
      disown();
      owner = asker;
      account.list(asker.client(), this);
    }
  }

  private void disown() {
    WorkMemory last = owner;
    if (last != null) {
      owner = null;
      account.unlist(last.client(), this);
    }
  }

  boolean tryTurn(long bytes, boolean query, Priority priority) {
    return !account.hasWaitersBefore(priority)
        && (!query || account.starts().hasRoom(priority))
        && take(bytes, account.turnLimit(priority));
  }

  void awaitTurn(long bytes, boolean halted, boolean query, Patience patience) {
    long limit = account.turnLimit(patience.priority());
    settle(
        bytes,
        limit,
        halted
            ? account.awaitHalted(bytes, limit, query, patience)
            : account.awaitFirst(bytes, limit, query, patience));
  }

  void addTurnFirst(long bytes, Patience patience) {
    long limit = account.turnLimit(patience.priority());
    settle(bytes, limit, account.awaitMore(held.get() + 1, bytes, limit, patience));
  }

  void addMore(long bytes, Patience patience) {
    settle(
        bytes,
        account.largestCharge(),
        account.awaitMore(held.get(), bytes, account.largestCharge(), patience));
  }

  private void settle(long bytes, long limit, boolean taken) {
    if (!taken) {
      throw refusal(bytes, limit);
    }
    noteTaken(bytes);
  }

  /** Gives back this much, or all that is held if that is less. */
  public void remove(long bytes) {
    long before = held.getAndUpdate(now -> now - Math.min(now, bytes));
    if (before > 0) {
      account.giveBack(Math.min(before, bytes));
    }
    if (before <= bytes) {
      disown();
    }
  }

  @Override
  public void close() {
    remove(Long.MAX_VALUE);
  }

  private boolean isSmall(long more) {
    return held.get() + more <= account.smallBytes();
  }

  private boolean take(long bytes, long limit) {
    boolean taken = account.take(bytes, limit);
    if (taken) {
      noteTaken(bytes);
    }
    return taken;
  }

  /** The refusal for work that would fit if others were not in its way. */
  public SqlException busy() {
    return new SqlException(
            SqlState.SERIALIZATION_FAILURE, "other work holds the memory needed for " + purpose)
        .with('H', "Nothing was changed. Send it again.");
  }
}
