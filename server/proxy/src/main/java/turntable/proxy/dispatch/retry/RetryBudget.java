package turntable.proxy.dispatch.retry;

import java.time.Duration;
import java.util.OptionalLong;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import turntable.catalog.api.Member;
import turntable.net.Deadline;
import turntable.net.EagerThreads;
import turntable.net.TimeLimits;
import turntable.sql.SqlException;
import turntable.sql.SqlState;
import turntable.sql.memory.Overdue;

/**
 * One request's deadline, which all its statements and their steps share. It is set when the
 * request arrives, and only time that is no wait puts it off: an engine's work, the proxy's own, a
 * long script's {@link StepPace round trips}, the client's pace, and standing behind a client that
 * keeps its lock. Most of those can only be estimated, and a fault can pass for any of them. So
 * their first {@link TimeLimits#DOUBTED} earn nothing.
 */
public final class RetryBudget implements AutoCloseable {
  /** How often a request that is under way is looked at. Less work than this shows no progress. */
  public static final long SLICE_NANOS = Duration.ofMillis(50).toNanos();

  private static final ScopedValue<RetryBudget> CURRENT = ScopedValue.newInstance();

  /** A flip costs one retry and a lost race another, and neither is helped by waiting. */
  private static final int FREE_RETRIES = 2;

  private static final long FIRST_BACKOFF_NANOS = 500_000;
  private static final int MAX_DOUBLINGS = 8;

  /** Less may be a run of waits that were each too brief to tell, or a cold node loading code. */
  private static final long SURELY_COMPUTED_NANOS = Duration.ofMillis(1_500).toNanos();

  /**
   * A cold proxy takes seconds over a short statement. So this much of its own time is a wait, and
   * leaves the doubt whole for the cold nodes and lock holders that the statement meets next.
   */
  private static final long COLD_NANOS = Duration.ofSeconds(2).toNanos();

  /**
   * A script of any length meets some slow steps even on a calm cluster. So it may wait this much
   * longer in all: one part for so many that it did not wait.
   */
  private static final int WORK_PER_SPARE_WAIT = 10;

  /** A request that has stood behind others for this long is a part of their script. */
  private static final long PIPELINED_NANOS = Duration.ofMillis(200).toNanos();

  private static final long LONG_WORK_NANOS = TimeLimits.LONGEST_SILENCE.toNanos();

  private static final long STALLED_NANOS = TimeLimits.HOLDER_STALLED.toNanos();

  /** A step that waits this long has met a slow link or node, and not just a busy one. */
  private static final long SLOW_STEP_NANOS = Duration.ofMillis(50).toNanos();

  /** Such steps hold a transaction up once they take a quarter of its time. */
  private static final int SLOW_STEP_WEIGHT = 3;

  /** A longer pause is the client's, even in a process that keeps being stopped. */
  private static final long IDLE_NANOS = Duration.ofSeconds(2).toNanos();

  /** An older request goes before those that have all their time left. */
  private static final long LATE_NANOS = Duration.ofSeconds(2).toNanos();

  /** With {@link TimeLimits#LAST_RESOLVE}, time enough for a commit on a very busy cluster. */
  private static final long UNTROUBLED_COMMIT_NANOS = Duration.ofMillis(300).toNanos();

  private final StepPace pace;
  private final BooleanSupplier processStalls;
  private Deadline deadline = Deadline.after(TimeLimits.STATEMENT);

  /** How much more estimated time will earn nothing. */
  private long doubtedNanos = TimeLimits.DOUBTED.toNanos();

  /** The request's time between steps, which is the proxy's own or the client's. */
  private long gapsNanos;

  /** Time between steps in a queue for a thread. It counts as a part of the next step. */
  private long starvedNanos;

  /** How much of the present step has been found to be no wait. */
  private long creditedNanos;

  private int retries;
  private long excusedAt = System.nanoTime();

  /** The present statement's time, as far as it is known to have been a wait. */
  private long waitedNanos;

  /** Its time in queues for locks and threads, which tells of no fault. */
  private long queuedNanos;

  /** The last attempt's work, as far as it still counts against the deadline. */
  private long workedNanos;

  /** The part of that which the engine measured. */
  private long computedNanos;

  /** The same as {@code workedNanos}, even if the attempt gave no answer. */
  private long attemptNanos;

  /** The work of the pieces that were finished since the allowance was last renewed. */
  private long piecesNanos;

  /** When the request's procedure last committed. */
  private OptionalLong committedAt = OptionalLong.empty();

