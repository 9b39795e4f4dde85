package turntable.system.operations;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;
import turntable.system.ToleratesPauses;

/** A subscription goes on only past those changes of its source that are known to lose nothing. */
@ToleratesPauses
class SubscriptionProofsTest extends SubscriptionFixture {
  private static final String NO_DELETES = "ALL TABLES WITH (publish = 'insert, update')";
  private static final String GRANT = "GRANT SELECT ON t TO public";
  private static final String SWAP_LABELS =
      "ALTER TYPE mood RENAME VALUE 'a' TO 'x'; ALTER TYPE mood RENAME VALUE 'b' TO 'a'; ALTER TYPE mood RENAME VALUE 'x' TO 'b'";

  private static final String SETTLED =
      "SELECT state IN ('following', 'stopped') FROM turntable.subscriptions";

  private int lastId = 100;

  @Test
  void aTableMayNotLeaveOneOfTwoPublications() throws Exception {
    onBoth("CREATE TABLE t (id int PRIMARY KEY, v int)");
    run(
        source,
        """
        CREATE PUBLICATION news FOR TABLE t WITH (publish = 'insert');
        CREATE PUBLICATION changes FOR TABLE t WITH (publish = 'update');
        CREATE PUBLICATION spare WITH (publish = 'update')
        """);
    subscribeTo("news, changes, spare");
    makeRowsDiffer();
    assertThat(stateAfter("ALTER PUBLICATION spare ADD TABLE t")).isEqualTo("following");
    assertThat(stateAfter("ALTER PUBLICATION spare DROP TABLE t")).isEqualTo("following");
    assertEachStops(
        List.of(
            "ALTER PUBLICATION news DROP TABLE t",
            "INSERT INTO t VALUES (1)",
            "ALTER PUBLICATION news ADD TABLE t"),
        List.of("ALTER PUBLICATION changes DROP TABLE t", "UPDATE t SET v = 1"));
  }

  @Test
  void changesThatCameUnderTheRootsNameAreMissed() throws Exception {
    onBoth(
        "CREATE TABLE t (id int) PARTITION BY LIST (id); CREATE TABLE t1 PARTITION OF t DEFAULT");
    run(
        source,
        "CREATE PUBLICATION p FOR TABLE t1; CREATE PUBLICATION q WITH (publish_via_partition_root)");
    subscribeTo("p, q");
    run(source, "INSERT INTO t VALUES (1)");
    await("SELECT count(*) FROM t", "1");
    stateAfter(
        "ALTER PUBLICATION q ADD TABLE t",
        "INSERT INTO t VALUES (2)",
        "ALTER PUBLICATION q DROP TABLE t");
    awaitStop("public.t1 must be empty");
  }

  @Test
  void noLaterCommandHidesARewrite() throws Exception {
    onBoth("CREATE TABLE t (id int PRIMARY KEY, v int)");
    run(source, "INSERT INTO t VALUES (1, 1)");
    follow(NO_DELETES);
    String retype = "ALTER TABLE t ALTER v TYPE int USING v + 1";
    String spell = "ALTER TABLE t SET UNLOGGED; UPDATE t SET v = v + 1; ALTER TABLE t SET LOGGED";
    assertEachStops(
        List.of(retype + "; INSERT INTO t VALUES (2, 2)", GRANT),
        List.of(retype + "; INSERT INTO t VALUES (3, 3)", "SELECT FROM t FOR KEY SHARE"),
        List.of("UPDATE t SET v = 7; " + retype, "VACUUM FULL t"),
        List.of(spell + "; INSERT INTO t VALUES (4, 4)", "VACUUM FULL t"),
        List.of("UPDATE t SET v = 7; " + spell, GRANT));
  }

  @Test
  void aTruncationDoesNotHideUnsentRows() throws Exception {
    truncateUnsentRow("text");
  }

  @Test
  @ExpectedToFail(value = "unlogged-then-truncated", withExceptions = AssertionError.class)
  void norInATableWhoseColumnsAreAllShort() throws Exception {
    truncateUnsentRow("varchar(20)");
  }

