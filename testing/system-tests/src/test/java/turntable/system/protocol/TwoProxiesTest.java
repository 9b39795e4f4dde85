package turntable.system.protocol;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.postgresql.PGConnection;
import turntable.system.EmbeddedCluster;

/** What one proxy has cached never outlives a change made through another. */
final class TwoProxiesTest {
  private final EmbeddedCluster cluster = EmbeddedCluster.shared();
  private Connection one;
  private Connection other;

  @BeforeEach
  void connect() throws SQLException {
    one = cluster.connect("proxy-1");
    other = cluster.connect("proxy-2");
  }

  @AfterEach
  void disconnect() throws SQLException {
    one.close();
    other.close();
  }

  @Test
  void plansFollowDefinitions() throws SQLException {
    for (String type : List.of("int4", "text", "numeric", "int4")) {
      run(other, "CREATE TABLE redefined AS SELECT 1::" + type + " AS " + type + "_value");
      try (Statement statement = one.createStatement();
          ResultSet rows = statement.executeQuery("SELECT * FROM redefined")) {
        assertThat(rows.getMetaData().getColumnName(1)).isEqualTo(type + "_value");
      }
      run(other, "DROP TABLE redefined");
    }
    assertFails(one, "SELECT * FROM redefined", "42P01");
  }

  @Test
  void aNewTableHidesOneLaterOnThePath() throws SQLException {
    run(other, "CREATE SCHEMA near; CREATE SCHEMA far; CREATE TABLE far.t AS SELECT 'far'::text");
    run(one, "SET search_path = near, far");
    assertThat(run(one, "TABLE t")).isEqualTo("far");
    run(other, "CREATE TABLE near.t AS SELECT 'near'::text");
    assertThat(run(one, "TABLE t")).isEqualTo("near");
  }

  @Test
  void cachedResultsFollowWritesZonesAndRights() throws SQLException {
    run(
        other,
        "CREATE TABLE cached AS SELECT '2024-01-01 00:00+00'::timestamptz AS at; CREATE ROLE cache_reader; GRANT SELECT ON cached TO cache_reader");
    run(one, "SET ROLE cache_reader; SET timezone = 'UTC'");
    assertThat(run(one, "TABLE cached")).isEqualTo("2024-01-01 00:00:00+00");
    run(other, "UPDATE cached SET at = at + interval '1 day'");
    assertThat(run(one, "TABLE cached")).isEqualTo("2024-01-02 00:00:00+00");
    run(one, "SET timezone = 'Asia/Tokyo'");
    assertThat(run(one, "TABLE cached")).isEqualTo("2024-01-02 09:00:00+09");
    run(other, "REVOKE SELECT ON cached FROM cache_reader");
    assertFails(one, "TABLE cached", "42501");
  }

  @Test
  void onlyARepeatedReadOnTheSameEngineComesFromTheCache() throws SQLException {
    run(one, "CREATE TABLE counted AS SELECT 1 AS a");
    assertThat(statementsRunOn("a")).isEqualTo(1);
    run(one, "SET turntable.engine = b");
    assertThat(statementsRunOn("b")).isEqualTo(1);
    run(one, "SET turntable.result_cache = off");
    assertThat(statementsRunOn("b")).isEqualTo(3);
  }

  @Test
  void rowSecurityFailsClosed() throws SQLException {
    run(
        other,
        "CREATE TABLE guarded AS SELECT 1 AS a; CREATE ROLE guard_owner; CREATE ROLE guard_reader");
    run(other, "ALTER TABLE guarded OWNER TO guard_owner; GRANT ALL ON guarded TO guard_reader");
    run(one, "SET ROLE guard_reader; TABLE guarded");
    assertFails(other, "CREATE POLICY p ON guarded USING (a = 2)", "0A000");
    run(other, "ALTER TABLE guarded ENABLE ROW LEVEL SECURITY");
    for (String use :
        List.of(
            "TABLE guarded",
            "DELETE FROM guarded",
            "INSERT INTO guarded VALUES (2)",
            "COPY guarded TO STDOUT")) {
      assertFails(one, use, "0A000");
    }
    run(one, "SET ROLE guard_owner");
    assertThat(run(one, "TABLE guarded")).isEqualTo("1");
    run(other, "ALTER TABLE guarded FORCE ROW LEVEL SECURITY");
    assertFails(one, "TABLE guarded", "0A000");
    assertThat(
            run(
                other,
                "SELECT relrowsecurity AND reloptions IS NULL FROM pg_class WHERE relname = 'guarded'"))
        .isEqualTo("t");
    run(other, "ALTER TABLE guarded DISABLE ROW LEVEL SECURITY");
    assertThat(run(one, "TABLE guarded")).isEqualTo("1");
  }

  @Test
  void onlyAdministratorsFlip() throws SQLException {
    run(
        other,
        "CREATE TABLE owned (a int); CREATE ROLE mere_owner; ALTER TABLE owned OWNER TO mere_owner");
    run(one, "SET ROLE mere_owner");
    assertFails(one, "ALTER TABLE owned SET ENGINE b", "42501");
    assertFails(one, "ALTER SYSTEM SET turntable.default_engine = b", "42501");
    run(other, "ALTER TABLE owned SET ENGINE b");
    assertThat(run(one, "EXPLAIN TABLE owned")).isEqualTo("Engine: b");
  }

