package turntable.system.transactions;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import turntable.system.ToleratesPauses;

/** Statements that cannot keep PostgreSQL's meaning are refused, and change nothing. */
@ToleratesPauses
class RefusedWithoutEffectTest extends TwoClients {
  @ParameterizedTest
  @ValueSource(
      strings = {
        "DELETE FROM events WHERE ctid IN (SELECT ctid FROM early LIMIT 1)",
        "DELETE FROM t WHERE ctid IN (SELECT ctid FROM early LIMIT 1)",
        "DELETE FROM t WHERE ctid = (SELECT (SELECT ctid) FROM early LIMIT 1)",
        "DELETE FROM t WHERE ctid IN (SELECT ctid FROM counter)",
        "DELETE FROM t USING early WHERE ctid IN (SELECT ctid FROM t)",
        "SELECT id FROM t WHERE ctid IN (SELECT ctid FROM pg_class LIMIT 1)",
        "INSERT INTO t VALUES (1) ON CONFLICT (id) DO UPDATE SET id = 9 RETURNING (SELECT count(*) FROM events WHERE xmax = 0)",
        "DECLARE c CURSOR WITH HOLD FOR WITH gone AS (DELETE FROM t RETURNING id) TABLE gone"
      })
  void unsupportedForms(String sql) {
    one.must(
        "CREATE TABLE events (id int) PARTITION BY RANGE (id)",
        "CREATE TABLE early PARTITION OF events DEFAULT",
        "CREATE TABLE t (id int PRIMARY KEY)",
        "CREATE SEQUENCE counter",
        "INSERT INTO events VALUES (1), (2)",
        "INSERT INTO t VALUES (1), (2)");
    assertThat(one.run(sql)).isEqualTo("error 0A000");
    assertThat(one.must("SELECT id FROM t JOIN events USING (id) ORDER BY 1")).isEqualTo("1, 2");
  }

  @Test
  void aSchemaChangeDoesNotCallItsFunctionAgain() {
    one.must(
        "CREATE SEQUENCE calls",
        "CREATE FUNCTION f() RETURNS bigint LANGUAGE plpgsql AS $$ BEGIN RETURN nextval('calls'); END $$");
    other.must("BEGIN", "CREATE TABLE made ()");
    String create = "CREATE TABLE made AS SELECT f()";
    CompletableFuture<String> maker = one.start(create);
    other.awaitAnyLockWaitOf(maker, create);
    other.must("ROLLBACK");
    assertThat(maker.join()).isEqualTo("error 40001");
    assertThat(one.must(create, "TABLE made")).isEqualTo("2");
  }
}
