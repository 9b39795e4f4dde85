package turntable.system.drift;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.StringReader;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.postgresql.PGConnection;
import turntable.system.EmbeddedCluster;
import turntable.system.ToleratesPauses;

/** Which errors stored code gets to handle or to prevent, where the cases cannot show it. */
@ToleratesPauses
class HandlersTest {
  @AutoClose private static EmbeddedCluster cluster;
  @AutoClose private static Sql sql;

  @BeforeAll
  static void start(@TempDir Path directory) throws SQLException {
    cluster = new EmbeddedCluster(directory);
    sql = new Sql(cluster.connect());
    sql.run(
        "CREATE FUNCTION caught(what text) RETURNS bool LANGUAGE plpgsql AS 'BEGIN EXECUTE what; RETURN false; EXCEPTION WHEN OTHERS THEN RETURN true; END'");
  }

  @Test
  void aRefusalAfterASchemaChangeReachesTheClient() throws SQLException {
    sql.run("CREATE TABLE payments (id int); CREATE TABLE audit (payment int)");
    try (Sql payer = new Sql(cluster.connect())) {
      payer.run("BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT count(*) FROM payments");
      sql.run("ALTER TABLE audit ADD CHECK (payment > 0)");
      assertThat(payer.answer("SELECT caught('INSERT INTO audit VALUES (1)')"))
          .isEqualTo("error 40001");
    }
  }

  @Test
  void aLimitThatPostgresLacksReachesTheClient() {
    assertThat(
            sql.answer(
                "SELECT caught($$SELECT count(set_config('app.s' || g, 'x', true)) FROM generate_series(1, 1001) g$$)"))
        .isEqualTo("error 54000");
  }

  @Test
  void aTriggerMayFillARequiredColumnThatACopyLeavesEmpty() throws SQLException, IOException {
    sql.run(
        """
        CREATE TABLE fees (cents int NOT NULL);
        CREATE FUNCTION fill() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN new.cents := 7; RETURN new; END';
        CREATE TRIGGER fill BEFORE INSERT ON fees FOR EACH ROW EXECUTE FUNCTION fill()
        """);
    try (Connection connection = cluster.connect()) {
      connection
          .unwrap(PGConnection.class)
          .getCopyAPI()
          .copyIn("COPY fees FROM STDIN CSV", new StringReader("\n"));
    }
    assertThat(sql.answer("TABLE fees")).isEqualTo("7");
  }
}
