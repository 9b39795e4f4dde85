package turntable.system.operations;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.List;
import java.util.Random;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;
import turntable.sql.parse.Identifiers;
import turntable.system.ToleratesPauses;

/** A subscription that cannot go on says so, and repeats nothing of its connection string. */
@ToleratesPauses
class SubscriptionErrorsTest extends SubscriptionFixture {
  private static final String SLOTS_WAITING =
      "SELECT count(*) FROM pg_stat_activity WHERE backend_type = 'walsender' AND wait_event_type = 'Lock'";

  @Test
  void noErrorShowsAPasswordThatAnotherOptionHasSwallowed() throws Exception {
    follow("ALL TABLES");
    String alter = "ALTER SUBSCRIPTION s CONNECTION '%s'";
    for (String option :
        List.of(
            "connect_timeout",
            "sslmode",
            "port",
            "user",
            "dbname",
            "sslmode=verify-full sslrootcert")) {
      String text = connection() + " " + option + "= password=hush";
      assertThatThrownBy(
              () -> run(cluster, "CREATE SUBSCRIPTION o CONNECTION '" + text + "' PUBLICATION p"))
          .hasMessageNotContaining("hush");
      run(cluster, alter.formatted(text));
      await("SELECT error IS NOT NULL FROM turntable.subscriptions", "t");
      assertThat(ask(cluster, "TABLE turntable.subscriptions")).doesNotContain("hush");
      run(cluster, alter.formatted(connection()));
      awaitFollowing();
    }
    assertThatThrownBy(() -> run(cluster, alter.formatted(connection() + " password=a hush=b")))
        .hasFieldOrPropertyWithValue("SQLState", "42601")
        .hasMessageNotContaining("hush");
  }

  @Test
  void aSlipInTheStatementShowsNoPassword() throws Exception {
    String uri = "postgresql://app:hush@127.0.0.1:1/app";
    try (Connection own = cluster.connect()) {
      for (String slip :
          List.of(
              "CREATE SUBSCRIPTION s CONNECTION 'port=1 password='hush'' PUBLICATION p",
              "CREATE SUBSCRIPTION s CONNECTION \"%s\" PUBLICATION p",
              "CREATE /* new */ SUBSCRIPTION s CONNECTION '%s PUBLICATION p",
              "CREATE /** c */ SUBSCRIPTION s CONNECTION 'port=1 password=hush PUBLICATION p",
              "CREATE /* a /* 'b' */ */ SUBSCRIPTION s CONNECTION 'app:hush@x PUBLICATION p",
              "CREATE OR REPLACE SUBSCRIPTION s CONNECTION 'port=1 password=hush PUBLICATION p",
              "CREATE SUBSCRIPTON s CONNECTION 'port=1 password=hush PUBLICATION p",
              "CREATE SUBSCRIPTION s CONECTION '%s' PUBLICATION p",
              "ALTER SUBSCRIPTION s 'app:hush@127.0.0.1:1'",
              "CREATE SUBSCRIPTON s CONNECTION '%s",
              "DO $$ BEGIN CREATE SUBSCRIPTION s CONNECTION \"%s\" PUBLICATION p; END $$",
              "DO $$ DECLARE u text := '%s'; BEGIN EXECUTE 'ALTER SUBSCRIPTION s ' || quote_literal(u); END $$")) {
        try (Statement statement = own.createStatement()) {
          statement.setEscapeProcessing(false);
          assertThatThrownBy(() -> statement.execute(slip.formatted(uri)))
              .hasFieldOrPropertyWithValue("SQLState", "42601")
              .hasMessageNotContaining("hush");
        }
        assertThat(ask(cluster, "SELECT query FROM pg_stat_activity WHERE pid <> pg_backend_pid()"))
            .doesNotContain("hush");
      }
    }
  }

