package turntable.system.sql;

import static org.assertj.core.api.Assertions.assertThat;

import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import turntable.system.EmbeddedCluster;

/** Workers that claim jobs through a locking subquery take each job exactly once. */
class QueueTest {
  private static final int JOBS = 300;
  private static final int WORKERS = 6;

  @Test
  void aWorkerThatAsksForOneRowLocksOnlyThat() throws SQLException {
    try (Connection one = EmbeddedCluster.shared().connect();
        Connection two = EmbeddedCluster.shared().connect()) {
      run(one, "CREATE TABLE jobs_by_one AS SELECT generate_series(1, 9) id");
      List<Integer> taken = new ArrayList<>();
      for (Connection worker : List.of(one, two)) {
        worker.setAutoCommit(false);
        try (Statement statement = worker.createStatement()) {
          statement.setMaxRows(1);
          try (ResultSet rows =
              statement.executeQuery(
                  "SELECT id FROM jobs_by_one ORDER BY id FOR UPDATE SKIP LOCKED")) {
            while (rows.next()) {
              taken.add(rows.getInt(1));
            }
          }
        }
      }
      assertThat(taken).containsExactly(1, 2);
    }
  }

  @ParameterizedTest
  @CsvSource({
    "a, FOR UPDATE SKIP LOCKED",
    "b, FOR UPDATE SKIP LOCKED",
    "a, FOR UPDATE",
    "b, FOR UPDATE"
  })
  void eachJobIsClaimedOnce(String engine, String lock) throws Exception {
    String table = "jobs_" + engine + lock.length();
    try (Connection admin = EmbeddedCluster.shared().connect();
        ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor()) {
      run(
          admin,
          "CREATE TABLE %1$s (id int PRIMARY KEY, taken int DEFAULT 0); INSERT INTO %1$s SELECT generate_series(1, %2$d)"
              .formatted(table, JOBS));
      run(admin, "ALTER TABLE " + table + " SET ENGINE " + engine);
      String claim =
          "UPDATE %1$s SET taken = taken + 1 WHERE id IN (SELECT id FROM %1$s WHERE taken = 0 ORDER BY id LIMIT 2 %2$s) RETURNING id"
              .formatted(table, lock);
      List<String> claimed = new ArrayList<>();
      for (Future<List<String>> worker :
          threads.invokeAll(
              Collections.<Callable<List<String>>>nCopies(WORKERS, () -> work(claim)))) {
        claimed.addAll(worker.get());
      }
      assertThat(claimed).hasSize(JOBS).doesNotHaveDuplicates();
      assertThat(run(admin, "SELECT DISTINCT taken FROM " + table)).containsExactly("1");
    }
  }

  private static List<String> work(String claim) throws SQLException {
    List<String> claimed = new ArrayList<>();
    try (Connection connection = EmbeddedCluster.shared().connect()) {
      connection.setAutoCommit(false);
      while (claimed.addAll(run(connection, claim))) {
        connection.commit();
      }
    }
    return claimed;
  }

  private static List<String> run(Connection connection, String sql) {
    Answer answer = Answer.of(connection, sql, false);
    assertThat(answer.state()).as(answer.head()).isEmpty();
    return answer.rows();
  }
}
