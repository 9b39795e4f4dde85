package turntable.system.operations;

import static org.assertj.core.api.Assertions.assertThat;

import java.sql.Connection;
import java.util.List;
import org.junit.jupiter.api.Test;
import turntable.system.Server;
import turntable.system.ToleratesPauses;

/** Whatever the source does, its rows arrive, or the subscription stops and says why. */
@ToleratesPauses
class SubscriptionGapsTest extends SubscriptionFixture {
  private static final String TABLE = "CREATE TABLE t (id int PRIMARY KEY, v int)";

  /** A slot is behind like this after a lost confirmation, or a restart of its server. */
  @Test
  void aSlotThatWasGivenUpGoesOnAfterTheLastAppliedCommit() throws Exception {
    onBoth("CREATE TABLE t (n int)");
    follow("ALL TABLES");
    run(source, "SELECT pg_copy_logical_replication_slot('s', 'behind')");
    run(source, "INSERT INTO t VALUES (1)", "INSERT INTO t VALUES (2)");
    await("SELECT count(*) FROM t", "2");
    disable();
    run(cluster, "ALTER SUBSCRIPTION s SET (slot_name = NONE)", "DROP SUBSCRIPTION s");
    run(
        source,
        "SELECT pg_drop_replication_slot('s')",
        "SELECT pg_copy_logical_replication_slot('behind', 's')",
        "INSERT INTO t VALUES (3)");
    String again =
        "CREATE SUBSCRIPTION %s CONNECTION '%s' PUBLICATION p WITH (create_slot = false, copy_data = false)";
    run(cluster, again.formatted("s", connection()));
    await("SELECT max(n) FROM t", "3");
    assertSameRows("TABLE t");
    // Another slot keeps its own position.
    run(cluster, "DROP SUBSCRIPTION s", "TRUNCATE t", again.formatted("behind", connection()));
    await("SELECT count(*) FROM t", "3");
  }

  @Test
  void changesThatTheSourceNeverSendsStopItUntilTheTableIsCopiedAgain() throws Exception {
    onBoth(TABLE + "; CREATE SCHEMA aside");
    run(source, "INSERT INTO t VALUES (0, 1)");
    run(cluster, "ALTER TABLE t ADD w int");
    follow("TABLES IN SCHEMA public");
    for (String gap :
        List.of(
            "ALTER TABLE t SET UNLOGGED; INSERT INTO t VALUES (1, 1); ALTER TABLE t SET LOGGED",
            "ALTER TABLE t SET SCHEMA aside; INSERT INTO aside.t VALUES (2, 2); ALTER TABLE aside.t SET SCHEMA public; UPDATE t SET v = 3",
            "ALTER PUBLICATION p SET (publish = 'insert'); UPDATE t SET v = 4; ALTER PUBLICATION p SET (publish = 'insert, update, delete, truncate')",
            "ALTER TABLE t ALTER v TYPE int USING v * 100",
            "ALTER TABLE t ADD w int; ALTER TABLE t RENAME v TO x; ALTER TABLE t RENAME w TO v; ALTER TABLE t RENAME x TO w",
            "ALTER TABLE t DROP v, ADD v int DEFAULT 7")) {
      run(source, gap);
      awaitStop("public.t must be empty");
      run(cluster, "TRUNCATE t", "ALTER SUBSCRIPTION s REFRESH PUBLICATION");
      awaitFollowing();
      String columns =
          "SELECT string_agg(column_name, ', ') FROM information_schema.columns WHERE table_name = 't'";
      assertSameRows("SELECT " + ask(source, columns) + " FROM t");
    }
  }

  @Test
  void aPublicationWithoutTruncatesExcusesOnlyThose() throws Exception {
    onBoth(TABLE);
    follow("ALL TABLES WITH (publish = 'insert, update, delete')");
    run(source, "INSERT INTO t VALUES (1)", "TRUNCATE t; INSERT INTO t VALUES (2)");
    await("SELECT count(*) FROM t", "2");
    awaitFollowing();
    run(
        source,
        "ALTER TABLE t SET UNLOGGED; INSERT INTO t VALUES (3), (4); ALTER TABLE t SET LOGGED");
    awaitStop("public.t must be empty");
  }

