package turntable.catalog.client;

import java.time.Duration;
import org.jspecify.annotations.Nullable;
import turntable.catalog.host.Scheduler;
import turntable.catalog.protocol.Lag;
import turntable.net.Address;
import turntable.net.Deadline;
import turntable.net.LoopQueues;

/**
 * Times a node's heartbeats: how long they travel, and how late they start. A busy node is slow to
 * read its answers too, so it also times the queues of its own network threads. Its collector's
 * pauses come with its load, and count as such a queue.
 */
final class Pulse {
  /** Several seconds, in which even an overloaded node gets one answer without queueing. */
  private static final int ANSWERS_PER_RUN = 50;

  /** TCP waits about this long before it sends a lone packet again. */
  private static final int RESEND_MILLIS = 190;

  private final Scheduler scheduler;
  private final Lag.Meter travel = new Lag.Meter(RESEND_MILLIS);
  private final Lag.Meter travelOnAnyWay = new Lag.Meter();
  private final Lag.Meter stalls = new Lag.Meter();
  private final Lag.Meter queueing = new Lag.Meter();

  private final Hiccups hiccups = new Hiccups();

  // One tick at a time uses these.
  private @Nullable Deadline tickDue;
  private long pausedAtTick;
  private long starvedAtTick;

  // One heartbeat at a time uses these.
  private @Nullable Address nextHop;
  private @Nullable Deadline due;
  private long sentAt;
  private long pausedBefore;
  private long answers;
  private long quickestOfRun = Long.MAX_VALUE;
  private long quickest = Long.MAX_VALUE;

  private volatile long roundTripNanos;
  private volatile long leastRoundTripNanos;
  private volatile @Nullable LoopQueues queues;

  Pulse(Scheduler scheduler) {
    this.scheduler = scheduler;
  }

  void sending(Address to) {
    long now = scheduler.nanoTime();
    sentAt = now;
    LoopQueues timed = queues;
    long pausedInAll = timed == null ? 0 : timed.pausedNanos();
    long paused = pausedInAll - pausedBefore;
    pausedBefore = pausedInAll;
    if (due != null) {
      stalls.add(now - due.nanoTime() - paused);
      due = null;
    }
    if (!to.equals(nextHop)) {
      nextHop = to;
      travel.reset();
    }
    if (timed != null) {
      var _ =
          timed.passed().thenRun(() -> queueing.add(Math.max(paused, scheduler.nanoTime() - now)));
    }
  }

  /** For each tick of the client's. A collection, or a wait for a processor, is only load. */
  void tick() {
    long now = scheduler.nanoTime();
    LoopQueues timed = queues;
    long paused = timed == null ? 0 : timed.pausedNanos();
    long starved = timed == null ? 0 : timed.starvedNanos();
    if (tickDue != null) {
      hiccups.note(
          now, now - tickDue.nanoTime() - Math.max(paused - pausedAtTick, starved - starvedAtTick));
    }
    pausedAtTick = paused;
    starvedAtTick = starved;
    tickDue = scheduler.after(LeaderLink.TICK);
  }

  void time(LoopQueues own) {
    queues = own;
  }

  void ended(boolean answered) {
    long nanos = scheduler.nanoTime() - sentAt;
    travel.add(nanos);
    travelOnAnyWay.add(nanos);
    if (answered) {
      quickestOfRun = Math.min(quickestOfRun, nanos);
      quickest = Math.min(quickest, nanos);
      if (++answers % ANSWERS_PER_RUN == 0) {
        roundTripNanos = quickestOfRun;
        leastRoundTripNanos = quickest;
        quickestOfRun = Long.MAX_VALUE;
      }
    }
  }

  void nextIn(Duration pause) {
    due = scheduler.after(pause);
  }

  /**
   * An earlier way counts only if the present one is slow too. Then this node's own link is the
   * likely cause, and one that loses packets changes its way too often for any to give a verdict.
   */
  Lag travel() {
    Lag present = travel.read();
    Lag any = present.worstMillis() < Lag.NOTICEABLE_MILLIS ? present : travelOnAnyWay.read();
    return new Lag(any.usualMillis(), any.worstMillis(), present.slowSteps());
  }

  Lag queueing() {
    return queueing.read();
  }

  long roundTripNanos() {
    return roundTripNanos;
  }

  /** The distance alone, which no later load can raise. Zero until it is known. */
  long leastRoundTripNanos() {
    return leastRoundTripNanos;
  }

  Lag stalls() {
    Lag single = stalls.read();
    Lag together = hiccups.read();
    return together.usualMillis() > single.usualMillis() ? together : single;
  }
}
