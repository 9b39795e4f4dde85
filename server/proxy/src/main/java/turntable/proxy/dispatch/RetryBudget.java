package turntable.proxy.dispatch;

import java.time.Duration;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import turntable.catalog.api.Member;
import turntable.net.Deadline;
import turntable.net.TimeLimits;
import turntable.sql.SqlException;
import turntable.sql.SqlState;

/**
 * One statement's allowance for waiting and trying again, which all its steps share. It runs only
 * between {@link #resume} and {@link #close}, so the client's pace and the proxy's own work do not
 * count. Nor does an engine's work, or a wait for a client that keeps its lock.
 */
public final class RetryBudget implements AutoCloseable {
  private static final ScopedValue<RetryBudget> CURRENT = ScopedValue.newInstance();

  /** A flip costs one retry and a lost race another, and neither is helped by waiting. */
  private static final int FREE_RETRIES = 2;

  private static final long FIRST_BACKOFF_NANOS = 500_000;
  private static final int MAX_DOUBLINGS = 8;

  /** A quicker step is no wait. One statement may take thousands, as when it drops a schema. */
  private static final long ORDINARY_STEP_NANOS = Duration.ofMillis(100).toNanos();

  /** A shorter time may be a run of stalls that were each too brief to be reported. */
  private static final long SURELY_WORK_NANOS = Duration.ofSeconds(1).toNanos();

  private static final long ALLOWANCE_NANOS = TimeLimits.STATEMENT.toNanos();
  private static final long UNNOTICED_NANOS = TimeLimits.LONGEST_SILENCE.toNanos();

  /** As of the start of the present step. */
  private long leftNanos = ALLOWANCE_NANOS;

  private Deadline deadline = Deadline.after(TimeLimits.STATEMENT);
  private int retries;

  /** The last attempt's work, as far as it still counts against the deadline. */
  private long workedNanos;

  private @Nullable Member firstLost;
  private boolean lostTwo;

  // Engines ask about these, for those who wait behind the statement's transaction.
  private volatile int openSteps;
  private volatile long lastGotOn;

  /** Makes this the budget of each statement that the work runs on this thread. */
  public void during(Runnable work) {
    ScopedValue.where(CURRENT, this).run(work);
  }

  /** That of this thread's statement, or a new one for work that no client waits for. */
  public static RetryBudget current() {
    return CURRENT.isBound() ? CURRENT.get() : new RetryBudget();
  }

  /** Starts a step that may wait. Steps may nest. */
  @SuppressWarnings("NonAtomicVolatileUpdate") // Only the statement's thread writes.
  public static RetryBudget resume() {
    RetryBudget budget = current();
    if (budget.openSteps == 0) {
      long now = System.nanoTime();
      budget.deadline = new Deadline(now + budget.leftNanos);
      budget.lastGotOn = now;
      budget.retries = 0;
      budget.workedNanos = 0;
    }
    budget.openSteps++;
    return budget;
  }

  public static <T> T waitFor(Function<Deadline, T> step) {
    try (RetryBudget budget = resume()) {
      return step.apply(budget.deadline);
    }
  }

  @Override
  @SuppressWarnings("NonAtomicVolatileUpdate")
  public void close() {
    if (--openSteps == 0) {
      long left = deadline.remainingNanos() + workedNanos;
      if (leftNanos - left > ORDINARY_STEP_NANOS) {
        leftNanos = left;
      }
    }
  }

  /** For the next statement. */
  public void restart() {
    leftNanos = ALLOWANCE_NANOS;
    firstLost = null;
    lostTwo = false;
  }

  /** Within a step. */
  public Deadline deadline() {
    return deadline;
  }

  /** The deadline that a step would have if it began now. */
  public Deadline remaining() {
    return openSteps > 0 ? deadline : new Deadline(System.nanoTime() + leftNanos);
  }

  Deadline deadlineToResolve() {
    return deadline.remainingNanos() > TimeLimits.LAST_RESOLVE.toNanos()
        ? deadline
        : Deadline.after(TimeLimits.LAST_RESOLVE);
  }

  /** For time spent behind a client that keeps its lock. */
  void excuse(long nanos) {
    if (nanos > 0) {
      deadline = new Deadline(deadline.nanoTime() + nanos);
      retries = 0;
      noteGettingOn();
    }
  }

  void noteGettingOn() {
    lastGotOn = System.nanoTime();
  }

  /** From any thread: whether a fault or a moving queue is holding the statement up. */
  boolean isStalled() {
    return openSteps > 0 && System.nanoTime() - lastGotOn > TimeLimits.HOLDER_STALLED.toNanos();
  }

  /** For an attempt that has ended, after an engine worked on it for this long. */
  void noteAttempt(long worked, boolean answered) {
    long surely = Math.max(0, worked - UNNOTICED_NANOS);
    deadline = new Deadline(deadline.nanoTime() + surely);
    workedNanos = answered ? Math.max(0, worked - surely) : 0;
  }

  /**
   * Whether an attempt that has worked so long should end if it is waiting on a fault. Long work is
   * worth saving.
   */
  boolean isOverdue(long worked) {
    return worked < UNNOTICED_NANOS && deadline.passed();
  }

  /**
   * For when the last attempt made progress that will not be lost. Only long work earns a whole new
   * allowance.
   */
  void renew() {
    if (workedNanos >= UNNOTICED_NANOS) {
      deadline = Deadline.after(TimeLimits.STATEMENT);
    } else if (workedNanos > SURELY_WORK_NANOS) {
      deadline = new Deadline(deadline.nanoTime() + workedNanos).atMost(TimeLimits.STATEMENT);
    }
    workedNanos = 0;
  }

  /** For when the last attempt finished one part of the work, and others follow in this step. */
  void forgiveWork() {
    deadline = new Deadline(deadline.nanoTime() + workedNanos);
    workedNanos = 0;
  }

  void requireTimeToCommit() {
    if (deadline.remainingNanos() < TimeLimits.LEAST_FOR_COMMIT.toNanos()) {
      throw refusal("the commit could not be made in time");
    }
  }

  /** For when no node is left. One that came back any later could not answer in time. */
  void requireTimeForColdStart(String trouble) {
    if (deadline.remainingNanos() < TimeLimits.COLD_START.toNanos()) {
      throw refusal(trouble);
    }
  }

  /** For a node that vanished while it had the statement. */
  void noteLost(Member node) {
    if (firstLost == null) {
      firstLost = node;
    }
    lostTwo |= !node.equals(firstLost);
  }

  /** A statement that two nodes have died under may be the cause, and must not reach a third. */
  boolean mayKillNodes() {
    return lostTwo;
  }

  /** Waits before the next attempt, or refuses the statement. */
  void backOff(String trouble) {
    if (lostTwo) {
      throw refusal("two engine nodes failed while they ran the statement");
    }
    if (!pause()) {
      throw refusal(trouble);
    }
  }

  /** Waits before the next attempt, or returns false if there is no time for one. */
  boolean pause() {
    if (deadline.passed()) {
      return false;
    }
    if (++retries > FREE_RETRIES) {
      long most = FIRST_BACKOFF_NANOS << Math.min(retries - FREE_RETRIES, MAX_DOUBLINGS);
      LockSupport.parkNanos(ThreadLocalRandom.current().nextLong(most / 2, most));
    }
    return true;
  }

  static SqlException refusal(String trouble) {
    return new SqlException(SqlState.SERIALIZATION_FAILURE, trouble)
        .with('H', "Nothing was changed. Send it again.");
  }
}
