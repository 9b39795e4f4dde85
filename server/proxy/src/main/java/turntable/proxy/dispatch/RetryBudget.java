package turntable.proxy.dispatch;

import java.time.Duration;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;
import turntable.catalog.api.Member;
import turntable.net.Deadline;
import turntable.sql.SqlException;
import turntable.sql.SqlState;

/**
 * One statement's allowance for waiting on faults and trying again. Time that an engine spends
 * working for it does not count.
 */
final class RetryBudget {
  /** Leaves a second of the promised ten to tell the client. */
  static final Duration ALLOWANCE = Duration.ofSeconds(9);

  /** A node that has only just started takes up to this long over its first statements. */
  static final Duration COLD_START = Duration.ofSeconds(3);

  /** This much of an attempt may have gone on faults unnoticed. */
  static final Duration LONGEST_FAULT_IN_ATTEMPT = Duration.ofSeconds(4);

  /** A flip costs one retry and a lost race another, and neither is helped by waiting. */
  private static final int FREE_RETRIES = 2;

  private static final long FIRST_BACKOFF_NANOS = 500_000;
  private static final int MAX_DOUBLINGS = 8;

  /** A shorter time may be a run of stalls that were each too brief to be reported. */
  private static final Duration SURELY_WORK = Duration.ofSeconds(1);

  private static final Duration LAST_CHANCE = Duration.ofMillis(700);

  private Deadline deadline;
  private int retries;
  private long lastWorkedNanos;
  private @Nullable Member firstLost;
  private boolean lostTwo;

  RetryBudget() {
    this(0);
  }

  RetryBudget(long spentNanos) {
    deadline =
        new Deadline(
            System.nanoTime() + Math.max(ALLOWANCE.toNanos() - spentNanos, LAST_CHANCE.toNanos()));
  }

  Deadline deadline() {
    return deadline;
  }

  /**
   * An outcome is worth asking for even when the allowance is spent, as after this proxy was
   * frozen.
   */
  Deadline deadlineToResolve() {
    return deadline.remainingNanos() > LAST_CHANCE.toNanos()
        ? deadline
        : Deadline.after(LAST_CHANCE);
  }

  /** A wait for a lock may be a fault's doing too, unless it outlasted the whole allowance. */
  void noteAttempt(long nanos, long stalledNanos, boolean waitedForLock) {
    lastWorkedNanos = Math.max(0, nanos - stalledNanos);
    long credit = lastWorkedNanos - LONGEST_FAULT_IN_ATTEMPT.toNanos();
    if (credit > 0 && (!waitedForLock || nanos > ALLOWANCE.toNanos())) {
      deadline = new Deadline(deadline.nanoTime() + credit);
    }
  }

  /**
   * Whether an attempt that has worked so long should end if it is waiting on a fault. Long work is
   * worth saving.
   */
  boolean isOverdue(long workedNanos) {
    return workedNanos < LONGEST_FAULT_IN_ATTEMPT.toNanos() && deadline.passed();
  }

  /**
   * For when an engine has shown progress that will not be lost. Only long work earns a whole new
   * allowance.
   */
  void renew() {
    if (lastWorkedNanos > LONGEST_FAULT_IN_ATTEMPT.toNanos()) {
      deadline = Deadline.after(ALLOWANCE);
    } else if (lastWorkedNanos > SURELY_WORK.toNanos()) {
      deadline = new Deadline(deadline.nanoTime() + lastWorkedNanos).atMost(ALLOWANCE);
    }
    lastWorkedNanos = 0;
  }

  /** For when no node is left. One that came back any later could not answer in time. */
  void requireTimeForColdStart(String trouble) {
    if (deadline.remainingNanos() < COLD_START.toNanos()) {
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
