package turntable.system.protocol;

import static org.assertj.core.api.Assertions.assertThat;

import java.sql.Connection;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import turntable.system.EmbeddedCluster;
import turntable.system.TextRows;
import turntable.system.ToleratesPauses;

@ToleratesPauses
class NoticesTest {
  /** A proxy that gathered them until the statement's end would run out of memory. */
  @ParameterizedTest
  @ValueSource(
      strings = {"RAISE NOTICE 'hello'", "RAISE WARNING 'hello'", "DROP TABLE IF EXISTS hello"})
  void aNoticeArrivesWhileItsStatementRuns(String step) throws Exception {
    EmbeddedCluster cluster = EmbeddedCluster.shared();
    try (RawClient client = RawClient.loggedIn(cluster.endpoint());
        Connection holder = cluster.connect()) {
      TextRows.of(holder, "SELECT pg_advisory_lock(7410241)");
      client.send(
          RawClient.query(
              "DO $$BEGIN " + step + "; PERFORM pg_advisory_xact_lock(7410241); END$$"));
      assertThat(client.repliesUntil("N")).singleElement().asString().startsWith("N");
      TextRows.of(holder, "SELECT pg_advisory_unlock(7410241)");
      assertThat(client.repliesUntil("Z")).containsExactly("C DO", "Z I");
    }
  }
}
