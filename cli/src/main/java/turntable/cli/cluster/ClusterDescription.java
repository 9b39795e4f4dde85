package turntable.cli.cluster;

import java.util.List;
import turntable.catalog.api.Member;
import turntable.net.Address;

/**
 * What cluster.json holds.
 *
 * @param endpointPort the port that clients connect to, which the proxies on one machine share
 * @param consolePort the controller's port for browsers
 */
public record ClusterDescription(
    int format,
    String database,
    String administrator,
    int endpointPort,
    int consolePort,
    List<NodeDescription> nodes) {
  static final int FORMAT = 1;

  public ClusterDescription {
    if (format != FORMAT) {
      throw new IllegalArgumentException(
          "format is " + format + ", but this release reads only format " + FORMAT);
    }
    if (database == null || administrator == null || nodes == null) {
      throw new IllegalArgumentException("database, administrator and nodes are all needed");
    }
    if (nodes.stream().map(NodeDescription::name).distinct().count() != nodes.size()) {
      throw new IllegalArgumentException("nodes must have different names");
    }
    nodes = List.copyOf(nodes);
  }

  public List<NodeDescription> withRole(Member.Role role) {
    return nodes.stream().filter(node -> node.memberRole() == role).toList();
  }

  public NodeDescription node(String name) {
    return nodes.stream()
        .filter(node -> node.name().equals(name))
        .findFirst()
        .orElseThrow(() ->
            new IllegalArgumentException(
                "there is no node "
                    + name
                    + "; the nodes are "
                    + nodes.stream().map(NodeDescription::name).toList()));
  }

  public List<Address> catalogAddresses() {
    return withRole(Member.Role.CATALOG).stream().map(NodeDescription::address).toList();
  }
}
