package turntable.system.load;

import static org.assertj.core.api.Assertions.assertThat;

import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import org.junit.jupiter.api.Test;
import turntable.system.EmbeddedCluster;
import turntable.system.ToleratesPauses;

/** Each row takes a round trip, which on a busy machine adds up to more than a case may take. */
@ToleratesPauses
class LongLoopTest {
  @Test
  void aLoopLocksEveryRowOfALargeTable() throws SQLException {
    try (Connection connection = EmbeddedCluster.shared().connect();
        Statement sql = connection.createStatement()) {
      sql.execute(
          "CREATE TABLE long_loop (id int PRIMARY KEY); INSERT INTO long_loop SELECT generate_series(1, 20000)");
      sql.execute(
          "DO $$DECLARE r record; n int := 0; BEGIN FOR r IN SELECT id FROM long_loop FOR UPDATE LOOP n := n + 1; END LOOP; RAISE NOTICE '%', n; END$$");
      assertThat(sql.getWarnings().getMessage()).isEqualTo("20000");
    }
  }
}