  /** Both subscriptions are disabled, so no string is ever dialled. */
  @Test
  void aConnectionStringIsMalformedIfPostgreSqlSaysSo() throws Exception {
    subscribe(" WITH (enabled = false)");
    run(
        source,
        "CREATE SUBSCRIPTION s CONNECTION '%s' PUBLICATION p WITH (connect = false)"
            .formatted(connection()));
    List<String> starts = List.of("host=127.0.0.1 ", "postgres://127.0.0.1/", "postgres://[::1]");
    List<String> parts =
        List.of(
            "user=",
            "dbname",
            "ssl=true",
            "a",
            " ",
            "\n",
            "'",
            "\\",
            "=",
            "?",
            "?port=1",
            "&",
            "/",
            ":",
            "%",
            "%00",
            "%41");
    Random random = new Random(1);
    try (Connection ours = cluster.connect();
        Connection theirs = source.connect()) {
      for (int i = 0; i < 600; i++) {
        String text =
            random
                .ints(random.nextInt(5), 0, parts.size())
                .mapToObj(parts::get)
                .collect(Collectors.joining("", starts.get(i % starts.size()), ""));
        assertThat(stateOfAltering(ours, text)).as(text).isEqualTo(stateOfAltering(theirs, text));
      }
    }
  }

  private static String stateOfAltering(Connection server, String text) {
    try (Statement statement = server.createStatement()) {
      statement.execute("ALTER SUBSCRIPTION s CONNECTION " + Identifiers.literal(text));
      return "00000";
    } catch (SQLException e) {
      return e.getSQLState();
    }
  }

  @Test
  void aCopyThatFailedIsStoppedUntilItHasSucceeded() throws Exception {
    run(source, "CREATE TABLE t (id int PRIMARY KEY); INSERT INTO t VALUES (1), (-1)");
    run(cluster, "CREATE TABLE t (id int CONSTRAINT positive CHECK (id > 0))");
    onBoth("CREATE TABLE slow (id int)");
    String waiting = "SELECT count(*) FROM pg_stat_activity WHERE wait_event_type = 'Lock'";
    try (Connection _ = locking("slow")) {
      subscribe("");
      awaitStop("positive");
    }
    await("SELECT tables_copied FROM turntable.subscriptions", "1");
    try (Connection _ = locking("t")) {
      await(waiting, "1");
      assertThat(ask(cluster, "SELECT state, error ~ 'positive' FROM turntable.subscriptions"))
          .isEqualTo("stopped|t");
    }
    run(source, "DELETE FROM t WHERE id < 0");
    awaitFollowing();
    assertSameRows("TABLE t");
  }

  @Test
  void aCopyIsNoLongerStoppedByAConstraintThatIsGone() throws Exception {
    run(source, "CREATE TABLE t (id int PRIMARY KEY); INSERT INTO t VALUES (1), (-1)");
    run(cluster, "CREATE TABLE t (id int CONSTRAINT positive CHECK (id > 0))");
    subscribe("");
    awaitStop("positive");

    // The source's open transaction holds the next copy back until the table here is locked.
    try (Connection writer = begin(source, "INSERT INTO t VALUES (2)")) {
      await(source, SLOTS_WAITING, "1");
      run(cluster, "ALTER TABLE t DROP CONSTRAINT positive");
      try (Connection _ = locking("t")) {
        writer.commit();
        await("SELECT state, error IS NULL FROM turntable.subscriptions", "copying|t");
      }
    }
    awaitFollowing();
  }

  @Test
  void aCopyThatWaitsForATransactionOnTheSourceSaysSo() throws Exception {
    onBoth("CREATE TABLE t (id int PRIMARY KEY); CREATE TABLE later (id int PRIMARY KEY)");
    follow("TABLE t");

    try (Connection _ = begin(source, "INSERT INTO t VALUES (1)")) {
      run(source, "ALTER PUBLICATION p ADD TABLE later");
      run(source, "INSERT INTO later VALUES (1)");
      await(
          "SELECT state, error ~ 'transaction .* on the source' FROM turntable.subscriptions",
          "copying|t");
    }

    await("SELECT state, error IS NULL FROM turntable.subscriptions", "following|t");
  }

  @Test
  void aTableThatLeavesThePublicationIsNoLongerCounted() throws Exception {
    onBoth("CREATE TABLE t (id int PRIMARY KEY); CREATE TABLE old (id int PRIMARY KEY)");
    follow("TABLE t, old");

    run(source, "ALTER PUBLICATION p DROP TABLE old");

    await("SELECT tables_copied, tables FROM turntable.subscriptions", "1|1");
  }
}
