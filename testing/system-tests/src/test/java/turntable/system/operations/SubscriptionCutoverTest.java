package turntable.system.operations;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;
import turntable.catalog.api.Member;
import turntable.cli.cluster.LocalCluster;
import turntable.controlapi.Subscription;
import turntable.net.Address;
import turntable.net.Deadline;
import turntable.system.ToleratesPauses;

/** A cutover that succeeds has everything, and a command that fails has no effect. */
@ToleratesPauses
class SubscriptionCutoverTest extends SubscriptionFixture {
  private static final String TABLE = "CREATE TABLE t (id serial PRIMARY KEY)";
  private static final String DRAW = "BEGIN READ WRITE; SELECT nextval('t_id_seq'); COMMIT";
  private static final String CUT_OVER = "CALL turntable.cut_over('s', true)";

  @Test
  void noSessionCanWriteToTheSourceUntilItsDefaultIsReset() throws Exception {
    onBoth(TABLE);
    follow("ALL TABLES");
    run(cluster, CUT_OVER);
    String writable = "SET default_transaction_read_only = off";
    for (String write : List.of("INSERT INTO t VALUES (1)", "TRUNCATE t", "CREATE TABLE u ()")) {
      assertThatThrownBy(
              () -> run(source, writable, "SET session_replication_role = replica", write))
          .hasFieldOrPropertyWithValue("SQLState", "25006");
    }
    run(source, writable, "ALTER DATABASE postgres RESET default_transaction_read_only");
    run(source, "INSERT INTO t VALUES (1)", "DROP SCHEMA turntable_cutover CASCADE");
  }

  @Test
  void whatWouldBeLeftBehindIsNamed() throws Exception {
    onBoth(
        TABLE
            + "; CREATE TABLE l (y int) PARTITION BY LIST (y); CREATE TABLE l1 PARTITION OF l FOR VALUES IN (1)"
            + "; CREATE TABLE l2 PARTITION OF l DEFAULT");
    run(source, "INSERT INTO l VALUES (1), (2); INSERT INTO t DEFAULT VALUES");
    follow("ALL TABLES");
    run(source, "ALTER TABLE l DETACH PARTITION l1");
    assertThat(rows(cluster, "CALL turntable.compare_subscription('s')"))
        .contains(List.of("public.l", "1", "2", "f"));
    run(source, "DROP TABLE l1");
    assertCutOverRefused("the rows of public.l");
    run(cluster, "DROP TABLE l1");
    run(source, "CREATE MATERIALIZED VIEW m AS TABLE t");
    assertCutOverRefused("public.m");
    run(cluster, "CREATE MATERIALIZED VIEW m AS TABLE t WITH NO DATA");
    run(source, "SELECT lo_create(7)");
    assertCutOverRefused("large objects");
    run(source, "SELECT lo_unlink(7); CREATE SEQUENCE v; SELECT nextval('v')");
    assertCutOverRefused("sequence \"public\".\"v\"");
    run(cluster, "CREATE SEQUENCE v");
    run(
        source,
        "CREATE SUBSCRIPTION feed CONNECTION '%s' PUBLICATION p WITH (connect = false)"
            .formatted(connection()),
        "ALTER SUBSCRIPTION feed ENABLE");
    assertCutOverRefused("subscription \"feed\"");
    run(source, "ALTER SUBSCRIPTION feed DISABLE", "ALTER SEQUENCE t_id_seq RENAME TO other");
    run(cluster, CUT_OVER);
    assertThat(ask(cluster, "SELECT nextval('t_id_seq'), nextval('v')")).isEqualTo("2|2");
  }

  @Test
  void aCancelledCommandDoesNotGoOn() throws Exception {
    onBoth(TABLE);
    follow("ALL TABLES");
    for (String command :
        List.of(
            CUT_OVER, "CREATE SUBSCRIPTION u CONNECTION '" + connection() + "' PUBLICATION p")) {
      try (Connection job = begin(source, "INSERT INTO t DEFAULT VALUES");
          Running running = new Running(command)) {
        awaitWaitingSlot();
        running.statement.cancel();
        running.assertFails("57014");
        await(source, "SELECT string_agg(slot_name, ' ') FROM pg_replication_slots", "s");
        job.commit();
      }
    }
    assertStillFollowed();
  }

