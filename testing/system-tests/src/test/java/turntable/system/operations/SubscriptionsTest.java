package turntable.system.operations;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.sql.Connection;
import java.sql.Statement;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import turntable.system.Postgres;
import turntable.system.Shell;
import turntable.system.ToleratesPauses;

/** A real PostgreSQL is copied, followed, compared and cut over. */
class SubscriptionsTest extends SubscriptionFixture {
  @Test
  void transactionsArriveWholeThroughFlipsAndRestartsUntilTheCutover() throws Exception {
    String pgbench = Postgres.BIN + "/pgbench";
    source.client(pgbench, "-i", "--foreign-keys").checked();
    cluster.client(pgbench, "-i", "-I", "tpf").checked();
    onBoth("CREATE TABLE notes (id serial PRIMARY KEY)");
    run(source, "INSERT INTO notes SELECT FROM generate_series(1, 7)");
    var load =
        CompletableFuture.runAsync(() -> source.client(pgbench, "-n", "-c2", "-R300", "-T600"));
    subscribe("");
    await("SELECT state FROM turntable.subscriptions", "following");
    assertSame();

    for (String node : List.of("controller-1", "proxy-1", "proxy-2")) {
      run(
          cluster,
          "ALTER TABLE pgbench_accounts SET ENGINE " + (node.equals("proxy-1") ? "a" : "b"));
      cluster.stop(node);
      cluster.start(node);
      await(
          "SELECT count(*) > %s FROM pgbench_history"
              .formatted(ask(source, "SELECT count(*) FROM pgbench_history")),
          "t");
      assertThat(
              ask(
                  cluster,
                  """
                  SELECT count(DISTINCT total) FROM (SELECT sum(abalance) FROM pgbench_accounts UNION ALL
                    SELECT sum(bbalance) FROM pgbench_branches UNION ALL SELECT sum(delta) FROM pgbench_history) t (total)
                  """))
          .isEqualTo("1");
    }

    run(cluster, "CALL turntable.cut_over('s', true)");
    load.join();
    assertSameRows(
        "SELECT * FROM pgbench_history", "SELECT * FROM pgbench_accounts WHERE abalance <> 0");
    assertThat(ask(cluster, "INSERT INTO notes DEFAULT VALUES RETURNING id")).isEqualTo("8");
    assertThat(ask(cluster, "SELECT count(*) FROM turntable.blockers")).isEqualTo("0");
    assertThatThrownBy(() -> run(source, "DELETE FROM notes")).hasMessageContaining("read-only");
    assertThatThrownBy(() -> run(cluster, "CALL turntable.cut_over('s', true)"))
        .hasMessageContaining("has been cut over");
    run(cluster, "DROP SUBSCRIPTION s");
    assertThat(ask(source, "SELECT count(*) FROM pg_replication_slots")).isEqualTo("0");
  }

  @Test
  @ToleratesPauses
  void everyKindOfChangeGivesTheSourcesRows() throws Exception {
    onBoth(
        """
        CREATE TYPE mood AS ENUM ('a', 'b');
        CREATE TABLE "odd ""?" (id int PRIMARY KEY, u int UNIQUE, n int GENERATED ALWAYS AS IDENTITY, big text,
          twice int GENERATED ALWAYS AS (id * 2) STORED, m mood, a int[], j jsonb, at timestamptz, c char(3), f float8, b bytea);
        CREATE TABLE child (id int PRIMARY KEY, parent int REFERENCES "odd ""?" ON DELETE CASCADE ON UPDATE CASCADE);
        CREATE TABLE bag (v int, j json);
        CREATE TABLE keys (id int PRIMARY KEY)
        """);
    run(source, "ALTER TABLE bag REPLICA IDENTITY FULL");
    subscribe("");
    await("SELECT state FROM turntable.subscriptions", "following");
    String odd = "\"odd \"\"?\"";
    for (String changes :
        List.of(
            """
            INSERT INTO %1$s (id, u, big, m, a, j, at, c, f, b)
              SELECT i, i, (SELECT string_agg(md5(n::text), E'\\t\\\\é\\n') FROM generate_series(1, 400) n),
                'b', ARRAY[i, NULL], '{"k": 1.10}', now(), 'x', 1 / 3.0, '\\x00ff' FROM generate_series(1, 300) i;
            INSERT INTO child SELECT id, id FROM %1$s; INSERT INTO keys VALUES (1), (2);
            INSERT INTO bag VALUES (1, '{}'), (1, '{}'), (1, '{}'), (NULL, NULL)
            """,
            "UPDATE %1$s SET m = 'a', c = NULL; UPDATE %1$s SET id = -1 WHERE id = 1; DELETE FROM %1$s WHERE id > 280",
            "UPDATE %1$s SET u = 0 WHERE u = 2; UPDATE %1$s SET u = 2 WHERE u = 3; UPDATE %1$s SET u = 3 WHERE u = 0",
            "UPDATE bag SET v = 2 WHERE ctid = '(0,1)'; DELETE FROM bag WHERE v IS NULL; UPDATE keys SET id = id",
            "DELETE FROM keys; INSERT INTO keys VALUES (1), (3); DELETE FROM keys WHERE id = 3",
            "TRUNCATE child; INSERT INTO child VALUES (5, 5)")) {
      run(source, changes.formatted(odd));
      assertSame();
    }
    run(cluster, "CREATE TABLE late (id int PRIMARY KEY)");
    run(source, "CREATE TABLE late (id int PRIMARY KEY); INSERT INTO late VALUES (4)");
    await("SELECT sum(id) FROM late", "4");
    assertSameRows(
        "SELECT * FROM " + odd, "SELECT * FROM child", "SELECT * FROM bag", "SELECT * FROM keys");
  }

