package turntable.system.operations;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.io.TempDir;
import turntable.net.Deadline;
import turntable.system.EmbeddedCluster;
import turntable.system.Postgres;
import turntable.system.Server;
import turntable.system.TextRows;

/** A PostgreSQL on loopback, and a cluster that can follow it as the subscription s. */
abstract class SubscriptionFixture {
  Postgres source;
  EmbeddedCluster cluster;

  @BeforeEach
  void start(@TempDir Path directory) {
    source = new Postgres("-c wal_level=logical");
    cluster = new EmbeddedCluster(directory);
  }

  @AfterEach
  void stop() {
    cluster.close();
    source.close();
  }

  void assertCutOverRefused(String cause) {
    assertThatThrownBy(() -> run(cluster, "CALL turntable.cut_over('s', true)"))
        .hasMessageContaining(cause);
  }

  /** Keeps the subscription from writing those tables until it is closed. */
  Connection locking(String tables) throws SQLException {
    return begin(cluster, "LOCK " + tables + " IN SHARE MODE");
  }

  /** Runs it in a transaction that stays open. */
  static Connection begin(Server server, String sql) throws SQLException {
    Connection holder = server.connect();
    holder.setAutoCommit(false);
    holder.createStatement().execute(sql);
    return holder;
  }

  void follow(String tables) throws Exception {
    subscribe(tables, "");
    awaitFollowing();
  }

  void awaitFollowing() throws Exception {
    await("SELECT state FROM turntable.subscriptions", "following");
  }

  void awaitStop(String reason) throws Exception {
    await(
        "SELECT state, strpos(error, '" + reason + "') > 0 FROM turntable.subscriptions",
        "stopped|t");
  }

  /** A new slot waits for each transaction that is open on the source's server. */
  void awaitWaitingSlot() throws Exception {
    // A cutover ends the sessions of the source's own database.
    await(
        inDatabase(source, "template1"),
        "SELECT count(*) FROM pg_stat_activity WHERE wait_event = 'transactionid'",
        "1");
  }

  static Server inDatabase(Server server, String name) {
    Map<String, String> variables = new HashMap<>(server.environment());
    variables.put("PGDATABASE", name);
    return new Server() {
      @Override
      public Map<String, String> environment() {
        return variables;
      }

      @Override
      public void close() {}
    };
  }

  void disable() throws Exception {
    run(cluster, "ALTER SUBSCRIPTION s DISABLE");
    await("SELECT count(*) FROM pg_stat_activity WHERE application_name ~ 'subscription'", "0");
    await(source, "SELECT bool_or(active) FROM pg_replication_slots", "f");
  }

  /** The statement trigger on the log shows that a trigger's own writes are ordinary ones. */
  void logChangesTo(String... tables) throws SQLException {
    run(
        cluster,
        """
        CREATE TABLE log (n serial, what text);
        CREATE FUNCTION note() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
          INSERT INTO public.log (what) VALUES (concat(tg_op, old, new)); RETURN NULL; END $$;
        CREATE FUNCTION tidy() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
          UPDATE public.log SET what = lower(what); RETURN NULL; END $$;
        CREATE TRIGGER tidy AFTER INSERT ON log EXECUTE FUNCTION tidy();
        ALTER TABLE log ENABLE ALWAYS TRIGGER tidy
        """);
    for (String table : tables) {
      run(
          cluster,
          """
          CREATE TRIGGER r AFTER INSERT OR UPDATE OR DELETE ON %1$s FOR EACH ROW EXECUTE FUNCTION note();
          CREATE TRIGGER s AFTER TRUNCATE ON %1$s EXECUTE FUNCTION note();
          ALTER TABLE %1$s ENABLE REPLICA TRIGGER r, ENABLE REPLICA TRIGGER s
          """
              .formatted(table));
    }
  }

  String loggedChanges() throws SQLException {
    return ask(cluster, "SELECT string_agg(what, ' ' ORDER BY n) FROM log");
  }

  String connection() {
    return connectionTo(source);
  }

  static String connectionTo(Postgres source) {
    return "host=127.0.0.1 user=postgres port=" + source.environment().get("PGPORT");
  }

  void subscribe(String options) throws SQLException {
    subscribe("ALL TABLES", options);
  }

  void subscribe(String tables, String options) throws SQLException {
    run(source, "DROP PUBLICATION IF EXISTS p; CREATE PUBLICATION p FOR " + tables);
    run(
        cluster,
        "CREATE SUBSCRIPTION s CONNECTION '%s' PUBLICATION p%s".formatted(connection(), options));
  }

  void assertSame() throws SQLException {
    assertThat(rows(cluster, "CALL turntable.compare_subscription('s')"))
        .isNotEmpty()
        .allMatch(table -> table.getLast().equals("t"));
  }

  void assertSameRows(String... queries) throws SQLException {
    for (String query : queries) {
      assertThat(rows(cluster, query))
          .isNotEmpty()
          .containsExactlyInAnyOrderElementsOf(rows(source, query));
    }
  }

  void onBoth(String sql) throws SQLException {
    run(source, sql);
    run(cluster, sql);
  }

  void await(String query, String expected) throws Exception {
    await(cluster, query, expected);
  }

  void await(Server server, String query, String expected) throws Exception {
    Deadline end = Deadline.after(Duration.ofSeconds(60));
    while (!ask(server, query).equals(expected)) {
      assertThat(end.passed()).as(query + rows(cluster, "TABLE turntable.subscriptions")).isFalse();
      Thread.sleep(50);
    }
  }

  static String ask(Server server, String query) throws SQLException {
    return String.join("|", rows(server, query).getFirst());
  }

  static List<List<String>> rows(Server server, String query) throws SQLException {
    try (Connection connection = server.connect()) {
      return TextRows.of(connection, query);
    }
  }

  static String onLoopback(String sql) {
    if (sql.matches("(CREATE|ALTER) SUBSCRIPTION \\w+ CONNECTION .*")) {
      assertThat(sql).contains("'host=127.0.0.1 ").containsOnlyOnce("host");
    }
    return sql;
  }

  static void run(Server server, String... statements) throws SQLException {
    try (Connection connection = server.connect();
        Statement statement = connection.createStatement()) {
      for (String sql : statements) {
        statement.execute(onLoopback(sql));
      }
    }
  }
}
