package turntable.system.protocol;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assertions.assertThrows;

import java.io.StringReader;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.SQLWarning;
import java.sql.Statement;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.postgresql.PGConnection;
import org.postgresql.copy.CopyManager;
import turntable.system.EmbeddedCluster;
import turntable.system.ToleratesPauses;
import turntable.system.transactions.Client;

/** Open differences from PostgreSQL 15 that a written case cannot show. */
@ToleratesPauses
class SmallDifferencesTest {
  @Test
  @ExpectedToFail(value = "copy-serials", withExceptions = AssertionError.class)
  void aCopyThatFailsOnADomainGivesBackTheValuesOfLaterRows() throws SQLException {
    try (Connection connection = EmbeddedCluster.shared().connect();
        Client client = new Client(connection, "copy_serials")) {
      client.must(
          "CREATE DOMAIN positive AS int CHECK (value > 0)",
          "CREATE TABLE t (id serial PRIMARY KEY, n positive)");
      CopyManager copies = connection.unwrap(PGConnection.class).getCopyAPI();
      StringReader rows = new StringReader("1\n1\n0\n" + "1\n".repeat(100));
      assertThrows(SQLException.class, () -> copies.copyIn("COPY t (n) FROM STDIN", rows));
      assertThat(client.must("INSERT INTO t (n) VALUES (5) RETURNING id")).isEqualTo("3");
    }
  }

  @Test
  @ExpectedToFail(value = "cut-names", withExceptions = AssertionError.class)
  void aNameIsCutWithANotice() throws SQLException {
    try (Connection connection = EmbeddedCluster.shared().connect();
        Statement sql = connection.createStatement()) {
      sql.execute("SELECT 1 AS " + "x".repeat(64));
      assertThat((Object) sql.getWarnings())
          .isInstanceOfSatisfying(
              SQLWarning.class, notice -> assertThat(notice.getSQLState()).isEqualTo("42622"));
    }
  }
}