  @Test
  @ToleratesPauses
  void replicaTriggersSeeEachChangeOnceAndInOrder() throws Exception {
    onBoth("CREATE TABLE t (id int PRIMARY KEY, v int); CREATE TABLE bag (id int, v int)");
    run(source, "ALTER TABLE bag REPLICA IDENTITY FULL");
    run(
        cluster,
        """
        CREATE TABLE log (n serial, what text);
        CREATE FUNCTION note() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
          INSERT INTO public.log (what) VALUES (concat(tg_name, old, '>', new));
          RETURN CASE WHEN new.v = 9 THEN NULL ELSE coalesce(new, old) END; END $$;
        CREATE TRIGGER origin AFTER INSERT OR UPDATE OR DELETE ON t FOR EACH ROW EXECUTE FUNCTION note();
        CREATE TRIGGER whole AFTER UPDATE OR DELETE OR TRUNCATE ON t EXECUTE FUNCTION note();
        CREATE TRIGGER t BEFORE UPDATE OR DELETE ON t FOR EACH ROW EXECUTE FUNCTION note();
        CREATE CONSTRAINT TRIGGER late AFTER INSERT ON t INITIALLY DEFERRED FOR EACH ROW EXECUTE FUNCTION note();
        CREATE TRIGGER bag AFTER INSERT OR UPDATE OR DELETE ON bag FOR EACH ROW EXECUTE FUNCTION note();
        ALTER TABLE t ENABLE ALWAYS TRIGGER whole, ENABLE REPLICA TRIGGER t, ENABLE ALWAYS TRIGGER late;
        ALTER TABLE bag ENABLE REPLICA TRIGGER bag
        """);
    subscribe("");
    await("SELECT state FROM turntable.subscriptions", "following");
    run(
        source,
        "INSERT INTO t VALUES (1, 1); UPDATE t SET v = 2; INSERT INTO bag VALUES (1, 1), (1, 1); UPDATE t SET v = 9; DELETE FROM t",
        "UPDATE bag SET v = 2 WHERE ctid = '(0,1)'; DELETE FROM bag WHERE v = 1",
        "TRUNCATE t; INSERT INTO bag VALUES (5, 5)");
    await("SELECT count(*) FROM bag WHERE v = 5", "1");
    assertThat(ask(cluster, "SELECT string_agg(what, ' ' ORDER BY n) FROM log"))
        .isEqualTo(
            "t(1,1)>(1,2) bag>(1,1) bag>(1,1) t(1,2)>(1,9) t(1,2)> late>(1,1) bag(1,1)>(1,2) bag(1,1)> whole> bag>(5,5)");
    assertSame();
  }

  @Test
  @ToleratesPauses
  void aChangeThatCannotBeAppliedStopsItUntilTheCauseIsGone() throws Exception {
    onBoth("CREATE TABLE t (id int PRIMARY KEY, v int)");
    subscribe("");
    await("SELECT state FROM turntable.subscriptions", "following");
    run(cluster, "INSERT INTO t VALUES (2, 0)");
    assertThat(ask(cluster, "CALL turntable.compare_subscription('s')"))
        .isEqualTo("public.t|0|1|f");
    for (int id = 1; id <= 3; id++) {
      run(source, "INSERT INTO t VALUES (%d, 1), (-%1$d, 1)".formatted(id));
    }
    await("SELECT state, error LIKE '%duplicate key%' FROM turntable.subscriptions", "stopped|t");
    assertThat(ask(cluster, "SELECT sum(v) FROM t")).isEqualTo("2");
    run(cluster, "DELETE FROM t WHERE id = 2");
    assertSame();

    run(cluster, "ALTER SUBSCRIPTION s DISABLE");
    await(source, "SELECT active FROM pg_replication_slots", "f");
    run(source, "DELETE FROM t");
    run(source, "SELECT pg_replication_slot_advance('s', pg_current_wal_lsn())");
    run(cluster, "ALTER SUBSCRIPTION s ENABLE");
    await("SELECT state, error LIKE 'another reader%' FROM turntable.subscriptions", "stopped|t");
  }

