package turntable.sql.memory;

import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;
import turntable.net.Cores;
import turntable.net.Deadline;
import turntable.net.FairQueue;
import turntable.net.Priority;
import turntable.net.Share;

/**
 * The memory that clients' work may hold on a node. Work that can spill may fill half of it, new
 * heavy statements are let in up to three quarters, and what cannot spill may fill seven eighths.
 * So short statements always find room. A high priority is let in an eighth further, and a low one
 * an eighth less far. Safe for several threads.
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

  /** Waiters that hold nothing yet. Its own monitor guards it. */
  private final FairQueue<Thread> newcomers = new FairQueue<>();

  /** Whether the first of them is waiting for memory, and not for a processor. */
  private volatile boolean firstLacksMemory;

  private final RecentStarts starts;

  /** By {@link WorkMemory#client}, every charge that has grown under it and is not empty. */
  private final Map<Object, Set<Charge>> charges = new ConcurrentHashMap<>();

  /** How long to wait. {@code check} throws if the work was cancelled. */
  record Patience(Deadline deadline, Runnable check, Share share) {
    Priority priority() {
      return share.priority();
    }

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

  long turnLimit(Priority priority) {
    return capacity - capacity / 4 + headroom(priority);
  }

  private long headroom(Priority priority) {
    return switch (priority) {
      case HIGH -> capacity / 8;
      case NORMAL -> 0;
      case LOW -> -capacity / 8;
    };
  }

  /** Whether a newcomer of this priority has to stand behind others. */
  boolean hasWaitersBefore(Priority priority) {
    synchronized (newcomers) {
      return newcomers.hasAtOrAbove(priority) || yieldsToHolders(priority);
    }
  }

  private boolean yieldsToHolders(Priority priority) {
    return priority != Priority.HIGH && heldByWaiters.get() > 0;
  }

  private @Nullable Thread firstNewcomer() {
    synchronized (newcomers) {
      return newcomers.peek();
    }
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
   * Waits for its turn among the newcomers and, unless its priority is high, behind all work that
   * holds memory and wants more. A {@code query} also waits for room among the {@link
   * RecentStarts}.
   */
  boolean awaitFirst(long bytes, long limit, boolean query, Patience patience) {
    Thread self = Thread.currentThread();
    synchronized (newcomers) {
      newcomers.add(patience.share(), self);
    }
    boolean first = false;
    try {
      while (true) {
        first = self.equals(firstNewcomer());
        if (first) {
          boolean due = !query || starts.hasRoom(patience.priority());
          if (due && !yieldsToHolders(patience.priority()) && take(bytes, limit)) {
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
      synchronized (newcomers) {
        newcomers.remove(patience.share(), self);
      }
      LockSupport.unpark(firstNewcomer());
    }
  }

  /**
   * As {@link #awaitFirst}, for work that waits with a small charge's worth of memory in hand. That
   * is not in the account, where it could keep out the very turns that would free it. So only so
   * many may wait.
   */
  boolean awaitHalted(long bytes, long limit, boolean query, Patience patience) {
    try {
      return halted.incrementAndGet() * smallBytes() <= capacity / 4 + headroom(patience.priority())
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
