package turntable.proxy.move;

import java.util.List;
import java.util.Optional;
import java.util.concurrent.ThreadLocalRandom;
import turntable.catalog.api.Fleet;
import turntable.catalog.api.Member;
import turntable.net.Address;
import turntable.proxy.session.Services;
import turntable.proxy.wire.Door;

/** The other proxies on this machine that take sessions. */
final class Neighbours {
  private Neighbours() {}

  static List<Member> of(Services services) {
    Fleet fleet = services.catalog().fleet();
    Address self = services.settings().self().address();
    return fleet.withRole(Member.Role.PROXY).stream()
        .filter(proxy ->
            Door.isAvailable()
                && proxy.address().host().equals(self.host())
                && !proxy.address().equals(self)
                && !fleet.standsAside(proxy))
        .toList();
  }

  static Optional<Member> any(Services services) {
    List<Member> all = of(services);
    return all.isEmpty()
        ? Optional.empty()
        : Optional.of(all.get(ThreadLocalRandom.current().nextInt(all.size())));
  }
}