  @Test
  void aCutoverThatFailsInItsPauseIsUndone() throws Exception {
    onBoth(TABLE);
    run(source, "CREATE DATABASE other");
    follow("ALL TABLES");
    for (boolean cancels : List.of(false, true)) {
      try (Connection setting = holdTheFreeze();
          Running running = new Running(CUT_OVER)) {
        awaitHeldFreeze();
        try (Connection job = inDatabase(source, "other").connect()) {
          job.createStatement().execute("BEGIN; SELECT txid_current()");
          setting.rollback();
          awaitWaitingSlot();
          if (cancels) {
            running.statement.cancel();
          } else {
            source.whileStopped("true");
          }
          running.assertFails(cancels ? "57014" : "55000");
        }
      }
      assertStillFollowed();
    }
  }

  @Test
  void aJobInAnotherDatabaseDoesNotProlongThePause() throws Exception {
    onBoth(TABLE);
    run(source, "CREATE DATABASE busy");
    follow("ALL TABLES");
    try (Connection setting = holdTheFreeze();
        Running running = new Running(CUT_OVER)) {
      awaitHeldFreeze();
      try (Connection _ = begin(inDatabase(source, "busy"), "SELECT txid_current()")) {
        Deadline patience = Deadline.after(Duration.ofSeconds(7));
        setting.rollback();
        running.assertFails("55P03");
        assertThat(patience.passed()).as("the job is given eight seconds").isTrue();
      }
    }
    assertStillFollowed();
  }

  @Test
  void rowsThatChangeSilentlyAfterTheComparisonFailTheCutover() throws Exception {
    onBoth(TABLE);
    run(source, "INSERT INTO t DEFAULT VALUES");
    follow("ALL TABLES");
    try (Connection setting = holdTheFreeze();
        Running running = new Running(CUT_OVER)) {
      awaitHeldFreeze();
      run(source, "ALTER TABLE t ALTER id TYPE int USING -id");
      setting.rollback();
      running.assertFails("55000");
    }
    awaitStop("public.t must be empty");
  }

  @Test
  void materializedViewsGetTheSourcesRowsAndNotThoseOfTheirQueries() throws Exception {
    onBoth(TABLE);
    for (String view : List.of("stale", "unfilled", "late")) {
      onBoth(
          "CREATE MATERIALIZED VIEW %1$s AS TABLE t WITH NO DATA; CREATE UNIQUE INDEX ON %1$s (id)"
              .formatted(view));
      run(source, "INSERT INTO t DEFAULT VALUES", "REFRESH MATERIALIZED VIEW " + view);
    }
    run(
        cluster,
        "REFRESH MATERIALIZED VIEW stale",
        "CREATE ROLE clerk",
        "ALTER MATERIALIZED VIEW stale OWNER TO clerk");
    follow("ALL TABLES");
    try (Connection setting = holdTheFreeze();
        Running running = new Running(CUT_OVER)) {
      awaitHeldFreeze();
      run(
          source,
          "INSERT INTO t DEFAULT VALUES",
          "REFRESH MATERIALIZED VIEW CONCURRENTLY late",
          "INSERT INTO t DEFAULT VALUES");
      setting.rollback();
      running.outcome.get();
    }
    assertSameRows("TABLE stale", "TABLE unfilled", "TABLE late");
  }

  @Test
  void aRoleThatCannotGuardTheDefinitionsIsRefused() throws Exception {
    onBoth(TABLE);
    run(
        source,
        "CREATE ROLE mover LOGIN REPLICATION IN ROLE pg_signal_backend; ALTER TABLE t OWNER TO mover; ALTER DATABASE postgres OWNER TO mover");
    follow("ALL TABLES");
    run(
        cluster,
        "ALTER SUBSCRIPTION s CONNECTION '" + connection() + " user=mover dbname=postgres'");
    assertCutOverRefused("event trigger");
    assertStillFollowed();
    run(cluster, "CALL turntable.cut_over('s', false)");
  }

  @Test
  void aFailedCutoverOutwaitsAReaderToRemoveItsTriggersAndMovesNoSequence() throws Exception {
    onBoth(TABLE);
    run(source, "CREATE DATABASE other", "SELECT setval('t_id_seq', 50)");
    follow("ALL TABLES");
    try (Connection setting = holdTheFreeze();
        Running running = new Running(CUT_OVER);
        Connection _ = holdThePause(setting)) {
      try (Connection reader = source.connect()) {
        running.statement.cancel();
        while (reader.isValid(0)) {
          Thread.sleep(10);
        }
      }
      run(source, "BEGIN; TABLE t; SELECT pg_sleep(3)");
      running.assertFails("57014");
    }
    assertStillFollowed();
    assertThat(ask(cluster, "SELECT nextval('t_id_seq')")).isEqualTo("1");
  }

