package turntable.system.drift;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.sql.SQLException;
import java.time.Duration;
import java.util.Arrays;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import turntable.net.Deadline;
import turntable.system.EmbeddedCluster;

/** A call that would take minutes holds up no check, and stops with its statement on engine B. */
class CostlyChecksTest {
  private static final int PATIENCE_MILLIS = 30_000;
  private static final String TEXT = "repeat('a', 1000000 + id % 2)";
  private static final String SOUGHT = "repeat('a', 500000) || 'b'";
  private static final String SEARCH = "strpos(" + TEXT + ", " + SOUGHT + ")";

  private static EmbeddedCluster cluster;

  @BeforeAll
  static void start(@TempDir Path directory) {
    cluster = new EmbeddedCluster(directory);
  }

  @AfterAll
  static void stop() {
    cluster.close();
  }

  private static Sql onB(String table) throws SQLException {
    Sql sql = new Sql(cluster.connect());
    sql.connection().setNetworkTimeout(Runnable::run, PATIENCE_MILLIS);
    sql.run("CREATE TABLE " + table + " (id int PRIMARY KEY, n int, a text, b text)");
    sql.run("INSERT INTO %s VALUES (1, 0, 'a', 'b')".formatted(table));
    sql.run("ALTER TABLE " + table + " SET ENGINE b");
    return sql;
  }

  @Test
  void aWitnessRoundIsStopped() throws SQLException {
    try (Sql sql = onB("witnessed")) {
      sql.run("DELETE FROM witnessed");
      String write = "UPDATE witnessed SET n = " + SEARCH;
      String answer = sql.answer(write);
      // On a busy machine the check may outlast the first wait for it.
      assertThat(answer.equals("error 40001") ? sql.answer(write) : answer).isEqualTo("0");
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"length(replace(a, b, ''))", "(a LIKE '%@b')::int"})
  void aCallOfEngineBsOwnIsStopped(String call) throws SQLException {
    String table = "own" + call.length();
    try (Sql sql = onB(table)) {
      String write = "UPDATE " + table + " SET n = " + call.replace("@", "a".repeat(50_000));
      assertThat(sql.answer(write)).isEqualTo("1");
      sql.run("UPDATE " + table + " SET a = " + TEXT + ", b = " + SOUGHT);
      sql.run("SET statement_timeout = 300");
      assertThat(sql.answer(write)).isEqualTo("error 57014");
    }
  }

  @Test
  void aComparisonIsStoppedOnItsEngineToo() throws Exception {
    try (Sql sql = onB("compared")) {
      String read = "SELECT strpos(a, b) FROM compared";
      sql.run("SET turntable.engine = 'b'; " + read);
      sql.run("UPDATE compared SET a = " + TEXT + ", b = " + SOUGHT);
      sql.run("CALL turntable.verify_table('public', 'compared', true)");
      sql.run("SET statement_timeout = 1000");
      assertThat(sql.answer(read)).isEqualTo("error 57014");
      Deadline patience = Deadline.after(Duration.ofMillis(PATIENCE_MILLIS));
      while (isSampling() && !patience.passed()) {
        Thread.sleep(20);
      }
      assertThat(isSampling()).isFalse();
    }
  }

  /** In a sample each draw is the same, and picks the missing id. */
  @Test
  void anEndlessSampleIsStopped() throws Exception {
    try (Sql sql = onB("tickets")) {
      sql.run(
          "INSERT INTO tickets SELECT generate_series(2, 1000); DELETE FROM tickets WHERE id = 1");
      Deadline patience = Deadline.after(Duration.ofMillis(2 * PATIENCE_MILLIS));
      // Other samples take moments, so one that is seen ten times running is this one.
      for (int seen = 0; seen < 10; seen = isSampling() ? seen + 1 : 0) {
        assertThat(patience.passed()).as("no sample began").isFalse();
        assertThat(
                sql.answer(
                    "WITH RECURSIVE tries(id) AS (SELECT ceil(random() * 1000)::int UNION ALL SELECT ceil(random() * 1000)::int FROM tries"
                        + " WHERE NOT EXISTS (SELECT FROM tickets t WHERE t.id = tries.id)) SELECT count(*) FROM tries JOIN tickets USING (id)"))
            .isEqualTo("1");
        Thread.sleep(100);
      }
      while (isSampling()) {
        assertThat(patience.passed()).as("the sample goes on").isFalse();
        Thread.sleep(100);
      }
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "INSERT INTO @ (id, a) VALUES (2, crypt('secret', gen_salt('bf', 13)))",
        "UPDATE @ SET a = crypt(b, gen_salt('bf', 13))"
      })
  void aPasswordIsSavedAtTheFirstTry(String write) throws SQLException {
    String table = "users" + write.length();
    try (Sql sql = onB(table)) {
      sql.run("CREATE EXTENSION IF NOT EXISTS pgcrypto");
      assertThat(sql.answer(write.replace("@", table))).isEqualTo("1");
      assertThat(
              sql.answer("SELECT engine FROM turntable.routes WHERE table_name = '" + table + "'"))
          .isEqualTo("b");
    }
  }

  private static boolean isSampling() {
    return Thread.getAllStackTraces().values().stream()
        .flatMap(Arrays::stream)
        .anyMatch(frame -> frame.getClassName().equals("turntable.engine.write.apply.Preview"));
  }
}