  @Test
  void itStopsWhileATableIsUnlogged() throws Exception {
    onBoth(TABLE);
    follow("ALL TABLES");
    run(source, "ALTER TABLE t SET UNLOGGED");
    awaitStop("public.t is unlogged");
    run(source, "ALTER TABLE t SET LOGGED");
    awaitFollowing();
  }

  @Test
  void aLoadedTableThatIsAttachedIsCopiedBeforeItsFirstChange() throws Exception {
    onBoth(
        TABLE
            + " PARTITION BY LIST (id); CREATE TABLE t1 PARTITION OF t FOR VALUES IN (1); CREATE TABLE t2 (LIKE t)");
    follow("TABLE t");
    run(source, "INSERT INTO t2 VALUES (2)");
    for (Server server : List.of(cluster, source)) {
      run(server, "ALTER TABLE t ATTACH PARTITION t2 FOR VALUES IN (2)");
    }
    await("SELECT count(*) FROM t", "1");
  }

  @Test
  void aPartitionThatComesAndGoesBetweenTwoLooksIsNoticed() throws Exception {
    onBoth(TABLE + " PARTITION BY LIST (id)");
    String partition = "CREATE TABLE t1 PARTITION OF t DEFAULT";
    run(cluster, partition);
    follow("TABLE t WITH (publish_via_partition_root)");
    run(source, partition + "; INSERT INTO t VALUES (1); DROP TABLE t1");
    awaitStop("public.t must be empty");
  }

  @Test
  void commandsThatLoseNothingDoNotStopIt() throws Exception {
    onBoth(TABLE);
    follow("ALL TABLES");
    run(source, "INSERT INTO t VALUES (1, 1)", "VACUUM FULL t", "TRUNCATE t");
    run(
        source,
        "ALTER TABLE t RENAME TO u; INSERT INTO u VALUES (2, 2); ALTER TABLE u RENAME TO t",
        "INSERT INTO t VALUES (3, 3)");
    await("SELECT max(id) FROM t", "3");
    awaitFollowing();
    assertSameRows("TABLE t");
  }

  @Test
  void aTableWhoseTriggerChangesRowsMayBeTruncated() throws Exception {
    onBoth(TABLE);
    run(
        cluster,
        """
        CREATE FUNCTION mask() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN new.v = 0; RETURN new; END';
        CREATE TRIGGER mask BEFORE INSERT ON t FOR EACH ROW EXECUTE FUNCTION mask();
        ALTER TABLE t ENABLE REPLICA TRIGGER mask
        """);
    follow("ALL TABLES");
    run(source, "TRUNCATE t; INSERT INTO t VALUES (1, 1)");
    await("SELECT sum(v) FROM t", "0");
    awaitFollowing();
  }

  @Test
  void unsentRowsAreNoticedInAnEmptyTableWithATrigger() throws Exception {
    onBoth(TABLE);
    logChangesTo("t");
    requireUnsentRowNoticed();
    run(cluster, "ALTER TABLE t DISABLE TRIGGER r", "ALTER SUBSCRIPTION s REFRESH PUBLICATION");
    await("SELECT count(*) FROM t", "1");
  }

  @Test
  void anotherTablesTriggerExcusesNoPartitionedTable() throws Exception {
    onBoth(TABLE + " PARTITION BY LIST (id); CREATE TABLE t1 (LIKE t); CREATE TABLE o (id int)");
    logChangesTo();
    String attach = "ALTER TABLE t ATTACH PARTITION t1 FOR VALUES IN (1)";
    run(
        cluster,
        attach,
        "CREATE TRIGGER away BEFORE INSERT ON o FOR EACH ROW EXECUTE FUNCTION note()",
        "ALTER TABLE o ENABLE REPLICA TRIGGER away");
    follow("TABLE t WITH (publish_via_partition_root)");
    run(source, "INSERT INTO t1 VALUES (1)", attach);
    await("SELECT count(*) FROM t", "1");
    run(
        cluster,
        "CREATE TRIGGER r AFTER UPDATE ON t1 FOR EACH ROW EXECUTE FUNCTION note()",
        "ALTER TABLE t1 ENABLE REPLICA TRIGGER r");
    run(source, "UPDATE t SET v = 1; UPDATE t SET v = 2");
    await("SELECT count(*) FROM log", "2");
  }

