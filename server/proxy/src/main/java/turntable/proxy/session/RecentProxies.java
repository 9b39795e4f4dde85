package turntable.proxy.session;

import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import turntable.catalog.api.Fleet;
import turntable.catalog.api.Member;
import turntable.net.Address;
import turntable.net.Deadline;

/** A proxy that pauses leaves the fleet, but keeps its sessions. Safe for several threads. */
final class RecentProxies {
  /** A lost machine looks the same, so the doubt must end. */
  private static final Duration REMEMBERED = Duration.ofMinutes(1);

  private final Map<Address, Deadline> seen = new HashMap<>();

  /** Notes who is in the fleet, and returns those that have lately left it. */
  synchronized List<Address> missingFrom(Fleet fleet) {
    List<Address> present =
        fleet.withRole(Member.Role.PROXY).stream().map(Member::address).toList();
    present.forEach(proxy -> seen.put(proxy, Deadline.after(REMEMBERED)));
    seen.values().removeIf(Deadline::passed);
    return seen.keySet().stream().filter(proxy -> !present.contains(proxy)).toList();
  }
}
