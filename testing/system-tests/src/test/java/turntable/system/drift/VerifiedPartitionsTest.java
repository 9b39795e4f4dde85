package turntable.system.drift;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.sql.SQLException;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import turntable.system.EmbeddedCluster;
import turntable.system.simulation.InVirtualTime;

/** Verified rows stay verified when a command moves them to another table. */
@InVirtualTime
class VerifiedPartitionsTest {
  private static final String ATTACH =
      "ALTER TABLE payments ATTACH PARTITION early FOR VALUES FROM (0) TO (10)";
  private static final String VERIFIED =
      "SELECT name FROM turntable.needs_engine_a WHERE reason LIKE 'it is verified%' ORDER BY 1";

  private EmbeddedCluster cluster;
  private Sql sql;

  @BeforeEach
  void start(@TempDir Path directory) throws SQLException {
    cluster = new EmbeddedCluster(directory, RareFault.planted());
    sql = new Sql(cluster.connect());
    sql.run("ALTER SYSTEM SET turntable.default_engine = b");
    sql.run("CREATE TABLE early (id int PRIMARY KEY, card int, cents int)");
    sql.run("INSERT INTO early VALUES (1, " + RareFault.CARD + ", 100), (2, 5, 7)");
    sql.run("CREATE TABLE payments (LIKE early INCLUDING ALL) PARTITION BY RANGE (id)");
  }

  @AfterEach
  void stop() throws SQLException {
    sql.close();
    cluster.close();
  }

  private void verify(String table) throws SQLException {
    sql.run("CALL turntable.verify_table('public', '" + table + "', true)");
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "BEGIN; "})
  void attachedRows(String start) throws SQLException {
    verify("early");

    sql.run(start + ATTACH);

    assertThat(sql.run("SELECT sum(cents) FROM early")).isEqualTo("107");
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "BEGIN; "})
  void detachedRows(String start) throws SQLException {
    sql.run(ATTACH);
    verify("payments");

    sql.run(start + "ALTER TABLE payments DETACH PARTITION early");

    assertThat(sql.run("SELECT sum(cents) FROM early")).isEqualTo("107");
  }

  @Test
  void itCommitsOrRollsBackWithTheCommands() throws SQLException {
    verify("early");
    String both = "BEGIN; " + ATTACH + "; ALTER TABLE payments DETACH PARTITION early; ";

    sql.run(both + "ROLLBACK");
    assertThat(sql.run(VERIFIED)).isEqualTo("public.early");

    sql.run(both + "COMMIT");
    assertThat(sql.run(VERIFIED)).isEqualTo("public.early\npublic.payments");
  }

  @Test
  void aTableThatIsVerifiedWhileItIsBeingAttachedStaysSo() throws SQLException {
    sql.run("BEGIN; " + ATTACH);

    try (Sql administrator = new Sql(cluster.connect())) {
      administrator.run("CALL turntable.verify_table('public', 'early', true)");
    }
    if (sql.answer("COMMIT").equals("error 40001")) {
      sql.run(ATTACH);
    }

    assertThat(sql.run(VERIFIED)).isEqualTo("public.payments");
  }

  @Test
  void itUndoesNoOtherChangeOfWhatIsVerified() throws SQLException {
    sql.run("CREATE TABLE other (id int)");
    verify("early");
    sql.run("BEGIN; " + ATTACH);

    try (Sql administrator = new Sql(cluster.connect())) {
      administrator.run("CALL turntable.verify_table('public', 'other', true)");
    }
    if (sql.answer("COMMIT").equals("error 40001")) {
      sql.run(ATTACH);
    }

    assertThat(sql.run(VERIFIED)).isEqualTo("public.other\npublic.payments");
  }
}
