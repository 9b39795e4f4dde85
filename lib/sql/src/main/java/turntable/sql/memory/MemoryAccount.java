package turntable.sql.memory;

import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import turntable.net.Deadline;

/**
 * The memory that clients' work may hold on a node. Work that can spill may fill half of it, new
 * heavy statements are let in up to three quarters, and what cannot spill may fill seven eighths.
 * So short statements always find room. Safe for several threads.
 */
public final class MemoryAccount {
  /** Caches have most of the rest, and the collector needs room to work in. */
  private static final MemoryAccount HEAP =
      new MemoryAccount(Runtime.getRuntime().maxMemory() / 5 * 2);

  /** Releases wake nobody, which keeps them to one addition. The first in line looks this often. */
  private static final long RETRY_NANOS = 1_000_000;

  /** The others in line only look for a cancel. */
  private static final long IDLE_NANOS = 100_000_000;

  private final long capacity;
  private final AtomicLong used = new AtomicLong();
  private final AtomicLong heldByWaiters = new AtomicLong();

  /** Statements that turned out heavy on their way, and now wait with what they had gathered. */
  private final AtomicInteger halted = new AtomicInteger();

  /** Waiters that hold nothing yet, in order of arrival. */
  private final Queue<Thread> newcomers = new ConcurrentLinkedQueue<>();

  /** How long to wait. {@code check} throws if the work was cancelled. */
  record Patience(Deadline deadline, Runnable check) {
    boolean pause(long nanos) {
      LockSupport.parkNanos(Math.min(nanos, deadline.remainingNanos()));
      check.run();
      return !deadline.passed() && !Thread.currentThread().isInterrupted();
    }
  }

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

  long smallBytes() {
    return Math.min(Charge.SMALL_BYTES, capacity / 64);
  }

  long spillLimit() {
    return capacity / 2;
  }

  long turnLimit() {
    return capacity - capacity / 4;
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
  boolean awaitFirst(long bytes, long limit, Patience patience) {
    Thread self = Thread.currentThread();
    newcomers.add(self);
    try {
      while (true) {
        boolean first = self.equals(newcomers.peek());
        if (first && heldByWaiters.get() == 0 && take(bytes, limit)) {
          return true;
        }
        if (!patience.pause(first ? RETRY_NANOS : IDLE_NANOS)) {
          return false;
        }
      }
    } finally {
      newcomers.remove(self);
      LockSupport.unpark(newcomers.peek());
    }
  }

  /**
   * As {@link #awaitFirst}, for work that waits with a small charge's worth of memory in hand. That
   * is not in the account, where it could keep out the very turns that would free it. So only so
   * many may wait.
   */
  boolean awaitHalted(long bytes, long limit, Patience patience) {
    try {
      return halted.incrementAndGet() * smallBytes() <= capacity / 4
          && awaitFirst(bytes, limit, patience);
    } finally {
      halted.decrementAndGet();
    }
  }

  /** Gives up at once if only other waiters could make room, since they would wait for ever. */
  boolean awaitMore(long held, long bytes, long limit, Patience patience) {
    try {
      if (heldByWaiters.addAndGet(held) + bytes > limit) {
        return false;
      }
      while (!take(bytes, limit)) {
        if (!patience.pause(2 * RETRY_NANOS)) {
          return false;
        }
      }
      return true;
    } finally {
      heldByWaiters.addAndGet(-held);
    }
  }
}
