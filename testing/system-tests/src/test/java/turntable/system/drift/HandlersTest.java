package turntable.system.drift;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import java.io.IOException;
import java.io.StringReader;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.SQLException;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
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
      sql.run("ALTER TABLE audit ALTER payment TYPE bigint");
      assertThat(payer.answer("SELECT caught('INSERT INTO audit VALUES (1)')"))
          .isEqualTo("error 40001");
    }
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          gone    | DELETE FROM children WHERE id = 1 | DELETE FROM parents WHERE id = 1
          sibling | DELETE FROM parents WHERE id = 2  | INSERT INTO parts VALUES (2, 2)
          emptied | TRUNCATE children                 | DELETE FROM children WHERE id = 1
          """)
  void aConflictThatPostgresLacksReachesTheClient(String schema, String other, String own)
      throws SQLException {
    try (Sql first = new Sql(cluster.connect());
        Sql second = new Sql(cluster.connect())) {
      first.run("CREATE SCHEMA " + schema + "; SET search_path = " + schema);
      first.run(
          """
          CREATE TABLE parents (id int PRIMARY KEY); INSERT INTO parents VALUES (1), (2);
          CREATE TABLE children (id int PRIMARY KEY, parent int REFERENCES parents ON DELETE CASCADE);
          INSERT INTO children VALUES (1, 1), (2, 1);
          CREATE TABLE parts (kind int, parent int) PARTITION BY LIST (kind);
          CREATE TABLE bound PARTITION OF parts FOR VALUES IN (1);
          CREATE TABLE free PARTITION OF parts FOR VALUES IN (2);
          ALTER TABLE bound ADD FOREIGN KEY (parent) REFERENCES parents
          """);
      second.run(
          "BEGIN ISOLATION LEVEL REPEATABLE READ; SET search_path = " + schema + "; SELECT 1");
      first.run(other);
      assertThat(second.answer("SELECT public.caught('" + own + "')")).isEqualTo("error 40001");
    }
  }

  /** The driver sends each of these strings as a pipeline with one Sync. */
  @Test
  void aProceduresLastPartSharesThePipelinesTransaction() throws SQLException {
    sql.run("CREATE TABLE steps (n int CHECK (n > 0))");
    sql.run(
        "CREATE PROCEDURE two_steps() LANGUAGE plpgsql AS 'BEGIN INSERT INTO steps VALUES (1); COMMIT; INSERT INTO steps VALUES (100); END'");

    assertThat(inPipeline("CALL two_steps(); INSERT INTO steps VALUES (0)")).isEqualTo("23514");
    assertThat(inPipeline("DO 'BEGIN CALL two_steps(); END'; SELECT 1 / 0")).isEqualTo("22012");
    assertThat(inPipeline("CALL two_steps(); CREATE RULE r AS ON INSERT TO steps DO NOTHING"))
        .isEqualTo("08007");
    assertThat(sql.answer("SELECT sum(n) FROM steps")).isEqualTo("3");
  }

  private static String inPipeline(String statements) throws SQLException {
    try (Connection connection = cluster.connect();
        PreparedStatement pipeline = connection.prepareStatement(statements)) {
      return catchThrowableOfType(SQLException.class, pipeline::execute).getSQLState();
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
