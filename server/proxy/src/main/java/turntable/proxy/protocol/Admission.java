package turntable.proxy.protocol;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import java.util.function.IntSupplier;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;
import turntable.net.EagerThreads;
import turntable.net.FairQueue;
import turntable.net.Loop;
import turntable.net.Priority;
import turntable.net.Share;
import turntable.net.TimeLimits;
import turntable.proxy.batch.Reception;
import turntable.sql.SqlException;
import turntable.sql.SqlState;

/**
 * Bounds the statements that one proxy works on at once, before anything is spent on them. The
 * others wait, parked, so a long queue costs nothing. No statement waits for one of a lower
 * priority, and the roles of one priority share the places evenly. A place lapses after a moment,
 * so whatever waits for a lock or a client, or is simply long, keeps nobody out.
 *
 * <p>Each network thread has places of its own, so a statement that has waited still runs on its
 * session's thread, and costs no more than one that has not.
 */
public final class Admission {
  /**
   * How much is let in.
   *
   * @param places for each network thread
   * @param lapse how long a statement may keep its place from those who wait
   * @param longestWait after this a statement is turned away
   */
  public record Limits(int places, Duration lapse, Duration longestWait) {
    /**
     * The places keep the engines busy. A lapse is many short statements long, and the wait leaves
     * most of a statement's ten seconds for its work.
     */
    public static final Limits DEFAULT =
        new Limits(48, Duration.ofMillis(50), TimeLimits.ADMISSION);
  }

  private enum State {
    WAITING,
    ADMITTED,
    TURNED_AWAY
  }

  private static final long TICK_NANOS = Duration.ofMillis(10).toNanos();

  /** Looking for those who have given up goes through the whole queue. */
  private static final int TICKS_PER_SEARCH = 10;

  /** Work that has yet to show that it is long must not close the gate for good. */
  private static final int MOST_RENEWALS = 10;

  /** Round trips inside one machine take less. */
  private static final long NEARBY_NANOS = 300_000;

  /** A statement makes about six round trips, and a core can start one every 50 microseconds. */
  private static final long ROUND_TRIP_NANOS_PER_PLACE = 8_000;

  private static final long LONGEST_ROUND_TRIP_NANOS = 3_000_000;

  private final LongSupplier roundTripNanos;
  private final Limits limits;
  private final Map<Loop, Lane> lanes = new ConcurrentHashMap<>();
  private final Throttle forHigh = new Throttle(System.nanoTime());
  private final Throttle forNormal = new Throttle(System.nanoTime());
  private final Lane ofOtherThreads = new Lane(() -> 1);

  public Admission(Limits limits) {
    this(limits, () -> 0);
  }

  /** {@code roundTripNanos} is that of the idle network between the nodes. */
  public Admission(Limits limits, LongSupplier roundTripNanos) {
    this.limits = limits;
    this.roundTripNanos = roundTripNanos;
  }

  /** Takes a place, or joins the queue for one. It must be awaited, and then left. */
  Ticket arrive(Share share) {
    Thread waiter = Thread.currentThread();
    return lane().arrive(share, () -> LockSupport.unpark(waiter));
  }

  /** The same without a thread to wait. Unless it is admitted at once, {@code wake} runs later. */
  Ticket arrive(Share share, Runnable wake) {
    return lane().arrive(share, wake);
  }

  private Lane lane() {
    Loop loop = Loop.current();
    if (loop == null) {
      return ofOtherThreads;
    }
    Lane known = lanes.get(loop);
    return known != null ? known : lanes.computeIfAbsent(loop, own -> new Lane(own::crowding));
  }

  public static SqlException refusal() {
    return new SqlException(SqlState.SERIALIZATION_FAILURE, "the cluster is overloaded")
        .with('H', "Nothing was changed. Send it again.");
  }

  /**
   * A statement keeps its place while it travels, so a longer way needs more places for the same
   * work.
   */
  private int places() {
    long travel =
        Math.clamp(roundTripNanos.getAsLong() - NEARBY_NANOS, 0, LONGEST_ROUND_TRIP_NANOS);
    return limits.places() + (int) (travel / ROUND_TRIP_NANOS_PER_PLACE);
  }

  private double partOf(Priority priority, long now) {
    return switch (priority) {
      case HIGH -> 1;
      case NORMAL -> forHigh.part(now);
      case LOW -> Math.min(forHigh.part(now), forNormal.part(now));
    };
  }

  /** One statement's turn. */
  public static final class Ticket implements Reception.Place {
    private final Lane lane;
    private final Share share;
    private final Runnable wake;
    private final BooleanSupplier awaitsProcessor = EagerThreads.shortWorkQueueWatch();
    private volatile State state = State.WAITING;
    private volatile BooleanSupplier givenUp = () -> false;

    /** When it arrived, and then when it was admitted. Guarded by the lane. */
    private long since = System.nanoTime();

    /** Whether it has a place that has not lapsed. Guarded by the lane. */
    private boolean counts;

    private int renewals;
    private long admittedAt;

    private Ticket(Lane lane, Share share, Runnable wake) {
      this.wake = wake;
      this.lane = lane;
      this.share = share;
    }

    @Override
    public boolean isAdmitted() {
      return state == State.ADMITTED;
    }

    /** Returns false if the wait was too long, or is given up. */
    boolean await(BooleanSupplier giveUp) {
      givenUp = giveUp;
      while (state == State.WAITING) {
        LockSupport.park();
      }
      return isAdmitted();
    }

    @Override
    public void leave() {
      wake(lane.passOn(this));
    }

