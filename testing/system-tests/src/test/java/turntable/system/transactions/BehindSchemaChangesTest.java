package turntable.system.transactions;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.StringReader;
import java.io.StringWriter;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.postgresql.PGConnection;
import org.postgresql.copy.CopyManager;
import turntable.system.EmbeddedCluster;
import turntable.system.simulation.InVirtualTime;

/** A statement that waits behind schema changes runs on the table as they leave it. */
@InVirtualTime
class BehindSchemaChangesTest extends TwoClients {
  private interface Copy {
    String run(CopyManager manager) throws SQLException, IOException;
  }

  @BeforeEach
  void create() {
    one.must("CREATE TABLE t (id int PRIMARY KEY, v int)", "INSERT INTO t VALUES (1, 10)");
  }

  private String copyBehind(String change, String before, Copy copy) throws SQLException {
    Connection connection = EmbeddedCluster.shared().connect("proxy-2");
    try (Client client = new Client(connection, schema)) {
      client.must(before);
      one.must("BEGIN", change);
      CompletableFuture<String> answer =
          CompletableFuture.supplyAsync(
              () -> {
                try {
                  return copy.run(connection.unwrap(PGConnection.class).getCopyAPI());
                } catch (SQLException | IOException failure) {
                  return failure.getMessage();
                }
              },
              Thread::startVirtualThread);
      one.awaitLockWaitOf(answer);
      one.must("COMMIT");
      return answer.join();
    }
  }

  @ParameterizedTest
  @CsvSource({
    "ALTER TABLE t ADD w int, '2,20,200', '1|10|null, 2|20|200'",
    "ALTER TABLE t DROP v, 2, '1, 2'",
    "CREATE INDEX ON t (v), '2,20', '1|10, 2|20'"
  })
  void copyFrom(String change, String row, String rows) throws SQLException {
    Copy load = copy -> "" + copy.copyIn("COPY t FROM STDIN CSV", new StringReader(row));
    assertThat(copyBehind(change, "SELECT", load)).isEqualTo("1");
    assertThat(one.must("TABLE t ORDER BY id")).isEqualTo(rows);
  }

  @ParameterizedTest
  @CsvSource({
    "ALTER TABLE t ADD w int DEFAULT 5, BEGIN, '1,10,5'",
    "ALTER TABLE t DROP v, BEGIN, 1",
    "ALTER TABLE t ADD w int DEFAULT 5, SELECT, '1,10,5'",
    "ALTER TABLE t DROP v, SELECT, 1",
    "ALTER TABLE t RENAME v TO old; ALTER TABLE t ADD v int, SELECT, '1,10,'"
  })
  void copyTo(String change, String before, String row) throws SQLException {
    Copy unload =
        copy -> {
          StringWriter rows = new StringWriter();
          copy.copyOut("COPY t TO STDOUT CSV", rows);
          return rows.toString();
        };
    assertThat(copyBehind(change, before, unload)).isEqualTo(row + "\n");
  }

  @Test
  void anyNumberMayBeAheadOfIt() throws SQLException {
    List<String> queue = new ArrayList<>();
    for (int column = 0; column < 30; column++) {
      queue.add("ALTER TABLE t ADD c" + column + " int");
    }
    queue.addAll(
        List.of(
            "UPDATE t SET v = v + 1",
            "BEGIN; SELECT id FROM t; COMMIT",
            "BEGIN; LOCK t; COMMIT",
            "CREATE UNIQUE INDEX ON t (v)"));
    String waits = "SELECT count(*) FROM turntable.lock_waits WHERE table_schema = current_schema";
    one.must("BEGIN", "LOCK t");
    List<Client> clients = new ArrayList<>();
    List<CompletableFuture<String>> answers = new ArrayList<>();
    for (String sql : queue) {
      clients.add(new Client(EmbeddedCluster.shared().connect("proxy-2"), schema));
      answers.add(clients.getLast().start(sql));
      while (Integer.parseInt(one.must(waits)) < answers.size()) {
        assertThat(answers.getLast()).isNotDone();
      }
    }
    one.must("COMMIT");
    assertThat(answers).map(CompletableFuture::join).noneMatch(each -> each.startsWith("error"));
    for (Client client : clients) {
      client.close();
    }
  }
}