  @Test
  void soTheyAreBesideATruncation() throws Exception {
    onBoth(TABLE);
    logChangesTo("t");
    follow("ALL TABLES");
    disable();
    run(
        source,
        "TRUNCATE t; INSERT INTO t VALUES (2)",
        "ALTER TABLE t SET UNLOGGED; INSERT INTO t VALUES (1); ALTER TABLE t SET LOGGED");
    run(cluster, "ALTER SUBSCRIPTION s ENABLE");
    awaitStop("public.t");
  }

  @Test
  void soTheyAreIfATriggerSendsAllRowsElsewhere() throws Exception {
    onBoth(TABLE);
    sendRowsElsewhere();
    requireUnsentRowNoticed();
  }

  /** A deleted row stays here, so the counts differ as the publication allows. */
  @Test
  void aPublicationWithoutDeletesExcusesNoOtherGap() throws Exception {
    onBoth(TABLE + "; CREATE SCHEMA aside");
    run(source, "INSERT INTO t VALUES (1, 1)");
    follow("TABLES IN SCHEMA public WITH (publish = 'insert, update')");
    String spell = "ALTER TABLE t SET UNLOGGED; UPDATE t SET v = v + 1; ALTER TABLE t SET LOGGED";
    for (List<String> gap :
        List.of(
            List.of(spell),
            List.of(spell, "VACUUM FULL t"),
            List.of("UPDATE t SET v = 7; ALTER TABLE t ALTER v TYPE int USING v * 100"),
            List.of(
                "ALTER TABLE t SET SCHEMA aside; UPDATE aside.t SET v = 3; ALTER TABLE aside.t SET SCHEMA public"),
            List.of(
                "ALTER PUBLICATION p SET (publish = 'insert'); UPDATE t SET v = 4; ALTER PUBLICATION p SET (publish = 'insert, update')"))) {
      run(source, "INSERT INTO t VALUES (9, 9); DELETE FROM t WHERE id = 9");
      await("SELECT count(*) FROM t", "2");
      disable();
      run(source, gap.toArray(String[]::new));
      run(cluster, "ALTER SUBSCRIPTION s ENABLE");
      assertThat(settledState()).as(gap.toString()).isEqualTo("stopped");
      run(cluster, "TRUNCATE t", "ALTER SUBSCRIPTION s REFRESH PUBLICATION");
      awaitFollowing();
      assertSameRows("TABLE t");
    }
  }

  @Test
  void anArchiveGoesOnThroughCommandsThatLoseNothingButNotPastALoadedPartition() throws Exception {
    onBoth(TABLE + " PARTITION BY RANGE (id)");
    run(cluster, "CREATE TABLE everything PARTITION OF t DEFAULT");
    String partition = "CREATE TABLE t%1$d PARTITION OF t FOR VALUES FROM (%1$d0) TO (%1$d9)";
    run(source, partition.formatted(1));
    follow("TABLE t WITH (publish = 'insert', publish_via_partition_root)");
    run(source, "INSERT INTO t VALUES (10), (11), (12), (13); DELETE FROM t WHERE id > 10");
    await("SELECT count(*) FROM t", "4");
    for (String command :
        List.of(
            "VACUUM FULL t",
            "TRUNCATE t; INSERT INTO t VALUES (14)",
            partition.formatted(2) + "; INSERT INTO t VALUES (20)",
            "DROP TABLE t1",
            "ALTER TABLE t DROP v")) {
      disable();
      run(source, command);
      run(cluster, "ALTER SUBSCRIPTION s ENABLE");
      assertThat(settledState()).as(command).isEqualTo("following");
    }
    run(
        source,
        "CREATE TABLE t3 (LIKE t); INSERT INTO t3 VALUES (30)",
        "ALTER TABLE t ATTACH PARTITION t3 FOR VALUES FROM (30) TO (39)");
    awaitStop("public.t must be empty");
  }

