package turntable.system.operations;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.file.Path;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import turntable.net.Deadline;
import turntable.system.ProcessCluster;
import turntable.system.Server;
import turntable.system.TextRows;

/** The restart command, on separate processes. */
class RestartTest {
  private static final List<String> SET_UP =
      List.of(
          "CREATE TYPE mood AS ENUM ('sad', 'glad')",
          "CREATE SEQUENCE cached CACHE 10",
          "CREATE ROLE clerk",
          "GRANT ALL ON SEQUENCE cached TO clerk",
          "SET ROLE clerk",
          "SET timezone = 'Asia/Tokyo'",
          "SET app.tenant = 'north'",
          "CREATE TEMP TABLE notes AS SELECT 7 AS n",
          "SELECT nextval('cached'), pg_advisory_lock(1), pg_advisory_lock(1), pg_advisory_lock_shared(2)",
          "PREPARE moment AS SELECT 'now'::timestamptz, 'glad'::mood",
          "DECLARE held SCROLL CURSOR WITH HOLD FOR SELECT n FROM generate_series(1, 5) n",
          "MOVE 2 IN held");

  private static final List<String> QUESTIONS =
      List.of(
          "SELECT pg_backend_pid(), current_user, session_user, current_setting('app.tenant'), currval('cached'), lastval(), n FROM notes",
          "SELECT backend_start, client_port FROM pg_stat_activity WHERE pid = pg_backend_pid()",
          "SELECT prepare_time, statement FROM pg_prepared_statements WHERE name = 'moment'",
          "EXECUTE moment",
          "FETCH RELATIVE 0 IN held");

  @TempDir Path root;