  @Test
  void aFailedCutoverDoesNotReopenASourceThatAnotherSubscriptionHasTakenOver() throws Exception {
    run(source, "CREATE DATABASE other");
    follow("ALL TABLES");
    run(
        cluster,
        "CREATE SUBSCRIPTION u CONNECTION '" + connection() + "' PUBLICATION p",
        "CALL turntable.cut_over('u', true)");
    try (Connection setting = holdTheFreeze();
        Running running = new Running(CUT_OVER);
        Connection _ = holdThePause(setting)) {
      running.statement.cancel();
      running.assertFails("57014");
    }
    assertThat(ask(source, "SHOW default_transaction_read_only")).isEqualTo("on");
  }

  /** The second would end the first one's sessions, and neither would then undo the freeze. */
  @Test
  void aSecondCutoverOfTheSameSourceIsRefusedMeanwhile() throws Exception {
    run(source, "CREATE DATABASE other");
    follow("ALL TABLES");
    run(cluster, "CREATE SUBSCRIPTION u CONNECTION '" + connection() + "' PUBLICATION p");
    try (Connection setting = holdTheFreeze();
        Running running = new Running(CUT_OVER);
        Connection _ = holdThePause(setting)) {
      assertThatThrownBy(() ->
              run(cluster, "SET statement_timeout = '10s'", "CALL turntable.cut_over('u', true)"))
          .hasMessageContaining("another cutover");
      running.statement.cancel();
      running.assertFails("57014");
    }
    assertThat(ask(source, "SHOW default_transaction_read_only")).isEqualTo("off");
  }

  @Test
  void aClientThatGoesOnDrawingFromASequenceFailsTheCutover() throws Exception {
    onBoth(TABLE);
    run(source, "CREATE DATABASE other");
    follow("ALL TABLES");
    try (Connection setting = holdTheFreeze();
        Running running = new Running(CUT_OVER)) {
      try (Connection _ = holdThePause(setting)) {
        run(source, DRAW);
      }
      running.assertFails("55000");
    }
    assertStillFollowed();
  }

  @Test
  @ExpectedToFail(value = "source-draws", withExceptions = AssertionError.class)
  void noSessionCanDrawFromTheSourcesSequencesAfterwards() throws Exception {
    onBoth(TABLE);
    follow("ALL TABLES");
    run(cluster, CUT_OVER);
    assertThatThrownBy(() -> run(source, DRAW)).isInstanceOf(SQLException.class);
  }

  /** The proxy says once that it waits, and dies. */
  @Test
  void aCutoverThatNobodyWaitsForIsGivenUp() throws Exception {
    follow("ALL TABLES");
    try (Connection _ = begin(source, "SELECT txid_current()")) {
      Address controller =
          cluster
              .directory()
              .description()
              .withRole(Member.Role.CONTROLLER)
              .getFirst()
              .member(0)
              .address();
      Subscription.Answer answer =
          new LocalCluster(cluster.directory())
              .withCatalog((transport, catalog) -> {
                Deadline end = Deadline.after(Duration.ofSeconds(60));
                Subscription subscription =
                    Subscription.TYPE.read(
                        catalog.entry(Subscription.TYPE.name("s"), end).join().orElseThrow());

                transport
                    .call(controller, Subscription.STILL_WANTED, subscription.id(), end)
                    .join();
                return transport
                    .call(controller, Subscription.FREEZE_AND_CUT_OVER, subscription, end)
                    .join();
              });
      assertThat(answer.state()).isNotNull();
    }
    assertThat(ask(source, "SHOW default_transaction_read_only")).isEqualTo("off");
  }

  @Test
  void aSourceThatLogsItsSchemaChangesCanBeCutOver() throws Exception {
    onBoth(TABLE + "; CREATE TABLE u (id int)");
    run(
        source,
        "CREATE FUNCTION note() RETURNS event_trigger LANGUAGE plpgsql AS 'BEGIN INSERT INTO public.t DEFAULT VALUES; END'",
        "CREATE EVENT TRIGGER note ON ddl_command_end EXECUTE FUNCTION note()");
    follow("ALL TABLES");
    run(cluster, CUT_OVER);
    assertSameRows("TABLE t");
  }

