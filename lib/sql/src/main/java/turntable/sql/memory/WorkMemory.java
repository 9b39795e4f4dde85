package turntable.sql.memory;

import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import turntable.net.Deadline;
import turntable.net.EagerThreads;
import turntable.net.Share;
import turntable.net.TimeLimits;
import turntable.sql.memory.MemoryAccount.Patience;

/**
 * The memory of one statement on one node: its operators' state and its large values. A light
 * statement never touches the account. One that outgrows that, or reads many rows, is heavy: it
 * waits for a turn, which comes with enough memory for most. Safe for several threads.
 */
public final class WorkMemory {
  /** Smaller values are not worth counting. */
  public static final int LARGE_BYTES = 64 << 10;

  private static final ScopedValue<WorkMemory> CURRENT = ScopedValue.newInstance();
  private static final String PURPOSE = "this statement";

  /** Two copies of the largest ordinary page, what is read ahead, and some small layers. */
  private static final long LIGHT_PAGES_BYTES = 6 << 20;

  /** The batches in flight, as a part of a turn. An open cursor keeps this much. */
  private static final int TURNS_PER_WORKING_SET = 16;

  /**
   * Parsing or sorting this much has no pause in it, so short statements must not wait behind it.
   */
  private static final long LONG_STEP_BYTES = 2 << 20;

  /** A value is also encoded, into a buffer that doubles, and that is copied to be sent. */
  private static final int COPIES_OF_A_VALUE = 5;

  private final MemoryAccount account;
  private final Charge charge;
  private final Runnable checkCancelled;
  private volatile Runnable pause;
  private final Allowance allowance;
  private final boolean confined;

  private volatile int session;
  private volatile Share share = Share.OF_NODE;
  private volatile boolean stuck;

  // Guarded by this.
  private long state;
  private long values;
  private long scratch;
  private long pages;

  /** The part of the scratch that may still be in use between two batches of a result. */
  private long lastingScratch;

  /** The most that a step of the innermost routine's statements has asked for. */
  private long levelScratch;

  /** The sum of the same for the routines around it, whose steps may be under way. */
  private long outerScratch;

  private @Nullable Map<Maker, Made> valuesByMaker;
  private @Nullable Map<Object, Long> pagesByReader;

  /** The part of the pages that was had without a turn. */
  private @Nullable Charge lightPages;

  private @Nullable Habit habit;
  private RecentStarts.@Nullable Start recent;
  private boolean hadTurn;
  private volatile boolean resting;
  private boolean apart;
  private Standing standing = Standing.NEW;
  private volatile boolean heavy;
  private volatile long raises;

  /** How much would be lost by refusing the work. */
  public enum Standing {
    NEW,
    /** It continues a transaction or a long write, so it goes before new work. */
    UNDER_WAY,
    /** It only tells the client of a commit, so it is counted but never refused. */
    COMMITTED
  }

  /** One expression on one helper thread, or on the statement's own. It has one batch at a time. */
  private record Maker(Object expression, @Nullable Thread helper) {
    @Override
    @SuppressWarnings("ReferenceEquality") // Equal expressions each have their own values.
    public boolean equals(@Nullable Object other) {
      return other instanceof Maker that && expression == that.expression && helper == that.helper;
    }

    @Override
    public int hashCode() {
      return System.identityHashCode(expression);
    }
  }

  /** {@code raise} numbers the last time that the bytes grew. */
  private record Made(long bytes, long raise) {}

  /** The time that a statement has for all its waits. */
  public interface Allowance {
    /** Runs a wait that must end by the deadline that it is given, and counts its time. */
    void spend(Consumer<Deadline> wait);
  }

  /** For work that no client waits for. */
  public WorkMemory(MemoryAccount account, Runnable checkCancelled) {
    this(account, checkCancelled, wait -> wait.accept(Deadline.after(TimeLimits.MEMORY)));
  }

  /** {@code checkCancelled} is called during a wait, and throws to end it. */
  public WorkMemory(MemoryAccount account, Runnable checkCancelled, Allowance allowance) {
    this(account, checkCancelled, allowance, false);
  }

