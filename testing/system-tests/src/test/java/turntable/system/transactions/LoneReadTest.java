package turntable.system.transactions;

import static org.assertj.core.api.Assertions.assertThat;

import java.sql.SQLException;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;
import turntable.system.EmbeddedCluster;
import turntable.system.ToleratesPauses;

@ToleratesPauses
class LoneReadTest {
  @Test
  @ExpectedToFail("lone-read")
  void aRunningReadHoldsOffALock() throws SQLException, InterruptedException {
    try (Client reader = new Client(EmbeddedCluster.shared().connect(), "lone_read");
        Client locker = new Client(EmbeddedCluster.shared().connect(), "lone_read")) {
      reader.must("CREATE TABLE t AS SELECT 1 AS n");
      CompletableFuture<String> read = reader.start("SELECT pg_sleep(2) FROM t");
      boolean heldOff = false;
      while (!read.isDone() && !heldOff) {
        Thread.sleep(200);
        heldOff = locker.run("BEGIN; LOCK t NOWAIT").equals("error 55P03");
        locker.must("ROLLBACK");
      }
      var _ = read.join();
      assertThat(heldOff).isTrue();
    }
  }
}
