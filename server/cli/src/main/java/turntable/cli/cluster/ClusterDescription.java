package turntable.cli.cluster;

import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import turntable.catalog.api.Member;
import turntable.catalog.api.Member.Role;
import turntable.catalog.api.Room;
import turntable.net.Address;
import turntable.s3.Bucket;

/**
 * What cluster.json holds.
 *
 * @param endpointHost the load balancer, if there is one
 * @param endpointPort the port that clients connect to, which the proxies on one machine share
 * @param consolePort the controller's port for browsers
 * @param icebergPort the controller's port for Iceberg's readers, which then read the stored files
 *     with no engine; the load that this spares the engines was not measured. A description without
 *     it opens no such port, since that is a second way to the rows. Set it when other tools must
 *     read the tables. See journal/decisions/iceberg-snapshots.md.
 * @param s3 where the files are, if not on blob nodes
 */
public record ClusterDescription(
    int format,
    String database,
    String administrator,
    @Nullable String endpointHost,
    int endpointPort,
    int consolePort,
    @Nullable Integer icebergPort,
    @Nullable Bucket s3,
    List<NodeDescription> nodes) {
  static final int FORMAT = 1;

  /** A node's own relay and two to fall back on. */
  private static final int RELAYS_PER_NODE = 3;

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
    for (String role : List.of("catalog", s3 == null ? "blob" : "controller", "proxy")) {
      if (nodes.stream().noneMatch(node -> node.role().equals(role))) {
        throw new IllegalArgumentException("nodes has no " + role);
      }
    }
    if (nodes.stream().map(NodeDescription::address).distinct().count() != nodes.size()) {
      throw new IllegalArgumentException("nodes must have different addresses");
    }
    if (endpointPort < 1 || consolePort < 1 || Math.max(endpointPort, consolePort) > 65_535) {
      throw new IllegalArgumentException("endpoint_port and console_port must be from 1 to 65535");
    }
    if (icebergPort != null
        && (icebergPort < 1
            || icebergPort > 65_535
            || nodes.stream().noneMatch(node -> node.role().equals("controller")))) {
      throw new IllegalArgumentException(
          "iceberg_port must be from 1 to 65535, and needs a controller");
    }
    if (s3 != null && nodes.stream().anyMatch(node -> node.role().equals("blob"))) {
      throw new IllegalArgumentException("a cluster has s3 or blob nodes, not both");
    }
    if (endpointHost != null) {
      NodeDescription.requireHostName("endpoint_host", endpointHost);
    }
    SparkNodes.validate(nodes);
    nodes = List.copyOf(nodes);
  }

  /** A cluster on this machine, with no Iceberg catalog. */
  public static ClusterDescription local(
      int endpointPort, int consolePort, List<NodeDescription> nodes) {
    return new ClusterDescription(
        FORMAT, "turntable", "admin", null, endpointPort, consolePort, null, null, nodes);
  }

  /**
   * The same cluster with an installed engine, such as spark, as engine B. Null changes nothing.
   */
  public ClusterDescription withEngineB(@Nullable String engine) {
    return engine == null
        ? this
        : new ClusterDescription(
            format,
            database,
            administrator,
            endpointHost,
            endpointPort,
            consolePort,
            icebergPort,
            s3,
            nodes.stream().map(node -> node.withEngineB(engine)).toList());
  }

  /** The same cluster with a bucket in place of its blob nodes. Null changes nothing. */
  public ClusterDescription withS3(@Nullable Bucket bucket) {
    return bucket == null
        ? this
        : new ClusterDescription(
            format,
            database,
            administrator,
            endpointHost,
            endpointPort,
            consolePort,
            icebergPort,
            bucket,
            nodes.stream().filter(node -> node.memberRole() != Member.Role.BLOB).toList());
  }

  public List<NodeDescription> withRole(Member.Role role) {
    return nodes.stream().filter(node -> node.memberRole() == role).toList();
  }

  /** The host that clients connect to. */
  public String clientHost() {
    return endpointHost != null ? endpointHost : withRole(Member.Role.PROXY).getFirst().machine();
  }

  /** Where Iceberg's readers find the catalog. */
  public Optional<String> icebergUri() {
    return Optional.ofNullable(icebergPort)
        .map(port ->
            (needsTls() ? "https://" : "http://")
                + withRole(Member.Role.CONTROLLER).getFirst().machine()
                + ":"
                + port);
  }

  /**
   * Whether any node listens beyond loopback, so that all traffic must be encrypted. On loopback
   * TLS is off, since nothing leaves the machine; what that saves was not measured. It comes on by
   * itself with the first other address. journal/decisions/reconnect-storms.md has what handshakes
   * cost.
   */
  public boolean needsTls() {
    return nodes.stream().anyMatch(node -> !node.host().matches("localhost|127(\\.[0-9]+){3}"));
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

  /**
   * The relays that a node uses, in order. Nodes are dealt out in turn, within their zone if it has
   * any, and those of one relay fall back on different ones.
   */
  List<Address> relaysOf(NodeDescription node) {
    List<NodeDescription> all = withRole(Member.Role.RELAY);
    if (all.isEmpty() || node.reachesCatalogItself()) {
      return List.of();
    }
    Predicate<NodeDescription> sameZone = other -> Objects.equals(other.zone(), node.zone());
    Predicate<NodeDescription> near = all.stream().anyMatch(sameZone) ? sameZone : _ -> true;
    List<NodeDescription> nearRelays = all.stream().filter(near).toList();
    int place =
        nodes.stream()
            .filter(near)
            .sorted(Comparator.comparing(NodeDescription::role))
            .map(NodeDescription::name)
            .toList()
            .indexOf(node.name());
    Address own = nearRelays.get(place % nearRelays.size()).address();
    List<Address> relays = new ArrayList<>(all.stream().map(NodeDescription::address).toList());
    relays.remove(own);
    Collections.shuffle(relays, new SplittableRandom(place));
    return Stream.concat(Stream.of(own), relays.stream()).limit(RELAYS_PER_NODE).toList();
  }

  /** The cluster's common ports, and those that are described for these nodes. */
  public Set<Integer> portsWith(List<NodeDescription> some) {
    return Stream.concat(
            Stream.of(endpointPort, consolePort, icebergPort),
            some.stream().flatMap(node -> Stream.of(node.port(), node.sqlPort(), node.httpPort())))
        .filter(port -> port != null && port != 0)
        .collect(Collectors.toCollection(TreeSet::new));
  }

  /** Whether the node runs, on its own port or a spare one. */
  public boolean listens(NodeDescription node) {
    return SparePorts.of(node, this).parallelStream().anyMatch(NodeDescription::listens);
  }

  public List<Address> catalogAddresses() {
    return withRole(Member.Role.CATALOG).stream().map(NodeDescription::address).toList();
  }

  /** What the smallest heaps can hold of the catalog's state. */
  public Room room() {
    return Room.forHeaps(
        leastHeapMb(Set.of(Role.CATALOG)), leastHeapMb(Set.of(Role.PROXY, Role.CONTROLLER)));
  }

  private long leastHeapMb(Set<Role> roles) {
    return nodes.stream()
        .filter(node -> roles.contains(node.memberRole()))
        .mapToLong(NodeDescription::memoryMb)
        .min()
        .orElse(Integer.MAX_VALUE);
  }
}
