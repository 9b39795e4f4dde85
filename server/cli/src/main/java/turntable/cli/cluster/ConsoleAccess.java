package turntable.cli.cluster;

import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.Iterator;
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

  /** A proxy that only pauses comes back, and a long copy through it need not start again. */
  private static final int LOOKS_FOR_PROXY = 3;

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
    return endpoint(user, password, database, proxies()).connect(TIME_LIMITS);
  }

  /** For statements with no time limit. The connection is cut once its proxy has left the fleet. */
  Connection connect(
      String user, String password, @Nullable String database, Map<String, String> settings)
      throws SQLException {
    List<NodeDescription> proxies = new ArrayList<>(proxies());
    Collections.shuffle(proxies);
    for (Iterator<NodeDescription> left = proxies.iterator(); ; ) {
      NodeDescription proxy = left.next();
      try {
        Connection opened = endpoint(user, password, database, List.of(proxy)).connect(settings);
        Thread.startVirtualThread(() -> cutWhenGone(opened, proxy));
        return opened;
      } catch (SQLException e) {
        if (!left.hasNext() || !Endpoint.isDoubt(e)) {
          throw e;
        }
      }
    }
  }

  private void cutWhenGone(Connection connection, NodeDescription proxy) {
    try {
      for (int missed = 0; !connection.isClosed(); Thread.sleep(STATUS_WAIT)) {
        missed = stateOf(proxy, catalog.fleet()) == NodeHealth.State.DOWN ? missed + 1 : 0;
        if (missed > LOOKS_FOR_PROXY) {
          connection.abort(Runnable::run);
        }
      }
    } catch (SQLException | InterruptedException _) {
      // It is broken already, or the node is stopping.
    }
  }

  private List<NodeDescription> proxies() {
    Fleet fleet = catalog.fleet();
    List<NodeDescription> all = cluster.withRole(Member.Role.PROXY);
    List<NodeDescription> up =
        all.stream().filter(proxy -> stateOf(proxy, fleet) == NodeHealth.State.UP).toList();
    return up.isEmpty() ? all : up;
  }

  private Endpoint endpoint(
      String user, String password, @Nullable String database, List<NodeDescription> proxies) {
    Map<String, String> environment = new HashMap<>(directory.environment(cluster, user, password));
    if (database != null) {
      environment.put("PGDATABASE", database);
    }
    return Endpoint.fromEnvironment(environment)
        .forOwnStatements()
        .at(proxies.stream().map(proxy -> proxy.address().host() + ":" + proxy.sqlPort()).toList());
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
