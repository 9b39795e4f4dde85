package turntable.table.upkeep;

import java.time.Duration;
import java.time.Instant;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import turntable.catalog.api.Fleet;
import turntable.catalog.api.Member;

/**
 * Notices proxies that have left the fleet. One that is only paused or cut off still has its
 * snapshots, which the leader remembers briefly, and its successor not at all. One thread uses it.
 */
final class AbsentProxies {
  /** A proxy that is gone for good delays clean-up by this much. */
  private static final Duration AWAITED = Duration.ofMinutes(10);

  private final Set<String> seen = new HashSet<>();
  private final Map<String, Instant> missedSince = new HashMap<>();

  /** Whether a proxy that an earlier call saw may yet come back. */
  boolean areAwaited(Fleet fleet, Instant now) {
    seen.forEach(name -> missedSince.put(name, now));
    seen.clear();
    fleet.withRole(Member.Role.PROXY).forEach(proxy -> seen.add(proxy.name()));
    missedSince.keySet().removeAll(seen);
    missedSince.values().removeIf(since -> since.plus(AWAITED).isBefore(now));
    return !missedSince.isEmpty();
  }
}
