package turntable.metadata;

import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.Supplier;
import turntable.net.Deadline;
import turntable.net.RpcException;
import turntable.sql.memory.Overdue;

/**
 * Lets one caller at a time ask the catalog for what all of them need. The one that is asking may
 * have a later deadline, so the others wait only until their own.
 */
final class CatalogTurns {
  private final ReentrantLock turn = new ReentrantLock();

  <T> T take(Deadline deadline, Supplier<T> work) {
    if (!turn.tryLock()) {
      await(deadline, turn::tryLock);
    }
    try {
      return work.get();
    } finally {
      turn.unlock();
    }
  }

  interface TimedWait {
    boolean endsWithin(long time, TimeUnit unit) throws InterruptedException;
  }

  /** Waits for another caller's request. */
  static void await(Deadline deadline, TimedWait wait) {
    long since = System.nanoTime();
    try {
      while (!deadline.passed()) {
        Overdue.checkSince(since);
        long slice = Math.min(deadline.remainingNanos(), Overdue.LOOK_EVERY_NANOS);
        if (wait.endsWithin(slice, TimeUnit.NANOSECONDS)) {
          return;
        }
      }
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
    }
    throw new RpcException(
        RpcException.Reason.TIMED_OUT, "the catalog has yet to answer an earlier request");
  }
}