  @Test
  void aSequenceThatTheSourceHasTurnedBackIsCopied() throws Exception {
    onBoth(TABLE + "; CREATE SEQUENCE yearly START 900");
    run(source, "CREATE SEQUENCE ahead", "ALTER SEQUENCE yearly RESTART 1");
    run(cluster, "CREATE SEQUENCE ahead START 5000");
    run(source, "ALTER SEQUENCE t_id_seq MINVALUE -99 START -99 RESTART");
    String draws = "SELECT nextval('t_id_seq'), nextval('yearly')";
    run(source, draws, "SELECT nextval('ahead')");
    follow("ALL TABLES");
    assertCutOverRefused("out of bounds");
    run(cluster, "ALTER SEQUENCE t_id_seq MINVALUE -99 INCREMENT -1");
    assertCutOverRefused("other direction");
    run(cluster, "ALTER SEQUENCE t_id_seq INCREMENT 1", "CALL turntable.cut_over('s', false)");
    assertSameRows(draws);
    assertThat(ask(cluster, "SELECT nextval('ahead')")).isEqualTo("5000");
  }

  @Test
  void aRefusedDropDoesNotFailARunningCutover() throws Exception {
    follow("ALL TABLES");
    try (Connection job = begin(source, "SELECT txid_current()");
        Running running = new Running(CUT_OVER)) {
      awaitWaitingSlot();
      assertThatThrownBy(() -> run(cluster, "DROP SUBSCRIPTION s"))
          .hasFieldOrPropertyWithValue("SQLState", "55006");
      job.commit();
      running.outcome.get();
    }
    assertThat(ask(cluster, "SELECT state FROM turntable.subscriptions")).isEqualTo("disabled");
  }

  @Test
  void aDropThatFailsLeavesItEnabled() throws Exception {
    follow("ALL TABLES");
    run(cluster, "ALTER SUBSCRIPTION s CONNECTION '" + connection() + " dbname=missing'");
    assertThatThrownBy(() -> run(cluster, "DROP SUBSCRIPTION s"))
        .hasMessageContaining("database does not exist");
    assertThat(ask(cluster, "SELECT state FROM turntable.subscriptions")).isNotEqualTo("disabled");
  }

  @Test
  void itsDatabaseAndItsOwnerCannotBeDropped() throws Exception {
    run(source, "CREATE PUBLICATION p");
    run(cluster, "CREATE DATABASE other", "CREATE ROLE keeper SUPERUSER LOGIN");
    try (Connection other = inDatabase(cluster, "other").connect();
        Statement statement = other.createStatement()) {
      statement.execute("SET ROLE keeper");
      statement.execute(
          onLoopback(
              "CREATE SUBSCRIPTION s CONNECTION '%s' PUBLICATION p WITH (enabled = false)"
                  .formatted(connection())));
    }
    assertThatThrownBy(() -> run(cluster, "DROP DATABASE other"))
        .hasMessageContaining("subscription");
    assertThatThrownBy(() -> run(cluster, "DROP ROLE keeper"))
        .hasFieldOrPropertyWithValue("SQLState", "2BP01");
    run(cluster, "DROP SUBSCRIPTION s", "DROP DATABASE other", "DROP ROLE keeper");
  }

  private Connection holdTheFreeze() throws SQLException {
    return begin(source, "LOCK pg_db_role_setting IN SHARE MODE");
  }

  /** Lets the freeze go on, and keeps the cutover in its pause until the result is closed. */
  private Connection holdThePause(Connection freeze) throws Exception {
    awaitHeldFreeze();
    Connection job = inDatabase(source, "other").connect();
    job.createStatement().execute("BEGIN; SELECT txid_current()");
    freeze.rollback();
    awaitWaitingSlot();
    return job;
  }

  private void awaitHeldFreeze() throws Exception {
    await(source, "SELECT count(*) FROM pg_stat_activity WHERE wait_event = 'relation'", "1");
  }

  private void assertStillFollowed() throws Exception {
    await("SELECT max(id) FROM t", ask(source, "INSERT INTO t DEFAULT VALUES RETURNING id"));
    assertThat(ask(source, "SELECT count(*) FROM pg_trigger")).isEqualTo("0");
  }

  /** A statement that the cluster runs in the background. */
  private final class Running implements AutoCloseable {
    final Connection connection = cluster.connect();
    final Statement statement = connection.createStatement();
    final FutureTask<Boolean> outcome;

    Running(String sql) throws SQLException {
      outcome = new FutureTask<>(() -> statement.execute(onLoopback(sql)));
      Thread.startVirtualThread(outcome);
    }

    void assertFails(String state) {
      assertThatThrownBy(outcome::get).cause().hasFieldOrPropertyWithValue("SQLState", state);
    }

    @Override
    public void close() throws SQLException {
      connection.close();
    }
  }
}
