package turntable.engine.run;

import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;
import turntable.catalog.api.CommitId;
import turntable.engineapi.EngineProtocol;
import turntable.engineapi.Reply;
import turntable.engineapi.Request;
import turntable.engineapi.Retrace;
import turntable.engineapi.Terms;
import turntable.engineapi.UsedSequences;
import turntable.net.Address;
import turntable.net.Deadline;
import turntable.net.EagerThreads;
import turntable.net.TimeLimits;
import turntable.sql.SqlException;
import turntable.sql.SqlState;
import turntable.sql.memory.MemoryAccount;
import turntable.sql.memory.WorkMemory;
import turntable.sql.memory.WorkMemory.Standing;
import turntable.sql.type.ChanceLog;
import turntable.sql.type.DrawLog;

/** A request from its arrival until its last row has been fetched. */
public final class Job {

  /** How long work keeps a processor before it lets short statements run. */
  private static final long TIME_SLICE_NANOS = 500_000;

  /**
   * The first slice is mostly on a network thread, where it holds up every request. A write gets a
   * whole one, since most then end without changing threads.
   */
  private static final long FIRST_SLICE_NANOS = 200_000;

  private static final long LONG_WORK_NANOS = 10_000_000;

  private static final long STALL_NANOS = TimeLimits.SOUND_STORAGE.toNanos();

  /** Work checks for a cancel more often, so a longer slice may have been a wait. */
  private static final long SURELY_COMPUTING_NANOS = 20_000_000;

  /** Work that has had this much is long by nature, and its turns among others are no wait. */
  private static final long SHARING_NANOS = 100_000_000;

  /** Enough for the proxy to take the request for long work, and too little for it to be sure. */
  private static final long UNTIMED_NANOS = 400_000_000;

  /** An early read may prove useless, and a longer one gains next to nothing by its head start. */
  private static final long MAX_EARLY_NANOS = 3_000_000;

  private final long id;

  /** Null unless it is a verified write. */
  private volatile @Nullable Recomputations recomputations;

  private final long owner;
  private final Address caller;
  private final Terms terms;
  private final long arrived = System.nanoTime();
  private final long patienceNanos;
  private final Queueing queueing = new Queueing();
  private final AtomicReference<@Nullable DataRows> rest = new AtomicReference<>();
  private final WorkMemory memory =
      new WorkMemory(MemoryAccount.ofHeap(), this::throwIfCancelled, this::awaitMemory);
  private final UsedSequences sequences = new UsedSequences();
  private final SpareValues spare = new SpareValues();
  private final DrawLog draws = new DrawLog();
  private final ChanceLog chances = new ChanceLog();
  private final boolean reads;
  private final boolean early;
  private final boolean reclaims;
  private final AtomicLong worked = new AtomicLong();

  /**
   * The last value of each sequence since the last reply. Guarded by this; null if there is none.
   */
  private volatile @Nullable Map<Long, Reply.LastValue> drawn;

  /** Its slices that were surely work, its turns among other long work, and its sleep. */
  private final AtomicLong computed = new AtomicLong();

  private volatile LongSupplier workOfThread = () -> 0;
  private volatile LongSupplier unserved = () -> Long.MAX_VALUE;
  private volatile boolean owesTrail;
  private volatile boolean partlyUntimed;
  private volatile boolean overdue;
  private volatile boolean cancelled;
  private volatile boolean abandoned;
  private volatile boolean idle;
  private volatile boolean queuedForMemory;
  private final AtomicLong slept = new AtomicLong();

  // Guarded by this.
  private long commitPosition;
  private long renewedAt = arrived;
  private boolean committing;
  private boolean leavesCommit;

  /** Time in a queue for a thread that counts as a wait, and that no probe has been told of. */
  private final AtomicLong starved = new AtomicLong();

  private volatile BooleanSupplier queuedForThread = () -> true;
  private volatile @Nullable Thread thread;
  private volatile long sliceStart = arrived;

