package turntable.system.protocol;

import static org.assertj.core.api.Assertions.assertThat;

import java.sql.SQLException;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import turntable.system.EmbeddedCluster;
import turntable.system.ToleratesPauses;
import turntable.system.transactions.Client;

/** What only PostgreSQL has is not reported as the client's mistake. */
@ToleratesPauses
class MissingFeaturesTest {
  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT NULL::datemultirange",
        "SELECT NULL::_xid8",
        "SELECT creation_time FROM pg_cursors",
        "SELECT (SELECT s.seq_scan) FROM pg_stat_user_tables s",
        "CREATE TEMP TABLE packed (a text COMPRESSION pglz)",
        "CREATE TEMP SEQUENCE late OWNED BY NONE START 3",
        "SELECT COLLATION FOR ('a'::text)",
        "INSERT INTO t VALUES (1) ON CONFLICT (id int4_ops) DO NOTHING",
        "SELECT 'fat rats' @@ 'rat'",
        "SELECT NULL::trigger",
        "SELECT array_fill(ARRAY[1], ARRAY[2])",
        "SELECT ARRAY['1 2'::int2vector]",
        "SET seed = 0.5",
        "SELECT tsquery('a')",
        "SELECT timestamptz(current_date, localtime)",
        "SELECT U&' \\' UESCAPE '!'",
        "SELECT * FROM COLLATION FOR ('a'::text)",
        "COPY (WITH w AS (SELECT 1) INSERT INTO t TABLE w RETURNING 1) TO STDOUT",
        "UPDATE pg_settings SET setting = 'payroll' WHERE name = 'application_name'",
        "DELETE FROM pg_description WHERE false",
        "COPY pg_am TO STDOUT"
      })
  void isRefusedAsUnsupported(String sql) throws SQLException {
    try (Client client = new Client(EmbeddedCluster.shared().connect())) {
      assertThat(client.run(sql)).isEqualTo("error 0A000");
    }
  }
}
