package turntable.cli.cluster;

import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import turntable.catalog.CatalogClient;
import turntable.catalog.api.CatalogStatus;
import turntable.catalog.api.Fleet;
import turntable.catalog.api.Member;
import turntable.client.Endpoint;
import turntable.control.console.NodeHealth;
import turntable.controlapi.Subscription;
import turntable.net.Deadline;
import turntable.net.Transport;

/** How the controller reaches the proxies, and learns which nodes are up. */
record ConsoleAccess(
    ClusterDirectory directory, ClusterDescription cluster, CatalogClient catalog) {
  private static final Duration STATUS_WAIT = Duration.ofSeconds(1);

  /** A table's copy may take any time. */
  static final Map<String, String> FOR_SUBSCRIPTIONS =
      Map.of(
          "loginTimeout",
          "10",
          "ApplicationName",
          Subscription.APPLICATION,
          "assumeMinServerVersion",
          "15",
          "stringtype",
          "unspecified");

  /** A frozen proxy still accepts connections, so each step needs a limit. */
  private static final Map<String, String> TIME_LIMITS =
      Map.of("connectTimeout", "1", "sslResponseTimeout", "1000", "socketTimeout", "5");

  Connection connect(String user, String password, @Nullable String database) throws SQLException {
    return connect(user, password, database, TIME_LIMITS);
  }

  Connection connect(
      String user, String password, @Nullable String database, Map<String, String> settings)
      throws SQLException {
    Fleet fleet = catalog.fleet();
    List<NodeDescription> all = cluster.withRole(Member.Role.PROXY);
    List<NodeDescription> up =
        all.stream().filter(proxy -> stateOf(proxy, fleet) == NodeHealth.State.UP).toList();
    Map<String, String> environment = new HashMap<>(directory.environment(cluster, user, password));
    if (database != null) {
      environment.put("PGDATABASE", database);
    }
    return Endpoint.fromEnvironment(environment)
        .at(
            (up.isEmpty() ? all : up)
                .stream().map(proxy -> proxy.address().host() + ":" + proxy.sqlPort()).toList())
        .connect(settings);
  }

  NodeHealth health() {
    CatalogStatus status = Transport.await(catalog.status(Deadline.after(STATUS_WAIT)));
    Fleet fleet = catalog.fleet();
    return new NodeHealth(
        cluster.nodes().stream()
            .map(node ->
                new NodeHealth.Node(
                    node.name(),
                    node.memberRole(),
                    node.memberRole() != Member.Role.CATALOG
                        ? stateOf(node, fleet)
                        : status.with(CatalogStatus.Health.UP).contains(node.address())
                            ? NodeHealth.State.UP
                            : NodeHealth.State.DOWN))
            .toList(),
        status.leader() != null);
  }

  private static NodeHealth.State stateOf(NodeDescription node, Fleet fleet) {
    return fleet.members().stream()
        .filter(member -> member.name().equals(node.name()))
        .findFirst()
        .map(member -> fleet.limps(member) ? NodeHealth.State.LIMPING : NodeHealth.State.UP)
        .orElse(NodeHealth.State.DOWN);
  }
}
