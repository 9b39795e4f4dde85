package turntable.system.operations;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static turntable.system.Monitoring.get;

import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import turntable.catalog.protocol.Protocol;
import turntable.cli.backup.Continuity;
import turntable.cli.cluster.LocalCluster;
import turntable.cli.cluster.NodeDescription;
import turntable.cli.cluster.S3Service;
import turntable.net.Deadline;
import turntable.net.Method;
import turntable.net.Network;
import turntable.net.RpcException;
import turntable.net.Transport;
import turntable.system.EmbeddedCluster;
import turntable.system.Monitoring;

/** What each node's ports tell a monitor, and what they refuse a stranger. */
class PortsTest {
  @TempDir Path root;

  /** One node of each role. */
  private EmbeddedCluster start() throws IOException {
    return new EmbeddedCluster(Monitoring.create(root, Layouts.smallest()));
  }

  private static void awaitHealthy(NodeDescription node) throws Exception {
    Deadline deadline = Deadline.after(Duration.ofMinutes(1));
    while (get(node.httpPort(), "/health").statusCode() != 200) {
      assertThat(deadline.passed()).as(node.name() + " never became healthy").isFalse();
      Thread.sleep(20);
    }
  }

  @Test
  void everyNodeReportsItsHealthAndMetrics(@TempDir Path destination) throws Exception {
    try (EmbeddedCluster cluster = start()) {
      try (Connection connection = cluster.connect();
          Statement statement = connection.createStatement()) {
        statement.execute("CREATE TABLE confidential (id int PRIMARY KEY)");
        statement.execute("INSERT INTO confidential VALUES (1)");
        assertThatThrownBy(() -> statement.execute("INSERT INTO confidential VALUES (1)"))
            .isInstanceOf(SQLException.class);
      }
      new Continuity(cluster.directory(), new LocalCluster(cluster.directory()))
          .start(destination.toString(), new S3Service(), null);
      StringBuilder all = new StringBuilder();
      for (NodeDescription node : cluster.description().nodes()) {
        awaitHealthy(node);
        String page = get(node.httpPort(), "/metrics").body();
        assertThat(page)
            .contains("\nturntable_healthy 1\n")
            .doesNotContain("confidential", cluster.directory().firstPassword());
        assertThat(page.lines())
            .allMatch(line ->
                line.matches(
                    "# (HELP|TYPE) turntable_\\w+ .+|turntable_\\w+(\\{\\w+=\"[^\"]+\"})? [0-9.E-]+"));
        assertThat(get(node.httpPort(), "/cluster.json").statusCode()).isEqualTo(404);
        all.append(page);
      }
      assertThat(all.toString().lines())
          .contains(
              "turntable_errors_total{sqlstate=\"23505\"} 1",
              "turntable_catalog_tables 1",
              "turntable_backup_failing 0",
              "turntable_catalog_leader 1",
              "turntable_catalog_members{health=\"up\"} 1",
              "turntable_engine_statements_total 2",
              "turntable_fleet_nodes{role=\"engine-b\"} 1");
      assertThat(all).containsPattern("turntable_statement_seconds_count [1-9]");
      assertThat(
              Pattern.compile("turntable_\\w+")
                  .matcher(Files.readString(Path.of("../../docs/alerts.yml")))
                  .results()
                  .map(MatchResult::group))
          .isNotEmpty()
          .allSatisfy(name -> assertThat(all).containsPattern("\n" + name + "[ {]"));

      NodeDescription proxy = cluster.description().node("proxy-1");
      cluster.stop("catalog-1");
      HttpResponse<String> cutOff = get(proxy.httpPort(), "/health");
      assertThat(cutOff.statusCode()).isEqualTo(503);
      assertThat(cutOff.body()).contains("catalog");
      assertThat(get(proxy.httpPort(), "/accepting").statusCode())
          .as("clients are not dropped for the catalog's sake")
          .isEqualTo(200);
      cluster.start("catalog-1");
      awaitHealthy(proxy);
    }
  }

  @Test
  void everyInternalPortRefusesAStranger() throws Exception {
    EmbeddedCluster cluster = EmbeddedCluster.shared();
    try (Network member = new Network(null, cluster.directory().credentials());
        Network stranger = Network.client("another secret".getBytes(UTF_8))) {
      for (NodeDescription node : cluster.description().nodes()) {
        assertThatThrownBy(() -> ping(stranger, node))
            .as(node.name())
            .isInstanceOf(RpcException.class);
        assertThat(ping(member, node)).isEqualTo(Method.NOTHING);
        try (Socket socket = new Socket(node.host(), node.port())) {
          socket.setSoTimeout(60_000);
          socket.getOutputStream().write(new byte[64]);
          assertThat(socket.getInputStream().readAllBytes())
              .as("at most a nonce and a proof from " + node.name())
              .hasSizeLessThanOrEqualTo(64);
        }
      }
    }
    assertThat(get(cluster.description().consolePort(), "/").statusCode()).isEqualTo(401);
  }

  @Test
  void unfinishedRequestsDoNotHoldTheConsole() throws Exception {
    int port = EmbeddedCluster.shared().description().consolePort();
    List<Socket> unfinished = new ArrayList<>();
    try {
      while (unfinished.size() < 16) {
        unfinished.add(new Socket(InetAddress.getLoopbackAddress(), port));
        unfinished.getLast().getOutputStream().write("GET / HTTP/1.1\r\n".getBytes(UTF_8));
      }
      try (Socket whole = new Socket(InetAddress.getLoopbackAddress(), port)) {
        whole.setSoTimeout(60_000);
        whole.getOutputStream().write("GET / HTTP/1.0\r\n\r\n".getBytes(UTF_8));
        assertThat(new String(whole.getInputStream().readNBytes(12), UTF_8)).endsWith("401");
      }
    } finally {
      for (Socket socket : unfinished) {
        socket.close();
      }
    }
  }

  private static Method.Nothing ping(Network from, NodeDescription node) {
    return Transport.await(
        from.call(
            node.address(), Protocol.PING, Method.NOTHING, Deadline.after(Duration.ofSeconds(30))));
  }
}