  private void truncateUnsentRow(String type) throws Exception {
    onBoth("CREATE TABLE t (id int PRIMARY KEY, v %s)".formatted(type));
    follow(NO_DELETES);
    assertEachStops(
        List.of(
            "ALTER TABLE t SET UNLOGGED; INSERT INTO t VALUES (1); ALTER TABLE t SET LOGGED",
            "TRUNCATE t"));
  }

  @Test
  void aColumnMayNotComeToStandForOtherValues() throws Exception {
    run(cluster, "CREATE TABLE t (id int PRIMARY KEY, a int, b int, c int, d int, e int, f int)");
    run(
        source,
        "CREATE TABLE t (id int PRIMARY KEY, a int, b int); INSERT INTO t VALUES (1, 2, 3)");
    follow(NO_DELETES);
    String swap =
        "ALTER TABLE t RENAME %1$s TO x; ALTER TABLE t RENAME %2$s TO %1$s; ALTER TABLE t RENAME x TO %2$s";
    assertEachStops(
        List.of(swap.formatted("a", "b")),
        List.of("ALTER TABLE t DROP a, ADD a int"),
        List.of("ALTER TABLE t RENAME b TO c"),
        List.of("ALTER TABLE t ADD d int DEFAULT 7"),
        List.of(
            "ALTER TABLE t ADD e int, ADD f int; UPDATE t SET e = 1", swap.formatted("e", "f")));
    assertThat(stateAfter("ALTER TABLE t DROP d")).isEqualTo("following");
    assertEachStops(List.of("ALTER TABLE t ADD d int"));
  }

  @Test
  void norMayALabel() throws Exception {
    onBoth("CREATE TYPE mood AS ENUM ('a', 'b'); CREATE TABLE t (id int PRIMARY KEY, v mood[])");
    run(source, "INSERT INTO t VALUES (1, '{a}')");
    follow("TABLE t");
    assertThat(stateAfter(SWAP_LABELS)).isEqualTo("stopped");
    run(source, SWAP_LABELS + "; ALTER PUBLICATION p SET (publish = 'insert, update')");
    awaitFollowing();
    run(cluster, "ALTER TYPE mood ADD VALUE 'c' BEFORE 'b'");
    assertEachStops(List.of("ALTER TYPE mood RENAME VALUE 'a' TO 'c'"));
  }

  /** The source of an outbox has no row that is older than the command. */
  @Test
  void ordinaryWorkDoesNotStopATableThatIsMeantToDiffer() throws Exception {
    onBoth(
        "CREATE TYPE mood AS ENUM ('a'); CREATE TABLE t (id int PRIMARY KEY, v int, m mood); CREATE TABLE o (id int)");
    follow("TABLE t WITH (publish = 'insert, update')");
    makeRowsDiffer();
    for (String command :
        List.of(
            "VACUUM (FREEZE, ANALYZE)",
            "VACUUM FULL",
            "CREATE INDEX CONCURRENTLY ON t (v)",
            "CLUSTER t USING t_pkey",
            "ALTER TABLE t ALTER v SET DEFAULT 1; GRANT SELECT (v) ON t TO public",
            "TRUNCATE t; INSERT INTO t VALUES (1), (2)",
            "COMMENT ON TABLE t IS 'a'; REINDEX TABLE t",
            "ALTER PUBLICATION p ADD TABLE o")) {
      assertThat(stateAfter(nextRow(), command, GRANT)).as(command).isEqualTo("following");
    }
    for (String command :
        List.of(
            "ALTER TYPE mood ADD VALUE 'b'",
            "ALTER TYPE mood RENAME VALUE 'a' TO 'c'",
            "ALTER TABLE t RENAME v TO w",
            "ALTER TABLE t ADD x bool DEFAULT true, ADD y text, ADD z numeric(5, 2)[] DEFAULT '{1}'",
            "ALTER TABLE t DROP w")) {
      run(cluster, command);
      assertThat(stateAfter("DELETE FROM t", nextRow(), command))
          .as(command)
          .isEqualTo("following");
    }
    await("SELECT max(id) FROM t", Integer.toString(lastId));
  }