  @Test
  void aTableWhoseTriggerSendsRowsElsewhereMayBeVacuumed() throws Exception {
    onBoth(TABLE);
    sendRowsElsewhere();
    follow("ALL TABLES");
    run(source, "INSERT INTO t VALUES (1)");
    await("SELECT count(*) FROM log", "1");
    run(source, "VACUUM FULL t", "INSERT INTO t VALUES (2)");
    await("SELECT count(*) FROM log", "2");
    awaitFollowing();
    run(
        source,
        "TRUNCATE t",
        "ALTER TABLE t SET UNLOGGED; INSERT INTO t VALUES (3); ALTER TABLE t SET LOGGED");
    awaitStop("public.t lacks");
  }

  private void sendRowsElsewhere() throws Exception {
    logChangesTo();
    run(
        cluster,
        "CREATE TRIGGER away BEFORE INSERT ON t FOR EACH ROW EXECUTE FUNCTION note()",
        "ALTER TABLE t ENABLE REPLICA TRIGGER away");
  }

  private String settledState() throws Exception {
    await("SELECT state IN ('following', 'stopped') FROM turntable.subscriptions", "t");
    return ask(cluster, "SELECT state FROM turntable.subscriptions");
  }

  private void requireUnsentRowNoticed() throws Exception {
    follow("ALL TABLES");
    disable();
    run(source, "ALTER TABLE t SET UNLOGGED; INSERT INTO t VALUES (1); ALTER TABLE t SET LOGGED");
    run(cluster, "ALTER SUBSCRIPTION s ENABLE");
    await("SELECT state IN ('following', 'stopped') FROM turntable.subscriptions", "t");
    assertThat(ask(cluster, "SELECT state FROM turntable.subscriptions") + rows(cluster, "TABLE t"))
        .isNotEqualTo("following[]");
  }

  @Test
  void aCopyHasTheColumnsOfItsSnapshotAndQuotesThem() throws Exception {
    onBoth("CREATE TABLE jobs (id int)");
    run(source, "ALTER SYSTEM SET log_statement = 'all'", "SELECT pg_reload_conf()");
    follow("ALL TABLES");
    try (Connection job = begin(source, "INSERT INTO jobs VALUES (1)")) {
      run(cluster, TABLE, "ALTER TABLE t ADD system_user text");
      run(source, TABLE, "INSERT INTO t VALUES (1, 1)");
      awaitWaitingSlot();
      run(source, "ALTER TABLE t ADD \"system_user\" text; UPDATE t SET \"system_user\" = 'a'");
      job.commit();
    }
    await("SELECT count(*) FROM t", "1");
    assertSameRows("TABLE t");
    // From PostgreSQL 16 on, the bare word calls a function.
    assertThat(ask(source, "SELECT pg_read_file('log') ~ '[^\"]system[_]user'")).isEqualTo("f");
  }

  /** By the time that it is asked, the source's new log is longer than the old one. */
  @Test
  void aSourceThatHasGoneBackInTimeStopsItButARestartDoesNot() throws Exception {
    onBoth(TABLE);
    follow("ALL TABLES");
    run(source, "INSERT INTO t VALUES (-1, 0)");
    await("SELECT count(*) FROM t", "1");
    source.whileStopped("cp -a $0 $0.old");
    run(source, "INSERT INTO t SELECT generate_series(1, 1000)");
    await("SELECT count(*) FROM t", "1001");
    disable();
    source.whileStopped("rm -r $0; mv $0.old $0");
    run(source, "INSERT INTO t VALUES (0, 0)", "INSERT INTO t SELECT generate_series(2000, 9000)");
    run(cluster, "ALTER SUBSCRIPTION s ENABLE");
    awaitStop("gone back in time");
  }

  @Test
  void onlyTheTablesThatWerePublishedAtTheStartGoWithoutACopy() throws Exception {
    onBoth(TABLE + "; CREATE TABLE late (id int); CREATE TABLE quiet (id int)");
    run(
        source,
        "INSERT INTO t VALUES (1); INSERT INTO late VALUES (1); INSERT INTO quiet VALUES (1)");
    subscribe("TABLE t", " WITH (copy_data = false, enabled = false)");
    run(source, "ALTER PUBLICATION p ADD TABLE late");
    run(cluster, "ALTER SUBSCRIPTION s ENABLE");
    awaitFollowing();
    assertThat(ask(cluster, "SELECT (SELECT count(*) FROM t), count(*) FROM late"))
        .isEqualTo("0|1");
    run(source, "ALTER PUBLICATION p ADD TABLE quiet");
    run(cluster, "ALTER SUBSCRIPTION s REFRESH PUBLICATION");
    await("SELECT count(*) FROM quiet", "1");
  }

