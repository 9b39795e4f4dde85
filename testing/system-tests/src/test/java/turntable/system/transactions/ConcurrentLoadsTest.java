package turntable.system.transactions;

import static org.assertj.core.api.Assertions.assertThat;

import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import turntable.system.EmbeddedCluster;

/** Large inserts into one table at the same time. */
class ConcurrentLoadsTest {
  private static final int LOADS = 4;
  private static final int ROWS = 20_000;

  private final String schema = "loads_" + UUID.randomUUID().toString().substring(0, 8);
  private final List<Client> clients = new ArrayList<>();

  private Client connect() throws SQLException {
    clients.add(new Client(EmbeddedCluster.shared().connect(), schema));
    return clients.getLast();
  }

  @AfterEach
  void disconnect() throws SQLException {
    clients.getFirst().must("DROP SCHEMA " + schema + " CASCADE");
    for (Client client : clients) {
      client.close();
    }
  }

  /** Load n inserts the key and the value that an expression of g and n gives. */
  private List<String> load(String columns, String values) throws SQLException {
    connect().must("CREATE TABLE t (" + columns + ")");
    List<CompletableFuture<String>> loads = new ArrayList<>();
    for (int n = 0; n < LOADS; n++) {
      loads.add(
          connect()
              .start(
                  "INSERT INTO t SELECT %s FROM (SELECT g, %d AS n FROM generate_series(0, %d) g) s, (SELECT count(*) FROM pg_sleep(0.3)) p"
                      .formatted(values, n, ROWS - 1)));
    }
    return loads.stream().map(CompletableFuture::join).toList();
  }

  @ParameterizedTest
  @ValueSource(strings = {"n * 20000 + g, g", "g * 4 + n, g"})
  void loadsOfDifferentKeysAllCommit(String values) throws SQLException {
    assertThat(load("id int PRIMARY KEY, v int", values)).containsOnly(ROWS + " rows");
    assertThat(clients.getFirst().must("SELECT count(*), max(id) FROM t")).isEqualTo("80000|79999");
  }

  @Test
  void oneSharedKeyLetsOnlyOneLoadCommit() throws SQLException {
    assertThat(
            load(
                "id int PRIMARY KEY, v int",
                "CASE WHEN g = 15000 THEN 60000 ELSE g * 4 + n END, g"))
        .containsOnlyOnce(ROWS + " rows")
        .containsOnly(ROWS + " rows", "error 23505");
  }

  @Test
  void soDoesOneSharedUniqueValue() throws SQLException {
    assertThat(
            load(
                "id int PRIMARY KEY, v int UNIQUE",
                "n * 20000 + g, CASE WHEN g = 15000 THEN -1 ELSE g * 4 + n END"))
        .containsOnlyOnce(ROWS + " rows")
        .containsOnly(ROWS + " rows", "error 23505");
  }
}
