package turntable.system.operations;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.OutputStream;
import java.nio.file.Path;
import java.sql.Connection;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import picocli.CommandLine;
import turntable.cli.cluster.ClusterDescription;
import turntable.cli.cluster.ClusterDirectory;
import turntable.cli.cluster.FreePorts;
import turntable.cli.cluster.LocalCluster;
import turntable.cli.cluster.LocalSize;
import turntable.cli.cluster.NodeDescription;
import turntable.cli.cluster.ProcessNote;
import turntable.net.Deadline;
import turntable.system.ProcessCluster;
import turntable.system.Shell;
import turntable.system.TextRows;
import turntable.system.TlsDeployment;
import turntable.system.transactions.Client;

/** Restarts and stops that meet something else. */
class UnevenRestartsTest {
  @TempDir Path root;

  private ProcessCluster start(int proxies, int enginesB) {
    return new ProcessCluster(root, size(proxies, enginesB));
  }

  private static String[] size(int proxies, int enginesB) {
    return new String[] {
      "--catalogs=1",
      "--blobs=1",
      "--engines-a=1",
      "--engines-b=" + enginesB,
      "--proxies=" + proxies
    };
  }

  @Test
  void twoSuccessorsTakeTurns() throws Exception {
    try (ProcessCluster _ = start(1, 0)) {
      LocalCluster local = new LocalCluster(new ClusterDirectory(root));
      NodeDescription node = local.description().node("engine-a-1");
      List<Process> successors = List.of(local.standBy(node), local.standBy(node));
      try {
        for (Process successor : successors) {
          try (OutputStream orders = successor.getOutputStream()) {
            orders.write('\n');
          }
        }
        for (Deadline patience = Deadline.after(Duration.ofMinutes(2));
            local.runs(node).size() > 1;
            Thread.sleep(100)) {
          assertThat(patience.passed()).as("%s", local.runs(node)).isFalse();
        }
        assertThat(local.process(node)).isPresent();
      } finally {
        successors.forEach(Process::destroyForcibly);
      }
    }
  }

  /** The first restart takes it to a spare port, and the second back. */
  @Test
  void aProxyBehindAForwardedPortCanBeReplaced() throws Exception {
    ObjectNode description = described(size(1, 0));
    ObjectNode proxy = nodeOf(description, "proxy-1");
    try (FadingLink forwarder = new FadingLink(proxy.get("port").asInt())) {
      proxy.put("advertised", "127.0.0.1:" + forwarder.port());
      new ClusterDirectory(root)
          .create(ClusterDirectory.JSON.treeToValue(description, ClusterDescription.class));
      try (ProcessCluster cluster = new ProcessCluster(root);
          Client client = new Client(cluster.connect(), "forwarded")) {
        client.must("CREATE TABLE t (id int)");
        for (int i = 0; i < 2; i++) {
          long before = cluster.node("proxy-1").get("pid").asLong();
          cluster.turntable("restart", "proxy-1").checked();
          assertThat(cluster.node("proxy-1").get("pid").asLong()).isNotEqualTo(before);
          client.must("BEGIN", "INSERT INTO t VALUES (1)", "COMMIT");
        }
        assertThat(client.must("SELECT count(*) FROM t")).isEqualTo("2");
      }
    }
  }

  @Test
  void upDoesNotWaitForAMemberThatIsYetToBeAdded() throws Exception {
    try (ProcessCluster cluster =
        new ProcessCluster(root, "--blobs=1", "--engines-a=1", "--engines-b=0", "--proxies=1")) {
      cluster.turntable("down").checked();
      ClusterDirectory directory = new ClusterDirectory(root);
      ObjectNode description = ClusterDirectory.JSON.valueToTree(directory.description());
      ObjectNode first = nodeOf(description, "catalog-1");
      description
          .withArray("nodes")
          .add(
              first
                  .deepCopy()
                  .put("name", "catalog-4")
                  .put("port", first.get("port").asInt() + 25)
                  .putNull("http_port"));
      directory.describe(ClusterDirectory.JSON.treeToValue(description, ClusterDescription.class));
      cluster.turntable("up", "--detach").checked();
      assertThat(cluster.turntable("catalog", "add", "catalog-4").checked())
          .contains("catalog-4 is a member");
      assertThat(cluster.node("catalog-4").get("up").asBoolean()).isTrue();
    }
  }

  @Test
  void aMemberStopsOnlyIfItsStartWouldBringTheClusterBack() throws Exception {
    try (ProcessCluster cluster =
            new ProcessCluster(root, "--blobs=1", "--engines-a=1", "--engines-b=0", "--proxies=1");
        Client client = new Client(cluster.connect())) {
      String voters =
          "SELECT count(*) FROM turntable.catalog_members WHERE voter AND health = 'up'";
      client.must("CREATE TABLE kept AS SELECT 7 AS id");
      cluster.signal("STOP", "catalog-1");
      Shell.Result refused = cluster.turntable("node", "stop", "catalog-2");
      assertThat(refused.status()).isEqualTo(1);
      assertThat(refused.output()).contains("until catalog-1 came back", "--force");
      cluster.signal("CONT", "catalog-1");
      assertThat(client.must(voters)).isEqualTo("3");

      cluster.signal("KILL", "catalog-1");
      assertThat(cluster.turntable("node", "stop", "catalog-2").checked())
          .contains("serves nobody until catalog-2");
      assertThat(cluster.turntable("node", "start", "catalog-2").checked()).contains("is up");
      assertThat(client.must("SELECT id FROM kept")).isEqualTo("7");
      assertThat(client.must(voters)).isEqualTo("2");
      assertThat(cluster.node("catalog-1").get("voter").asBoolean(true)).isFalse();
      cluster.turntable("node", "start", "catalog-1").checked();
      assertThat(client.must(voters)).isEqualTo("3");
    }
  }