  private WorkMemory(
      MemoryAccount account, Runnable checkCancelled, Allowance allowance, boolean confined) {
    this.allowance = allowance;
    this.confined = confined;
    this.account = account;
    this.charge = account.open(PURPOSE);
    this.checkCancelled = checkCancelled;
    this.pause = checkCancelled;
  }

  /** Has {@link Effort#pause} do this, on any thread, in place of only checking for a cancel. */
  public void pauseBy(Runnable action) {
    pause = action;
  }

  /** Makes it one of a session's several. What those keep would be in the way of a retry too. */
  public void belongTo(int sessionId) {
    session = sessionId;
  }

  /** Decides its place in the queue for a turn. */
  public void setShare(Share share) {
    this.share = share;
  }

  static Share currentShare() {
    WorkMemory memory = current();
    return memory == null ? Share.OF_NODE : memory.share;
  }

  Object client() {
    return session == 0 ? this : Integer.valueOf(session);
  }

  /** For when one of the statement's threads hangs on the disk that it spills to. */
  public void noteStuck() {
    stuck = true;
  }

  public boolean isStuck() {
    return stuck;
  }

  boolean isResting() {
    return resting;
  }

  void checkCancelled() {
    checkCancelled.run();
  }

  void pause() {
    pause.run();
  }

  /** For a check that should be tiny. It never waits for other work, and fails past this much. */
  public static WorkMemory confinedTo(long bytes) {
    return new WorkMemory(
        new MemoryAccount(bytes),
        () -> {},
        wait -> wait.accept(Deadline.after(Duration.ZERO)),
        true);
  }

  /** The memory of the statement that this thread works for. */
  public static @Nullable WorkMemory current() {
    return CURRENT.isBound() ? CURRENT.get() : null;
  }

  /** Whether a query that would draw on that account may use this instead. */
  public boolean standsFor(MemoryAccount other) {
    return confined || account.equals(other);
  }

  /** Makes this the current one, for the work. */
  public <T> T computing(Supplier<T> work) {
    boolean outermost = !CURRENT.isBound();
    try {
      return ScopedValue.where(CURRENT, this).call(work::get);
    } catch (Effort.Stopped stopped) {
      throw outermost ? stopped.reason() : stopped;
    }
  }

  public void during(Runnable work) {
    boolean _ =
        computing(() -> {
          work.run();
          return true;
        });
  }

  /** Call it before making a text or binary value of this length. It may wait, or throw. */
  public static void expectValue(long length) {
    expectCopies(length * COPIES_OF_A_VALUE);
  }

  /** As {@link #expect}, for copies that are garbage by the time that a client has their rows. */
  public static void expectCopies(long bytes) {
    expectStep(bytes, false);
  }

  /**
   * Call it before one step takes this much for a while. The statement holds the most that any step
   * has asked for, until it ends.
   */
  public static void expect(long bytes) {
    expectStep(bytes, true);
  }

  private static void expectStep(long bytes, boolean lasting) {
    if (bytes < LARGE_BYTES) {
      return;
    }
    WorkMemory memory = current();
    if (memory != null) {
      memory.raiseScratch(bytes, lasting);
    } else {
      MemoryAccount.ofHeap().open(PURPOSE).requireThatItCouldFit(bytes);
    }
  }

  /** As {@link #expect}, for a sum that already covers the routines around this one. */
  public static void expectOverAllLevels(long bytes) {
    WorkMemory memory = bytes < LARGE_BYTES ? null : current();
    if (memory == null) {
      expect(bytes);
      return;
    }
    synchronized (memory) {
      long before = memory.levelScratch;
      memory.raiseScratch(bytes, true);
      memory.levelScratch = before;
    }
  }

  /** Runs a routine. What its steps take comes on top of what those of its caller do. */
  public static <T extends @Nullable Object> T nested(Supplier<T> routine) {
    WorkMemory memory = current();
    if (memory == null) {
      return routine.get();
    }
    long callers;
    synchronized (memory) {
      callers = memory.levelScratch;
      memory.outerScratch += callers;
      memory.levelScratch = 0;
    }
    try {
      return routine.get();
    } finally {
      synchronized (memory) {
        memory.outerScratch -= callers;
        memory.levelScratch = callers;
      }
    }
  }

  /** The most that any step of this thread's statement has asked for so far. */
  public static long largestStep() {
    WorkMemory memory = current();
    if (memory == null) {
      return 0;
    }
    synchronized (memory) {
      return memory.scratch;
    }
  }

