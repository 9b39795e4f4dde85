package turntable.catalog.client;

import turntable.catalog.api.Fleet;
import turntable.catalog.api.Member.Role;

/**
 * How often one node may send each kind of batch to the leader. Packets cost the leader far more
 * than what is in them, so all callers together send about the same number at any size. A caller
 * that has been quiet sends at once.
 */
final class Pace {
  /** Slots that a quiet caller saves up. */
  private static final int BURST = 4;

  private static final long NANOS_PER_RELAY = 50_000;
  private static final long NANOS_PER_DIRECT_CALLER = 12_500;

  /** A timer would cost more than it saves. */
  private static final long SHORTEST_SLOT_NANOS = 200_000;

  private static final long LONGEST_SLOT_NANOS = 5_000_000;

  /** Nearer than this, a packet saved is not worth the wait, or the other thread that it wakes. */
  private static final long FAR_NANOS = 800_000;

  private static final long LONGEST_SLOT_FOR_DISTANCE_NANOS = 1_000_000;

  /** A longer wait for an answer is a fault, and says nothing of the next. */
  private static final long LONGEST_USUAL_NANOS = 50_000_000;

  private static final long LONG_WAY_NANOS = 2_000_000;

  private long paidUntil = Long.MIN_VALUE;
  private long usualNanos;

  /** Zero for no limit. */
  static long slotNanos(Fleet fleet) {
    long relays = fleet.withRole(Role.RELAY).size();
    long direct =
        fleet.members().stream()
            .filter(member ->
                member.role() == Role.PROXY
                    || member.role() == Role.ENGINE_A
                    || member.role() == Role.ENGINE_B)
            .count();
    long slot =
        relays > 0
            ? Math.max(relays * NANOS_PER_RELAY, SHORTEST_SLOT_NANOS)
            : direct * NANOS_PER_DIRECT_CALLER;
    return slot < SHORTEST_SLOT_NANOS ? 0 : Math.min(slot, LONGEST_SLOT_NANOS);
  }

  /** Zero for no limit. On a long way, half a slot's wait is small beside the round trip. */
  static long slotNanos(long roundTripNanos) {
    return roundTripNanos < FAR_NANOS
        ? 0
        : Math.min(roundTripNanos / 2, LONGEST_SLOT_FOR_DISTANCE_NANOS);
  }

  void answeredAfter(long nanos) {
    usualNanos += (Math.min(nanos, LONGEST_USUAL_NANOS) - usualNanos) / 16;
  }

  boolean isLongWay() {
    return usualNanos > LONG_WAY_NANOS;
  }

  /** Lengthens a slot by whole slots, so that about so many batches leave while one is answered. */
  long spread(long slotNanos, int batches) {
    long even = usualNanos / batches;
    return slotNanos == 0 ? 0 : Math.max(1, Math.round((double) even / slotNanos)) * slotNanos;
  }

  /**
   * Takes a slot and returns zero, or says how long it is to the next. Slots begin together for all
   * kinds, so that their batches share a packet.
   */
  long take(long now, long slotNanos) {
    if (slotNanos == 0) {
      return 0;
    }
    long began = now - Math.floorMod(now, slotNanos);
    if (paidUntil > now) {
      return began + slotNanos - now;
    }
    paidUntil = Math.max(paidUntil, began - (BURST - 1) * slotNanos) + slotNanos;
    return 0;
  }

  /** For when the wait is over. A timer that fires early must not be set again and again. */
  void waited(long now) {
    paidUntil = Math.min(paidUntil, now);
  }
}