  @Test
  void ofTwoRacingCreatesOneIsToldThatTheTableExists() throws Exception {
    for (int round = 0; round < 10; round++) {
      String create = "CREATE TABLE raced_" + round + " (id int PRIMARY KEY)";
      CompletableFuture<String> first =
          CompletableFuture.supplyAsync(() -> stateAfter(one, create), Thread::startVirtualThread);
      assertThat(List.of(stateAfter(other, create), first.get()))
          .containsExactlyInAnyOrder("", "42P07");
    }
  }

  @Test
  void aSessionIsSeenAndCancelledFromAnotherProxy() throws Exception {
    int pid = one.unwrap(PGConnection.class).getBackendPID();
    CompletableFuture<String> sleeper =
        CompletableFuture.supplyAsync(
            () -> stateAfter(one, "SELECT pg_sleep(600)"), Thread::startVirtualThread);
    while (!"SELECT pg_sleep(600)"
        .equals(run(other, "SELECT query FROM pg_stat_activity WHERE pid = " + pid))) {
      Thread.sleep(10);
    }
    while (!sleeper.isDone()) {
      assertThat(run(other, "SELECT pg_cancel_backend(" + pid + ")")).isEqualTo("t");
    }
    assertThat(sleeper.get()).isEqualTo("57014");
  }

  @Test
  void aLockWaitEndsAtTheLockTimeout() throws SQLException {
    run(other, "CREATE TABLE contended AS SELECT 1 AS a");
    run(other, "BEGIN; UPDATE contended SET a = 2");
    run(one, "SET lock_timeout = 50");
    assertFails(one, "UPDATE contended SET a = 3", "55P03");
    assertFails(one, "TRUNCATE contended", "55P03");
    run(other, "COMMIT");
    assertThat(run(one, "UPDATE contended SET a = a + 1 RETURNING a")).isEqualTo("3");
  }

  @Test
  void noWriteIsLostToConcurrentSchemaChanges() throws Exception {
    run(other, "CREATE TABLE altered (id int, v int)");
    CompletableFuture<List<String>> changes =
        CompletableFuture.supplyAsync(
            () ->
                Collections.nCopies(
                        4,
                        List.of(
                            "ADD PRIMARY KEY (id)",
                            "SET ENGINE b",
                            "ADD extra serial",
                            "ALTER v TYPE bigint",
                            "ADD UNIQUE (v)",
                            "DROP CONSTRAINT altered_pkey",
                            "DROP extra",
                            "SET ENGINE a",
                            "DROP CONSTRAINT altered_v_key",
                            "ALTER v TYPE int"))
                    .stream()
                    .flatMap(List::stream)
                    .map(change -> stateAfter(other, "ALTER TABLE altered " + change))
                    .toList(),
            Thread::startVirtualThread);
    int written = 0;
    while (!changes.isDone()) {
      String state =
          stateAfter(one, "INSERT INTO altered (id, v) VALUES (" + written + ", " + written + ")");
      assertThat(state).isIn("", "40001");
      written += state.isEmpty() ? 1 : 0;
    }
    assertThat(changes.get()).containsOnly("");
    assertThat(run(one, "SELECT count(*) || ' ' || count(DISTINCT v) FROM altered"))
        .isEqualTo(written + " " + written);
  }

  @Test
  void aWriteThatWaitedForASchemaChangeRunsUnderTheNewDefinition() throws Exception {
    run(other, "CREATE TABLE waited (id int, v int); INSERT INTO waited VALUES (1, 1)");
    run(other, "BEGIN; ALTER TABLE waited ADD PRIMARY KEY (id), ADD note text DEFAULT 'new'");
    run(one, "BEGIN");
    CompletableFuture<String> insert =
        CompletableFuture.supplyAsync(
            () -> stateAfter(one, "INSERT INTO waited VALUES (2, 2)"), Thread::startVirtualThread);
    assertThatThrownBy(() -> insert.get(300, TimeUnit.MILLISECONDS))
        .isInstanceOf(TimeoutException.class);
    run(other, "COMMIT");
    assertThat(insert.get()).isEmpty();
    run(one, "COMMIT");
    assertThat(run(other, "SELECT string_agg(waited::text, ' ' ORDER BY id) FROM waited"))
        .isEqualTo("(1,1,new) (2,2,new)");
  }

  private long statementsRunOn(String engine) throws SQLException {
    String count = "SELECT statements FROM turntable.engines WHERE engine = '" + engine + "'";
    long before = Long.parseLong(run(other, count));
    for (int i = 0; i < 3; i++) {
      run(one, "TABLE counted");
    }
    return Long.parseLong(run(other, count)) - before;
  }

  /** The first value of the answer, if it has one. */
  static String run(Connection connection, String sql) throws SQLException {
    try (Statement statement = connection.createStatement()) {
      return statement.execute(sql) && statement.getResultSet().next()
          ? statement.getResultSet().getString(1)
          : null;
    }
  }

  static String stateAfter(Connection connection, String sql) {
    try {
      run(connection, sql);
      return "";
    } catch (SQLException e) {
      return e.getSQLState();
    }
  }

  private static void assertFails(Connection connection, String sql, String state) {
    assertThat(stateAfter(connection, sql)).as(sql).isEqualTo(state);
  }
}
