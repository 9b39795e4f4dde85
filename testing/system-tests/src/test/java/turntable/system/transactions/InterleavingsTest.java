package turntable.system.transactions;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import turntable.system.EmbeddedCluster;
import turntable.system.Postgres;
import turntable.system.Server;
import turntable.system.cases.Case;
import turntable.system.cases.Play;

/**
 * Plays each case of interleavings.txt on PostgreSQL and on both engines, and compares all that the
 * sessions saw.
 */
class InterleavingsTest {
  private static final String WAITING_HERE =
      "SELECT count(*) FROM turntable.lock_waits WHERE table_schema IN (current_schema, 'pg_advisory')";

  private static final Postgres ORACLE = new Postgres();
  private static int schemas;

  @AfterAll
  static void stopOracle() {
    ORACLE.close();
  }

  static List<Case> cases() throws IOException {
    return Case.read(Path.of("src/test/resources/transactions/interleavings.txt"));
  }

  @ParameterizedTest
  @MethodSource("cases")
  void sessionsSeeWhatTheyWouldInPostgres(Case played) throws Exception {
    String schema = "interleaving_" + ++schemas;
    List<String> expected = play(ORACLE, schema, List.of(), played.steps());
    assertThat(play(EmbeddedCluster.shared(), schema + "a", List.of(), played.steps()))
        .as("%s, on A", played.name())
        .isEqualTo(expected);
    List<String> flips = List.of("ALTER TABLE t SET ENGINE b", "ALTER TABLE plain SET ENGINE b");
    assertThat(play(EmbeddedCluster.shared(), schema + "b", flips, played.steps()))
        .as("%s, on B", played.name())
        .isEqualTo(expected);
  }

  private static List<String> play(
      Server server, String schema, List<String> flips, List<String> steps)
      throws SQLException, InterruptedException {
    Play.Sessions sessions = () -> new Client(server.connect(), schema);
    try (Client owner = sessions.open();
        Play play = new Play(server, sessions, WAITING_HERE)) {
      owner.must(
          "CREATE TABLE t (id int PRIMARY KEY, v int NOT NULL CHECK (v >= 0), u text UNIQUE)",
          "INSERT INTO t VALUES (1, 10, 'a'), (2, 20, 'b'), (3, 30, 'c')",
          "CREATE TABLE plain (k int, v int)",
          "INSERT INTO plain VALUES (1, 10), (2, 20)");
      flips.forEach(owner::must);
      List<String> seen = new ArrayList<>(play.run(steps));
      seen.addAll(
          play.run(
              List.of(
                  "1: SELECT count(*), sum(id::bigint * v), count(u) FROM t",
                  "1: SELECT * FROM t ORDER BY id LIMIT 10",
                  "1: SELECT * FROM plain ORDER BY k, v LIMIT 20")));
      return seen;
    }
  }
}