  @Test
  void norDoesANewPartitionThatIsFilledAtOnce() throws Exception {
    onBoth("CREATE TABLE t (id int PRIMARY KEY, v text) PARTITION BY LIST (id)");
    onBoth("CREATE TABLE rest PARTITION OF t DEFAULT");
    follow("TABLE t WITH (publish = 'insert', publish_via_partition_root)");
    makeRowsDiffer();
    String attach =
        "ALTER TABLE t ATTACH PARTITION t%1$d FOR VALUES IN (%1$d); INSERT INTO t VALUES (%1$d)";
    assertThat(
            stateAfter(
                "CREATE TABLE t1 (LIKE t); " + attach.formatted(1),
                "CREATE TABLE t2 (LIKE t)",
                attach.formatted(2),
                "GRANT SELECT ON ALL TABLES IN SCHEMA public TO public",
                "CREATE INDEX ON t (v)"))
        .isEqualTo("following");
  }

  @Test
  void whatTheLastReleaseStoredGoesOnAndIsWatchedFromThen() throws Exception {
    onBoth("CREATE TYPE mood AS ENUM ('a', 'b'); CREATE TABLE t (id int PRIMARY KEY, v mood)");
    follow(NO_DELETES);
    makeRowsDiffer();
    disableAndForgetOutlines();
    onBoth("ALTER TABLE t ADD w int");
    run(cluster, "UPDATE t SET w = 1");
    assertThat(stateAfter()).isEqualTo("following");
    assertThat(stateAfter(SWAP_LABELS)).isEqualTo("stopped");
  }

  @Test
  void aVacuumDoesNotHideTheFirstValueOfAColumn() throws Exception {
    followArchive("text");
    run(source, "INSERT INTO t VALUES (1)");
    await("SELECT min(id) FROM t", "1");
    run(cluster, "ALTER TABLE t ADD same text DEFAULT 'x', ADD unset text");
    assertThat(
            stateAfter("ALTER TABLE t ADD same text DEFAULT 'x', ADD unset text", "VACUUM FULL t"))
        .isEqualTo("following");
  }

  @Test
  void norThatItIsAnotherHere() throws Exception {
    followArchive("text");
    run(source, "INSERT INTO t VALUES (1)");
    run(cluster, "ALTER TABLE t ADD c text, ADD d text");
    assertEachStops(
        List.of("ALTER TABLE t ADD c text DEFAULT 'x'", "VACUUM FULL t"),
        List.of(
            "DELETE FROM t; INSERT INTO t VALUES (2)",
            "ALTER TABLE t ADD d text DEFAULT 'x'; INSERT INTO t (id, d) VALUES (3, NULL)",
            "CLUSTER t USING t_pkey"));
  }

  @Test
  void rowsForOtherPartitionsDoNotHideAnAttachedOne() throws Exception {
    assertThat(stateAfterFillingAPartition("%s; %s")).isEqualTo("stopped");
  }

  @Test
  @ExpectedToFail(value = "attach-behind-inserts", withExceptions = AssertionError.class)
  void norIfALaterTransactionAttachesIt() throws Exception {
    assertThat(stateAfterFillingAPartition("BEGIN; %s; COMMIT; %s")).isEqualTo("stopped");
  }

  private String stateAfterFillingAPartition(String fillThenAttach) throws Exception {
    onBoth("CREATE TABLE t (id int PRIMARY KEY) PARTITION BY LIST (id)");
    onBoth("CREATE TABLE rest PARTITION OF t DEFAULT");
    follow("TABLE t WITH (publish = 'insert', publish_via_partition_root)");
    makeRowsDiffer();
    return stateAfter(
        fillThenAttach.formatted(
            "CREATE TABLE t1 (LIKE t INCLUDING ALL); INSERT INTO t1 VALUES (1); " + nextRow(),
            "ALTER TABLE t ATTACH PARTITION t1 FOR VALUES IN (1)"),
        "GRANT SELECT ON t1 TO public");
  }

