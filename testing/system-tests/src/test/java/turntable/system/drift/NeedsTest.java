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
import org.junit.jupiter.params.provider.CsvSource;
import turntable.system.EmbeddedCluster;
import turntable.system.simulation.InVirtualTime;

/** What turntable.needs_engine_a lists stays listed until its own row is dismissed. */
@InVirtualTime
class NeedsTest {
  private static final String NEEDS = " FROM turntable.needs_engine_a ";

  private EmbeddedCluster cluster;
  private Sql sql;

  @BeforeEach
  void start(@TempDir Path directory) throws SQLException {
    cluster = new EmbeddedCluster(directory);
    sql = new Sql(cluster.connect());
    sql.run("ALTER SYSTEM SET turntable.default_engine = b");
    sql.run("CREATE TABLE t1 (v float8); CREATE TABLE t2 (v float8)");
  }

  @AfterEach
  void stop() throws SQLException {
    sql.close();
    cluster.close();
  }

  private void send(String application, String verb, String table) throws SQLException {
    sql.run("SET application_name = " + application);
    sql.run(verb + " FROM %1$s WHERE random() < ALL (SELECT v FROM %1$s)".formatted(table));
  }

  private void dismiss(String condition) throws SQLException {
    sql.run(
        "CALL turntable.dismiss(" + sql.run("SELECT shape" + NEEDS + "WHERE " + condition) + ")");
  }

  @Test
  void aDismissalTakesOnlyItsOwnRow() throws SQLException {
    String rows =
        "SELECT application, left(name, 14)" + NEEDS + "WHERE kind = 'statement' ORDER BY 1, 2";
    send("billing", "DELETE", "t1");
    send("payouts", "DELETE", "t1");
    send("payouts", "DELETE", "t2");
    assertThat(sql.run(rows))
        .isEqualTo("billing|DELETE FROM t1\npayouts|DELETE FROM t1\npayouts|DELETE FROM t2");

    String held = "SELECT table_name, left(statement, 14) FROM turntable.blockers ORDER BY 1";
    dismiss("application = 'billing'");
    assertThat(sql.run(held)).isEqualTo("t1|DELETE FROM t1\nt2|DELETE FROM t2");
    dismiss("name LIKE 'DELETE FROM t1%'");
    assertThat(sql.run(rows)).isEqualTo("payouts|DELETE FROM t2");
    assertThat(sql.run(held)).isEqualTo("t2|DELETE FROM t2");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "a | SELECT min(v) FROM t1",
        "auto | SELECT count(*) FROM t1 FULL JOIN t2 ON t1.v = t2.v"
            + " AND 1 = (SELECT x.v FROM t1 x WHERE x.v > t2.v AND x.v < t1.v LIMIT 1)"
      })
  void aCachedAnswerCountsAsARun(String engine, String read) throws SQLException {
    String runs = "SELECT runs" + NEEDS + "WHERE kind = 'statement'";
    String onEngines = "SELECT sum(statements) FROM turntable.engines";
    try (Sql job = new Sql(cluster.connect())) {
      job.run("SET turntable.engine = " + engine);
      job.run(read);
      sql.await(runs, "1", "SELECT 1");
      sql.await(onEngines, "1", "SELECT 1");
      dismiss("kind = 'statement'");

      job.run(read);
      assertThat(sql.run(runs)).isEqualTo("2");
      job.run(read);
      sql.await(runs, "3", "SELECT 1");
      assertThat(sql.run(onEngines)).isEqualTo("1");
    }
  }

  @Test
  void aRowOutlivesTheControllerAndTheProxies() throws SQLException {
    String runs = "SELECT runs" + NEEDS + "WHERE kind = 'statement'";
    send("billing", "SELECT v", "t1");
    sql.await(runs, "1", "SELECT 1");
    sql.close();
    List<String> nodes = List.of("controller-1", "proxy-1", "proxy-2");
    nodes.forEach(cluster::stop);
    nodes.forEach(cluster::start);
    sql = new Sql(cluster.connect());
    assertThat(sql.run(runs)).isEqualTo("1");

    dismiss("kind = 'statement'");
    cluster.stop("controller-1");
    send("billing", "SELECT v", "t1");
    cluster.start("controller-1");
    assertThat(sql.run(runs)).isEqualTo("2");
  }

  @Test
  void aRunThatItsProxyNeverReportsIsListed() throws SQLException {
    cluster.stop("controller-1");
    send("billing", "SELECT v", "t1");
    sql.close();
    List<String> proxies = List.of("proxy-1", "proxy-2");
    proxies.forEach(cluster::stop);
    proxies.forEach(cluster::start);
    cluster.start("controller-1");
    sql = new Sql(cluster.connect());
    assertThat(sql.run("SELECT application, runs" + NEEDS + "WHERE kind = 'statement'"))
        .isEqualTo("billing|1");
  }

  @Test
  void everyViewIsAnsweredWhileNoControllerRuns() throws SQLException {
    String rows = "SELECT application, runs" + NEEDS + "WHERE kind = 'statement' ORDER BY 1";
    String held = "SELECT table_name FROM turntable.blockers ORDER BY 1";
    send("billing", "DELETE", "t1");
    sql.await(rows, "billing|1", "SELECT 1");
    cluster.stop("controller-1");
    send("payouts", "DELETE", "t2");

    assertThat(sql.run(held)).isEqualTo("t1\nt2");
    assertThat(sql.run(rows)).isEqualTo("billing|1\npayouts|1");
    String views = "SELECT viewname FROM pg_views WHERE schemaname = 'turntable'";
    assertThat(sql.run(views).lines())
        .contains("traffic", "progress", "evidence")
        .allSatisfy(view -> sql.run("SELECT count(*) FROM turntable." + view));
    sql.run("CALL turntable.readiness('*')");
    dismiss("application = 'billing'");

    send("payouts", "DELETE", "t2");
    assertThat(sql.run(rows)).isEqualTo("payouts|2");

    sql.run("CREATE TABLE t3 (v float8)");
    sql.run("SELECT max(v) FROM t3");
    String seen = "SELECT shapes_seen FROM turntable.evidence WHERE table_name = 't3'";
    assertThat(sql.run(seen)).isEqualTo("1");
    cluster.start("controller-1");
    sql.await(seen, "1", "SELECT 1");
    assertThat(sql.run(rows)).isEqualTo("payouts|2");

    cluster.stop("controller-1");
    send("refunds", "DELETE", "t3");
    assertThat(sql.run(held)).isEqualTo("t2\nt3");
    cluster.stop("engine-a-1");
    assertThat(sql.run(held)).isEqualTo("t2\nt3");
  }

  @Test
  void workThatBeganOnEngineAIsListedUntilItEnds() throws SQLException {
    sql.run("ALTER TABLE t1 SET ENGINE a");
    sql.run("INSERT INTO t1 SELECT generate_series(1, 50000)");
    try (Sql job = new Sql(cluster.connect())) {
      job.run(
          "BEGIN; DECLARE export CURSOR FOR SELECT repeat(v::text, 100) FROM t1; FETCH 1 FROM export");
      sql.run("ALTER TABLE t1 SET ENGINE b");
      assertThat(sql.run("SELECT kind" + NEEDS)).isEqualTo("work");
      job.run("COMMIT");
    }
    sql.await("SELECT kind" + NEEDS, "", "SELECT 1");
  }
}
