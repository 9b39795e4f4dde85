package turntable.system.drift;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.sql.SQLException;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junitpioneer.jupiter.ExpectedToFail;
import turntable.system.EmbeddedCluster;
import turntable.system.ToleratesPauses;

/** What the tools of a move say must be true. */
@ToleratesPauses
class MoveReportsTest {

  private EmbeddedCluster cluster;
  private Sql sql;

  @BeforeEach
  void start(@TempDir Path directory) throws SQLException {
    cluster = new EmbeddedCluster(directory);
    sql = new Sql(cluster.connect());
  }

  @AfterEach
  void stop() throws SQLException {
    sql.close();
    cluster.close();
  }

  @Test
  void anOpenTransactionsNewTableNeedsEngineA() throws SQLException {
    try (Sql job = new Sql(cluster.connect())) {
      job.run("BEGIN; CREATE TABLE refunds (id int PRIMARY KEY)");
      sql.run("ALTER SYSTEM SET turntable.default_engine = b");
      sql.run("SELECT pg_sleep(2)");
      String needs = sql.run("SELECT kind FROM turntable.needs_engine_a");
      job.run("COMMIT");
      String engine = sql.run("SELECT engine FROM turntable.routes WHERE table_name = 'refunds'");
      assertThat(needs.isEmpty() && engine.equals("a")).as("on A, and unlisted").isFalse();
    }
  }

  @Test
  @ExpectedToFail(value = "lenient-dry-run", withExceptions = AssertionError.class)
  void aRoutineThatNoCallCanRunIsRefused() throws SQLException {
    sql.run(
        """
        CREATE SEQUENCE ids;
        CREATE TABLE jobs (id int PRIMARY KEY, title text);
        CREATE FUNCTION number() RETURNS void LANGUAGE plpgsql AS $$
          BEGIN INSERT INTO jobs VALUES (nextval('ids'), 'job ' || currval('ids')); END $$
        """);
    boolean reported = sql.run("CALL turntable.check_routines()").contains("|refused|");
    assertThat(reported).isEqualTo(sql.answer("SELECT number()").equals("error 0A000"));
  }

  @Test
  void oneApplicationDoesNotPushAnotherOutOfTheList() throws SQLException {
    String blocked = "DELETE FROM t%1$d WHERE random() < ALL (SELECT v FROM t%1$d)";
    String listed = "SELECT count(*) > 0 FROM turntable.needs_engine_a n WHERE n::text LIKE ";
    for (int table = 0; table <= 40; table++) {
      sql.run("CREATE TABLE t" + table + " (v float8)");
    }
    sql.run("SET application_name = payroll");
    sql.await(listed + "'%payroll%'", "t", blocked.formatted(0));
    sql.run("SET application_name = reports");
    for (int table = 1; table <= 40; table++) {
      sql.run(blocked.formatted(table));
    }
    sql.await(listed + "'%reports%'", "t", "SELECT 1");
    assertThat(sql.run(listed + "'%payroll%'")).isEqualTo("t");
  }

  @Test
  void workersWithNumberedNamesShareARowOnlyWithEachOther() throws SQLException {
    sql.run("CREATE TABLE t (v float8)");
    for (int worker = 0; worker <= 40; worker++) {
      sql.run("SET application_name = '" + (worker == 0 ? "payroll" : "worker-" + worker) + "'");
      sql.run("DELETE FROM t WHERE random() < ALL (SELECT v FROM t)");
    }
    assertThat(
            sql.run("SELECT application FROM turntable.needs_engine_a WHERE kind = 'statement'")
                .lines())
        .hasSize(32)
        .contains("payroll", "worker-*");
  }

  @Test
  void anAdvisoryLockOutlastsEngineAOnceNothingIsListed() throws SQLException {
    try (Sql leader = new Sql(cluster.connect())) {
      sql.run("CREATE TABLE t (id int); ALTER TABLE t SET ENGINE b");
      leader.run("SELECT pg_advisory_lock(42)");
      sql.run("ALTER SYSTEM SET turntable.default_engine = b");
      String needs = "SELECT kind FROM turntable.needs_engine_a";
      assertThat(sql.run(needs)).isEqualTo("work");
      sql.await(needs, "", "SELECT pg_try_advisory_xact_lock(0)");
      cluster.stop("engine-a-1");
      cluster.stop("engine-a-2");
      assertThat(sql.run("SELECT pg_try_advisory_lock(42)")).isEqualTo("f");
      assertThat(leader.answer("INSERT INTO t VALUES (1)")).isEqualTo("1");
    }
  }
}