  @Test
  void aRowThatIsOlderThanAColumnGetsItsFirstValue() throws Exception {
    onBoth("CREATE TABLE t (id int PRIMARY KEY, v text)");
    follow("TABLE t");
    assertLateRowSurvives(
        """
        ALTER TABLE t ADD a text, ADD b text NOT NULL DEFAULT E'o\\tld', ADD c int[] DEFAULT '{1,2}';
        ALTER TABLE t ALTER a SET DEFAULT 'new', ALTER b SET DEFAULT 'new', ALTER c DROP DEFAULT
        """);
    run(source, "DELETE FROM t");
    await("SELECT count(*) FROM t", "0");
    assertLateRowSurvives(
        "ALTER TABLE t ADD d int; UPDATE t SET d = 1; ALTER TABLE t ALTER d SET DEFAULT 2, ALTER d SET NOT NULL");
  }

  @Test
  @ExpectedToFail(value = "backlog-defaults", withExceptions = AssertionError.class)
  void alsoIfADroppedColumnHadThatName() throws Exception {
    followArchive("text");
    assertLateRowSurvives("ALTER TABLE t DROP v; ALTER TABLE t ADD v text");
  }

  @Test
  @ExpectedToFail(value = "backlog-defaults", withExceptions = AssertionError.class)
  void alsoIfTheTableWasVacuumedSince() throws Exception {
    followArchive("text");
    assertLateRowSurvives(
        "ALTER TABLE t ADD c text; ALTER TABLE t ALTER c SET DEFAULT 'new'", "VACUUM FULL t");
  }

  private void assertLateRowSurvives(String... migration) throws Exception {
    disable();
    run(cluster, migration[0]);
    run(source, "INSERT INTO t VALUES (1, 'late')");
    stateAfter(migration);
    await("SELECT min(id) FROM t", "1");
    assertSameRows("SELECT * FROM t WHERE id = 1");
  }

  @Test
  @ExpectedToFail(value = "needless-stops", withExceptions = AssertionError.class)
  void aColumnMayBeFilledOnBothSidesAtOnce() throws Exception {
    followArchive("text");
    assertGoesOnAfterBoth("ALTER TABLE t ADD c int; UPDATE t SET c = id");
  }

  @Test
  @ExpectedToFail(value = "needless-stops", withExceptions = AssertionError.class)
  void aReloadMayAlterAColumn() throws Exception {
    followArchive("varchar(20)");
    assertThat(
            stateAfter(
                "TRUNCATE t; INSERT INTO t VALUES (1); ALTER TABLE t ALTER v SET DEFAULT ''"))
        .isEqualTo("following");
  }

  @Test
  @ExpectedToFail(value = "needless-stops", withExceptions = AssertionError.class)
  void aColumnMayTakeTheNameOfADroppedOne() throws Exception {
    followArchive("text, v2 text");
    assertGoesOnAfterBoth("ALTER TABLE t DROP v; ALTER TABLE t RENAME v2 TO v");
  }

  @Test
  @ExpectedToFail(value = "needless-stops", withExceptions = AssertionError.class)
  void aTableThatATriggerChangesMayBeVacuumed() throws Exception {
    onBoth("CREATE TABLE t (id int PRIMARY KEY, v text)");
    run(
        cluster,
        """
        CREATE FUNCTION mark() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN new.v = 'x'; RETURN new; END $$;
        CREATE TRIGGER mark BEFORE INSERT ON t FOR EACH ROW EXECUTE FUNCTION mark();
        ALTER TABLE t ENABLE REPLICA TRIGGER mark
        """);
    follow("TABLE t");
    run(source, nextRow());
    await("SELECT max(v) FROM t", "x");
    assertThat(stateAfter("VACUUM FULL t")).isEqualTo("following");
  }

