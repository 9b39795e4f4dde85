package turntable.system.operations;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.sql.Connection;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import turntable.system.Shell;
import turntable.system.ToleratesPauses;

/** A subscription applies what PostgreSQL's would, and its state and lag are true. */
@ToleratesPauses
class SubscriptionChangesTest extends SubscriptionFixture {
  @Test
  void tablesOfRareShapesTakeEveryChange() throws Exception {
    onBoth(
        """
        CREATE TABLE bag (id int, v int) PARTITION BY RANGE (id); CREATE TABLE bag1 PARTITION OF bag DEFAULT;
        CREATE TABLE p (id int PRIMARY KEY) PARTITION BY RANGE (id); CREATE TABLE p1 PARTITION OF p DEFAULT;
        CREATE TABLE c (id int REFERENCES p, n serial);
        CREATE TABLE covered (id int, v int, PRIMARY KEY (id) INCLUDE (v));
        CREATE TABLE computed (n int GENERATED ALWAYS AS (1) STORED); SELECT setval('c_n_seq', 50)
        """);
    run(
        source,
        """
        ALTER TABLE bag1 REPLICA IDENTITY FULL; ALTER TABLE covered REPLICA IDENTITY FULL;
        INSERT INTO bag VALUES (1, 1), (1, 1); INSERT INTO p VALUES (1); INSERT INTO covered VALUES (1);
        INSERT INTO computed DEFAULT VALUES
        """);
    follow("ALL TABLES");
    run(
        source,
        "UPDATE bag SET v = 2 WHERE ctid = '(0,1)'; UPDATE covered SET v = 2",
        "TRUNCATE p, c RESTART IDENTITY; INSERT INTO p VALUES (2)");
    assertSame();
    assertThat(ask(cluster, "SELECT nextval('c_n_seq')")).isEqualTo("1");
  }

  @Test
  void definitionsThatChangeHereFirstTakeTheOlderChanges() throws Exception {
    onBoth("CREATE TABLE t (id int, v int, old int, gone int)");
    run(source, "ALTER TABLE t REPLICA IDENTITY FULL; INSERT INTO t VALUES (1, 0, 0, 0)");
    follow("ALL TABLES");
    for (String change :
        List.of("ALTER v TYPE bigint", "ADD note text", "RENAME old TO new", "DROP gone")) {
      disable();
      run(cluster, "ALTER TABLE t " + change);
      run(source, "UPDATE t SET v = v + 1", "ALTER TABLE t " + change, "UPDATE t SET v = v + 1");
      run(cluster, "ALTER SUBSCRIPTION s ENABLE");
      assertSame();
    }
  }

  @Test
  void aChangeBetweenTwoDropsKeepsEachValueInItsColumn() throws Exception {
    onBoth("CREATE TABLE t (id int PRIMARY KEY, amount int, legacy int)");
    run(source, "INSERT INTO t VALUES (1, 100, 0)");
    follow("ALL TABLES");
    for (String migration :
        List.of(
            "ALTER TABLE t DROP legacy, ADD net int, ADD fee int, ADD note int;%s ALTER TABLE t DROP amount",
            "ALTER TABLE t DROP net; ALTER TABLE t RENAME fee TO net;%s ALTER TABLE t DROP note")) {
      disable();
      run(cluster, migration.formatted(""));
      run(source, migration.formatted("UPDATE t SET net = 97, note = 3;"));
      run(cluster, "ALTER SUBSCRIPTION s ENABLE");
      assertSame();
    }
  }

  @Test
  void anOlderChangeFindsItsColumnsByTheirNumbers() throws Exception {
    onBoth(
        "CREATE TABLE t (id serial, old int, v int DEFAULT 1, next int DEFAULT 200, w int DEFAULT 3); ALTER TABLE t DROP old");
    follow("ALL TABLES");
    for (String change :
        List.of(
            "DROP v; ALTER TABLE t RENAME next TO v",
            "RENAME w TO amount",
            "DROP amount, ADD note text")) {
      disable();
      run(source, "INSERT INTO t DEFAULT VALUES");
      onBoth("ALTER TABLE t " + change);
      run(cluster, "ALTER SUBSCRIPTION s ENABLE");
      assertSame();
      awaitFollowing();
    }
  }