  @Test
  void anEarlierReleasesTableThatWasNeverCopiedIsTakenAsItIs() throws Exception {
    onBoth(TABLE);
    subscribe(" WITH (copy_data = false)");
    awaitFollowing();
    forgetStampsAndHistory();
    run(cluster, "INSERT INTO t VALUES (1)", "ALTER SUBSCRIPTION s ENABLE");
    run(source, "INSERT INTO t VALUES (2)");
    await("SELECT count(*) FROM t", "2");
    awaitFollowing();
  }

  @Test
  void anEarlierReleasesCopiesAreCompared() throws Exception {
    onBoth(TABLE + "; CREATE TABLE sound (id int)");
    run(source, "INSERT INTO t VALUES (1, 1); INSERT INTO sound VALUES (1)");
    follow("ALL TABLES");
    forgetStampsAndHistory();
    run(source, "ALTER TABLE t ALTER v TYPE int USING 2");
    run(cluster, "ALTER SUBSCRIPTION s ENABLE");
    awaitStop("public.t must be empty");
    run(cluster, "TRUNCATE t", "ALTER SUBSCRIPTION s REFRESH PUBLICATION");
    awaitFollowing();
    assertSame();
  }

  private void forgetStampsAndHistory() throws Exception {
    disable();
    String schema = ask(cluster, "SELECT nspname FROM pg_namespace WHERE nspname ~ 'subscription'");
    run(
        cluster,
        "UPDATE %s.progress SET memberships = CASE name WHEN '' THEN '' ELSE split_part(memberships, ' #', 1) END"
            .formatted(schema));
  }

  /** The stream never reached what the source has lost. Only the copy has it. */
  @Test
  void aSourceThatHasGoneBackToBeforeACopyStopsIt() throws Exception {
    onBoth(TABLE + "; CREATE TABLE late (id int)");
    follow("TABLE t");
    disable();
    run(source, "INSERT INTO t VALUES (1)", "ALTER PUBLICATION p ADD TABLE late");
    source.whileStopped("cp -a $0 $0.old");
    run(source, "INSERT INTO late SELECT generate_series(1, 100)");
    try (Connection _ = locking("t")) {
      run(cluster, "ALTER SUBSCRIPTION s ENABLE");
      await("SELECT count(*) FROM late", "100");
      disable();
    }
    source.whileStopped("rm -r $0; mv $0.old $0");
    run(source, "INSERT INTO late VALUES (0)", "INSERT INTO t SELECT generate_series(2, 2000)");
    run(cluster, "ALTER SUBSCRIPTION s ENABLE");
    awaitStop("public.late must be empty");
  }

  @Test
  void mergingCancelsNoOtherRowsInsert() throws Exception {
    run(cluster, TABLE);
    run(
        source,
        "CREATE TABLE t (id int PRIMARY KEY INITIALLY DEFERRED, v int)",
        "ALTER TABLE t REPLICA IDENTITY FULL; INSERT INTO t VALUES (1, 1)");
    onBoth(
        "CREATE TABLE g (a int, b int, c int GENERATED ALWAYS AS (b) STORED, PRIMARY KEY (a, c))");
    run(source, "INSERT INTO g VALUES (1, 1)");
    follow("ALL TABLES");
    run(source, "INSERT INTO t VALUES (1, 2), (2, 2); DELETE FROM t WHERE v = 1");
    await("SELECT count(*) FROM t", "2");
    assertSameRows("TABLE t");
    run(source, "INSERT INTO g VALUES (1, 2); DELETE FROM g WHERE b = 1");
    awaitStop("exactly one row");
  }

  @Test
  void mergingHidesNothingFromATrigger() throws Exception {
    onBoth(TABLE + "; CREATE TABLE done (id int)");
    follow("ALL TABLES");
    logChangesTo("t");
    run(source, "INSERT INTO t VALUES (1, 1); DELETE FROM t; INSERT INTO done VALUES (1)");
    await("SELECT count(*) FROM done", "1");
    assertThat(loggedChanges()).isEqualTo("insert(1,1) delete(1,1)");
  }
}
