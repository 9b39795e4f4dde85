package turntable.system.sql;

import static org.assertj.core.api.Assertions.assertThat;

import java.sql.SQLException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import turntable.system.EmbeddedCluster;
import turntable.system.ToleratesPauses;
import turntable.system.transactions.Client;

/** What a statement with several writes cannot do is refused, and has no effect. */
@ToleratesPauses
class RefusedStepsTest {
  /**
   * PostgreSQL gives each row its own value, and the last one for all would link the wrong rows.
   */
  @ParameterizedTest
  @ValueSource(
      strings = {
        "INSERT INTO b SELECT currval('a_id_seq') FROM w",
        "INSERT INTO b SELECT currval('a_id_seq') FROM w, generate_series(1, 1)",
        "INSERT INTO b SELECT c FROM w, LATERAL (SELECT i * currval('a_id_seq') AS c) l",
        "INSERT INTO b SELECT i FROM w RETURNING currval('a_id_seq')",
        "INSERT INTO b SELECT currval('a_id_seq') FROM w UNION ALL SELECT i FROM w",
        ", x AS (INSERT INTO b SELECT i FROM w RETURNING n) SELECT currval('a_id_seq') FROM x",
        "INSERT INTO b SELECT lastval() FROM w WHERE i > 0",
        "INSERT INTO b SELECT i FROM w WHERE i = currval('a_id_seq')",
        ", x AS (INSERT INTO b VALUES (1)) SELECT currval('a_id_seq') FROM w"
      })
  void aValueThatWasDrawnForEachRowIsRefused(String rest) throws SQLException {
    assertRefused(rest);
  }

  @Test
  void aSystemViewIsRefused() throws SQLException {
    assertRefused(", x AS (INSERT INTO b VALUES (1)) SELECT count(*) FROM pg_class");
  }

  private static void assertRefused(String rest) throws SQLException {
    try (Client client =
        new Client(
            EmbeddedCluster.shared().connect(),
            "refused_steps_" + Integer.toHexString(rest.hashCode()))) {
      client.must("CREATE TABLE a (id serial, i int)", "CREATE TABLE b (n bigint)");
      assertThat(client.run("WITH w AS (INSERT INTO a (i) VALUES (1), (2) RETURNING i) " + rest))
          .isEqualTo("error 0A000");
      assertThat(client.must("SELECT (SELECT count(*) FROM a), (SELECT count(*) FROM b)"))
          .isEqualTo("0|0");
    }
  }
}