  /** Says how much the values of an expression's present batch take. */
  public static void madeValues(Object expression, long bytes) {
    WorkMemory memory = current();
    if (memory != null) {
      memory.raiseValues(new Maker(expression, helper()), bytes);
    }
  }

  private static @Nullable Thread helper() {
    return Thread.currentThread().isVirtual() ? null : Thread.currentThread();
  }

  /** For {@link #forgetValuesSince}. */
  public static long mark() {
    WorkMemory memory = current();
    return memory == null ? 0 : memory.raises;
  }

  /** Says that the values which this thread has made since the mark are garbage. */
  public static void forgetValuesSince(long mark) {
    WorkMemory memory = current();
    if (memory != null && memory.raises != mark) {
      memory.forgetValues(helper(), mark);
    }
  }

  private synchronized void forgetValues(@Nullable Thread helper, long mark) {
    if (valuesByMaker != null) {
      for (var each = valuesByMaker.entrySet().iterator(); each.hasNext(); ) {
        Map.Entry<Maker, Made> made = each.next();
        if (Objects.equals(made.getKey().helper, helper) && made.getValue().raise > mark) {
          values -= made.getValue().bytes;
          each.remove();
        }
      }
      trim();
    }
  }

  /** Counts this much, if it is anything, until this thread's statement ends. */
  public static void keptValue(long bytes) {
    WorkMemory memory = current();
    if (memory != null && bytes > 0) {
      synchronized (memory) {
        memory.require(bytes);
        memory.values += bytes;
      }
    }
  }

  public synchronized void setStanding(Standing standing) {
    this.standing = standing;
  }

  /** Before a query starts. If it is usually heavy it waits now, while it holds nothing. */
  public synchronized void start(Habit ofQuery) {
    habit = ofQuery;
    if (ofQuery.isHeavy()) {
      takeTurn(false);
    }
  }

  /** Before work that is known to be heavy, and holds nothing yet. */
  public synchronized void startHeavy() {
    takeTurn(false);
  }

  /** For work that has turned out to be long. */
  public void becomeHeavy() {
    if (!heavy) {
      synchronized (this) {
        if (habit != null && !heavy) {
          habit.noteHeavy();
        }
        heavy = true;
        takeTurn(true);
      }
    }
  }

  public boolean isHeavy() {
    return heavy;
  }

  /** Adds to the operators' state. On false, the operator should spill. */
  public synchronized boolean holdOrSpill(long bytes) {
    long missing = missingFor(bytes);
    boolean held = missing <= 0 || charge.addOrSpill(missing);
    state += held ? bytes : 0;
    return held;
  }

  /**
   * Adds state without which an operator could not even spill. It waits or throws only if the
   * account is full and the statement has more than a turn's worth, as one with hundreds of
   * operators may.
   */
  public synchronized void holdAnyway(long bytes) {
    long missing = missingFor(bytes);
    if (missing > 0
        && state > MemoryAccount.TURN_BYTES
        && account.used() + missing > account.capacity()) {
      require(bytes);
    } else if (missing > 0) {
      charge.overdraw(missing);
    }
    state += bytes;
  }

  /** Adds state that cannot spill. It may wait, or throw. */
  public synchronized void hold(long bytes) {
    require(bytes);
    state += bytes;
  }

  /**
   * Says how much one reader of stored rows is about to hold, until it says otherwise or the
   * statement ends. It may wait, or throw.
   */
  public synchronized void holdPages(Object reader, long bytes) {
    if (pagesByReader == null) {
      pagesByReader = new HashMap<>();
    }
    long more = bytes - pagesByReader.getOrDefault(reader, 0L);
    if (more > 0 && !holdLightly(more)) {
      require(more);
    }
    pages += more;
    pagesByReader.compute(reader, (_, _) -> bytes == 0 ? null : bytes);
    if (more < 0) {
      freeLightPagesAbove(pages);
      trim();
    }
  }

  /** Ordinary pages count, but make no short read wait for a turn while the account has room. */
  private boolean holdLightly(long more) {
    if (heavy || pages + more > LIGHT_PAGES_BYTES) {
      return false;
    }
    lightPages = lightPages != null ? lightPages : account.open(PURPOSE);
    return lightPages.addIfRoom(more);
  }

