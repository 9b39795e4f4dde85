package turntable.bench.faults.inject;

import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/**
 * Where one node is. The others call {@code forwardingPort}, which is the node's own port if there
 * are no forwarders.
 */
record Site(
    String name,
    String role,
    String zone,
    String host,
    int port,
    int forwardingPort,
    int sqlPort,
    int memoryMb) {
  private record Group(String role, int count, int memoryMb) {}

  private static final List<Group> GROUPS =
      List.of(
          new Group("catalog", 3, 1024),
          new Group("blob", 3, 256),
          new Group("engine-a", 2, 768),
          new Group("engine-b", 2, 768),
          new Group("proxy", 2, 512),
          new Group("controller", 1, 512));
  private static final int ZONES = 3;
  private static final int FORWARDING_PORTS = 30;
  private static final int SQL_PORTS = 60;

  /**
   * A cluster of the default size, within a hundred ports. The first two are the endpoint's and the
   * console's.
   */
  static List<Site> layOut(int firstPort, int relays, boolean forwarded) {
    List<Site> sites = new ArrayList<>();
    for (Group group :
        Stream.concat(GROUPS.stream(), Stream.of(new Group("relay", relays, 128))).toList()) {
      for (int number = 1; number <= group.count(); number++) {
        int index = sites.size() + 2;
        int port = firstPort + index;
        sites.add(
            new Site(
                group.role() + "-" + number,
                group.role(),
                "zone-" + (1 + sites.size() % ZONES),
                "127.0.0." + (forwarded ? index : 1),
                port,
                forwarded ? port + FORWARDING_PORTS : port,
                group.role().equals("proxy") ? port + SQL_PORTS : 0,
                group.memoryMb()));
      }
    }
    return sites;
  }

  boolean forwarded() {
    return forwardingPort != port;
  }

  InetSocketAddress listening() {
    return new InetSocketAddress(host, port);
  }

  InetSocketAddress advertised() {
    return new InetSocketAddress(host, forwardingPort);
  }

  static List<String> sqlAddresses(List<Site> sites) {
    return sites.stream()
        .filter(site -> site.sqlPort() != 0)
        .map(site -> site.host() + ":" + site.sqlPort())
        .toList();
  }

  /** Its entry in cluster.json. */
  Map<String, Object> description() {
    return Map.of(
        "name",
        name,
        "role",
        role,
        "zone",
        zone,
        "host",
        host,
        "port",
        port,
        "advertised",
        host + ":" + forwardingPort,
        "sql_port",
        sqlPort,
        "memory_mb",
        memoryMb);
  }
}
