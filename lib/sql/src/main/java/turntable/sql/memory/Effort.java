package turntable.sql.memory;

import turntable.sql.SqlException;

/**
 * Counts the steps of a loop that a user's values can make long, and pauses every so often. Nothing
 * else can stop such a loop, or take its thread for another statement.
 */
public final class Effort {
  /** With steps of some nanoseconds, well under a millisecond. */
  private static final long STEPS_BETWEEN_PAUSES = 1 << 16;

  /**
   * Carries what a pause threw. Much code sets a value's error aside, or takes it to mean that a
   * text does not bind, and some keeps the result. None of that may see a cancel.
   */
  public static final class Stopped extends RuntimeException {
    private final RuntimeException reason;

    private Stopped(RuntimeException reason) {
      super(null, null, false, false);
      this.reason = reason;
    }

    public RuntimeException reason() {
      return reason;
    }
  }

  private long steps;

  /**
   * Throws {@link Stopped} if this thread's statement was cancelled, and gives way if it has had
   * its turn.
   */
  public static void pause() {
    WorkMemory work = WorkMemory.current();
    if (work != null) {
      try {
        work.pause();
      } catch (RuntimeException reason) {
        throw new Stopped(reason);
      }
    }
  }

  /** For code that sets a value's error aside. A cancel or a refusal says nothing of the value. */
  public static void rethrowIfStopped(SqlException failure) {
    String code = failure.state().code();
    if (code.startsWith("57") || code.startsWith("40")) {
      throw failure;
    }
  }

  /** A step is about what it takes to compare two characters. */
  public void add(long more) {
    steps += more;
    if (steps >= STEPS_BETWEEN_PAUSES) {
      steps = 0;
      pause();
    }
  }
}
