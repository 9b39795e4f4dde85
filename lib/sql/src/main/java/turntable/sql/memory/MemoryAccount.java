package turntable.sql.memory;

import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import turntable.net.Cores;
import turntable.net.Deadline;

/**
 * The memory that clients' work may hold on a node. Work that can spill may fill half of it, new
 * heavy statements are let in up to three quarters, and what cannot spill may fill seven eighths.
 * So short statements always find room. Safe for several threads.
 */
public final class MemoryAccount {
  static final long TURN_BYTES = 8 << 20;

  private static final int LEAST_STARTS = 4;

  /** With this many, even long queries use up all the turns well before a wait for one ends. */
  private static final int TURNS_PER_START = 8;

  private static final MemoryAccount HEAP = forHeapOf(Runtime.getRuntime().maxMemory());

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

  /** Whether the first of them is waiting for memory, and not for a processor. */
  private volatile boolean firstLacksMemory;

  private final RecentStarts starts;

  /** By {@link WorkMemory#client}, every charge that has grown under it and is not empty. */
  private final Map<Object, Set<Charge>> charges = new ConcurrentHashMap<>();

  /** How long to wait. {@code check} throws if the work was cancelled. */
  record Patience(Deadline deadline, Runnable check) {
    boolean pause(long nanos) {
      LockSupport.parkNanos(Math.min(nanos, deadline.remainingNanos()));
      check.run();
      return !deadline.passed() && !Thread.currentThread().isInterrupted();
    }
  }

  public MemoryAccount(long capacity) {
    this(capacity, Integer.MAX_VALUE);
  }

  MemoryAccount(long capacity, int mostStarts) {
    this.capacity = capacity;
    this.starts = new RecentStarts(mostStarts);
  }

  /** Caches have most of the rest, and the collector needs room to work in. */
  private static MemoryAccount forHeapOf(long heapBytes) {
    long capacity = heapBytes / 5 * 2;
    double starts =
        Math.max(2 * Cores.ofThisNode(), (double) capacity / TURN_BYTES / TURNS_PER_START);
    return new MemoryAccount(capacity, Math.max(LEAST_STARTS, (int) starts));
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

  boolean hasWaitersForMemory() {
    return firstLacksMemory || heldByWaiters.get() > 0;
  }

  long turnBytes() {
    return Math.min(TURN_BYTES, capacity / 16);
  }

  RecentStarts starts() {
    return starts;
  }

  boolean take(long bytes, long limit) {
    for (long before = used.get(); before + bytes <= limit; before = used.get()) {
      if (used.compareAndSet(before, before + bytes)) {
        return true;
      }
    }
    return false;
  }

  void list(Object client, Charge charge) {
    charges.compute(
        client,
        (_, known) -> {
          Set<Charge> all = known != null ? known : ConcurrentHashMap.newKeySet(1);
          all.add(charge);
          return all;
        });
  }

  void unlist(Object client, Charge charge) {
    charges.computeIfPresent(client, (_, all) -> all.remove(charge) && all.isEmpty() ? null : all);
  }

  Set<Charge> chargesOf(Object client) {
    return charges.getOrDefault(client, Set.of());
  }

  void giveBack(long bytes) {
    used.addAndGet(-bytes);
  }

  /**
   * Waits behind earlier newcomers, and behind all work that holds memory and wants more. A {@code
   * query} also waits for room among the {@link RecentStarts}.
   */
  boolean awaitFirst(long bytes, long limit, boolean query, Patience patience) {
    Thread self = Thread.currentThread();
    newcomers.add(self);
    boolean first = false;
    try {
      while (true) {
        first = self.equals(newcomers.peek());
        if (first) {
          boolean due = !query || starts.hasRoom();
          if (due && heldByWaiters.get() == 0 && take(bytes, limit)) {
            return true;
          }
          firstLacksMemory = due;
        }
        if (!patience.pause(first ? RETRY_NANOS : IDLE_NANOS)) {
          return false;
        }
      }
    } finally {
      if (first) {
        firstLacksMemory = false;
      }
      newcomers.remove(self);
      LockSupport.unpark(newcomers.peek());
    }
  }

  /**
   * As {@link #awaitFirst}, for work that waits with a small charge's worth of memory in hand. That
   * is not in the account, where it could keep out the very turns that would free it. So only so
   * many may wait.
   */
  boolean awaitHalted(long bytes, long limit, boolean query, Patience patience) {
    try {
      return halted.incrementAndGet() * smallBytes() <= capacity / 4
          && awaitFirst(bytes, limit, query, patience);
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
