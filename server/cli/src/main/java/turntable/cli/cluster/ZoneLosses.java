package turntable.cli.cluster;

import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import turntable.catalog.api.Member.Role;
import turntable.catalog.protocol.Protocol;

/** Finds the zones that a cluster cannot do without. */
public final class ZoneLosses {
  /** Nodes do without relays, by calling the catalog themselves. */
  private static final List<Role> NEEDED =
      List.of(Role.CATALOG, Role.BLOB, Role.ENGINE_A, Role.ENGINE_B, Role.PROXY, Role.CONTROLLER);

  /** A file is saved once it has two copies, and only in three zones are they all apart. */
  private static final int ZONES_TO_SAVE_FILES = 2;

  private ZoneLosses() {}

  /** A sentence for each. A cluster that names one zone or none is not meant to outlive it. */
  public static List<String> warnings(ClusterDescription cluster) {
    List<String> zones =
        cluster.nodes().stream()
            .map(NodeDescription::zone)
            .filter(Objects::nonNull)
            .distinct()
            .sorted()
            .toList();
    return zones.size() < 2
        ? List.of()
        : zones.stream().flatMap(zone -> warning(cluster, zone)).toList();
  }

  private static Stream<String> warning(ClusterDescription cluster, String zone) {
    List<String> roles =
        NEEDED.stream()
            .filter(role -> !outlives(role, cluster.withRole(role), zone))
            .map(NodeDescription::roleName)
            .toList();
    return roles.isEmpty()
        ? Stream.of()
        : Stream.of(
            "losing the zone %s would leave too few nodes of these roles: %s"
                .formatted(zone, String.join(", ", roles)));
  }

  private static boolean outlives(Role role, List<NodeDescription> nodes, String zone) {
    List<String> zonesLeft =
        nodes.stream().map(node -> node.member(0).zone()).filter(own -> !own.equals(zone)).toList();
    if (role == Role.CATALOG) {
      return zonesLeft.size() >= Protocol.majorityOf(nodes.size());
    }
    return nodes.isEmpty()
        || zonesLeft.stream().distinct().count() >= (role == Role.BLOB ? ZONES_TO_SAVE_FILES : 1);
  }
}
