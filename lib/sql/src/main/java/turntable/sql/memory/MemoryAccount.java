package turntable.sql.memory;

import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import turntable.net.Deadline;

/**
 * The memory that clients' work may hold on a node. Work that can spill may fill half of it, and
 * other large work seven eighths, so short statements always find room. Safe for several threads.
 */
public final class MemoryAccount {
  /** Caches have most of the rest, and the collector needs room to work in. */
  private static final MemoryAccount HEAP =
      new MemoryAccount(Runtime.getRuntime().maxMemory() / 5 * 2);

  /** Releases wake nobody, which keeps them to one addition. Only large work ever waits. */
  private static final long RETRY_NANOS = 2_000_000;

  private final long capacity;
  private final AtomicLong used = new AtomicLong();
  private final AtomicLong heldByWaiters = new AtomicLong();

  /** Waiters that hold nothing yet, in order of arrival. */
  private final Queue<Thread> newcomers = new ConcurrentLinkedQueue<>();

  public MemoryAccount(long capacity) {
    this.capacity = capacity;
  }

  /** This process's account. There is one, because there is one heap. */
  public static MemoryAccount ofHeap() {
    return HEAP;
  }

  /**
   * An empty charge, which costs nothing until something is added.
   *
   * @param purpose completes "the node has no memory for"
   */
  public Charge open(String purpose) {
    return new Charge(this, purpose);
  }

  public long capacity() {
    return capacity;
  }

  public long used() {
    return used.get();
  }

  /** The most that one charge can ever hold. */
  public long largestCharge() {
    return capacity - capacity / 8;
  }

  long spillLimit() {
    return capacity / 2;
  }

  boolean hasWaiters() {
    return !newcomers.isEmpty() || heldByWaiters.get() > 0;
  }

  boolean take(long bytes, long limit) {
    for (long before = used.get(); before + bytes <= limit; before = used.get()) {
      if (used.compareAndSet(before, before + bytes)) {
        return true;
      }
    }
    return false;
  }

  void giveBack(long bytes) {
    used.addAndGet(-bytes);
  }

  /** Waits behind earlier newcomers, and behind all work that holds memory and wants more. */
  boolean awaitFirst(long bytes, Deadline deadline) {
    Thread self = Thread.currentThread();
    newcomers.add(self);
    try {
      while (!(self.equals(newcomers.peek())
          && heldByWaiters.get() == 0
          && take(bytes, largestCharge()))) {
        if (!pause(deadline)) {
          return false;
        }
      }
      return true;
    } finally {
      newcomers.remove(self);
    }
  }

  /** Gives up at once if only other waiters could make room, since they would wait for ever. */
  boolean awaitMore(long held, long bytes, Deadline deadline) {
    try {
      if (heldByWaiters.addAndGet(held) + bytes > largestCharge()) {
        return false;
      }
      while (!take(bytes, largestCharge())) {
        if (!pause(deadline)) {
          return false;
        }
      }
      return true;
    } finally {
      heldByWaiters.addAndGet(-held);
    }
  }

  private static boolean pause(Deadline deadline) {
    LockSupport.parkNanos(Math.min(RETRY_NANOS, deadline.remainingNanos()));
    return !deadline.passed() && !Thread.currentThread().isInterrupted();
  }
}
