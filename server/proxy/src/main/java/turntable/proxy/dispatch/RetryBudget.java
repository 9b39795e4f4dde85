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
 * One statement's deadline, which all its steps share. It is set when the statement arrives, and
 * only time that is no wait puts it off: an engine's work, the proxy's own, the client's pace, and
 * standing behind a client that keeps its lock. Most of those can only be estimated, and a fault
 * can pass for any of them. So their first {@link TimeLimits#DOUBTED} earn nothing.
 */
public final class RetryBudget implements AutoCloseable {
  private static final ScopedValue<RetryBudget> CURRENT = ScopedValue.newInstance();

  /** A flip costs one retry and a lost race another, and neither is helped by waiting. */
  private static final int FREE_RETRIES = 2;

  private static final long FIRST_BACKOFF_NANOS = 500_000;
  private static final int MAX_DOUBLINGS = 8;

  /** A quicker step is no wait. One statement may take thousands, as when it drops a schema. */
  private static final long ORDINARY_STEP_NANOS = Duration.ofMillis(100).toNanos();

  /** Less may be a run of waits that were each too brief to tell from computing. */
  private static final long SURELY_COMPUTED_NANOS = Duration.ofMillis(500).toNanos();

  /**
   * A script of any length meets some slow steps even on a calm cluster. So it may wait this much
   * longer in all: one part for so many that its finished statements did not wait.
   */
  private static final int WORK_PER_SPARE_WAIT = 10;

  private static final long LONG_WORK_NANOS = TimeLimits.LONGEST_SILENCE.toNanos();

  private Deadline deadline = Deadline.after(TimeLimits.STATEMENT);

  /** How much more estimated time will earn nothing. */
  private long doubtedNanos = TimeLimits.DOUBTED.toNanos();

  /** When the last step began or ended. */
  private long changedAt = System.nanoTime();

  /** How much of the present step has been found to be no wait. */
  private long creditedNanos;

  private int retries;

  /** How far the deadline has been put off since the present statement began. */
  private long earnedNanos;

  /** The last attempt's work, as far as it still counts against the deadline. */
  private long workedNanos;

  /** The part of that which the engine measured. */
  private long computedNanos;

  /** The same as {@code workedNanos}, even if the attempt gave no answer. */
  private long attemptNanos;

  /** The work of the pieces that were finished since the allowance was last renewed. */
  private long piecesNanos;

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
      budget.credit(0, now - budget.changedAt);
      budget.changedAt = now;
      budget.creditedNanos = 0;
      budget.lastGotOn = now;
      budget.retries = 0;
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
      forgiveWork();
      long now = System.nanoTime();
      long waited = now - changedAt - creditedNanos;
      if (waited > 0 && waited <= ORDINARY_STEP_NANOS) {
        credit(0, waited);
      }
      changedAt = now;
    }
  }

  private void credit(long measured, long estimated) {
    long doubted = Math.min(estimated, doubtedNanos);
    doubtedNanos -= doubted;
    creditedNanos += measured + estimated;
    if (measured + estimated > doubted) {
      deadline = new Deadline(deadline.nanoTime() + measured + estimated - doubted);
      earnedNanos += measured + estimated - doubted;
    }
  }

  /**
   * For a statement that was sent along with the last one. Their client waits for both at once, so
   * they share the deadline.
   */
  public void goOnToNext() {
    firstLost = null;
    lostTwo = false;
    deadline =
        new Deadline(deadline.nanoTime() + earnedNanos / WORK_PER_SPARE_WAIT)
            .atMost(TimeLimits.STATEMENT);
    earnedNanos = 0;
  }

  /** For the first statement of a request. */
  public void restart() {
    changedAt = System.nanoTime();
    deadline = new Deadline(changedAt + TimeLimits.STATEMENT.toNanos());
    doubtedNanos = TimeLimits.DOUBTED.toNanos();
    earnedNanos = 0;
    piecesNanos = 0;
    firstLost = null;
    lostTwo = false;
  }

  /** Within a step. */
  public Deadline deadline() {
    return deadline;
  }

  /** The deadline that a step would have if it began now. */
  public Deadline remaining() {
    long earned = openSteps > 0 ? 0 : System.nanoTime() - changedAt - doubtedNanos;
    return earned > 0 ? new Deadline(deadline.nanoTime() + earned) : deadline;
  }

  /**
   * For learning how a commit ended, which is worth running over for. Only a proxy that was itself
   * held up gets here later still, and a late outcome is better than none.
   */
  Deadline deadlineToResolve() {
    Deadline last = new Deadline(deadline.nanoTime() + TimeLimits.LAST_RESOLVE.toNanos());
    return last.passed() ? Deadline.after(TimeLimits.LAST_RESOLVE) : last;
  }

  /** For time within a step that was no wait, as behind a client that keeps its lock. */
  public void excuse(long nanos) {
    if (nanos > 0) {
      credit(0, nanos);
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

  /**
   * For an attempt that has ended. One that gave no answer costs its first seconds, so that it
   * cannot be repeated for ever.
   *
   * @param worked how long it was not seen to wait
   * @param computed how long the engine says that it computed
   */
  void noteAttempt(long worked, long computed, boolean answered) {
    long beyond = Math.max(0, worked - LONG_WORK_NANOS);
    credit(beyond, 0);
    if (answered && computed > 0) {
      noteGettingOn();
    }
    attemptNanos = worked - beyond;
    workedNanos = answered ? attemptNanos : 0;
    computedNanos = Math.clamp(surely(computed) - beyond, 0, workedNanos);
  }

  private static long surely(long computed) {
    return computed > SURELY_COMPUTED_NANOS ? computed : 0;
  }

  /** Whether an attempt that is under way should be ended. Long work is worth saving. */
  boolean isOverdue(long worked, long computed) {
    return worked < LONG_WORK_NANOS && deadline.remainingNanos() + surely(computed) <= 0;
  }

  /**
   * For when the last attempt made progress that will not be lost. Only long work earns a whole new
   * allowance.
   */
  void renew() {
    boolean wasLong = workedNanos >= LONG_WORK_NANOS;
    if (wasLong || computedNanos > 0) {
      forgiveWork();
    }
    if (wasLong) {
      deadline = Deadline.after(TimeLimits.STATEMENT);
    }
    workedNanos = 0;
  }

  /**
   * As {@link #renew}, for long work that flips cut into pieces. Even a piece that was lost was no
   * wait, and is not repeated unless the table flips again.
   */
  void noteProgress() {
    piecesNanos += attemptNanos;
    credit(attemptNanos, 0);
    attemptNanos = 0;
    workedNanos = 0;
    computedNanos = 0;
    retries = 0;
    if (piecesNanos >= LONG_WORK_NANOS) {
      piecesNanos = 0;
      deadline = Deadline.after(TimeLimits.STATEMENT);
    }
  }

  /** For time within a step in which another node was seen to get on with the statement's work. */
  void noteWork(long nanos) {
    attemptNanos = nanos;
    noteProgress();
    noteGettingOn();
  }

  /** For when the last attempt finished one part of the work, and others follow in this step. */
  void forgiveWork() {
    credit(computedNanos, workedNanos - computedNanos);
    workedNanos = 0;
    computedNanos = 0;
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
