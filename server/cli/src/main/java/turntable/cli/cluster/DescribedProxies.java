package turntable.cli.cluster;

import java.io.IOException;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import turntable.catalog.api.Member;
import turntable.net.Address;
import turntable.net.Deadline;

/**
 * Each address that a proxy may have, with its name. It follows the description, so that deleting a
 * lost proxy there needs no restart.
 */
final class DescribedProxies implements Supplier<Map<Address, String>> {
  private static final Logger LOG = LoggerFactory.getLogger(DescribedProxies.class);
  private static final Duration KEPT = Duration.ofSeconds(2);

  private final ClusterDirectory directory;
  private Map<Address, String> known;
  private Deadline fresh = Deadline.after(KEPT);

  DescribedProxies(ClusterDirectory directory, ClusterDescription cluster) {
    this.directory = directory;
    known = of(cluster);
  }

  private static Map<Address, String> of(ClusterDescription cluster) {
    Map<Address, String> names = new HashMap<>();
    for (NodeDescription proxy : cluster.withRole(Member.Role.PROXY)) {
      SparePorts.of(proxy, cluster).forEach(each -> names.put(each.address(), proxy.name()));
    }
    return Map.copyOf(names);
  }

  @Override
  public synchronized Map<Address, String> get() {
    if (fresh.passed()) {
      fresh = Deadline.after(KEPT);
      try {
        known = of(directory.description());
      } catch (IOException | IllegalArgumentException e) {
        // Someone may be in the middle of editing it.
        LOG.debug("keeping the last description of the proxies: {}", e.getMessage());
      }
    }
    return known;
  }
}
