package turntable.proxy.session;

import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import turntable.catalog.api.Fleet;
import turntable.catalog.api.Member;
import turntable.net.Address;
import turntable.net.Deadline;

/**
 * Where sessions may be. A proxy that is paused or cut off leaves the fleet but keeps its sessions,
 * so it stays on the roll for as long as the cluster's description has it. Safe for several
 * threads.
 */
final class ProxyRoll {
  /**
   * For one that is not described. A lost machine looks like a paused one, so the doubt must end.
   */
  private static final Duration REMEMBERED = Duration.ofMinutes(1);

  private record Sighting(String name, Deadline remembered) {}

  private final Supplier<Map<Address, String>> described;
  private final Map<Address, Sighting> seen = new HashMap<>();

  /** {@code described} gives each address that a proxy may have, with its name. */
  ProxyRoll(Supplier<Map<Address, String>> described) {
    this.described = described;
  }

  synchronized void note(Fleet fleet) {
    for (Member proxy : fleet.withRole(Member.Role.PROXY)) {
      seen.put(proxy.address(), new Sighting(proxy.name(), Deadline.after(REMEMBERED)));
    }
  }

  /** The names of those that the fleet lacks, by address. */
  Map<Address, String> missingFrom(Fleet fleet) {
    Map<Address, String> possible = described.get();
    List<Member> present = fleet.withRole(Member.Role.PROXY);
    Set<String> names = present.stream().map(Member::name).collect(Collectors.toSet());
    Map<Address, String> missing = new HashMap<>(possible);
    missing.values().removeAll(names);
    synchronized (this) {
      seen.entrySet()
          .removeIf(each ->
              each.getValue().remembered().passed() && !possible.containsKey(each.getKey()));
      // A process that has been replaced may not have handed all its sessions on.
      seen.forEach((address, sighting) -> missing.put(address, sighting.name()));
    }
    present.forEach(proxy -> missing.remove(proxy.address()));
    return missing;
  }
}
