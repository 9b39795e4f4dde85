package turntable.system.transactions;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;
import turntable.system.ToleratesPauses;

/** Writes from an old snapshot that get 40001, where PostgreSQL has another answer. */
@ToleratesPauses
class EarlyRefusalTest extends TwoClients {
  @BeforeEach
  void takeSnapshot() {
    one.must(
        "CREATE TABLE t (id int PRIMARY KEY, v int CHECK (v >= 0))",
        "INSERT INTO t VALUES (1, 5)",
        "BEGIN ISOLATION LEVEL REPEATABLE READ",
        "SELECT 1");
  }

  @Test
  @ExpectedToFail("early-refusal")
  void aChangedRowIsFirstCheckedAsItWas() {
    other.must(
        "CREATE FUNCTION less(v int) RETURNS int LANGUAGE plpgsql AS 'BEGIN RETURN v - 15; END'",
        "UPDATE t SET v = 100");
    assertThat(one.run("UPDATE t SET v = less(v) WHERE id = 1")).isEqualTo("error 23514");
  }

  @Test
  void aNewCheckDoesNotStopADelete() {
    other.must("ALTER TABLE t ADD CHECK (v < 100)");
    assertThat(one.run("DELETE FROM t WHERE id = 4")).isEqualTo("0 rows");
  }
}
