package turntable.cli.rehearsal;

import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Path;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import turntable.catalog.api.Member.Role;
import turntable.cli.cluster.ClusterDescription;
import turntable.cli.cluster.NodeDescription;
import turntable.cli.cluster.NodesInProcess;
import turntable.client.Endpoint;
import turntable.net.Deadline;

/**
 * Makes the scratch cluster, plays the roles that no starting node has, and sends the statements.
 * It is a process of its own, so that each node compiles only the code of its own role.
 */
public final class Director {
  private static final Logger LOG = LoggerFactory.getLogger(Director.class);

  private static final List<Role> ROLES =
      List.of(Role.CATALOG, Role.BLOB, Role.ENGINE_A, Role.ENGINE_B, Role.PROXY, Role.CONTROLLER);

  private static final int UNDERSTUDY_MB = 1_024;
  private static final Duration CAST_WAIT = Duration.ofSeconds(5);
  private static final Duration START_WAIT = Duration.ofSeconds(30);
  private static final Duration POLL = Duration.ofMillis(25);

  private Director() {}

  /** Leaves its nodes running, since ending the process is quicker than closing them. */
  public static void direct(Path folder, Duration length) throws IOException, SQLException {
    Thread.ofPlatform().name("host-watch").daemon().start(Director::endWithHost);
    try (Stage stage = new Stage(folder)) {
      direct(stage, length);
    }
  }

  private static void direct(Stage stage, Duration length) throws IOException, SQLException {
    for (Deadline wait = Deadline.after(CAST_WAIT); !stage.isCastComplete() && !wait.passed(); ) {
      LockSupport.parkNanos(POLL.toNanos());
    }
    List<NodeDescription> cast = stage.takeCast();
    stage.ports().loadPreferred();
    List<NodeDescription> understudies = new ArrayList<>();
    for (Role role : ROLES) {
      long present = cast.stream().filter(node -> node.memberRole() == role).count();
      // A member that is alone would never replicate.
      int wanted = role == Role.CATALOG && present > 0 ? 3 : 1;
      for (long i = present; i < wanted; i++) {
        understudies.add(stage.part(role, UNDERSTUDY_MB));
      }
    }
    ClusterDescription cluster =
        ClusterDescription.local(
            stage.ports().take(),
            stage.ports().take(),
            Stream.concat(cast.stream(), understudies.stream()).toList());
    stage.scratch().create(cluster);
    LOG.info(
        "rehearsing with {} on the ports {}",
        cast.stream().map(NodeDescription::role).sorted().toList(),
        cluster.portsWith(cluster.nodes()));
    var _ =
        new NodesInProcess(
            stage.scratch(),
            understudies.stream().map(NodeDescription::name).toList(),
            (_, transport) -> transport);

    Endpoint endpoint = Endpoint.fromEnvironment(stage.scratch().environment());
    List<Endpoint> proxies =
        cluster.withRole(Role.PROXY).stream()
            .map(proxy -> endpoint.at(List.of(proxy.host() + ":" + proxy.sqlPort())))
            .toList();
    for (Endpoint proxy : proxies) {
      await(proxy);
    }
    LOG.info("the scratch cluster is up");
    long scenes = new Audience(proxies, Script.standard(), engines(cast)).attend(length);
    LOG.info("played {} scenes", scenes);
  }

  /** The tables go to the engines that are there to rehearse, or else to both. */
  private static List<String> engines(List<NodeDescription> cast) {
    List<String> both = List.of("a", "b");
    List<String> present =
        both.stream()
            .filter(
                engine -> cast.stream().anyMatch(node -> node.role().equals("engine-" + engine)))
            .toList();
    return present.isEmpty() ? both : present;
  }

  private static void await(Endpoint proxy) throws SQLException {
    for (Deadline deadline = Deadline.after(START_WAIT); ; LockSupport.parkNanos(POLL.toNanos())) {
      try {
        proxy.connect().close();
        return;
      } catch (SQLException e) {
        if (deadline.passed()) {
          throw e;
        }
      }
    }
  }

  /** The system closes this pipe however the host ends. */
  private static void endWithHost() {
    try {
      System.in.transferTo(OutputStream.nullOutputStream());
    } catch (IOException e) {
      LOG.debug("lost the host", e);
    }
    Runtime.getRuntime().halt(1);
  }
}
