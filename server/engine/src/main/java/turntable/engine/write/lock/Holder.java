package turntable.engine.write.lock;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import turntable.engine.write.rows.RowKey;
import turntable.engineapi.LockMode;
import turntable.engineapi.StagedPart;
import turntable.net.Address;
import turntable.sql.memory.Charge;
import turntable.sql.memory.MemoryAccount;

/** One transaction's locks in one table. The guard of the table's {@link Locks} covers it. */
public final class Holder {
  /** The id of a part that holds the table for a write under way, and that no proxy stages. */
  public static final long UNSTAGED = 0;

  /** A step's use of a hold. Each step has its own, so steps can be freed in any order. */
  record Use(int step, Lock.Hold hold) {}

  /** How much larger a key is with its lock than as a grant lists it. */
  private static final int LOCK_GROWTH = 9;

  final long transaction;

  /** Its proxy. That of a session's advisory locks changes when the session moves. */
  volatile Address caller;

  /** In the order of their steps. */
  final List<Use> uses = new ArrayList<>(2);

  /** The parts of the steps that have ended well. Only their locks pass to the next writer. */
  final List<StagedPart> kept = new ArrayList<>(0);

  final List<CompletableFuture<Void>> waits = new ArrayList<>(0);

  final Charge memory = MemoryAccount.ofHeap().open("the rows that the transaction has locked");
  volatile boolean holdsKeys;
  volatile boolean leaving;
  volatile boolean borrowed;

  volatile boolean keepsWritersOff;
  boolean ended;

  /** That of its latest wait. */
  int session;

  /** The sessions of the pieces that it waits for, in their order. */
  volatile Collection<Integer> waitsFor = List.of();

  /** When those pieces first met the lock that it waits for. */
  private volatile OptionalLong waitingSince = OptionalLong.empty();

  /** If it only keeps a row for a request that is to come back, since when that has waited. */
  OptionalLong reservedSince = OptionalLong.empty();

  /** The transactions whose locks do not keep it off. */
  volatile Collection<Long> lenders = List.of();

  /** Whether it is a batch whose commits this node sends, and so after all that it has sent. */
  volatile boolean commitsFromHere;

  /** Whether its glances only keep others from committing before those that it has sent. */
  volatile boolean onlyOrdersCommits;

  /** Whether it has been told that its turn is near, since it last joined a queue. */
  boolean inGroup;

  /** Null unless it is brief. */
  private volatile @Nullable Runnable whenNear;

  private long keptBytes;

  /** When it came, or last stopped waiting for a lock here. */
  private volatile long activeSince = System.nanoTime();

  private volatile boolean stalled;

  // Changed under this holder's own monitor.
  private volatile @Nullable Runnable onDemand;
  private volatile boolean forfeited;

  public Holder(long transaction, Address caller) {
    this.transaction = transaction;
    this.caller = caller;
  }

  /**
   * The owner of a batch's locks at its second writer. Either writer's locks can pass to the
   * other's node, where the end of one must not free those of the other.
   */
  public static long guestOf(long batch) {
    return -batch;
  }

  /** Who an owner is in a cycle of waits, where a batch is one on both its writers. */
  public static long partyOf(long owner) {
    return Math.abs(owner);
  }

  /** Its client may already know that it is over, so even NOWAIT waits for its locks. */
  public void leave() {
    leaving = true;
  }

  /**
   * Its pieces may yet be put off, so its locks fail no NOWAIT, skip no row and time nobody out.
   */
  public void borrow() {
    borrowed = true;
    leave();
  }

  /**
   * It will pass its next row on without waiting for a client. {@code whenNear} is run once only
   * others like it are ahead, and must not block.
   */
  public void beBrief(Runnable whenNear) {
    this.whenNear = whenNear;
  }

  boolean isBrief() {
    return whenNear != null;
  }

  void joinGroup() {
    if (!inGroup) {
      inGroup = true;
      requireNonNull(whenNear).run();
    }
  }

  public void setCommitsFromHere(boolean commitsFromHere) {
    this.commitsFromHere = commitsFromHere;
  }

  /** For a batch that has sent its commits. The later batches of this node may pass its glances. */
  public void onlyOrderCommits() {
    onlyOrdersCommits = true;
  }

  /** For a batch of pieces, which may use what is locked for its lane. */
  public void borrowFrom(Collection<Long> transactions) {
    lenders = transactions;
  }

  /**
   * Its proxy is silent. {@code free} is run once another's client wants a lock, and must not
   * block.
   */
  synchronized void lapse(Runnable free) {
    if (!leaving) {
      onDemand = free;
    }
  }

