package turntable.proxy.dispatch.retry;

import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import turntable.engineapi.Terms;
import turntable.sql.SqlException;

/** Lets another thread stop one statement. A commit that is already on its way still completes. */
public final class Cancellation {
  private volatile @Nullable SqlException reason;

  private volatile @Nullable Runnable listener;
  private volatile Terms terms;
  private volatile int lockWaitMillis;

  public Cancellation() {
    this(Terms.NONE);
  }

  /** The terms say when else the statement stops, and go with each of its requests. */
  public Cancellation(Terms terms) {
    this.terms = terms;
  }

  public Terms terms() {
    return lockWaitMillis == 0 ? terms : terms.withLockTimeoutAtMost(lockWaitMillis);
  }

  /** Runs a further statement of this one's on engine nodes, whatever turntable.batch says. */
  public long withoutBatch(LongSupplier inner) {
    return offTheCluster(inner::getAsLong);
  }

  /** Runs the work on engine nodes. */
  public <T> T offTheCluster(Supplier<T> inner) {
    return under(terms.withBatchRows(Terms.NEVER_BATCH), inner);
  }

  /** Has the engines keep the plans that run meanwhile under this id. */
  public <T> T profiledAs(long id, Supplier<T> inner) {
    return under(terms.profiledAs(id), inner);
  }

  /** The same work, of which EXPLAIN ANALYZE shows nothing, as it may have another's rights. */
  public <T extends @Nullable Object> Supplier<T> unprofiled(Supplier<T> work) {
    return terms.profile() == 0 ? work : () -> under(terms.profiledAs(0), work);
  }

  /** Runs a routine's statement, for which the session may have another time-out or new locks. */
  public <T extends @Nullable Object> T waitingAs(
      int lockTimeoutMillis, long companion, Supplier<T> inner) {
    return under(terms.withLockTimeout(lockTimeoutMillis).withCompanion(companion), inner);
  }

  /** Runs work that has already waited for a lock as long as it may. */
  public <T> T outOfPatience(Supplier<T> inner) {
    return under(terms.withLockTimeoutAtMost(1), inner);
  }

  private <T extends @Nullable Object> T under(Terms other, Supplier<T> inner) {
    Terms outer = terms;
    terms = other;
    try {
      return inner.get();
    } finally {
      terms = outer;
    }
  }

  /** Limits each wait for a lock further than the session does, or with zero no longer. */
  public void limitLockWaits(int millis) {
    lockWaitMillis = millis;
  }

  /** Makes the statement fail with {@code why}, soon. */
  public void cancel(SqlException why) {
    reason = why;
    Runnable told = listener;
    if (told != null) {
      told.run();
    }
  }

  /**
   * Runs the action, which must not block, at a cancel or now if there was one. It replaces the
   * last.
   */
  public void whenCancelled(@Nullable Runnable action) {
    listener = action;
    if (action != null && cancelled()) {
      action.run();
    }
  }

  /** Cancels the other one too, if this one is cancelled by now. */
  public void passOnTo(Cancellation other) {
    SqlException why = reason;
    if (why != null) {
      other.cancel(why);
    }
  }

  public boolean cancelled() {
    return reason != null;
  }

  public void throwIfCancelled() {
    SqlException why = reason;
    if (why != null) {
      throw why;
    }
  }
}
