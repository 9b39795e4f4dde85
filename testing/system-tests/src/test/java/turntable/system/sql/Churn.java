package turntable.system.sql;

import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.locks.LockSupport;
import turntable.system.Server;

/**
 * Keeps engine B's tables flushing and compacting, without changing their rows. Each commit adds
 * rows as files and deletes them again, some by a file and some in the log. Until the next flush
 * the table then looks large, so executors read it from the store.
 */
final class Churn implements AutoCloseable {
  private final CompletableFuture<Integer> commits;
  private volatile boolean closed;

  Churn(Server cluster) {
    commits = CompletableFuture.supplyAsync(() -> run(cluster), Thread::startVirtualThread);
  }

  private int run(Server cluster) {
    SplittableRandom random = new SplittableRandom(1);
    int done = 0;
    try (Connection connection = cluster.connect()) {
      ThreeWays.require(connection, "SET turntable.batch = off");
      while (!closed) {
        List<String> tables = tablesOnB(connection);
        if (!tables.isEmpty()) {
          ThreeWays.require(connection, commitTo(tables.get(random.nextInt(tables.size()))));
          done++;
        }
        LockSupport.parkNanos(Duration.ofMillis(700).toNanos());
      }
    } catch (SQLException e) {
      throw new IllegalStateException(e);
    }
    return done;
  }

  private static String commitTo(String table) {
    return """
    INSERT INTO %1$s (id) SELECT generate_series(1700000001, 1700002000);
    DELETE FROM %1$s WHERE id BETWEEN 1700000001 AND 1700001100;
    DELETE FROM %1$s WHERE id BETWEEN 1700000001 AND 1700002000
    """
        .formatted(table);
  }

  private static List<String> tablesOnB(Connection connection) throws SQLException {
    try (var statement = connection.createStatement();
        var rows =
            statement.executeQuery(
                "SELECT ARRAY(SELECT table_schema || '.' || table_name FROM turntable.routes WHERE engine = 'b')")) {
      rows.next();
      return List.of((String[]) rows.getArray(1).getArray());
    }
  }

  @Override
  public void close() {
    closed = true;
    System.out.println(commits.join() + " commits of files ran beside the statements");
  }
}