  @Test
  void theLastChangesOfATableThatBothSidesHaveDroppedStopNothing() throws Exception {
    onBoth("CREATE TABLE t (id int); CREATE TABLE other (id int)");
    follow("ALL TABLES");
    run(cluster, "DROP TABLE t");
    run(source, "INSERT INTO t VALUES (1); INSERT INTO other VALUES (1)");
    awaitStop("does not exist");
    run(source, "DROP TABLE t");
    assertSame();
  }

  @Test
  void aRunningStreamNoticesAnotherTypeHere() throws Exception {
    onBoth("CREATE TABLE t (v numeric(10, 4))");
    follow("ALL TABLES");
    run(source, "INSERT INTO t VALUES (1)");
    await("SELECT count(*) FROM t", "1");
    run(cluster, "ALTER TABLE t ALTER v TYPE numeric(10, 2)");
    run(source, "INSERT INTO t VALUES (0.0049)");
    awaitStop("numeric(10,2) here");
    assertThat(ask(cluster, "SELECT count(*) FROM t")).isEqualTo("1");
  }

  @Test
  void aLinkThatFallsSilentInsideAMessageIsReplaced() throws Exception {
    String load = "INSERT INTO t VALUES (repeat('x', 500000))";
    onBoth("CREATE TABLE t (v text)");
    run(source, load);
    subscribe(" WITH (enabled = false)");
    try (FadingLink link = new FadingLink(Integer.parseInt(source.environment().get("PGPORT")))) {
      link.silenceNextBusyConnection();
      run(
          cluster,
          "ALTER SUBSCRIPTION s CONNECTION '%s port=%d'".formatted(connection(), link.port()),
          "ALTER SUBSCRIPTION s ENABLE");
      awaitFollowing();
      link.silenceNextBusyConnection();
      run(source, "ALTER SYSTEM SET wal_sender_timeout = '15s'", "SELECT pg_reload_conf()", load);
      await("SELECT count(*) FROM t", "2");
    }
  }

  @Test
  void domainsAreToldApartByWhatTheyHold() throws Exception {
    run(source, "CREATE DOMAIN fine AS numeric(14, 4)");
    run(cluster, "CREATE DOMAIN fine AS numeric(14, 2)");
    onBoth(
        "CREATE DOMAIN cents AS numeric(12, 2) NOT NULL; CREATE TABLE t (id int PRIMARY KEY, v cents)");
    run(source, "INSERT INTO t VALUES (1, 1), (2, 1)");
    follow("ALL TABLES");
    String sender = sender();
    run(source, "UPDATE t SET v = 2");
    await("SELECT sum(v) FROM t", "4.00");
    assertThat(sender()).as("the merged update did not fail").isEqualTo(sender);
    run(source, "ALTER TABLE t ALTER v TYPE fine; INSERT INTO t VALUES (3, 0.0049)");
    awaitStop("numeric(12,2) here");
    run(cluster, "ALTER TABLE t ALTER v TYPE fine");
    awaitStop("numeric(14,2) here");
    assertThat(ask(cluster, "SELECT count(*) FROM t")).isEqualTo("2");
  }

  @Test
  void aLargeValueOfADomainIsNotRepeatedAsPadding() throws Exception {
    onBoth(
        "CREATE DOMAIN document AS text NOT NULL; CREATE TABLE t (id int PRIMARY KEY, v document)");
    run(source, "INSERT INTO t SELECT generate_series(1, 17), ''");
    follow("ALL TABLES");
    run(source, "UPDATE t SET v = repeat('x', 5000)");
    assertSame();
    String updates = " FROM turntable.statements WHERE query LIKE 'UPDATE public.t %'";
    await("SELECT sum(calls)" + updates, "2");

    assertThat(
            ask(
                cluster,
                "SELECT bool_and(query LIKE '% /* by a subscription */') FROM turntable.statements WHERE query !~* '^(SELECT|TABLE)'"))
        .isEqualTo("t");
    run(cluster, "SELECT min(id) FROM t");
    assertThat(ask(cluster, "SELECT query FROM turntable.statements WHERE query ~ 'min.id'"))
        .isEqualTo("SELECT min(id) FROM t");
  }