  @Test
  @ExpectedToFail(value = "needless-stops", withExceptions = AssertionError.class)
  void aMigrationMayWaitForAStandby() throws Exception {
    run(
        source,
        "ALTER SYSTEM SET synchronous_commit = local",
        "ALTER SYSTEM SET synchronous_standby_names = absent",
        "SELECT pg_reload_conf()");
    followArchive("text");
    run(source, nextRow());
    run(cluster, "ALTER TABLE t ADD c int");
    String migration = "SET synchronous_commit = on; ALTER TABLE t ADD c int; UPDATE t SET c = 1";
    FutureTask<Boolean> commit =
        new FutureTask<>(() -> {
          run(source, migration);
          return true;
        });
    Thread.startVirtualThread(commit);
    await("SELECT max(c) FROM t", "1");
    await(
        source,
        "SELECT count(pg_cancel_backend(pid)) FROM pg_stat_activity WHERE wait_event = 'SyncRep'",
        "1");
    commit.get();
    assertThat(stateAfter()).isEqualTo("following");
  }

  @Test
  @ExpectedToFail(value = "upgrade-window", withExceptions = AssertionError.class)
  void whatTheLastReleaseStoredIsCheckedAtFirst() throws Exception {
    followArchive("text");
    run(source, nextRow());
    await("SELECT max(id) FROM t", Integer.toString(lastId));
    disableAndForgetOutlines();
    run(cluster, "ALTER TABLE t ADD c int");
    assertThat(stateAfter("ALTER TABLE t ADD c int DEFAULT 1")).isEqualTo("stopped");
  }

  private void disableAndForgetOutlines() throws Exception {
    disable();
    String schema = ask(cluster, "SELECT nspname FROM pg_namespace WHERE nspname ~ 'subscription'");
    run(
        cluster,
        "UPDATE %s.progress SET memberships = regexp_replace(memberships, ' [^@^#0-9][^ ]*', '', 'g') WHERE name <> ''"
            .formatted(schema));
  }

  private void followArchive(String typeOfV) throws Exception {
    onBoth("CREATE TABLE t (id int PRIMARY KEY, v %s)".formatted(typeOfV));
    follow(NO_DELETES);
    makeRowsDiffer();
  }

  private void assertGoesOnAfterBoth(String migration) throws Exception {
    run(cluster, migration);
    assertThat(stateAfter(migration)).isEqualTo("following");
  }

  private void subscribeTo(String publications) throws Exception {
    run(
        cluster,
        "CREATE SUBSCRIPTION s CONNECTION '%s' PUBLICATION %s"
            .formatted(connection(), publications));
    awaitFollowing();
  }

  private String nextRow() {
    return "INSERT INTO t VALUES (%d)".formatted(++lastId);
  }

  /** Leaves two rows here that the source has deleted. */
  private void makeRowsDiffer() throws Exception {
    run(source, nextRow(), nextRow(), "DELETE FROM t WHERE id > 100");
    await("SELECT max(id) FROM t", Integer.toString(lastId));
  }

  @SafeVarargs
  private void assertEachStops(List<String>... gaps) throws Exception {
    List<List<String>> unnoticed = new ArrayList<>();
    for (List<String> gap : gaps) {
      makeRowsDiffer();
      if (stateAfter(gap.toArray(String[]::new)).equals("following")) {
        unnoticed.add(gap);
      } else {
        awaitStop("public.t must be empty");
        run(cluster, "TRUNCATE t", "ALTER SUBSCRIPTION s REFRESH PUBLICATION");
        awaitFollowing();
        assertSame();
      }
    }
    assertThat(unnoticed).isEmpty();
  }

  /** The subscription sees the source only after all of these transactions. */
  private String stateAfter(String... transactions) throws Exception {
    disable();
    run(source, transactions);
    run(cluster, "ALTER SUBSCRIPTION s ENABLE");
    await(SETTLED, "t");
    return ask(cluster, "SELECT state FROM turntable.subscriptions");
  }
}