  private long leftAtCommitNanos;

  private @Nullable Member firstLost;
  private boolean lostTwo;

  // Engines ask about these, for those who wait behind the statement's transaction.
  private volatile int openSteps;
  private volatile long lastGotOn;

  /** When the last step began or ended. */
  private volatile long changedAt = System.nanoTime();

  /** By how much its recent waits exceed the rest of its recent time. */
  private volatile long behindNanos;

  /** For work of a few steps. */
  public RetryBudget() {
    this(() -> 0, () -> false);
  }

  /**
   * For the requests of one session.
   *
   * @param roundTripNanos that of the idle network between the nodes
   * @param processStalls whether this proxy keeps being stopped, which looks like a client's pauses
   */
  public RetryBudget(LongSupplier roundTripNanos, BooleanSupplier processStalls) {
    this.processStalls = processStalls;
    pace = new StepPace(roundTripNanos);
  }

  /** Makes this the budget of each statement that the work runs on this thread. */
  public void during(Runnable work) {
    ScopedValue.where(CURRENT, this).run(work);
  }

  /** As {@link #during}, for work with a result. */
  public <T extends @Nullable Object> T computing(Supplier<T> work) {
    return ScopedValue.where(CURRENT, this).call(work::get);
  }

  /** That of this thread's statement, or a new one for work that no client waits for. */
  public static RetryBudget current() {
    return CURRENT.isBound() ? CURRENT.get() : new RetryBudget();
  }

  /** Starts a step that may wait. Steps may nest. */
  public static RetryBudget resume() {
    RetryBudget budget = current();
    budget.openStep();
    return budget;
  }

  /** As {@link #resume}, for a thread that serves many sessions. */
  @SuppressWarnings("NonAtomicVolatileUpdate") // Only the statement's thread writes.
  public void openStep() {
    if (openSteps == 0) {
      long now = System.nanoTime();
      endGap(now);
      lastGotOn = now;
      retries = 0;
    }
    openSteps++;
  }

  private void endGap(long now) {
    long own = ownPartOfGap(now);
    putOff(0, worthOfGap(own));
    gapsNanos += own;
    starvedNanos += now - changedAt - own;
    noteQueued(now - changedAt - own);
    fallBehind(-own);
    startGap(now);
    creditedNanos = 0;
  }

  private void startGap(long now) {
    changedAt = now;
    EagerThreads.restartQueueClock();
  }

  private long ownPartOfGap(long now) {
    return Math.max(0, now - changedAt - EagerThreads.queuedNanos());
  }

  private long worthOfGap(long nanos) {
    return withoutCold(gapsNanos + nanos) - withoutCold(gapsNanos);
  }