  public Job(Request request) {
    this.id = request.id();
    this.owner = request.owner();
    this.caller = request.caller();
    this.terms = request.terms();
    memory.belongTo(terms.session());
    memory.setShare(terms.share());
    this.patienceNanos = request.patienceNanos();
    this.reads = request.work() instanceof Request.Read;
    this.early = request.work() instanceof Request.Read read && read.call().isEarly();
    this.reclaims = request.work() instanceof Request.Reclaim;
    if (request.work() instanceof Request.Recall) {
      memory.setStanding(Standing.COMMITTED);
    } else if (!reads && !(request.work() instanceof Request.Write write && write.step() <= 1)) {
      memory.setStanding(Standing.UNDER_WAY);
    }
  }

  public long id() {
    return id;
  }

  public boolean onlyReads() {
    return reads;
  }

  /** Whether it takes locks again that its owner has had before. */
  public boolean reclaims() {
    return reclaims;
  }

  public long owner() {
    return owner;
  }

  public Terms terms() {
    return terms;
  }

  public WorkMemory memory() {
    return memory;
  }

  public Address caller() {
    return caller;
  }

  /**
   * Throws if a wait for a lock, which began at this reading of the nanosecond clock, has lasted
   * too long.
   */
  public void checkLockTimeout(long waitingSince) {
    terms.checkLockTimeout(waitingSince);
  }

  public boolean olderThan(Duration age) {
    return System.nanoTime() - arrived > age.toNanos();
  }

  /**
   * Stops it for a reason that is not the client's, so that a proxy which is still there sends it
   * again.
   */
  public void abandon() {
    abandoned = true;
    cancel();
  }

  public void cancel() {
    cancelled = true;
    DataRows unread = rest.getAndSet(null);
    if (unread != null) {
      Thread.startVirtualThread(() -> {
        unread.close();
        memory.finish();
      });
    }
  }

  /** Virtual threads are not pre-empted, so this is also where long work gives way. */
  public void checkCancelled() {
    throwIfCancelled();
    long now = System.nanoTime();
    long slice = now - sliceStart;
    if (slice > TIME_SLICE_NANOS) {
      if (early && worked.get() + slice > MAX_EARLY_NANOS) {
        throw AgainException.overtaken();
      }
      if (idle) {
        noteIdle(slice);
      } else if (worked.addAndGet(slice) > LONG_WORK_NANOS) {
        EagerThreads.leaveForLongWork();
      }
      EagerThreads.giveWayIfDue();
      long resumed = System.nanoTime();
      sliceStart = resumed;
      long queued = resumed - now;
      if (!idle && (queued > STALL_NANOS || worked.get() < SHARING_NANOS)) {
        starved.addAndGet(queued);
        queued = 0;
      }
      if (!idle && slice < SURELY_COMPUTING_NANOS) {
        computed.addAndGet(slice + queued);
      }
    }
  }

  private void noteIdle(long nanos) {
    slept.addAndGet(nanos);
    if (!queueing.isWaiting() && nanos < STALL_NANOS) {
      computed.addAndGet(nanos);
    }
  }

  /** As {@link #checkCancelled}, for another thread than the job's. */
  public void throwIfCancelled() {
    if (cancelled) {
      if (abandoned) {
        throw new AgainException(Reply.Why.UNAVAILABLE);
      }
      throw new SqlException(SqlState.QUERY_CANCELED, "canceling statement due to user request");
    }
  }

  /**
   * The id under which it may commit itself, or null if the proxy has not renewed that lately. An
   * id ages with the log, and only the proxy can make it younger: one that it has cancelled must
   * stay so. It is also null if the answer takes several replies, as all must arrive before the
   * commit.
   */
  public synchronized @Nullable CommitId startCommit(CommitId given) {
    committing = true;
    return leavesCommit
            || hasMoreRows()
            || System.nanoTime() - renewedAt > TimeLimits.COMMIT_ID.toNanos()
        ? null
        : new CommitId(Math.max(given.position(), commitPosition), given.unique());
  }

