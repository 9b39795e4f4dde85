package turntable.catalog.client;

import java.time.Duration;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import turntable.catalog.host.Scheduler;
import turntable.catalog.protocol.Protocol;
import turntable.net.Address;
import turntable.net.Deadline;
import turntable.net.Method;
import turntable.net.Transport;

/**
 * Times a node's relays, and prefers the first unless another has been much quicker for a while. A
 * relay on a crowded machine sets the whole cluster's p99 long before the leader says that it
 * limps.
 */
final class RelayTimes {
  private static final Duration PERIOD = Duration.ofSeconds(1);
  private static final int SAMPLES = 9;

  /** Each change sends the open requests again. */
  private static final Duration STAY = Duration.ofMinutes(1);

  /** Less is not worth leaving the zone for. */
  private static final long LEAST_GAIN_NANOS = 3_000_000;

  private static final class Timed {
    final Address address;
    final long[] nanos = new long[SAMPLES];
    long answers;

    Timed(Address address) {
      this.address = address;
    }

    /** The median, since a pause says nothing of what comes next. */
    long usualNanos() {
      return Arrays.stream(nanos).sorted().toArray()[SAMPLES / 2];
    }
  }

  private final Transport transport;
  private final Scheduler scheduler;
  private final List<Timed> relays;

  // Guarded by this, as are the times.
  private Timed preferred;
  private Deadline nextRound;
  private Deadline staysUntil;

  RelayTimes(Transport transport, Scheduler scheduler, List<Address> addresses) {
    this.transport = transport;
    this.scheduler = scheduler;
    relays = addresses.stream().map(Timed::new).toList();
    preferred = relays.getFirst();
    nextRound = scheduler.after(PERIOD);
    staysUntil = nextRound;
  }

  /** For each tick. */
  Address prefer() {
    if (takeRound()) {
      relays.forEach(this::time);
    }
    synchronized (this) {
      return preferred.address;
    }
  }

  private synchronized boolean takeRound() {
    if (relays.size() == 1 || !scheduler.passed(nextRound)) {
      return false;
    }
    nextRound = scheduler.after(PERIOD);
    Timed best = best();
    if (!best.equals(preferred) && scheduler.passed(staysUntil)) {
      preferred = best;
      staysUntil = scheduler.after(STAY);
    }
    return true;
  }

  private Timed best() {
    List<Timed> known = relays.stream().filter(relay -> relay.answers >= SAMPLES).toList();
    Timed own = relays.getFirst();
    if (!known.contains(preferred)) {
      return own;
    }
    long present = preferred.usualNanos();
    Timed quickest = Collections.min(known, Comparator.comparingLong(Timed::usualNanos));
    if (present > 2 * quickest.usualNanos() + LEAST_GAIN_NANOS) {
      return quickest;
    }
    return known.contains(own) && own.usualNanos() < present + LEAST_GAIN_NANOS / 2
        ? own
        : preferred;
  }

  private void time(Timed relay) {
    long sentAt = scheduler.nanoTime();
    var _ =
        transport
            .call(relay.address, Protocol.REACHES_LEADER, Method.NOTHING, scheduler.after(PERIOD))
            .whenComplete((_, failure) -> {
              synchronized (this) {
                // One that failed must prove itself anew.
                relay.answers = failure == null ? relay.answers + 1 : 0;
                relay.nanos[(int) (relay.answers % SAMPLES)] = scheduler.nanoTime() - sentAt;
              }
            });
  }
}
