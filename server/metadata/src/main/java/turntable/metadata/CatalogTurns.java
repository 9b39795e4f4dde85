package turntable.metadata;

import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.Supplier;
import turntable.net.Deadline;
import turntable.net.RpcException;

/**
 * Lets one caller at a time ask the catalog for what all of them need. The one that is asking may
 * have a later deadline, so the others wait only until their own.
 */
final class CatalogTurns {
  private final ReentrantLock turn = new ReentrantLock();

  <T> T take(Deadline deadline, Supplier<T> work) {
    if (!await(deadline)) {
      throw new RpcException(
          RpcException.Reason.TIMED_OUT, "the catalog has yet to answer an earlier request");
    }
    try {
      return work.get();
    } finally {
      turn.unlock();
    }
  }

  private boolean await(Deadline deadline) {
    try {
      return turn.tryLock() || turn.tryLock(deadline.remainingNanos(), TimeUnit.NANOSECONDS);
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
      return false;
    }
  }
}