  /** Also takes in what the probe tells. */
  public synchronized EngineProtocol.Progress progress(EngineProtocol.Probe probe) {
    overdue = probe.overdue();
    long position = probe.position();
    if (position != 0 && !committing) {
      commitPosition = Math.max(commitPosition, position);
      renewedAt = System.nanoTime();
    }
    // Such a write may run out of time, and can then be refused with no question to the catalog.
    leavesCommit |= !committing && (cancelled || queuedForMemory || memory.isHeavy());
    EngineProtocol.Activity activity =
        queueing.isWaiting()
            ? EngineProtocol.Activity.AWAITING_LOCK
            : idle ? EngineProtocol.Activity.SLEEPING : EngineProtocol.Activity.WORKING;
    return new EngineProtocol.Progress(
        activity, stalledNanos(), computed.get(), queueing.soFar(), commitPosition, leavesCommit);
  }

  public Queueing queueing() {
    return queueing;
  }

  /** An early read would only be thrown away after its wait, and then have to wait again. */
  private void awaitMemory(Consumer<Deadline> wait) {
    if (early) {
      throw AgainException.overtaken();
    }
    queuedForMemory = true;
    queueing.begin();
    try {
      // A full node is slow to pass a refusal on, so a read leaves as much time as a commit needs.
      long kept = TimeLimits.LEAST_FOR_COMMIT.toNanos();
      wait.accept(new Deadline(System.nanoTime() + patienceNanos() - kept));
    } finally {
      sliceStart = System.nanoTime();
      queueing.end();
    }
  }

  /** How much longer it may stand in queues that are moving. */
  public long patienceNanos() {
    return overdue ? -1 : patienceNanos - queueing.countedNanos();
  }

  /** Grows while it works or sleeps, and not while it waits for a lock or a processor. */
  public long busyNanos() {
    return worked.get() + slept.get() + System.nanoTime() - sliceStart;
  }

  /**
   * Work, and any wait for a lock or a client, checks for a cancel all the time. A thread that is
   * parked and does not is waiting on another node, and one that is queued waits for this one. One
   * whose requests to storage keep being answered is getting on.
   */
  private long stalledNanos() {
    if (memory.isStuck()) {
      return EngineProtocol.Progress.FOR_GOOD;
    }
    Thread running = thread;
    long quiet = Math.min(System.nanoTime() - sliceStart, unserved.getAsLong());
    boolean computes =
        running != null
            && running.getState() == Thread.State.RUNNABLE
            && !queuedForThread.getAsBoolean();
    long stalled = Math.max(starved.getAndSet(0), computes ? 0 : quiet);
    return idle || queueing.isWaiting() || stalled < STALL_NANOS ? 0 : stalled;
  }

  public void runsOnThisThread() {
    thread = Thread.currentThread();
    queuedForThread = EagerThreads.queueWatch();
    workOfThread = EagerThreads.workWatch();
    unserved = EagerThreads.unservedWatch();
    sliceStart = System.nanoTime() - (reads ? TIME_SLICE_NANOS - FIRST_SLICE_NANOS : 0);
  }

  /** For work that another thread takes up, after a wait that was no work. */
  public void startSlice() {
    sliceStart = System.nanoTime();
  }

  /** Marks the time that it spends waiting for a lock or sleeping. */
  public void setIdle(boolean idle) {
    if (!queueing.isWaiting()) {
      noteIdle(System.nanoTime() - sliceStart);
    }
    this.idle = idle;
    if (idle) {
      memory.rest();
    }
    sliceStart = System.nanoTime();
  }

  /** Takes the next chunk of {@code rows}, and keeps what is left for {@link #fetch}. */
  public Reply.Rows answer(DataRows rows) {
    boolean kept = false;
    try {
      Reply.Rows chunk = rows.next();
      if (chunk.more()) {
        if (reads) {
          memory.becomeHeavy();
          memory.restBetweenFetches();
        } else {
          memory.rest();
        }
        rest.set(rows);
        kept = true;
        if (cancelled) {
          cancel();
        }
      }
      return chunk;
    } finally {
      if (!kept) {
        rows.close();
      }
    }
  }

  public Reply.Rows fetch() {
    DataRows rows = rest.getAndSet(null);
    if (rows == null) {
      throw AgainException.overtaken();
    }
    if (!reads) {
      memory.setStanding(Standing.COMMITTED);
    }
    return memory.computing(() -> answer(rows));
  }

