package turntable.system;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.Collections;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import turntable.cli.cluster.ClusterDescription;
import turntable.cli.cluster.ClusterDirectory;
import turntable.cli.cluster.NodeDescription;

/** An operator's way through blob faults, with real processes and only the documented commands. */
class BlobFaultsTest {
  private static final int ROWS_PER_LOAD = 100_000;

  @TempDir Path root;
  private long rows;

  @Test
  void dataOutlivesAFrozenNodeADamagedDiskAndAReplacedNode() throws Exception {
    try (ProcessCluster cluster =
            new ProcessCluster(
                root, "--proxies", "1", "--engines-a", "1", "--engines-b", "1", "--catalogs", "1");
        Connection connection = cluster.connect()) {
      execute(connection, "CREATE TABLE t (id bigint PRIMARY KEY, note text)");
      load(connection);

      cluster.signal("STOP", "blob-1");
      load(connection);
      verify(connection, "b");
      cluster.signal("KILL", "blob-1");
      assertThat(cluster.turntable("check").status()).isEqualTo(1);

      ClusterDirectory directory = new ClusterDirectory(root);
      ClusterDescription old = directory.description();
      List<Integer> taken =
          old.nodes().stream().flatMap(node -> Stream.of(node.port(), node.sqlPort())).toList();
      NodeDescription spare =
          new NodeDescription(
              "blob-4",
              "blob",
              "127.0.0.1",
              Collections.max(taken) + 1,
              null,
              null,
              0,
              null,
              256,
              null);
      directory.describe(
          new ClusterDescription(
              old.format(),
              old.database(),
              old.administrator(),
              old.endpointHost(),
              old.endpointPort(),
              old.consolePort(),
              old.icebergPort(),
              old.s3(),
              Stream.concat(old.nodes().stream(), Stream.of(spare)).toList()));
      assertThat(cluster.turntable("blob", "add", "blob-4").output()).contains("start it first");
      cluster.turntable("node", "start", "blob-4").checked();
      assertThat(cluster.turntable("blob", "add", "blob-4").checked())
          .contains("blob-4 has its share.")
          .doesNotContain("INFO");
      cluster.turntable("blob", "remove", "blob-1").checked();
      load(connection);

      try (Stream<Path> files =
          Files.walk(directory.dataDirectory(old.node("blob-2")).resolve("objects"))) {
        for (Path file : files.filter(Files::isRegularFile).toList()) {
          Files.write(file, new byte[100]);
        }
      }
      assertThat(cluster.turntable("check").checked())
          .contains("All is sound")
          .doesNotContain(" 0 damaged");

      // Only the copies that repair made are left, and the engine starts with nothing cached.
      cluster.signal("KILL", "blob-3", "engine-b-1");
      cluster.turntable("node", "start", "engine-b-1").checked();
      verify(connection, "b");
    }
  }

  private void load(Connection connection) throws SQLException {
    execute(
        connection,
        "INSERT INTO t SELECT g, 'note ' || g FROM generate_series(%d, %d) g"
            .formatted(rows + 1, rows + ROWS_PER_LOAD));
    rows += ROWS_PER_LOAD;
  }

  private void verify(Connection connection, String engine) throws SQLException {
    execute(connection, "SET turntable.engine = '" + engine + "'");
    assertThat(
            TextRows.of(connection, "SELECT count(*), sum(id) FROM t WHERE note = 'note ' || id"))
        .containsExactly(List.of(String.valueOf(rows), String.valueOf(rows * (rows + 1) / 2)));
  }

  private static void execute(Connection connection, String sql) throws SQLException {
    try (var statement = connection.createStatement()) {
      statement.execute(sql);
    }
  }
}
