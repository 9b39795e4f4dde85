package turntable.proxy.protocol;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.SequencedSet;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import java.util.function.IntSupplier;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;
import turntable.net.Loop;
import turntable.net.TimeLimits;
import turntable.sql.SqlException;
import turntable.sql.SqlState;

/**
 * Bounds the statements that one proxy works on at once, before anything is spent on them. The
 * others wait in order of arrival, parked, so a long queue costs nothing. A place lapses after a
 * moment, so whatever waits for a lock or a client, or is simply long, keeps nobody out.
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

  /** Round trips inside one machine take less. */
  private static final long NEARBY_NANOS = 300_000;

  /** A statement makes about six round trips, and a core can start one every 50 microseconds. */
  private static final long ROUND_TRIP_NANOS_PER_PLACE = 8_000;

  private static final long LONGEST_ROUND_TRIP_NANOS = 3_000_000;

  private final LongSupplier roundTripNanos;
  private final Limits limits;
  private final Map<Loop, Lane> lanes = new ConcurrentHashMap<>();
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
  Ticket arrive() {
    Loop loop = Loop.current();
    return (loop == null
            ? ofOtherThreads
            : lanes.computeIfAbsent(loop, own -> new Lane(own::crowding)))
        .arrive();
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

  /** One statement's turn. */
  static final class Ticket {
    private final Lane lane;
    private final Thread thread = Thread.currentThread();
    private volatile State state = State.WAITING;
    private volatile BooleanSupplier givenUp = () -> false;

    /** When it arrived, and then when it was admitted. Guarded by the lane. */
    private long since = System.nanoTime();

    private Ticket(Lane lane) {
      this.lane = lane;
    }

    boolean isAdmitted() {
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

    void leave() {
      Ticket next = lane.passOn(this);
      if (next != null) {
        LockSupport.unpark(next.thread);
      }
    }
  }

  /** One thread's places and queue. Its monitor guards them, and both are oldest first. */
  private final class Lane {
    private final SequencedSet<Ticket> admitted = new LinkedHashSet<>();
    private final Queue<Ticket> waiting = new ArrayDeque<>();
    private final IntSupplier crowding;
    private boolean ticking;

    Lane(IntSupplier crowding) {
      this.crowding = crowding;
    }

    Ticket arrive() {
      Ticket ticket = new Ticket(this);
      boolean startTicking = false;
      synchronized (this) {
        if (waiting.isEmpty() && makeRoom(ticket.since)) {
          admit(ticket, ticket.since);
        } else {
          waiting.add(ticket);
          startTicking = !ticking;
          ticking = true;
        }
      }
      if (startTicking) {
        Thread.startVirtualThread(this::tickWhileAnyWait);
      }
      return ticket;
    }

    synchronized @Nullable Ticket passOn(Ticket leaving) {
      return admitted.remove(leaving) && !waiting.isEmpty() ? admitNext(System.nanoTime()) : null;
    }

    private boolean makeRoom(long now) {
      int places = places() * crowding.getAsInt();
      while (admitted.size() >= places
          && now - admitted.getFirst().since > limits.lapse().toNanos()) {
        admitted.removeFirst();
      }
      return admitted.size() < places;
    }

    private @Nullable Ticket admitNext(long now) {
      return waiting.isEmpty() || !makeRoom(now) ? null : admit(waiting.remove(), now);
    }

    private Ticket admit(Ticket ticket, long now) {
      ticket.since = now;
      ticket.state = State.ADMITTED;
      admitted.add(ticket);
      return ticket;
    }

    /** One thread keeps time for the whole queue, so that no waiter needs a timer. */
    private void tickWhileAnyWait() {
      boolean more = true;
      for (long tick = 1; more; tick++) {
        LockSupport.parkNanos(TICK_NANOS);
        List<Ticket> decided = new ArrayList<>();
        more = decide(decided, tick % TICKS_PER_SEARCH == 0);
        decided.forEach(ticket -> LockSupport.unpark(ticket.thread));
      }
    }

    /** Adds the tickets whose wait is over, and returns whether any are left. */
    private synchronized boolean decide(List<Ticket> decided, boolean search) {
      long now = System.nanoTime();
      for (Ticket next = admitNext(now); next != null; next = admitNext(now)) {
        decided.add(next);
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
      ticking = !waiting.isEmpty();
      return ticking;
    }
  }
}
