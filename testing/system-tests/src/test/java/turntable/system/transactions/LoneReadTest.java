package turntable.system.transactions;

import static org.assertj.core.api.Assertions.assertThat;

import java.sql.SQLException;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import turntable.system.EmbeddedCluster;
import turntable.system.ToleratesPauses;

@ToleratesPauses
class LoneReadTest {
  @ParameterizedTest
  @CsvSource({"t, t", "v, t", "v, v"})
  void aRunningReadHoldsOffALock(String source, String locked)
      throws SQLException, InterruptedException {
    try (Client reader = new Client(EmbeddedCluster.shared().connect(), "lone_read");
        Client locker = new Client(EmbeddedCluster.shared().connect(), "lone_read")) {
      reader.must(
          "CREATE TABLE IF NOT EXISTS t AS SELECT 1 AS n", "CREATE OR REPLACE VIEW v AS TABLE t");
      CompletableFuture<String> read = reader.start("SELECT pg_sleep(2) FROM " + source);
      boolean heldOff = false;
      while (!read.isDone() && !heldOff) {
        Thread.sleep(200);
        heldOff = locker.run("BEGIN; LOCK " + locked + " NOWAIT").equals("error 55P03");
        locker.must("ROLLBACK");
      }
      var _ = read.join();
      assertThat(heldOff).isTrue();
      locker.must("BEGIN; LOCK t, v NOWAIT; ROLLBACK");
    }
  }

  @Test
  void itsFunctionsDoNotWaitForThatLocker() throws SQLException {
    try (Client reader = new Client(EmbeddedCluster.shared().connect(), "lone_calls");
        Client locker = new Client(EmbeddedCluster.shared().connect(), "lone_calls")) {
      reader.must(
          "CREATE TABLE t AS SELECT 1 AS n",
          "CREATE FUNCTION late() RETURNS bigint STABLE LANGUAGE plpgsql"
              + " AS 'BEGIN PERFORM pg_sleep(2); RETURN (SELECT count(*) FROM t); END'");
      CompletableFuture<String> read = reader.start("SELECT n + late() FROM t");
      while (!read.isDone() && !locker.run("BEGIN; LOCK t NOWAIT").equals("error 55P03")) {
        locker.must("ROLLBACK");
      }
      locker.must("ROLLBACK", "DROP TABLE t");
      assertThat(read.join()).isEqualTo("2");
    }
  }
}