  @Test
  void sessionsKeepTheirStateAndLocksUnderLoad() throws Exception {
    AtomicBoolean running = new AtomicBoolean(true);
    try (ProcessCluster cluster =
            new ProcessCluster(root, "--proxies", "1", "--engines-a", "1", "--engines-b", "1");
        Connection settled = cluster.connect();
        Connection open = cluster.connect();
        Connection other = cluster.connect("proxy-1");
        ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor()) {
      for (String sql : SET_UP) {
        execute(settled, sql);
      }
      List<List<List<String>>> before = answers(settled);
      execute(
          other,
          "CREATE TABLE counts (id int PRIMARY KEY, n int); INSERT INTO counts VALUES (1, 0), (2, 0), (3, 0)");
      execute(other, "CREATE SEQUENCE once");
      execute(
          open,
          "BEGIN; UPDATE counts SET n = 5 WHERE id = 2; SAVEPOINT s; UPDATE counts SET n = 6 WHERE id = 3");
      // The proxy takes over the rows of the first cursor. The second keeps its engine node.
      execute(
          open,
          "DECLARE plain NO SCROLL CURSOR FOR SELECT g FROM counts, generate_series(1, 500000) g WHERE id = 2; MOVE 1 IN plain");
      execute(
          open,
          "DECLARE streamed NO SCROLL CURSOR FOR SELECT g FROM counts, generate_series(1, 500000) g"
              + " WHERE id = 2 AND (SELECT nextval('once')) > 0; MOVE 1 IN streamed");
      List<Long> oldProcesses = processes(cluster);
      List<Future<Integer>> clients =
          IntStream.range(0, 4)
              .mapToObj(i -> threads.submit(() -> count(cluster, i == 0, running)))
              .toList();
      String said;
      try {
        said = cluster.turntable("restart", "--wait", "3", "--at-once", "3").checked();
      } finally {
        running.set(false);
      }

      assertThat(processes(cluster)).doesNotContainAnyElementsOf(oldProcesses).doesNotContain(0L);
      assertThat(cluster.node("proxy-1").get("leaving").toString())
          .as(said)
          .contains("(idle in transaction)");
      assertThat(cluster.node("engine-a-1").get("leaving").toString())
          .as(said)
          .contains("1 statement or cursor");
      assertThat(TextRows.of(other, "SELECT pg_try_advisory_lock(1), pg_try_advisory_lock(2)"))
          .containsExactly(List.of("f", "f"));
      assertThat(TextRows.of(other, "SELECT id FROM counts WHERE id > 1 FOR UPDATE SKIP LOCKED"))
          .isEmpty();
      assertThat(answers(settled)).isEqualTo(before);
      assertThat(
              TextRows.of(
                  settled,
                  "SELECT nextval('cached'), pg_advisory_unlock(1), pg_advisory_unlock_shared(2)"))
          .containsExactly(List.of("2", "t", "t"));
      assertThat(TextRows.of(other, "SELECT pg_try_advisory_lock(1), pg_try_advisory_lock(2)"))
          .containsExactly(List.of("f", "t"));
      try (Statement slow = settled.createStatement()) {
        slow.setQueryTimeout(1);
        assertThatThrownBy(() -> slow.execute("SELECT pg_sleep(60)"))
            .hasMessageContaining("due to user request");
      }
      for (String cursor : List.of("plain", "streamed")) {
        assertThat(TextRows.of(open, "FETCH ABSOLUTE 500000 IN " + cursor))
            .containsExactly(List.of("500000"));
      }
      execute(open, "ROLLBACK TO s");
      assertThat(TextRows.of(other, "SELECT id FROM counts WHERE id > 1 FOR UPDATE SKIP LOCKED"))
          .containsExactly(List.of("3"));
      execute(open, "COMMIT");
      int counted = 0;
      for (Future<Integer> client : clients) {
        counted += client.get();
      }
      assertThat(TextRows.of(open, "SELECT n FROM counts ORDER BY id"))
          .containsExactly(List.of("" + counted), List.of("5"), List.of("0"));
      for (Deadline patience = Deadline.after(Duration.ofMinutes(1));
          cluster.status().findValue("leaving") != null; ) {
        assertThat(patience.passed()).as("the old processes end").isFalse();
      }
      assertThat(TextRows.of(open, "SELECT pg_try_advisory_lock(1)")).containsExactly(List.of("f"));

      execute(open, "BEGIN; UPDATE counts SET n = 9 WHERE id = 3");
      assertThat(cluster.turntable("restart", "proxy-1", "--wait", "0", "--cut").checked())
          .contains("Cutting it short");
      assertThatThrownBy(() -> execute(open, "COMMIT")).isInstanceOf(SQLException.class);
      assertThat(TextRows.of(other, "SELECT n, pg_try_advisory_lock(1) FROM counts WHERE id = 3"))
          .containsExactly(List.of("0", "f"));
      assertThat(TextRows.of(settled, "TABLE notes")).containsExactly(List.of("7"));
    }
  }

  /** Adds to one busy row, and bears no error at all. Returns how often. */
  private static int count(Server cluster, boolean reconnects, AtomicBoolean running)
      throws Exception {
    int done = 0;
    while (running.get()) {
      try (Connection connection = cluster.connect();
          PreparedStatement add =
              connection.prepareStatement("UPDATE counts SET n = n + ? WHERE id = 1")) {
        connection.setAutoCommit(false);
        do {
          add.setInt(1, 1);
          done += add.executeUpdate();
          connection.commit();
          Thread.sleep(20);
        } while (running.get() && !reconnects);
      }
    }
    return done;
  }

  private static List<Long> processes(ProcessCluster cluster) {
    return cluster
        .status()
        .get("nodes")
        .valueStream()
        .map(node -> node.get("pid").asLong())
        .toList();
  }

  private static List<List<List<String>>> answers(Connection session) throws SQLException {
    List<List<List<String>>> answers = new ArrayList<>();
    for (String sql : QUESTIONS) {
      answers.add(TextRows.of(session, sql));
    }
    return answers;
  }

  private static void execute(Connection session, String sql) throws SQLException {
    try (Statement statement = session.createStatement()) {
      statement.execute(sql);
    }
  }
}