  /** Gaps that use up the whole doubt by themselves are a slow client's, or long by nature. */
  private static long withoutCold(long gaps) {
    return gaps > COLD_NANOS + TimeLimits.DOUBTED.toNanos() ? gaps : Math.max(0, gaps - COLD_NANOS);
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
      long took = now - changedAt + starvedNanos;
      starvedNanos = 0;
      long waited = pace.noteStep(took, Math.max(0, took - creditedNanos));
      putOff(0, pace.takeEarned());
      waitedNanos += waited;
      fallBehind(waited * (waited < SLOW_STEP_NANOS ? 1 : SLOW_STEP_WEIGHT) - (took - waited));
      startGap(now);
    }
  }

  private void fallBehind(long nanos) {
    behindNanos = Math.clamp(behindNanos + nanos, 0, 2 * STALLED_NANOS);
  }

  /** An answer may tell of work from before the step, as when a cursor's rows were made ahead. */
  private void credit(long measured, long estimated) {
    if (measured + estimated > 0) {
      long room = Math.max(0, System.nanoTime() - changedAt - creditedNanos);
      long sure = Math.min(measured, room);
      long likely = Math.min(estimated, room - sure);
      creditedNanos += sure + likely;
      putOff(sure, likely);
    }
  }

  private void putOff(long measured, long estimated) {
    long doubted = Math.min(estimated, doubtedNanos);
    doubtedNanos -= doubted;
    long earned = measured + estimated - doubted;
    if (earned > 0) {
      deadline =
          new Deadline(deadline.nanoTime() + earned + earned / WORK_PER_SPARE_WAIT)
              .atMost(TimeLimits.STATEMENT);
    }
  }

  /**
   * For a statement that was sent along with the last one. Their client waits for both at once, so
   * they share the deadline.
   */
  public void goOnToNext() {
    firstLost = null;
    lostTwo = false;
    waitedNanos = 0;
    queuedNanos = 0;
  }

  /**
   * For the first statement of a request. If it arrived behind an earlier one, it has had that
   * one's waits since, but its work is no wait for this one either.
   */
  public void begin(long arrivedAt) {
    goOnToNext();
    piecesNanos = 0;
    committedAt = OptionalLong.empty();
    long now = System.nanoTime();
    Deadline own = new Deadline(arrivedAt + TimeLimits.STATEMENT.toNanos());
    EagerThreads.beLateFrom(new Deadline(arrivedAt + LATE_NANOS));
    boolean behind = arrivedAt - changedAt <= 0;
    if (behind) {
      endGap(now);
    }
    if (!behind || own.remainingNanos() >= deadline.remainingNanos()) {
      deadline = own;
      // In a pipeline of short requests, no single one would get far enough to earn anything.
      if (!behind || now - arrivedAt < PIPELINED_NANOS) {
        doubtedNanos = TimeLimits.DOUBTED.toNanos();
        gapsNanos = 0;
        pace.reset();
      }
      fallBehind(changedAt - now);
      startGap(now);
    }
  }

  /** How long the present statement is known to have waited. */
  public long waitedNanos() {
    return waitedNanos;
  }

  /** Brings the deadline forward to now. */
  public void expire() {
    deadline = Deadline.after(Duration.ZERO);
  }

  /** Says that the present step makes a second round trip beside its own. */
  public void noteTripBeside() {
    pace.noteTripBeside();
  }

  /** Within a step. */
  public Deadline deadline() {
    return deadline;
  }

  /** The deadline that a step would have if it began now. */
  public Deadline remaining() {
    long earned = openSteps > 0 ? 0 : worthOfGap(ownPartOfGap(System.nanoTime())) - doubtedNanos;
    return earned > 0 ? new Deadline(deadline.nanoTime() + earned) : deadline;
  }

  /**
   * For learning how a commit ended, which is worth running over for. Only a proxy that was itself
   * held up gets here later still, and a late outcome is better than none.
   */
  public Deadline deadlineToResolve() {
    Deadline last = new Deadline(deadline.nanoTime() + TimeLimits.LAST_RESOLVE.toNanos());
    return last.passed() ? Deadline.after(TimeLimits.LAST_RESOLVE) : last;
  }

  /** For time within a step that was no wait, as behind a client that keeps its lock. */
  public void excuse(long nanos) {
    if (nanos > 0) {
      credit(0, nanos);
      excusedAt = System.nanoTime();
      retries = 0;
      noteGettingOn();
    }
  }

  /** Whether it has stood behind a client that keeps its lock, since that reading of the clock. */
  public boolean wasExcusedSince(long nanoTime) {
    return excusedAt - nanoTime > 0;
  }

  public void noteGettingOn() {
    lastGotOn = System.nanoTime();
    behindNanos = 0;
  }

  /** From any thread: whether a fault or a moving queue is holding the statement up. */
  public boolean isStalled() {
    long now = System.nanoTime();
    return behindNanos + (openSteps > 0 ? now - lastGotOn : changedAt - now) > STALLED_NANOS
        || (now - changedAt < IDLE_NANOS && processStalls.getAsBoolean());
  }

  /**
   * For an attempt that has ended. One that gave no answer costs its first seconds, so that it
   * cannot be repeated for ever.
   *
   * @param worked how long it was not seen to wait
   * @param computed how long the engine says that it computed
   */
  public void noteAttempt(long worked, long computed, boolean answered) {
    long beyond = Math.max(0, worked - LONG_WORK_NANOS);
    credit(beyond, 0);
    if (answered && computed > SLICE_NANOS) {
      noteGettingOn();
    }
    // An engine's clock of work can step back as a thread changes carriers.
    attemptNanos = Math.max(0, worked - beyond);
    workedNanos = answered ? attemptNanos : 0;
    computedNanos = Math.clamp(surely(computed) - beyond, 0, workedNanos);
  }

  private static long surely(long computed) {
    return computed > SURELY_COMPUTED_NANOS ? computed : 0;
  }

  /** Whether an attempt that is under way should be ended. Long work is worth saving. */
  public boolean isOverdue(long worked, long computed) {
    return worked < LONG_WORK_NANOS && deadline.remainingNanos() + surely(computed) <= 0;
  }

  /**
   * For when the last attempt made progress that will not be lost. Only long work earns a whole new
   * allowance.
   */
  public void renew() {
    boolean wasLong = workedNanos >= LONG_WORK_NANOS;
    forgiveWork();
    if (wasLong) {
      deadline = Deadline.after(TimeLimits.STATEMENT);
    }
  }

  /**
   * As {@link #renew}, for long work that flips cut into pieces. Even a piece that was lost was no
   * wait, and is not repeated unless the table flips again. The first pieces are doubted like any
   * short work.
   */
  public void noteProgress() {
    long sure = piecesNanos + attemptNanos > SURELY_COMPUTED_NANOS ? attemptNanos : 0;
    credit(sure, attemptNanos - sure);
    finishPiece(attemptNanos);
  }

  private void finishPiece(long nanos) {
    piecesNanos += nanos;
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
  public void noteWork(long nanos) {
    credit(0, nanos);
    finishPiece(nanos);
    noteGettingOn();
  }

  /** For when the last attempt finished one part of the work, and others follow in this step. */
  public void forgiveWork() {
    credit(computedNanos, workedNanos - computedNanos);
    workedNanos = 0;
    computedNanos = 0;
  }

  /** Quick steps would otherwise go on past the deadline, since none of them has to time out. */
  public void requireTime() {
    if (remaining().passed()) {
      throw refusal("the request has waited too long in all");
    }
  }

  /** For time within a step in a queue that moved, once the statement's turn has come. */
  public void noteQueued(long nanos) {
    queuedNanos += nanos;
  }

  /**
   * One that has met no trouble needs less: the last of many statements, or one that has only stood
   * in queues. Refusing that one would waste its turn, and make those behind it late as well.
   */
  public void requireTimeToCommit() {
    long waited = waitedNanos + starvedNanos + System.nanoTime() - changedAt - creditedNanos;
    long needed = Math.max(waited - queuedNanos, Math.min(waited, UNTROUBLED_COMMIT_NANOS));
    if (deadline.remainingNanos() < Math.min(needed, TimeLimits.LEAST_FOR_COMMIT.toNanos())) {
      throw refusal("the commit could not be made in time");
    }
    pace.noteCommit();
  }

  /**
   * A procedure that commits again before a fault could show is getting on, however busy the
   * machine. So that transaction costs it no time.
   */
  public void noteProcedureCommit() {
    long now = System.nanoTime();
    if (committedAt.isPresent() && now - committedAt.getAsLong() < TimeLimits.SILENCE.toNanos()) {
      deadline = new Deadline(now + Math.max(leftAtCommitNanos, deadline.nanoTime() - now));
    }
    committedAt = OptionalLong.of(now);
    leftAtCommitNanos = deadline.nanoTime() - now;
  }

  /** For when no node is left. One that came back any later could not answer in time. */
  public void requireTimeForColdStart(String trouble) {
    if (deadline.remainingNanos() < TimeLimits.COLD_START.toNanos()) {
      throw refusal(trouble);
    }
  }

  /** For a node that vanished while it had the statement. */
  public void noteLost(Member node) {
    if (firstLost == null) {
      firstLost = node;
    }
    lostTwo |= !node.equals(firstLost);
  }

  /** A statement that two nodes have died under may be the cause, and must not reach a third. */
  public boolean mayKillNodes() {
    return lostTwo;
  }

  /** Within a step. Throws if the statement is cancelled, and the step is long overdue. */
  public void checkCancelled() {
    Overdue.checkSince(changedAt);
  }

  /** Waits before the next attempt, or refuses the statement. */
  public void backOff(String trouble) {
    checkCancelled();
    if (lostTwo) {
      throw refusal("two engine nodes failed while they ran the statement");
    }
    if (!pause()) {
      throw refusal(trouble);
    }
  }

  /** Waits before the next attempt, or returns false if there is no time for one. */
  public boolean pause() {
    if (deadline.passed()) {
      return false;
    }
    if (++retries > FREE_RETRIES) {
      long most = FIRST_BACKOFF_NANOS << Math.min(retries - FREE_RETRIES, MAX_DOUBLINGS);
      LockSupport.parkNanos(ThreadLocalRandom.current().nextLong(most / 2, most));
    }
    return true;
  }

  public static SqlException refusal(String trouble) {
    return new SqlException(SqlState.SERIALIZATION_FAILURE, trouble)
        .with('H', "Nothing was changed. Send it again.");
  }
}