  boolean hasLapsed() {
    return onDemand != null || forfeited;
  }

  /** Its proxy has been heard from. False if that is too late. */
  public boolean revive() {
    if (onDemand != null) {
      synchronized (this) {
        onDemand = null;
      }
    }
    return !forfeited;
  }

  /** For one that is in the way of that proxy's client: whether its locks will be free soon. */
  boolean makesWayFor(Address proxy) {
    if (onDemand != null && !proxy.equals(caller)) {
      forfeit();
    }
    return leaving;
  }

  synchronized void forfeit() {
    Runnable free = onDemand;
    if (free != null) {
      forfeited = true;
      leaving = true;
      onDemand = null;
      free.run();
    }
  }

  /**
   * The time until a stall is forgotten, or a flip would pass the holder on as keeping its locks.
   */
  public void setStalled(boolean stalled) {
    this.stalled = stalled;
    if (stalled) {
      noteKeptFor(0);
    }
  }

  @SuppressWarnings("ReferenceEquality")
  void stopWaiting(CompletableFuture<Void> event) {
    waits.removeIf(each -> each == event);
  }

  boolean isStalled() {
    return stalled;
  }

  /** For how long it has had its locks. */
  long keptNanos() {
    return System.nanoTime() - activeSince;
  }

  public void noteKeptFor(long nanos) {
    activeSince = System.nanoTime() - nanos;
  }

  public void waitFor(Collection<Integer> sessions, long since) {
    waitsFor = sessions;
    waitingSince = OptionalLong.of(since);
  }

  long waitingSince(long otherwise) {
    return waitingSince.orElse(otherwise);
  }

  public boolean isLeaving() {
    return leaving;
  }

  public boolean mayRedefine() {
    return keepsWritersOff;
  }

  void add(int step, Lock.Hold hold) {
    int index = uses.size();
    while (index > 0 && uses.get(index - 1).step() > step) {
      index--;
    }
    uses.add(index, new Use(step, hold));
    if (hold.lock.key != null) {
      holdsKeys = true;
    } else if (hold.mode.blocks(LockMode.ROW_EXCLUSIVE)) {
      keepsWritersOff = true;
    }
  }

  /** It never fails, as locks must pass on at a flip even if the account is full. */
  void keep(StagedPart part) {
    kept.add(part.locksOnly());
    keptBytes += bytesOf(part);
    memory.tryAdd(Math.max(0, keptBytes - memory.bytes()));
  }

  /** Throws if there is no memory for these keys beside those that it keeps. */
  public void requireRoomFor(byte[] keys) {
    memory.add(Math.max(0, keptBytes + (long) LOCK_GROWTH * keys.length - memory.bytes()));
  }

  /** What it has locked for a statement that has not ended. */
  Stream<Lock.Hold> unkept() {
    Set<Integer> ended =
        kept.stream()
            .filter(part -> part.id() != UNSTAGED)
            .map(part -> requireNonNull(part.grant()).step())
            .collect(Collectors.toSet());
    return uses.stream().filter(use -> !ended.contains(use.step())).map(Use::hold);
  }

  void forgetKept(int first, int last) {
    kept.removeIf(part -> {
      int step = requireNonNull(part.grant()).step();
      boolean forgotten = step >= first && step <= last;
      keptBytes -= forgotten ? bytesOf(part) : 0;
      return forgotten;
    });
    memory.remove(Math.max(0, memory.bytes() - keptBytes));
  }

  private static long bytesOf(StagedPart part) {
    return (long) LOCK_GROWTH * requireNonNull(part.grant()).keys().length;
  }

  /** Takes out a step's latest use of a key. Null if it has none, as after the holder has ended. */
  @Nullable Use removeLast(int step, RowKey key) {
    for (int i = uses.size() - 1; i >= 0; i--) {
      if (uses.get(i).step() == step && key.equals(uses.get(i).hold().lock.key)) {
        return uses.remove(i);
      }
    }
    return null;
  }

  /** Takes out the uses of steps {@code first} to {@code last}. */
  List<Use> remove(int first, int last) {
    int end = uses.size();
    while (end > 0 && uses.get(end - 1).step() > last) {
      end--;
    }
    int start = end;
    while (start > 0 && uses.get(start - 1).step() >= first) {
      start--;
    }
    List<Use> removed = List.copyOf(uses.subList(start, end));
    uses.subList(start, end).clear();
    return removed;
  }

  public void moveTo(Address proxy) {
    caller = proxy;
  }
}
