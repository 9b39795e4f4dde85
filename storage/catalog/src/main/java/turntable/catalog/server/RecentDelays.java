package turntable.catalog.server;

import java.util.HashMap;
import java.util.Map;
import turntable.catalog.api.Member;
import turntable.catalog.protocol.Request.Beat;

/**
 * The longest delay that each node's link has lately given a heartbeat. A node that changes its way
 * to the leader reports none for a moment, however slow it is. Not thread-safe.
 */
final class RecentDelays {
  /** A heartbeat is answered or given up within a second. */
  private static final long KEPT_TICKS = 24;

  private record Delay(long tick, int millis) {}

  private final Map<Member, Delay> longest = new HashMap<>();

  void note(long tick, Iterable<LimpingNodes.Report> reports) {
    longest.values().removeIf(delay -> tick - delay.tick() > KEPT_TICKS);
    for (LimpingNodes.Report report : reports) {
      Beat beat = report.beat();
      if (beat.travel().worstMillis() > 0 || !longest.containsKey(beat.member())) {
        longest.put(
            beat.member(),
            new Delay(tick, beat.travel().worstMillis() - beat.queueing().worstMillis()));
      }
    }
  }

  /** Whether another node of its role has had only shorter delays. */
  boolean hasQuickerPeer(Member node, int millis) {
    return longest.entrySet().stream()
        .anyMatch(peer ->
            peer.getKey().role() == node.role()
                && !peer.getKey().name().equals(node.name())
                && peer.getValue().millis() < millis);
  }
}