  @Test
  @ToleratesPauses
  void aSourceThatWouldAnswerDifferentlyIsRefusedByName() throws Exception {
    run(source, "CREATE TABLE t (name text COLLATE \"en-x-icu\", amount numeric(10, 4))");
    assertThatThrownBy(() -> subscribe("")).hasMessageContaining("\"public.t\" does not exist");
    run(cluster, "CREATE TABLE t (name text, amount numeric(10, 2))");
    assertThatThrownBy(() -> subscribe("")).hasMessageContaining("numeric(10,4) on the source");
    run(cluster, "ALTER TABLE t ALTER amount TYPE numeric(10, 4); CREATE ROLE clerk");
    assertThatThrownBy(() -> subscribe("")).hasMessageContaining("collation en-x-icu");
    assertThat(ask(source, "SELECT count(*) FROM pg_replication_slots")).isEqualTo("0");
    subscribe(" WITH (accept_collation)");
    for (String sql :
        List.of(
            "DROP SUBSCRIPTION s",
            "TABLE turntable.subscriptions",
            "SET session_replication_role = replica")) {
      assertThatThrownBy(() -> run(cluster, "SET ROLE clerk", sql))
          .hasFieldOrPropertyWithValue("SQLState", "42501");
    }
  }

  /** To an older snapshot, a table that ALTER TABLE has rewritten looks empty. */
  @Test
  @ToleratesPauses
  void aTableRewrittenWhileItWaitsForItsCopyArrivesWhole() throws Exception {
    for (String large : List.of("a", "b", "c", "d")) {
      onBoth("CREATE TABLE " + large + " (id int PRIMARY KEY)");
      run(source, "INSERT INTO " + large + " SELECT generate_series(1, 1000)");
    }
    onBoth("CREATE TABLE t (id int PRIMARY KEY, v int)");
    run(source, "INSERT INTO t VALUES (1, 1)");
    try (Connection _ = locking("a, b, c, d")) {
      subscribe("");
      await("SELECT count(*) FROM pg_stat_activity WHERE wait_event_type = 'Lock'", "4");
      run(source, "ALTER TABLE t ALTER v TYPE int USING v + 0");
    }
    await("SELECT state FROM turntable.subscriptions", "following");
    assertSameRows("TABLE t");
  }

  @Test
  @ToleratesPauses
  void aTableWhoseChangesWereNotAllPublishedIsCopiedAgain() throws Exception {
    onBoth("CREATE TABLE t (id int PRIMARY KEY); INSERT INTO t VALUES (0)");
    subscribe("TABLE t", " WITH (copy_data = false)");
    await("SELECT state FROM turntable.subscriptions", "following");
    for (String gap :
        List.of(
            "ALTER PUBLICATION p DROP TABLE t; INSERT INTO t VALUES (1)",
            "DROP TABLE t; CREATE TABLE t (id int PRIMARY KEY); INSERT INTO t VALUES (2)")) {
      run(source, gap, "ALTER PUBLICATION p ADD TABLE t", "INSERT INTO t VALUES (3)");
      await("SELECT state, error LIKE '%must be empty%' FROM turntable.subscriptions", "stopped|t");
      assertCutOverRefused("has not been copied");
      run(cluster, "TRUNCATE t");
      await("SELECT state FROM turntable.subscriptions", "following");
      assertSameRows("TABLE t");
    }
  }