  private static ObjectNode described(String... size) {
    return ClusterDirectory.JSON.valueToTree(
        CommandLine.populateCommand(new LocalSize(), size).describe(FreePorts.block()));
  }

  private static ObjectNode nodeOf(ObjectNode description, String name) {
    return (ObjectNode)
        description
            .get("nodes")
            .valueStream()
            .filter(node -> node.get("name").asText().equals(name))
            .findAny()
            .orElseThrow();
  }

  @Test
  void nodeStartOutwaitsASlowStart() throws Exception {
    try (ProcessCluster cluster = start(1, 0)) {
      LocalCluster local = new LocalCluster(new ClusterDirectory(root));
      NodeDescription node = local.description().node("controller-1");
      cluster.turntable("node", "stop", node.name()).checked();
      CompletableFuture<Shell.Result> start =
          CompletableFuture.supplyAsync(() -> cluster.turntable("node", "start", node.name()));
      while (local.process(node).isEmpty() && !start.isDone()) {
        Thread.sleep(1);
      }
      String pid = String.valueOf(local.process(node).orElseThrow().pid());
      Shell.run(Map.of(), List.of("kill", "-STOP", pid)).checked();
      Thread.sleep(Duration.ofSeconds(33));
      Shell.run(Map.of(), List.of("kill", "-CONT", pid)).checked();
      assertThat(start.get().checked()).doesNotContain("waits for");
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void restartFailsIfANewProcessHasDied(boolean wasDown) throws Exception {
    try (ProcessCluster cluster = start(1, 0)) {
      if (wasDown) {
        cluster.turntable("node", "stop", "controller-1").checked();
      }
      LocalCluster local = new LocalCluster(new ClusterDirectory(root));
      NodeDescription first = local.description().node("controller-1");
      NodeDescription second = local.description().node("engine-a-1");
      CompletableFuture<Shell.Result> restart =
          CompletableFuture.supplyAsync(
              () -> cluster.turntable("restart", "--at-once", "1", first.name(), second.name()));
      while (local.runs(second).size() < 2 && !restart.isDone()) {
        Thread.sleep(10);
      }
      local.process(first).orElseThrow().destroyForcibly();
      assertThatThrownBy(restart.get()::checked).hasMessageContaining("controller-1 stopped");
    }
  }

  @Test
  void aStopSparesATransactionThatAnOlderProcessDecryptsFor() throws Exception {
    ClusterDescription small =
        CommandLine.populateCommand(new LocalSize(), size(1, 0)).describe(FreePorts.block());
    Path machine = TlsDeployment.of(small, Map.of(), root.resolve("deployed"));
    try (ProcessCluster cluster = new ProcessCluster(machine);
        Client relayed = new Client(cluster.connect());
        Client lingering = new Client(cluster.connect())) {
      LocalCluster local = new LocalCluster(new ClusterDirectory(machine));
      NodeDescription proxy = local.description().node("proxy-1");
      relayed.must("CREATE TABLE t (a int)");
      lingering.must("BEGIN", "INSERT INTO t VALUES (0)");
      cluster.turntable("restart", proxy.name(), "--wait", "2").checked();
      relayed.must("BEGIN", "INSERT INTO t VALUES (1)");
      CompletableFuture<Shell.Result> stop =
          CompletableFuture.supplyAsync(() -> cluster.turntable("node", "stop", proxy.name()));
      while (!local.runs(proxy).stream().allMatch(ProcessNote.Run::isOnItsWayOut)) {
        Thread.sleep(10);
      }
      lingering.must("COMMIT");
      Thread.sleep(2_000);
      relayed.must("COMMIT");
      stop.get().checked();
    }
  }

  @Test
  void aLockIsFreedAfterAFlipAndAStopOfItsNewWriter() throws Exception {
    try (ProcessCluster cluster = start(1, 2);
        Client holder = new Client(cluster.connect());
        Client rival = new Client(cluster.connect())) {
      try (Client leaver = new Client(cluster.connect())) {
        leaver.must("SELECT pg_advisory_lock(1)");
        holder.must("SELECT pg_advisory_lock(2)");
        rival.must("ALTER TABLE pg_advisory.locks SET ENGINE b", "SELECT pg_advisory_xact_lock(3)");
        for (String node : List.of("engine-b-1", "engine-b-2")) {
          cluster.turntable("node", "stop", node).checked();
          cluster.turntable("node", "start", node).checked();
        }
      }
      rival.must("SET lock_timeout = '30s'", "SELECT pg_advisory_xact_lock(1)");
      assertThat(holder.run("SELECT 1")).isEqualTo("1");
    }
  }

  @Test
  void aProxysDeathCostsOnlyItsOwnClientsLocks() throws Exception {
    try (ProcessCluster cluster = start(2, 0);
        Connection doomed = cluster.connect("proxy-2");
        Client holder = new Client(cluster.connect("proxy-1"));
        Client rival = new Client(cluster.connect("proxy-1"))) {
      holder.must("SELECT pg_advisory_lock(1)");
      TextRows.of(doomed, "SELECT pg_advisory_lock(2)");
      cluster.signal("KILL", "proxy-2");
      rival.must("SET lock_timeout = '30s'", "SELECT pg_advisory_xact_lock(2)");
      assertThat(holder.run("SELECT 1")).isEqualTo("1");
    }
  }
}
