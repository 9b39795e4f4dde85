package turntable.system.faults;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatExceptionOfType;

import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import picocli.CommandLine;
import turntable.cli.cluster.ClusterDescription;
import turntable.cli.cluster.ClusterDirectory;
import turntable.cli.cluster.FreePorts;
import turntable.cli.cluster.LocalSize;
import turntable.client.Endpoint;
import turntable.engineapi.EngineProtocol;
import turntable.net.Address;
import turntable.net.Deadline;
import turntable.net.Method;
import turntable.net.Transport;
import turntable.system.EmbeddedCluster;

final class LimpingNodeTest {
  private static final int TABLES = 16;
  private static final Executor LATER =
      CompletableFuture.delayedExecutor(300, TimeUnit.MILLISECONDS);

  private final AtomicBoolean slow = new AtomicBoolean();
  private final AtomicInteger statements = new AtomicInteger();

  /** Delays the answers that a node gets from others, and counts the statements that it is sent. */
  private final class SlowLink implements Transport {
    private final Transport network;

    SlowLink(Transport network) {
      this.network = network;
    }

    @Override
    public <Q, R> CompletableFuture<R> call(
        Address to, Method<Q, R> method, Q request, Deadline deadline) {
      CompletableFuture<R> reply = network.call(to, method, request, deadline);
      return slow.get() ? reply.thenApplyAsync(Function.identity(), LATER) : reply;
    }

    @Override
    public <Q> void send(Address to, Method<Q, ?> method, Q request) {
      network.send(to, method, request);
    }

    @Override
    public <Q, R> void serve(Method<Q, R> method, Function<Q, CompletableFuture<R>> handler) {
      network.serve(
          method,
          request -> {
            statements.addAndGet(method.equals(EngineProtocol.RUN) ? 1 : 0);
            return handler.apply(request);
          });
    }
  }

  @Test
  void anEngineNodeOnASlowLinkLosesItsTablesAndNoRow(@TempDir Path root) throws Exception {
    try (EmbeddedCluster cluster =
            new EmbeddedCluster(
                root,
                (name, network) -> name.equals("engine-a-1") ? new SlowLink(network) : network);
        Connection connection = cluster.connect();
        Statement sql = connection.createStatement()) {
      for (int i = 0; i < TABLES; i++) {
        sql.execute("CREATE TABLE t" + i + " AS SELECT 0 AS n");
      }
      incrementAll(sql, 1);
      assertThat(statements).hasPositiveValue();

      slow.set(true);
      Deadline deadline = Deadline.after(Duration.ofSeconds(30));
      while (number(
              sql, "SELECT count(*) FROM turntable.nodes WHERE limping AND name = 'engine-a-1'")
          == 0) {
        assertThat(deadline.passed()).isFalse();
        Thread.sleep(100);
      }
      statements.set(0);
      incrementAll(sql, 2);
      assertThat(statements).hasValue(0);
    }
  }

  @Test
  void anEngineNodeThatCannotSpillLosesItsTables(@TempDir Path root) throws Exception {
    try (EmbeddedCluster cluster = new EmbeddedCluster(root);
        Connection connection = cluster.connect();
        Statement sql = connection.createStatement()) {
      Path disk = new ClusterDirectory(root).dataRoot().resolve("engine-a-1");
      Files.move(Files.createDirectories(disk), root.resolve("lost"));
      Files.createFile(disk);
      sql.execute("SET turntable.memory_limit = '8MB'");
      String limps = "SELECT count(*) FROM turntable.nodes WHERE limping AND name = 'engine-a-1'";
      for (int table = 0; table < 30 && number(sql, limps) == 0; table++) {
        persist(sql, "CREATE TABLE t%d AS SELECT generate_series(1, 300000) i".formatted(table));
        persist(
            sql, "SELECT count(*) FROM (SELECT DISTINCT md5(i::text) FROM t%d) x".formatted(table));
      }
      assertThat(number(sql, limps)).isOne();
    }
  }

  @Test
  void aSlowProxyEndsOnlySessionsThatLoseNothing(@TempDir Path root) throws Exception {
    createBehindBalancer(root);
    try (EmbeddedCluster cluster =
        new EmbeddedCluster(
            root, (name, network) -> name.equals("proxy-1") ? new SlowLink(network) : network)) {
      Map<String, Connection> kept = new LinkedHashMap<>();
      for (String state :
          List.of(
              "SELECT pg_advisory_lock(1)",
              "CREATE TEMP TABLE mine (n int)",
              "LISTEN news",
              "DECLARE rest CURSOR WITH HOLD FOR SELECT 1",
              "BEGIN")) {
        Connection connection = cluster.connect("proxy-1");
        connection.createStatement().execute(state);
        kept.put(state, connection);
      }
      kept.put("on the sound proxy", cluster.connect("proxy-2"));
      Statement plain = cluster.connect("proxy-1").createStatement();

      slow.set(true);
      Deadline deadline = Deadline.after(Duration.ofSeconds(60));
      assertThatExceptionOfType(SQLException.class)
          .isThrownBy(() -> {
            while (!deadline.passed()) {
              number(plain, "SELECT 1");
              Thread.sleep(100);
            }
          })
          .extracting(SQLException::getSQLState)
          .isEqualTo("57P01");
      assertThat(kept)
          .allSatisfy((state, connection) ->
              assertThatCode(() -> number(connection.createStatement(), "SELECT 1"))
                  .as(state)
                  .doesNotThrowAnyException());
      for (Connection connection : kept.values()) {
        connection.close();
      }
    }
  }

  private static void persist(Statement sql, String text) throws SQLException {
    for (Deadline deadline = Deadline.after(Duration.ofSeconds(60)); ; ) {
      try {
        sql.execute(text);
        return;
      } catch (SQLException error) {
        if (!Endpoint.isRefusal(error) || deadline.passed()) {
          throw error;
        }
      }
    }
  }

  private static void createBehindBalancer(Path root) throws Exception {
    ClusterDescription local =
        CommandLine.populateCommand(new LocalSize(), "--memory", "3000")
            .describe(FreePorts.block());
    new ClusterDirectory(root)
        .create(
            new ClusterDescription(
                local.format(),
                local.database(),
                local.administrator(),
                "127.0.0.1",
                // The sound proxy stands in for the balancer.
                local.node("proxy-2").sqlPort(),
                local.consolePort(),
                null,
                null,
                local.nodes()));
  }

  private static void incrementAll(Statement sql, int expected) throws SQLException {
    for (int i = 0; i < TABLES; i++) {
      assertThat(number(sql, "UPDATE t" + i + " SET n = n + 1 RETURNING n")).isEqualTo(expected);
    }
  }

  private static int number(Statement sql, String query) throws SQLException {
    try (ResultSet rows = sql.executeQuery(query)) {
      rows.next();
      return rows.getInt(1);
    }
  }
}