  public UsedSequences sequences() {
    return sequences;
  }

  public SpareValues spare() {
    return spare;
  }

  public DrawLog draws() {
    return draws;
  }

  public ChanceLog chances() {
    return chances;
  }

  /** See {@link Retrace.Later}. */
  void oweTrail() {
    owesTrail = true;
  }

  /** The last value of each sequence since the last reply. */
  public synchronized List<Reply.LastValue> lastValues() {
    return drawn == null ? List.of() : List.copyOf(drawn.values());
  }

  synchronized void noteDraw(long sequenceId, long value, long turn) {
    Map<Long, Reply.LastValue> values = drawn == null ? new LinkedHashMap<>() : drawn;
    values.remove(sequenceId);
    values.put(sequenceId, sequences.lastValue(sequenceId, value, turn));
    drawn = values;
  }

  public @Nullable Recomputations recomputations() {
    return recomputations;
  }

  void listRecomputationsIn(Recomputations list) {
    recomputations = list;
  }

  public Reply withRecomputations(Reply reply) {
    Recomputations list = recomputations;
    if (list == null) {
      return reply;
    }
    recomputations = null;
    return list.addTo(reply);
  }

  /** The reply, with what the session must know for currval. */
  public Reply withDraws(Reply reply) {
    if (drawn == null && !owesTrail && !(reply instanceof Reply.Failed)) {
      return reply;
    }
    synchronized (this) {
      boolean goesOn = reply instanceof Reply.Again || reply instanceof Reply.Drafted;
      List<DrawLog.Run> unused = goesOn ? List.of() : draws.removeAhead();
      unused.forEach(this::noteUnused);
      Reply.LastValue latest = drawn == null ? null : drawn.get(draws.latest());
      if (latest != null && reply instanceof Reply.Failed) {
        noteDraw(latest.sequenceId(), latest.value(), latest.turn());
      }
      List<Reply.LastValue> values = lastValues();
      drawn = null;
      Retrace.Trail trail = trailFor(reply);
      return values.isEmpty() && unused.isEmpty() && trail == null
          ? reply
          : new Reply.Drew(values, reply, spare.forReply(goesOn), unused, trail);
    }
  }

  private Retrace.@Nullable Trail trailFor(Reply reply) {
    if (reply instanceof Reply.Drafted) {
      return new Retrace.Trail(List.of(), chances.entries());
    }
    boolean ends =
        reply instanceof Reply.Written
            || reply instanceof Reply.Failed
            || (reply instanceof Reply.Rows rows && !rows.more());
    if (!owesTrail || !ends) {
      return null;
    }
    owesTrail = false;
    List<DrawLog.Run> runs = draws.runs();
    return runs == null ? null : new Retrace.Trail(runs, chances.entries());
  }

  private void noteUnused(DrawLog.Run run) {
    long id = run.sequenceId();
    Long last = draws.last(id);
    Map<Long, Reply.LastValue> values = drawn == null ? new LinkedHashMap<>() : drawn;
    values.compute(id, (_, _) -> last == null ? null : sequences.lastValue(id, last, 0));
    drawn = values;
  }

  /** For work on other threads than its own. All of its time in no queue then counts as work. */
  public void noteUntimedWork() {
    partlyUntimed = true;
  }

  /** The reply, with what the proxy must know for the statement's deadline. */
  public Reply withTimes(Reply reply) {
    long work = Math.max(computed.get(), workOfThread.getAsLong());
    if (partlyUntimed || memory.isHeavy()) {
      long unqueued = System.nanoTime() - arrived - queueing.soFar().nanos();
      work = Math.max(work, Math.min(unqueued, UNTIMED_NANOS));
    }
    return queueing.tell(reply, work);
  }

  /** For when its last row has been taken. */
  public void finish() {
    if (memory.isHeavy()) {
      noteUntimedWork();
    }
    memory.finish();
  }

  public boolean hasMoreRows() {
    return rest.get() != null;
  }
}
