package turntable.system.load;

import static org.assertj.core.api.Assertions.assertThat;

import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.SQLException;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;
import turntable.sql.memory.MemoryAccount;
import turntable.system.EmbeddedCluster;
import turntable.system.transactions.Client;

/** What a session keeps between statements shows in its proxy's account, until it is given up. */
@SuppressWarnings("NullAway.Init")
class GreedySessionsTest {
  private static final long MB = 1 << 20;

  private final MemoryAccount account = MemoryAccount.ofHeap();
  private Connection connection;
  private Client client;

  @BeforeEach
  void connect() throws SQLException {
    connection = EmbeddedCluster.shared().connect();
    client = new Client(connection, "greedy");
    client.must("BEGIN");
  }

  @AfterEach
  void disconnect() throws SQLException {
    client.close();
  }

  private void assertHeldUntilRollback(long bytes) {
    long held = account.used();
    client.must("ROLLBACK");
    assertThat(held - account.used()).isGreaterThan(bytes);
  }

  @Test
  void settings() {
    for (int i = 0; i < 20; i++) {
      client.must("SELECT length(set_config('app.v" + i + "', repeat('x', 1000000), false))");
    }
    assertHeldUntilRollback(18 * MB);
  }

  @Test
  void savepointsOverManySettings() {
    client.must(
        IntStream.range(0, 900)
            .mapToObj(i -> "SET app.v" + i + " = 'x';")
            .collect(Collectors.joining()),
        "SAVEPOINT a; SET LOCAL app.v1 = 'y';".repeat(1000));
    assertHeldUntilRollback(10 * MB);
  }

  @Test
  void parametersOfCursors() throws SQLException {
    for (int i = 0; i < 50; i++) {
      try (PreparedStatement declare =
          connection.prepareStatement("DECLARE c" + i + " CURSOR FOR SELECT length(?)")) {
        declare.setString(1, "x".repeat(200_000));
        declare.execute();
      }
    }
    assertHeldUntilRollback(9 * MB);
  }

  @Test
  void smallAnswersOfCursors() {
    client.must("CREATE TABLE t AS SELECT repeat('x', 140) FROM generate_series(1, 390)");
    for (int i = 0; i < 200; i++) {
      client.must("DECLARE c%1$d NO SCROLL CURSOR FOR TABLE t; MOVE 300 IN c%1$d".formatted(i));
    }
    assertHeldUntilRollback(9 * MB);
  }

  @Test
  void definitionsThatRowsWereWrittenUnder() {
    client.must("CREATE TABLE t (id int, note text DEFAULT '" + "x".repeat(50_000) + "')");
    for (int i = 0; i < 200; i++) {
      client.must("ALTER TABLE t ADD c" + i + " int", "INSERT INTO t (id, note) VALUES (1, '')");
    }
    assertHeldUntilRollback(8 * MB);
  }

  /** The 175 MB of a small engine node must do for the 2.5 million keys of the manual. */
  @Test
  @ExpectedToFail(value = "many-parents", withExceptions = AssertionError.class)
  void locksOfParentsTakeLittleEach() {
    client.must(
        "CREATE TABLE greedy_parents (id int PRIMARY KEY)",
        "CREATE TABLE greedy_children (parent int REFERENCES greedy_parents)",
        "INSERT INTO greedy_parents SELECT generate_series(1, 30000)",
        "COMMIT",
        "BEGIN",
        "INSERT INTO greedy_children SELECT generate_series(1, 30000)");
    long held = account.used();
    client.must("ROLLBACK", "DROP TABLE greedy_children, greedy_parents");
    assertThat(held - account.used()).isLessThan(30_000 * 175 * MB / 2_500_000);
  }

  @Test
  @ExpectedToFail(value = "kept-definitions", withExceptions = AssertionError.class)
  void definitionsThatWereReplacedAfterItsSnapshot() throws SQLException {
    try (Client other = new Client(EmbeddedCluster.shared().connect(), "other")) {
      IntStream.range(0, 10)
          .forEach(i ->
              other.must(
                  "CREATE OR REPLACE FUNCTION greedy_%d() RETURNS text LANGUAGE sql AS $$SELECT '%s'$$"
                      .formatted(i, "x".repeat(1_000_000))));
      client.must(
          "SET TRANSACTION ISOLATION LEVEL REPEATABLE READ", "SELECT count(*) FROM pg_proc");
      IntStream.range(0, 10).forEach(i -> other.must("DROP FUNCTION greedy_" + i));
    }
    assertHeldUntilRollback(9 * MB);
  }

  /** A version is kept only while a savepoint may go back to it. */
  @Test
  void versionsOfADefinition() {
    client.must("CREATE TABLE t (note text DEFAULT '" + "x".repeat(50_000) + "')");
    for (int i = 0; i < 400; i++) {
      client.must(
          "SAVEPOINT s", "ALTER TABLE t ALTER note " + (i % 2 == 0 ? "SET" : "DROP") + " NOT NULL");
    }
    assertHeldUntilRollback(8 * MB);
  }
}
