package turntable.system.drift;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.sql.SQLException;
import org.assertj.core.api.SoftAssertions;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import turntable.system.EmbeddedCluster;
import turntable.system.ToleratesPauses;

/** What the tools of a move say must be true. */
class MoveReportsTest {

  private static final String REFUSED = "error 0A000";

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
  @ToleratesPauses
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
  @ToleratesPauses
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
  @ToleratesPauses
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
  @ToleratesPauses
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

  @Test
  @ToleratesPauses
  void theChecksRefuseExactlyWhatACallDoes() throws SQLException {
    sql.run(
        "CREATE SEQUENCE ids START 2; CREATE SEQUENCE other; CREATE TABLE jobs (id int PRIMARY KEY, title text)");
    sql.run("INSERT INTO jobs VALUES (1); SELECT nextval('ids'), nextval('other')");
    sql.run("CREATE FUNCTION same(n int) RETURNS int LANGUAGE plpgsql AS 'BEGIN RETURN n; END'");
    SoftAssertions all = new SoftAssertions();
    for (String statement :
        """
        SELECT id FROM jobs WHERE pg_try_advisory_xact_lock(id) LIMIT 1
        SELECT same(id) FROM jobs WHERE pg_try_advisory_xact_lock(id) LIMIT 1
        SELECT id FROM jobs WHERE pg_try_advisory_xact_lock(id) LIMIT 1 FOR UPDATE
        SELECT (SELECT pg_try_advisory_xact_lock(id) FROM jobs WHERE id = 1)
        SELECT pg_try_advisory_xact_lock(id) FROM jobs
        UPDATE jobs SET title = '' WHERE pg_try_advisory_xact_lock(id)
        UPDATE jobs SET title = set_config('a.b', id::text, true)
        UPDATE jobs SET title = current_user
        UPDATE jobs SET title = (SELECT min(relname) FROM pg_class)
        WITH gone AS (DELETE FROM jobs WHERE id < 0 RETURNING id) SELECT count(*) FROM gone, pg_class
        INSERT INTO jobs VALUES (nextval('ids'), lastval())
        INSERT INTO jobs VALUES (nextval('ids'), currval('other'))
        SELECT nextval('ids'), currval('ids') FROM jobs
        SELECT nextval('ids'), currval('ids')
        DECLARE c CURSOR FOR SELECT * FROM (SELECT * FROM jobs FOR UPDATE) s
        DECLARE c CURSOR FOR SELECT * FROM jobs FOR UPDATE
        EXPLAIN (FORMAT json) TABLE jobs
        EXPLAIN CREATE TABLE copy AS TABLE jobs
        EXPLAIN WITH gone AS (DELETE FROM jobs RETURNING id) INSERT INTO jobs TABLE gone
        EXPLAIN TABLE jobs
        COPY pg_class TO STDOUT
        CREATE TABLE held AS SELECT pg_try_advisory_xact_lock(id) FROM jobs
        CREATE MATERIALIZED VIEW held1 AS SELECT pg_try_advisory_xact_lock(id) FROM jobs
        CREATE MATERIALIZED VIEW held2 AS SELECT pg_try_advisory_xact_lock(id) FROM jobs WITH NO DATA
        CREATE MATERIALIZED VIEW held3 AS SELECT pg_try_advisory_xact_lock(same(id)) FROM jobs
        CREATE MATERIALIZED VIEW named AS SELECT relname FROM pg_class
        CREATE MATERIALIZED VIEW signed AS SELECT id, current_user::text AS who FROM jobs
        """
            .lines()
            .toList()) {
      String checked =
          sql.answer("CALL turntable.check_statement($$" + statement + "$$, '', '', 1)");
      all.assertThat(checked.equals(REFUSED))
          .as(statement + ": " + checked)
          .isEqualTo(isRefused(statement));
    }
    for (String body :
        """
        AS $$ DECLARE c refcursor; BEGIN OPEN c FOR DELETE FROM jobs RETURNING id; END $$
        AS $$ DECLARE c refcursor; BEGIN OPEN c FOR SELECT * FROM (TABLE jobs FOR UPDATE) s; END $$
        AS $$ DECLARE c CURSOR FOR SELECT * FROM (TABLE jobs FOR UPDATE) s; BEGIN OPEN c; END $$
        AS $$ DECLARE c CURSOR FOR DELETE FROM jobs RETURNING id; BEGIN FOR r IN c LOOP END LOOP; END $$
        AS $$ DECLARE s text = 'ids'; BEGIN INSERT INTO jobs VALUES (nextval(s)); END $$
        AS $$ DECLARE s text = 'ids'; BEGIN INSERT INTO jobs VALUES (same(nextval(s)::int)); END $$
        AS $$ BEGIN SAVEPOINT s; END $$
        AS $$ BEGIN COPY jobs TO STDOUT; END $$
        STABLE AS $$ BEGIN DELETE FROM jobs; END $$
        STABLE AS $$ BEGIN CREATE TABLE more (id int); END $$
        STABLE AS $$ BEGIN PERFORM FROM jobs; END $$
        """
            .lines()
            .toList()) {
      sql.run("CREATE OR REPLACE FUNCTION f() RETURNS void LANGUAGE plpgsql " + body);
      all.assertThat(sql.run("CALL turntable.check_routines()").contains("|refused|"))
          .as(body)
          .isEqualTo(isRefused("SELECT f()"));
    }
    all.assertAll();
  }

  private boolean isRefused(String statement) throws SQLException {
    sql.run("BEGIN");
    String answer = sql.answer(statement);
    sql.run("ROLLBACK");
    return answer.equals(REFUSED);
  }
}
