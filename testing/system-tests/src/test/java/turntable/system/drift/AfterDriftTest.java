package turntable.system.drift;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.sql.SQLException;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import turntable.demo.FaultyEngineB;
import turntable.system.EmbeddedCluster;
import turntable.system.simulation.InVirtualTime;

/** A statement that a sample has caught needs engine A, and its wrong answer stays gone. */
@InVirtualTime
class AfterDriftTest {
  private static final String NEEDS = " FROM turntable.needs_engine_a";
  private static final String LISTED = "SELECT count(*) > 0" + NEEDS + " WHERE name LIKE '%sum(%'";
  private static final List<String> ENGINE_B = List.of("engine-b-1", "engine-b-2");

  private final FaultyEngineB fault = RareFault.planted();
  private EmbeddedCluster cluster;
  private Sql sql;
  private String table;
  private String total;

  @BeforeEach
  void start(@TempDir Path directory) throws SQLException {
    cluster = new EmbeddedCluster(directory, fault);
    sql = new Sql(cluster.connect("proxy-1"));
    sql.run("ALTER SYSTEM SET turntable.default_engine = b");
    table = RareFault.createTable(sql);
    sql.run("INSERT INTO " + table + " VALUES (2, " + RareFault.CARD + ", 7)");
    total = "SELECT sum(cents) FROM " + table;
  }

  @AfterEach
  void stop() throws SQLException {
    sql.close();
    cluster.close();
  }

  private void awaitReport(String meanwhile) throws SQLException {
    sql.await("SELECT found_by FROM turntable.drift", "sample", meanwhile);
  }

  @Test
  void aReleaseBringsNoCachedAnswerBack() throws SQLException {
    awaitReport(total);
    fault.heal();
    for (String node : ENGINE_B) {
      cluster.stop(node);
      cluster.start(node);
    }
    sql.releaseDrift();

    for (int i = 0; i < 20; i++) {
      assertThat(sql.run(total)).isEqualTo("107");
    }
    sql.await("SELECT count(*)" + NEEDS, "0", "SELECT 1");
  }

  @ParameterizedTest
  @ValueSource(strings = {"on", "off"})
  void aDismissedOneIsListedOnceItIsSentAgain(String cache) throws SQLException {
    sql.run("SET turntable.result_cache = " + cache);
    awaitReport(total);
    sql.run(total);
    for (String row : sql.run("SELECT shape" + NEEDS).lines().toList()) {
      sql.run("CALL turntable.dismiss(" + row + ")");
    }
    assertThat(sql.run(LISTED)).isEqualTo("f");

    sql.run(total);

    assertThat(sql.run(LISTED)).isEqualTo("t");
  }

  @Test
  void oneOnATemporaryTableIsListedThoughItRanOnlyOnce() throws SQLException {
    sql.run("CREATE TEMP TABLE stage AS SELECT * FROM " + table);
    sql.run("SELECT sum(cents) FROM stage");
    awaitReport("SELECT 1");
    sql.run("DROP TABLE stage");

    assertThat(sql.run(LISTED)).isEqualTo("t");
  }

  @Test
  void oneThatOnlyItsReportRemembersIsListed() throws SQLException {
    cluster.stop("controller-1");
    sql.run(total);
    awaitReport("SELECT 1");
    sql.close();
    cluster.stop("proxy-1");
    cluster.start("proxy-1");
    cluster.start("controller-1");
    sql = new Sql(cluster.connect("proxy-1"));

    sql.await("SELECT count(*)" + NEEDS + " WHERE kind = 'node'", "0", "SELECT 1");
    assertThat(sql.run(LISTED)).isEqualTo("t");
  }

  @Test
  void engineAIsNeededWhileEngineBIsDown() throws SQLException {
    sql.await("SELECT count(*)" + NEEDS, "0", "SELECT 1");

    ENGINE_B.forEach(cluster::stop);

    for (String view : List.of("needs_engine_a", "needs_summary")) {
      assertThat(sql.run("SELECT kind, name FROM turntable." + view)).isEqualTo("node|engine B");
    }
  }
}
