package turntable.system.load;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.sql.SQLException;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import turntable.system.ProcessCluster;
import turntable.system.ToleratesPauses;
import turntable.system.transactions.Client;

/** Stored code that would take more than a proxy's heap is refused, and the proxy lives. */
@ToleratesPauses
class GreedyRoutinesTest {
  private static ProcessCluster cluster;
  private Client client;

  @BeforeAll
  static void start(@TempDir Path root) {
    cluster = new ProcessCluster(root, "--catalogs", "1", "--blobs", "1");
  }

  @AfterAll
  static void stop() {
    cluster.close();
  }

  @BeforeEach
  void begin() throws SQLException {
    client = new Client(cluster.connect(), "greedy");
    client.must("BEGIN");
  }

  @AfterEach
  void rollBack() throws SQLException {
    client.must("ROLLBACK");
    client.close();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "DECLARE x text; BEGIN FOREACH x IN ARRAY (SELECT array_agg(repeat('x', 1000) || g) FROM generate_series(1, 5000) g) LOOP RETURN f(n + 1); END LOOP; END",
        "BEGIN RAISE '%', repeat('x', 5000000 + n); EXCEPTION WHEN raise_exception THEN RETURN f(n + 1); END",
        "BEGIN PERFORM repeat('x', 10000) || g, CASE WHEN g = 2000 THEN f(n + 1) END FROM generate_series(1, 2000) g; RETURN 0; END"
      })
  void nestedCalls(String body) {
    client.must("CREATE FUNCTION f(n int) RETURNS int LANGUAGE plpgsql AS $$" + body + "$$");
    assertRefused("SELECT f(1)");
  }

  @Test
  void cursorsOverAFunction() {
    client.must(
        "CREATE FUNCTION lines() RETURNS SETOF text LANGUAGE plpgsql AS $$BEGIN RETURN QUERY SELECT repeat('x', 1000) || g FROM generate_series(1, 5000) g; END$$");
    assertRefused(
        IntStream.range(0, 400)
            .mapToObj(i ->
                "DECLARE c%1$d NO SCROLL CURSOR FOR SELECT * FROM lines(); FETCH c%1$d;"
                    .formatted(i))
            .collect(Collectors.joining()));
  }

  @Test
  void anIndexOnNestedCalls() {
    client.must(
        "CREATE TABLE t (v text)",
        "CREATE FUNCTION tidy(x text) RETURNS text IMMUTABLE LANGUAGE sql AS $$SELECT CASE WHEN x = '' THEN NULL ELSE btrim(x) END$$",
        "CREATE INDEX ON t (tidy(tidy(tidy(v))))");
    assertThat(client.run("CREATE INDEX ON t (" + "tidy(".repeat(25) + "v" + ")".repeat(26)))
        .isEqualTo("error 54001");
  }

  private void assertRefused(String sql) {
    assertThat(client.run(sql)).isIn("error 53200", "error 54000");
  }
}
