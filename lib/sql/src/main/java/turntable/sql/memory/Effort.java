package turntable.sql.memory;

import turntable.sql.SqlException;

/**
 * Counts the steps of a loop that a user's values can make long, and pauses every so often. Nothing
 * else can stop such a loop, or take its thread for another statement.
 */
public final class Effort {
  /** With steps of some nanoseconds, well under a millisecond. */
  private static final long STEPS_BETWEEN_PAUSES = 1 << 16;

  private long steps;

  /** Throws if this thread's statement was cancelled, and gives way if it has had its turn. */
  public static void pause() {
    WorkMemory work = WorkMemory.current();
    if (work != null) {
      work.pause();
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
