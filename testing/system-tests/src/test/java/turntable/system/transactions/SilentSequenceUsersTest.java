package turntable.system.transactions;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.sql.SQLException;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import turntable.system.EmbeddedCluster;
import turntable.system.simulation.InVirtualTime;

/** A proxy does not answer while another session goes past its hold on a sequence. */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
@InVirtualTime
class SilentSequenceUsersTest {
  private static final String[] REPAIR = {
    "BEGIN", "ALTER SEQUENCE s INCREMENT 1", "SELECT setval('s', (SELECT max(id) FROM t))"
  };

  private final Map<String, Tap> taps = new ConcurrentHashMap<>();
  private EmbeddedCluster cluster;
  private Client silent;
  private Client other;

  @BeforeAll
  void start(@TempDir Path root) {
    cluster =
        new EmbeddedCluster(
            root, (node, network) -> taps.computeIfAbsent(node, _ -> new Tap(network)));
  }

  @AfterAll
  void stop() {
    cluster.close();
  }

  @BeforeEach
  void fill() throws SQLException {
    String schema = "silent_" + UUID.randomUUID().toString().substring(0, 8);
    silent = new Client(cluster.connect("proxy-1"), schema);
    other = new Client(cluster.connect("proxy-2"), schema);
    other.must(
        "CREATE SEQUENCE s",
        "CREATE TABLE t (id bigint DEFAULT nextval('s'), v int)",
        "INSERT INTO t (v) SELECT generate_series(1, 10)");
  }

  @AfterEach
  void disconnect() throws SQLException {
    silent.close();
    other.close();
  }

  @ParameterizedTest
  @ValueSource(strings = {"SELECT setval('s', 2)", "INSERT INTO t (v) VALUES (0)"})
  void aRestartThatWasPassedCannotGoOn(String next) {
    silent.must("BEGIN", "ALTER SEQUENCE s RESTART");
    taps.get("proxy-1").whileFrozen(() -> other.must("SELECT nextval('s')"));
    assertThat(silent.run(next)).isEqualTo("error 40001");
    assertThat(other.must("SELECT nextval('s')")).isEqualTo("12");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"INSERT INTO t (v) VALUES (0)", "SELECT nextval('s'); INSERT INTO t VALUES (11)"})
  void aDrawThatWasPassedCannotCommit(String draw) {
    silent.must("BEGIN", draw);
    taps.get("proxy-1").whileFrozen(() -> other.must(REPAIR));
    assertThat(silent.run("COMMIT")).isEqualTo("error 40001");
    assertThat(other.must("COMMIT", "INSERT INTO t (v) VALUES (0) RETURNING id")).isEqualTo("11");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SAVEPOINT a; SELECT nextval('s'); ROLLBACK TO a; INSERT INTO t VALUES (currval('s'))",
        "INSERT INTO t SELECT nextval('s') FROM generate_series(1, 30000)",
        "UPDATE t SET id = DEFAULT WHERE v = 1",
        "MERGE INTO t USING (SELECT 0 AS v) n ON t.v = n.v WHEN NOT MATCHED THEN INSERT (v) VALUES (0)",
        "WITH w AS (INSERT INTO t (v) VALUES (0) RETURNING id) SELECT id FROM w",
        "CREATE TABLE n AS SELECT nextval('s')",
        "ALTER TABLE t ADD late bigint DEFAULT nextval('s')",
        "DECLARE c CURSOR FOR SELECT nextval('s'); FETCH c; CLOSE c; INSERT INTO t VALUES (lastval())",
        "SELECT setval('s', 11); INSERT INTO t VALUES (11)"
      })
  void noKindOfDrawCommitsAfterARestart(String draw) {
    silent.must("BEGIN", draw);
    taps.get("proxy-1").whileFrozen(() -> other.must("ALTER SEQUENCE s RESTART 11"));
    assertThat(silent.run("COMMIT")).isEqualTo("error 40001");
  }

  @Test
  void aLaterDrawDoesNotExcuseOneThatWasPassed() {
    silent.must("BEGIN", "INSERT INTO t (v) VALUES (0)");
    taps.get("proxy-1").whileFrozen(() -> other.must("ALTER SEQUENCE s RESTART 11"));
    silent.run("INSERT INTO t (v) VALUES (0)");
    silent.run("COMMIT");
    assertThat(other.must("SELECT count(*) FROM t")).isEqualTo("10");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "ALTER SEQUENCE s INCREMENT -1",
        "SAVEPOINT a; ALTER SEQUENCE s RESTART; RELEASE a",
        "ALTER SEQUENCE s RESTART 3; SAVEPOINT a; ALTER SEQUENCE s RESTART 5; ROLLBACK TO a",
        "ALTER SEQUENCE s OWNED BY t.id; TRUNCATE t RESTART IDENTITY"
      })
  void noKindOfAlterationThatWasPassedSetsTheSequenceBack(String alteration) {
    silent.must("BEGIN", alteration);
    taps.get("proxy-1").whileFrozen(() -> other.must("SELECT nextval('s')"));
    assertThat(silent.run("SELECT setval('s', 2)")).isEqualTo("error 40001");
    silent.must("ROLLBACK");
    assertThat(other.must("SELECT nextval('s')")).isEqualTo("12");
  }

  @Test
  void aLoneWriteThatWasPassedKeepsNoOldValue() {
    other.must("INSERT INTO t (id, v) VALUES (0, -1)", "BEGIN", "UPDATE t SET v = -1 WHERE v = -1");
    CompletableFuture<String> write =
        silent.start("UPDATE t SET id = (SELECT nextval('s')) WHERE v = -1 RETURNING id");
    other.awaitLockWaitOf(write);
    taps.get("proxy-1")
        .whileFrozen(
            () -> other.must("ALTER SEQUENCE s INCREMENT 1", "SELECT setval('s', 10)", "COMMIT"));
    write.join();
    assertThat(
            other.must(
                "INSERT INTO t (v) VALUES (0)", "SELECT count(*) - count(DISTINCT id) FROM t"))
        .isEqualTo("0");
  }
}
