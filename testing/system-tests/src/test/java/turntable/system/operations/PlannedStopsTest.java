package turntable.system.operations;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junitpioneer.jupiter.ExpectedToFail;
import turntable.system.ProcessCluster;
import turntable.system.TextRows;

/** Nodes that are asked to stop under work that lasts longer than anyone would wait. */
class PlannedStopsTest {
  private static final int ROWS = 100_000;

  @TempDir Path root;

  private ProcessCluster start() {
    return new ProcessCluster(
        root, "--catalogs=1", "--blobs=1", "--engines-a=2", "--engines-b=0", "--proxies=2");
  }

  @Test
  void aCursorOutlivesItsEngineNodeAndFailsOnlyAtItsBadRow() throws Exception {
    try (ProcessCluster cluster = start();
        Connection client = cluster.connect();
        Statement statement = client.createStatement()) {
      statement.execute("CREATE TABLE t (id int PRIMARY KEY, filler text)");
      statement.execute(
          "INSERT INTO t SELECT i, md5(i::text) FROM generate_series(1, " + ROWS + ") i");
      statement.execute("BEGIN");
      statement.execute("DECLARE sound NO SCROLL CURSOR FOR SELECT id, filler FROM t ORDER BY id");
      statement.execute(
          "DECLARE bad NO SCROLL CURSOR FOR SELECT filler, 1 / (id - " + ROWS + ") FROM t");
      List<List<String>> rows = new ArrayList<>(TextRows.of(client, "FETCH 10 FROM sound"));
      assertThat(TextRows.of(client, "FETCH 10 FROM bad")).hasSize(10);

      for (String node : List.of("engine-a-1", "engine-a-2")) {
        cluster.turntable("node", "stop", node, "--wait", "20").checked();
        cluster.turntable("node", "start", node).checked();
      }

      rows.addAll(TextRows.of(client, "FETCH ALL FROM sound"));
      assertThat(rows.stream().map(row -> Integer.valueOf(row.getFirst())).toList())
          .isEqualTo(IntStream.rangeClosed(1, ROWS).boxed().toList());
      assertThat(TextRows.of(client, "FETCH " + ROWS / 2 + " FROM bad")).hasSize(ROWS / 2);
      assertThatThrownBy(() -> TextRows.of(client, "FETCH ALL FROM bad"))
          .isInstanceOfSatisfying(
              SQLException.class, e -> assertThat(e.getSQLState()).isEqualTo("22012"));
    }
  }

  @Test
  @ExpectedToFail(value = "stop-ends-transaction", withExceptions = SQLException.class)
  void aTransactionOutlastsTheWaitOfAStop() throws Exception {
    try (ProcessCluster cluster = start()) {
      cluster.turntable("node", "stop", "proxy-2").checked();
      try (Connection shared = cluster.connect();
          Statement statement = shared.createStatement()) {
        cluster.turntable("node", "start", "proxy-2").checked();
        statement.execute("BEGIN; CREATE TABLE t (a int)");
        cluster.turntable("node", "stop", "proxy-1", "--wait", "1");
        statement.execute("COMMIT");
      }
    }
  }

  @Test
  void aSessionOfTheSharedPortMovesAfterALongTransaction() throws Exception {
    try (ProcessCluster cluster = start()) {
      cluster.turntable("node", "stop", "proxy-2").checked();
      try (Connection shared = cluster.connect();
          Connection own = cluster.connect("proxy-1");
          Statement statement = shared.createStatement()) {
        cluster.turntable("node", "start", "proxy-2").checked();
        statement.execute("CREATE TABLE t (a int)");
        statement.execute("BEGIN; INSERT INTO t VALUES (1)");
        CompletableFuture<?> stop =
            CompletableFuture.runAsync(
                () -> cluster.turntable("node", "stop", "proxy-1").checked());
        while (own.isValid(0)) {
          Thread.sleep(100);
        }
        // Longer than the transactions of other sessions are given.
        Thread.sleep(6_000);
        statement.execute("COMMIT");
        stop.get();
        assertThat(TextRows.of(shared, "SELECT a FROM t")).containsExactly(List.of("1"));
      }
    }
  }
}
