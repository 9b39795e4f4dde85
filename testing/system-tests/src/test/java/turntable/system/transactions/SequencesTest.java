package turntable.system.transactions;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.sql.SQLException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import turntable.system.EmbeddedCluster;
import turntable.system.simulation.InVirtualTime;

/** One session sets or alters a sequence while another draws from it. */
@InVirtualTime
class SequencesTest extends TwoClients {
  private static final String ON_ENGINE = "INSERT INTO t (v) VALUES (0), (0) RETURNING id";
  private static final String ON_PROXY = "SELECT nextval('t_id_seq') FROM generate_series(1, 2)";

  private Client two;

  @AfterEach
  void leave() throws SQLException {
    two.close();
  }

  @BeforeEach
  void fill() throws SQLException {
    two = new Client(EmbeddedCluster.shared().connect("proxy-1"), schema);
    other.must(
        "CREATE TABLE t (id serial, v int)", "INSERT INTO t (v) SELECT generate_series(1, 10)");
  }

  @Test
  void setvalTakesEffectAtOnceAndForGood() {
    one.must("BEGIN", "SELECT setval('t_id_seq', 2)");
    assertThat(other.must(ON_ENGINE)).isEqualTo("3, 4");
    one.must("ROLLBACK");
    assertThat(one.must(ON_PROXY)).isEqualTo("5, 6");
  }

  @ParameterizedTest
  @CsvSource({
    "COMMIT, true, '8, 13'",
    "COMMIT, false, '8, 13'",
    "ROLLBACK, true, '11, 12'",
    "ROLLBACK TO s, false, '11, 12'"
  })
  void othersWaitForAnAlteration(String end, boolean onEngine, String values) {
    one.must("BEGIN", "SAVEPOINT s", "ALTER SEQUENCE t_id_seq RESTART 3 INCREMENT 5");
    assertThat(one.must("INSERT INTO t (v) VALUES (0) RETURNING id")).isEqualTo("3");
    assertThat(other.must("SELECT last_value FROM t_id_seq")).isEqualTo("10");
    CompletableFuture<String> draw = other.start(onEngine ? ON_ENGINE : ON_PROXY);
    assertThatThrownBy(() -> draw.get(150, TimeUnit.MILLISECONDS))
        .isInstanceOf(TimeoutException.class);
    one.must(end);
    assertThat(draw.join()).isEqualTo(values);
  }

  @Test
  void aSecondAlterationBuildsOnTheFirst() {
    one.must("BEGIN", "ALTER SEQUENCE t_id_seq INCREMENT 5");
    other.must("BEGIN");
    CompletableFuture<String> restart = other.start("ALTER SEQUENCE t_id_seq RESTART 20");
    assertThatThrownBy(() -> restart.get(150, TimeUnit.MILLISECONDS))
        .isInstanceOf(TimeoutException.class);
    one.must("COMMIT");
    restart.join();
    assertThat(other.must("COMMIT", ON_PROXY)).isEqualTo("20, 25");
  }

  @Test
  void theWaitEndsAtTheLockTimeoutOrWithTheClient() throws SQLException {
    one.must("BEGIN", "ALTER SEQUENCE t_id_seq RESTART");
    other.must("SET lock_timeout = 20");
    assertThat(other.run(ON_ENGINE)).isEqualTo("error 55P03");
    assertThat(other.run("SELECT setval('t_id_seq', 1)")).isEqualTo("error 55P03");
    one.vanish();
    assertThat(other.must("RESET lock_timeout", ON_ENGINE)).isEqualTo("11, 12");
  }

  private static void assertWaits(CompletableFuture<String> answer) {
    assertThatThrownBy(() -> answer.get(150, TimeUnit.MILLISECONDS))
        .isInstanceOf(TimeoutException.class);
  }

  @ParameterizedTest
  @CsvSource({
    "true, ALTER SEQUENCE t_id_seq RESTART",
    "false, ALTER SEQUENCE t_id_seq RESTART",
    "false, DROP SEQUENCE t_id_seq CASCADE",
    "false, ALTER SEQUENCE t_id_seq RENAME TO s"
  })
  void aChangeWaitsForThoseThatHaveDrawn(boolean onEngine, String change) {
    String draw = onEngine ? ON_ENGINE : ON_PROXY;
    assertThat(one.must("BEGIN", "SAVEPOINT s", draw)).isEqualTo("11, 12");
    one.must("ROLLBACK TO s");
    CompletableFuture<String> changed = other.start(change);
    assertWaits(changed);
    assertThat(one.must(draw)).isEqualTo("13, 14");
    assertWaits(changed);
    one.must("COMMIT");
    assertThat(changed.join()).doesNotStartWith("error");
  }