  @Test
  @ToleratesPauses
  void itIsNotFollowingWhileACopyIsAheadOfTheOtherTables() throws Exception {
    onBoth("CREATE TABLE wide (v text); CREATE TABLE t (id int); CREATE TABLE late (id int)");
    subscribe("TABLE wide, t", "");
    await("SELECT state FROM turntable.subscriptions", "following");
    run(cluster, "ALTER SUBSCRIPTION s DISABLE");
    await(source, "SELECT active FROM pg_replication_slots", "f");
    run(
        source,
        // Large enough to be committed by itself.
        "INSERT INTO wide SELECT repeat('x', 1000) FROM generate_series(1, 3000)",
        "INSERT INTO t VALUES (1); INSERT INTO late VALUES (1)",
        "ALTER PUBLICATION p ADD TABLE late");
    try (Connection _ = locking("t")) {
      run(cluster, "ALTER SUBSCRIPTION s ENABLE");
      await("SELECT count(*) FROM pg_stat_activity WHERE wait_event_type = 'Lock'", "1");
      assertThat(ask(cluster, "SELECT state FROM turntable.subscriptions")).isEqualTo("copying");
    }
    await("SELECT state FROM turntable.subscriptions", "following");
    assertSameRows("TABLE t", "TABLE late");
  }

  @Test
  @ToleratesPauses
  void aCutoverThatWouldLeaveWritesBehindIsRefused() throws Exception {
    onBoth("CREATE TABLE t (id int PRIMARY KEY)");
    subscribe("");
    await("SELECT state FROM turntable.subscriptions", "following");
    run(source, "CREATE UNLOGGED TABLE u (id int)");
    assertCutOverRefused("public.u");
    run(source, "DROP TABLE u; ALTER PUBLICATION p SET (publish = 'insert')");
    assertCutOverRefused("publication \"p\"");
    run(
        source,
        "ALTER PUBLICATION p SET (publish = 'insert, update, delete, truncate')",
        "CREATE ROLE app; ALTER ROLE app SET default_transaction_read_only = off");
    assertCutOverRefused("role app");
  }

  /** A frozen controller may finish its cutover long after another has. */
  @Test
  @ToleratesPauses
  void aCutoverPutsNoSequenceBack() throws Exception {
    onBoth("CREATE SEQUENCE up; CREATE SEQUENCE down INCREMENT -1; CREATE SEQUENCE once");
    subscribe("");
    await("SELECT state FROM turntable.subscriptions", "following");
    String next = "SELECT nextval('up'), nextval('down')";
    onBoth(next);
    run(cluster, next + ", nextval('once')", "CALL turntable.cut_over('s', true)");
    assertThat(ask(cluster, next + ", nextval('once')")).isEqualTo("3|-3|2");
  }

  @Test
  void aTransactionThatAFrozenControllerLeftOpenDoesNotHoldUpTheNext() throws Exception {
    onBoth("CREATE TABLE t (id int PRIMARY KEY)");
    subscribe("");
    await("SELECT state FROM turntable.subscriptions", "following");
    String application =
        ask(
            cluster,
            "SELECT application_name FROM pg_stat_activity WHERE application_name ~ 'subscription'");
    cluster.stop("controller-1");
    try (Connection frozen = cluster.connect();
        Statement statement = frozen.createStatement()) {
      statement.execute("SET application_name = '" + application + "'");
      statement.execute("BEGIN; INSERT INTO t VALUES (1)");
      run(source, "INSERT INTO t VALUES (1), (2)");
      cluster.start("controller-1");
      await("SELECT count(*) FROM t", "2");
    }
  }

  @Test
  @ToleratesPauses
  void theLagGrowsWhileTheSourceIsSilent() throws Exception {
    subscribe("");
    await("SELECT state FROM turntable.subscriptions", "following");
    String pids =
        ask(
            source,
            "SELECT string_agg(pid::text, ' ') FROM pg_stat_activity WHERE client_port > 0 AND pid <> pg_backend_pid()");
    try {
      Shell.run(Map.of(), List.of(("kill -STOP " + pids).split(" ")));
      await("SELECT lag_seconds > 1 FROM turntable.subscriptions", "t");
    } finally {
      Shell.run(Map.of(), List.of(("kill -CONT " + pids).split(" ")));
    }
  }

  @Test
  @ToleratesPauses
  void aNewerDumpsSettingIsTakenAndNoPasswordShows() throws Exception {
    run(cluster, "SET transaction_timeout = 0");
    assertThatThrownBy(() -> run(cluster, "SET transaction_timeout = 5"))
        .hasFieldOrPropertyWithValue("SQLState", "0A000");
    for (String statement :
        List.of(
            "CREATE ROLE subscriptions PASSWORD 'secret' CONNECTION LIMIT 5",
            "ALTER SUBSCRIPTION s CONNECTION 'postgres://u:secret@h/password'")) {
      String own = "SELECT query FROM pg_stat_activity WHERE pid = pg_backend_pid() -- ";
      assertThat(ask(cluster, own + statement)).endsWith("...").doesNotContain("secret");
    }
  }
}