  private long lightPageBytes() {
    return lightPages == null ? 0 : lightPages.bytes();
  }

  private void freeLightPagesAbove(long bytes) {
    if (lightPages != null && lightPages.bytes() > bytes) {
      lightPages.remove(lightPages.bytes() - bytes);
    }
  }

  public synchronized void release(long bytes) {
    state -= bytes;
    trim();
  }

  /** Gives back what is not in use, for as long as the statement waits for a client or a lock. */
  public synchronized void rest() {
    if (recent != null) {
      account.starts().remove(recent);
      recent = null;
    }
    resting = true;
    trim();
  }

  /** As {@link #rest}, for a query whose client may never ask for more rows. */
  public synchronized void restBetweenFetches() {
    scratch = lastingScratch;
    rest();
  }

  /** The statement has ended. The state of a cursor that it left open stays counted. */
  public synchronized void finish() {
    values = 0;
    scratch = 0;
    lastingScratch = 0;
    levelScratch = 0;
    valuesByMaker = null;
    pages = 0;
    freeLightPagesAbove(0);
    pagesByReader = null;
    habit = null;
    hadTurn = false;
    heavy = false;
    apart = false;
    rest();
  }

  private synchronized void raiseScratch(long step, boolean lasting) {
    long bytes = outerScratch + step;
    if (bytes > scratch) {
      require(bytes - scratch);
      scratch = bytes;
    }
    if (lasting) {
      lastingScratch = Math.max(lastingScratch, bytes);
      levelScratch = Math.max(levelScratch, step);
    }
  }

  private synchronized void raiseValues(Maker maker, long bytes) {
    if (valuesByMaker == null) {
      valuesByMaker = new HashMap<>();
    }
    Made before = valuesByMaker.get(maker);
    long more = bytes - (before == null ? 0 : before.bytes);
    if (more > 0) {
      require(more);
      values += more;
      long raise = raises + 1;
      raises = raise;
      valuesByMaker.put(maker, new Made(bytes, raise));
    }
  }

  private void require(long more) {
    if (standing == Standing.COMMITTED) {
      charge.overdraw(Math.max(0, missingFor(more)));
      return;
    }
    charge.requireThatItCouldFit(inUse() + more);
    long missing = missingFor(more);
    if (missing > 0 && !charge.tryAdd(missing)) {
      rest();
      await(patience -> charge.addMore(missingFor(more), patience));
    }
  }

  /**
   * What the charge lacks for this much more, once the statement has had any turn that it needs.
   */
  private long missingFor(long more) {
    if (inUse() + more <= account.smallBytes()) {
      return 0;
    }
    becomeHeavy();
    if (!apart && inUse() + more > LONG_STEP_BYTES) {
      apart = true;
      EagerThreads.leaveForLongWork();
      EagerThreads.giveWay();
    }
    return inUse() + more - charge.bytes();
  }

  private long inUse() {
    return state
        + values
        + scratch
        + pages
        - lightPageBytes()
        + (hadTurn ? turnBytes() / TURNS_PER_WORKING_SET : 0);
  }

  private void takeTurn(boolean halted) {
    if (!hadTurn) {
      boolean query = habit != null;
      if (standing == Standing.COMMITTED) {
        charge.overdraw(turnBytes());
      } else if (!charge.tryTurn(turnBytes(), query, share.priority())) {
        await(patience -> {
          if (standing == Standing.NEW) {
            charge.awaitTurn(turnBytes(), halted, query, patience);
          } else {
            charge.addTurnFirst(turnBytes(), patience);
          }
        });
      }
      recent = query ? account.starts().add(share.priority()) : null;
      hadTurn = true;
      resting = false;
    }
  }

  private void trim() {
    long spare = charge.bytes() - Math.max(inUse(), resting ? 0 : turnBytes());
    if (spare > 0) {
      charge.remove(spare);
    }
  }

  private long turnBytes() {
    return account.turnBytes();
  }

  private void await(Consumer<Patience> wait) {
    allowance.spend(deadline ->
        wait.accept(new Patience(deadline.atMost(TimeLimits.MEMORY), checkCancelled, share)));
  }
}