    /** For a statement that is about to stand in a long queue. It must still leave. */
    void lapse() {
      wake(lane.lapse(this));
    }

    private static void wake(@Nullable Ticket next) {
      if (next != null) {
        next.wake.run();
      }
    }
  }

  /** One thread's places and queue. Its monitor guards them. */
  private final class Lane {
    /** Oldest first. One that has left stays until it is the first, so leaving needs no search. */
    private final Queue<Ticket> admitted = new ArrayDeque<>();

    /** By priority, the places that are in use. */
    private final int[] taken = new int[Priority.HIGHEST_FIRST.size()];

    private final Map<Share, Integer> takenByRole = new HashMap<>();
    private final FairQueue<Ticket> waiting = new FairQueue<>();
    private final IntSupplier crowding;
    private boolean ticking;

    Lane(IntSupplier crowding) {
      this.crowding = crowding;
    }

    Ticket arrive(Share share, Runnable wake) {
      Ticket ticket = new Ticket(this, share, wake);
      boolean startTicking = false;
      synchronized (this) {
        if (!admitAtOnce(ticket)) {
          waiting.add(share, ticket);
          startTicking = !ticking;
          ticking = true;
        }
      }
      if (startTicking) {
        Thread.startVirtualThread(this::tickWhileAnyWait);
      }
      return ticket;
    }

    private boolean admitAtOnce(Ticket ticket) {
      Priority priority = ticket.share.priority();
      if ((ticking && waiting.hasAtOrAbove(priority)) || !hasRoom(priority, ticket.since)) {
        return false;
      }
      admit(ticket, ticket.since);
      return true;
    }

    synchronized @Nullable Ticket passOn(Ticket leaving) {
      long now = System.nanoTime();
      Priority priority = leaving.share.priority();
      if (leaving.isAdmitted() && priority != Priority.LOW) {
        (priority == Priority.HIGH ? forHigh : forNormal).noteEnded(now - leaving.admittedAt, now);
      }
      return free(leaving) && ticking ? admitNext(now) : null;
    }

    /** Fewer places are how a higher priority holds this one back, so it then keeps its own. */
    synchronized @Nullable Ticket lapse(Ticket early) {
      long now = System.nanoTime();
      return partOf(early.share.priority(), now) == 1 && free(early) && ticking
          ? admitNext(now)
          : null;
    }

    private boolean free(Ticket ticket) {
      if (!ticket.counts) {
        return false;
      }
      ticket.counts = false;
      taken[rankOf(ticket.share.priority())]--;
      takenByRole.computeIfPresent(ticket.share, (_, places) -> places == 1 ? null : places - 1);
      return true;
    }

    /** A low priority's statements count against their own, and a high one's against all. */
    private boolean hasRoom(Priority priority, long now) {
      long lapse = limits.lapse().toNanos();
      for (Ticket first = admitted.peek();
          first != null && (!first.counts || now - first.since > lapse);
          first = admitted.peek()) {
        admitted.remove();
        if (first.counts
            && first.renewals++ < MOST_RENEWALS
            && first.awaitsProcessor.getAsBoolean()) {
          // Letting another in would only lengthen the queue that it stands in.
          first.since = now;
          admitted.add(first);
        } else {
          free(first);
        }
      }
      int used = 0;
      for (int rank = 0; rank <= rankOf(priority); rank++) {
        used += taken[rank];
      }
      return used < places() * crowding.getAsInt() * partOf(priority, now);
    }

    @SuppressWarnings("EnumOrdinal") // It is stored nowhere.
    private static int rankOf(Priority priority) {
      return priority.ordinal();
    }

    private @Nullable Ticket admitNext(long now) {
      Priority highest = waiting.highest();
      return highest == null || !hasRoom(highest, now)
          ? null
          : admit(waiting.take(highest, share -> takenByRole.getOrDefault(share, 0)), now);
    }

    private Ticket admit(Ticket ticket, long now) {
      ticket.since = now;
      ticket.admittedAt = now;
      ticket.counts = true;
      ticket.state = State.ADMITTED;
      admitted.add(ticket);
      taken[rankOf(ticket.share.priority())]++;
      takenByRole.merge(ticket.share, 1, Integer::sum);
      return ticket;
    }

    /** One thread keeps time for the whole queue, so that no waiter needs a timer. */
    private void tickWhileAnyWait() {
      boolean more = true;
      for (long tick = 1; more; tick++) {
        LockSupport.parkNanos(TICK_NANOS);
        List<Ticket> decided = new ArrayList<>();
        more = decide(decided, tick % TICKS_PER_SEARCH == 0);
        decided.forEach(ticket -> ticket.wake.run());
      }
    }

    /** Adds the tickets whose wait is over, and returns whether any are left. */
    private synchronized boolean decide(List<Ticket> decided, boolean search) {
      long now = System.nanoTime();
      for (Ticket next = admitNext(now); next != null; next = admitNext(now)) {
        decided.add(next);
      }
      if (waiting.has(Priority.LOW)) {
        forNormal.noteCrowd(now);
      }
      if (waiting.has(Priority.LOW) || waiting.has(Priority.NORMAL)) {
        forHigh.noteCrowd(now);
      }
      long earliest = now - limits.longestWait().toNanos();
      if (search) {
        waiting.removeIf(ticket -> {
          if (ticket.since - earliest < 0 || ticket.givenUp.getAsBoolean()) {
            ticket.state = State.TURNED_AWAY;
            decided.add(ticket);
          }
          return ticket.state == State.TURNED_AWAY;
        });
      }
      ticking = waiting.highest() != null;
      return ticking;
    }
  }
}
