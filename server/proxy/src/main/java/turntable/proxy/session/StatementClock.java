package turntable.proxy.session;

import java.util.concurrent.Future;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import turntable.proxy.dispatch.retry.Cancellation;
import turntable.proxy.settings.Values;
import turntable.sql.SqlException;
import turntable.sql.SqlState;

/**
 * A statement's time limit and cancellation, from its first message to its implicit commit. It
 * stands still while the next message has yet to arrive, and a cancel then means nothing.
 */
public final class StatementClock {
  private final int processId;
  private final ScheduledExecutorService timer;
  private final Consumer<SqlException> onCancel;

  private boolean limited;
  private long leftNanos;

  /** How much longer the role's time limit is than the one that runs. Negative if there is none. */
  private long beyondTimeoutNanos;

  private long resumedAt;
  private boolean running;
  private @Nullable Future<?> alarm;

  // Other threads use these, to cancel.
  private volatile Cancellation cancellation = new Cancellation();
  private volatile @Nullable SqlException asked;

  /** {@code onCancel} is told of each cancel and time-out, on the thread that brings it. */
  StatementClock(int processId, ScheduledExecutorService timer, Consumer<SqlException> onCancel) {
    this.processId = processId;
    this.timer = timer;
    this.onCancel = onCancel;
  }

  Cancellation cancellation() {
    return cancellation;
  }

  /** For a new statement, which has the whole of the time limit. */
  public void start(Values settings) {
    pause();
    leftNanos = TimeUnit.MILLISECONDS.toNanos(settings.statementMillis());
    limited = leftNanos > 0;
    beyondTimeoutNanos = TimeUnit.MILLISECONDS.toNanos(settings.timeLimitMillis()) - leftNanos;
    resume(settings);
  }

  /** For a commit, which the role's time limit covers and statement_timeout does not. */
  public void endTimeout() {
    if (alarm != null && beyondTimeoutNanos != 0) {
      disarm();
      limited = beyondTimeoutNanos > 0;
      leftNanos += beyondTimeoutNanos;
      beyondTimeoutNanos = 0;
      arm();
    }
  }

  /** Throws for a cancel that came too late for the last statement of those sent together. */
  public void throwIfCancelWasMissed() {
    SqlException missed = asked;
    if (missed != null) {
      throw missed;
    }
  }

  /** The cancel that has come since {@link #forgetCancel}, if any. */
  public @Nullable SqlException missedCancel() {
    return asked;
  }

  /** For a cancel that has had its answer, or came while nothing was running. */
  public void forgetCancel() {
    asked = null;
  }

  public void pause() {
    disarm();
    running = false;
  }

  private void disarm() {
    if (alarm != null) {
      alarm.cancel(false);
      alarm = null;
      leftNanos -= System.nanoTime() - resumedAt;
    }
  }

  public void resume(Values settings) {
    if (running) {
      return;
    }
    running = true;
    cancellation = new Cancellation(settings.terms().forSession(processId));
    arm();
  }

  private void arm() {
    if (limited) {
      Cancellation own = cancellation;
      resumedAt = System.nanoTime();
      alarm =
          timer.schedule(
              () -> {
                if (own.equals(cancellation)) {
                  stop(own, cancelled("statement timeout"));
                }
              },
              leftNanos,
              TimeUnit.NANOSECONDS);
    }
  }

  /** From any thread. */
  void cancel(String cause) {
    SqlException why = cancelled(cause);
    asked = why;
    stop(cancellation, why);
  }

  private void stop(Cancellation statement, SqlException why) {
    statement.cancel(why);
    onCancel.accept(why);
  }

  private static SqlException cancelled(String cause) {
    return new SqlException(SqlState.QUERY_CANCELED, "canceling statement due to " + cause);
  }
}
