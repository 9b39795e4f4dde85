package turntable.catalog.client;

import java.time.Duration;
import org.jspecify.annotations.Nullable;
import turntable.catalog.host.Scheduler;
import turntable.catalog.protocol.Lag;
import turntable.catalog.protocol.Protocol;
import turntable.net.Address;
import turntable.net.Deadline;
import turntable.net.Method;
import turntable.net.Transport;

/**
 * Times a node's heartbeats: how long they travel, and how late they start. A busy node is slow to
 * read its answers too, but taking its work away would only overload the next. So once a heartbeat
 * has been slow, the node also calls itself, and that call's time is taken off.
 */
final class Pulse {
  private static final Duration MAX_WAIT = Duration.ofSeconds(1);

  /** Several seconds, in which even an overloaded node gets one answer without queueing. */
  private static final int ANSWERS_PER_RUN = 50;

  private final Transport transport;
  private final Scheduler scheduler;
  private final Lag.Meter travel = new Lag.Meter();
  private final Lag.Meter stalls = new Lag.Meter();
  private final Lag.Meter queueing = new Lag.Meter();

  // One heartbeat at a time uses these.
  private @Nullable Address nextHop;
  private @Nullable Deadline due;
  private long sentAt;
  private long answers;
  private long quickestOfRun = Long.MAX_VALUE;

  private volatile long roundTripNanos;

  Pulse(Transport transport, Scheduler scheduler) {
    this.transport = transport;
    this.scheduler = scheduler;
  }

  void sending(Address self, Address to) {
    long now = scheduler.nanoTime();
    sentAt = now;
    if (due != null) {
      stalls.add(now - due.nanoTime());
      due = null;
    }
    if (!to.equals(nextHop)) {
      nextHop = to;
      travel.reset();
    }
    if (travel.read().worstMillis() < Lag.NOTICEABLE_MILLIS) {
      queueing.reset();
    } else {
      var _ =
          transport
              .call(self, Protocol.PING, Method.NOTHING, scheduler.after(MAX_WAIT))
              .thenRun(() -> queueing.add(scheduler.nanoTime() - now));
    }
  }

  void ended(boolean answered) {
    long nanos = scheduler.nanoTime() - sentAt;
    travel.add(nanos);
    if (answered) {
      quickestOfRun = Math.min(quickestOfRun, nanos);
      if (++answers % ANSWERS_PER_RUN == 0) {
        roundTripNanos = quickestOfRun;
        quickestOfRun = Long.MAX_VALUE;
      }
    }
  }

  void nextIn(Duration pause) {
    due = scheduler.after(pause);
  }

  Lag travel() {
    Lag lag = travel.read();
    return lag.standsOutFrom(queueing.read().usualMillis()) ? lag : new Lag(0, lag.worstMillis());
  }

  long roundTripNanos() {
    return roundTripNanos;
  }

  Lag stalls() {
    return stalls.read();
  }
}