  @Test
  void anAlterationWaitsForAStatementThatIsStillDrawing() {
    one.must("INSERT INTO t VALUES (0, -1)", "BEGIN", "SELECT 1 FROM t WHERE v = -1 FOR UPDATE");
    CompletableFuture<String> write =
        two.start("UPDATE t SET id = nextval('t_id_seq') WHERE v = -1 RETURNING id");
    assertWaits(write);
    CompletableFuture<String> restart = other.start("ALTER SEQUENCE t_id_seq RESTART");
    assertWaits(restart);
    one.must("COMMIT");
    assertThat(write.join()).isEqualTo("11");
    restart.join();
    assertThat(one.must(ON_PROXY)).isEqualTo("1, 2");
  }

  @Test
  void anAlterationDoesNotWaitForAStatementThatHasYetToDraw() {
    one.must("BEGIN", "LOCK TABLE t");
    CompletableFuture<String> insert = other.start(ON_ENGINE);
    assertWaits(insert);
    one.must("TRUNCATE t RESTART IDENTITY", "COMMIT");
    assertThat(insert.join()).isEqualTo("1, 2");
  }

  @Test
  void newcomersWaitBehindAnAlterationThatIsWaiting() {
    one.must("BEGIN", ON_PROXY);
    CompletableFuture<String> restart = other.start("ALTER SEQUENCE t_id_seq RESTART 50");
    assertWaits(restart);
    CompletableFuture<String> insert = two.start(ON_ENGINE);
    assertWaits(insert);
    one.must("COMMIT");
    assertThat(insert.join()).isEqualTo("50, 51");
  }

  @Test
  void aNewcomerGoesFirstIfThatEndsADeadlock() {
    two.must("BEGIN", "UPDATE t SET v = 0 WHERE id = 1");
    one.must("BEGIN", ON_PROXY);
    CompletableFuture<String> update = one.start("UPDATE t SET v = 5 WHERE id = 1");
    CompletableFuture<String> restart = other.start("ALTER SEQUENCE t_id_seq RESTART 50");
    assertWaits(restart);
    assertThat(two.must(ON_ENGINE)).isEqualTo("13, 14");
    two.must("COMMIT");
    update.join();
    one.must("COMMIT");
    assertThat(restart.join()).doesNotStartWith("error");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      value = {
        "ALTER SEQUENCE t_id_seq RESTART | UPDATE t SET v = 0 WHERE id = 1 | SELECT nextval('t_id_seq')",
        "ALTER SEQUENCE t_id_seq RESTART | UPDATE t SET v = 0 WHERE id = 1 | INSERT INTO t (v) VALUES (0)",
        "ALTER SEQUENCE t_id_seq RESTART | SELECT pg_advisory_xact_lock(77) | SELECT nextval('t_id_seq') FROM t",
        "SELECT nextval('t_id_seq') | UPDATE t SET v = 0 WHERE id = 1 | ALTER SEQUENCE t_id_seq RESTART",
      })
  void aDeadlockThroughASequenceIsFound(String ofSequence, String lock, String closing) {
    one.must("BEGIN", ofSequence);
    other.must("BEGIN", lock);
    CompletableFuture<String> waiter = one.start(lock);
    assertWaits(waiter);
    assertThat(other.run(closing)).isEqualTo("error 40P01");
    assertThat(waiter.join()).doesNotStartWith("error");
    one.must("ROLLBACK");
  }

  @Test
  void anAlterationThatWasUndoneStillKeepsOthersWaiting() {
    one.must("BEGIN", "SAVEPOINT s", "ALTER SEQUENCE t_id_seq RESTART 50", "ROLLBACK TO s");
    CompletableFuture<String> second = other.start("ALTER SEQUENCE t_id_seq RESTART 70");
    assertWaits(second);
    one.must("COMMIT");
    assertThat(second.join()).isEqualTo("0 rows");
  }

  @Test
  void twoUsersThatBothAlterDeadlock() {
    one.must("BEGIN", ON_PROXY);
    other.must("BEGIN", ON_ENGINE);
    CompletableFuture<String> first = one.start("ALTER SEQUENCE t_id_seq RESTART 50");
    assertWaits(first);
    assertThat(other.run("ALTER SEQUENCE t_id_seq RESTART 70")).isEqualTo("error 40P01");
    first.join();
    assertThat(one.must("COMMIT", ON_PROXY)).isEqualTo("50, 51");
  }
}