  @Test
  void aNewIdentityArrivesAsAnUpdate() throws Exception {
    onBoth(
        """
        CREATE TABLE bag (id int GENERATED ALWAYS AS IDENTITY, v int);
        CREATE TABLE t (id int GENERATED ALWAYS AS IDENTITY PRIMARY KEY)
        """);
    run(source, "ALTER TABLE bag REPLICA IDENTITY FULL");
    logChangesTo("bag", "t");
    run(cluster, "ALTER TABLE t SET ENGINE b");
    follow("ALL TABLES");
    run(source, "INSERT INTO bag (v) VALUES (7); UPDATE bag SET id = DEFAULT");
    run(source, "INSERT INTO t DEFAULT VALUES; UPDATE t SET id = DEFAULT");
    assertSame();
    assertThat(loggedChanges()).isEqualTo("insert(1,7) update(1,7)(2,7) insert(1) update(1)(2)");
    assertThatThrownBy(() -> run(cluster, "UPDATE t SET id = turntable.replicated(5)"))
        .hasFieldOrPropertyWithValue("SQLState", "42883");
  }

  @Test
  void aTruncateStaysOneWithoutATableThatWasCopiedAfterIt() throws Exception {
    onBoth("CREATE TABLE t (id int PRIMARY KEY); CREATE TABLE late (id int REFERENCES t)");
    run(source, "INSERT INTO t VALUES (1)");
    logChangesTo("t");
    follow("TABLE t");
    disable();
    run(
        source,
        "ALTER PUBLICATION p ADD TABLE late",
        "TRUNCATE t, late; INSERT INTO t VALUES (2); INSERT INTO late VALUES (2)");
    run(cluster, "ALTER SUBSCRIPTION s ENABLE");
    await("SELECT sum(id) FROM t", "2");
    assertThat(loggedChanges()).isEqualTo("insert(1) truncate insert(2)");
    assertSame();
  }

  @Test
  void theLagGrowsWhileOnlyTheSenderIsSilent() throws Exception {
    onBoth("CREATE TABLE t (id int)");
    follow("ALL TABLES");
    String sender = sender();
    try {
      Shell.run(Map.of(), List.of("kill", "-STOP", sender));
      run(source, "INSERT INTO t VALUES (1)");
      await("SELECT lag_seconds > 3 FROM turntable.subscriptions", "t");
    } finally {
      Shell.run(Map.of(), List.of("kill", "-CONT", sender));
    }
    await("SELECT lag_seconds < 3 FROM turntable.subscriptions", "t");
  }

  @Test
  void theSourceHearsFromItWhileAChangeTakesLong() throws Exception {
    onBoth("CREATE TABLE t (id int)");
    follow("ALL TABLES");
    try (Connection _ = locking("t")) {
      run(source, "INSERT INTO t VALUES (1)");
      await("SELECT count(*) FROM pg_stat_activity WHERE wait_event_type = 'Lock'", "1");
      String now = ask(source, "SELECT now()");
      await(source, "SELECT max(reply_time) > '" + now + "' FROM pg_stat_replication", "t");
    }
  }

  @Test
  void aRowThatIsTooLargeStopsItBeforeItIsRead() throws Exception {
    onBoth("CREATE TABLE t (v text)");
    follow("ALL TABLES");
    run(source, "INSERT INTO t VALUES ('small')", "INSERT INTO t VALUES (repeat('x', 130 << 20))");
    awaitStop("the controller takes at most");
    assertThat(rows(cluster, "TABLE t")).containsExactly(List.of("small"));
  }

  @Test
  void aRowThatCannotBeStoredIsPassedByANewCopy() throws Exception {
    onBoth("CREATE TABLE t (v text, n int[]); CREATE TABLE other (id int)");
    run(source, "INSERT INTO t VALUES ('first')");
    follow("ALL TABLES");
    for (String row : List.of("repeat('x', 130 << 20)", "'', '[5:5]={1}'")) {
      run(
          source,
          "INSERT INTO other VALUES (1); INSERT INTO t VALUES ("
              + row
              + "); INSERT INTO other VALUES (2)");
      await("SELECT state FROM turntable.subscriptions", "stopped");
      run(source, "ALTER TABLE t REPLICA IDENTITY FULL; UPDATE t SET v = 'small', n = NULL");
      run(cluster, "TRUNCATE t", "ALTER SUBSCRIPTION s REFRESH PUBLICATION");
      awaitFollowing();
      assertSameRows("TABLE t", "TABLE other");
    }
  }

  private String sender() throws Exception {
    return ask(source, "SELECT active_pid FROM pg_replication_slots WHERE slot_name = 's'");
  }
}
