package turntable.system.lake;

import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.io.TempDir;
import turntable.system.ProcessCluster;
import turntable.system.Shell;
import turntable.system.TextRows;

/** A cluster and a lake, which the tests of one class share. */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
abstract class ClusterWithLake {
  Path directory;
  @AutoClose Lake lake;
  @AutoClose ProcessCluster cluster;

  @BeforeAll
  void start(@TempDir Path temporary) throws Exception {
    directory = temporary;
    lake = new Lake(directory);
    cluster = new ProcessCluster(directory.resolve("cluster"), Lake.KEYS);
  }

  String query(String sql) {
    try (Connection connection = cluster.connect()) {
      return query(connection, sql);
    } catch (SQLException e) {
      return textOf(e);
    }
  }

  static String query(Connection connection, String sql) {
    try {
      return TextRows.of(connection, sql).stream()
          .map(row -> String.join("|", row))
          .collect(Collectors.joining(";"));
    } catch (SQLException e) {
      return textOf(e);
    }
  }

  private static String textOf(SQLException e) {
    return "error " + e.getSQLState() + " " + e.getMessage();
  }

  void run(String... statements) throws SQLException {
    try (Connection connection = cluster.connect();
        Statement statement = connection.createStatement()) {
      for (String sql : statements) {
        statement.execute(sql);
      }
    }
  }

  String adopted(String columns, String table) {
    return query(
        "SELECT %s FROM turntable.adopted WHERE table_schema || '.' || table_name = '%s'"
            .formatted(columns, table));
  }

  Shell.Result adopt(String location, String table, String... more) {
    return cluster.turntable(
        Stream.concat(Stream.of("adopt", "--location", location, "--as", table), Stream.of(more))
            .toArray(String[]::new));
  }

  Shell.Result takeOver(String table) {
    return cluster.turntable("adopt", "--take-over", "--tables", table);
  }
}
