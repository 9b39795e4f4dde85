package turntable.proxy.dispatch.fleet;

import java.util.List;
import org.jspecify.annotations.Nullable;
import turntable.catalog.api.Fleet;
import turntable.catalog.api.Member;
import turntable.net.Address;

/**
 * Where a proxy reads the tables that are so hot that every zone has a copy cached anyway. Other
 * tables are read at their writers, which have their newest commits without asking.
 *
 * @param name null for any zone
 * @param share its part of the engine's nodes
 */
record ReadZone(@Nullable String name, double share) {
  static final ReadZone ANY = new ReadZone(null, 1);

  /** A zone with fewer of the engine's nodes, for its part of the proxies, would crowd them. */
  private static final double LEAST_OF_FAIR_SHARE = 0.8;

  static ReadZone of(Fleet fleet, Address proxy, Member.Role engine) {
    List<Member> proxies = fleet.withRole(Member.Role.PROXY);
    List<Member> nodes = fleet.withRole(engine);
    for (Member self : proxies) {
      if (self.address().equals(proxy) && !nodes.isEmpty()) {
        ReadZone own = new ReadZone(self.zone(), 0);
        double ready =
            nodes.stream()
                .filter(node -> own.has(node) && !fleet.limps(node))
                .filter(node -> fleet.shareOf(node) >= Fleet.WHOLE_SHARE)
                .count();
        double fair = (double) proxies.stream().filter(own::has).count() / proxies.size();
        double share = ready / nodes.size();
        return share < fair * LEAST_OF_FAIR_SHARE ? ANY : new ReadZone(self.zone(), share);
      }
    }
    return ANY;
  }

  /** For a table that has this many readers in the whole engine. */
  ReadZone forReaders(int readers) {
    return readers * share >= 1 ? this : ANY;
  }

  int partOf(int readers) {
    return (int) Math.ceil(readers * share);
  }

  boolean has(Member node) {
    return name == null || name.equals(node.zone());
  }
}
