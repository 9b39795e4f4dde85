package turntable.system.transactions;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.assertj.core.api.SoftAssertions;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.postgresql.PGConnection;
import org.postgresql.PGNotification;
import turntable.catalog.CatalogClient;
import turntable.client.Endpoint;
import turntable.net.Address;
import turntable.net.Deadline;
import turntable.net.Network;
import turntable.net.TimeLimits;
import turntable.system.EmbeddedCluster;
import turntable.system.Postgres;

/** LISTEN and NOTIFY, between sessions of different proxies. */
class NotificationsTest {
  /** A session that shows what it hears after each answer. */
  private record Hearer(Connection connection) implements AutoCloseable {
    String run(String sql) throws SQLException {
      return new Client(connection).run(sql) + " " + heard(-1);
    }

    List<String> heard(int waitMillis) throws SQLException {
      return Stream.of(connection.unwrap(PGConnection.class).getNotifications(waitMillis))
          .map(each -> each.getName() + ":" + each.getParameter())
          .toList();
    }

    List<String> await(int count) throws SQLException {
      List<String> all = new ArrayList<>();
      while (all.size() < count) {
        assertThat(all.addAll(heard(30_000))).as("more after %s", all.size()).isTrue();
      }
      return all;
    }

    @Override
    public void close() throws SQLException {
      connection.close();
    }
  }

  private static Connection to(String proxy) throws SQLException {
    return EmbeddedCluster.shared().connect(proxy);
  }

  @Test
  void aSessionHearsItselfAsInPostgres() throws Exception {
    String script =
        """
        CREATE TEMP TABLE t (id int PRIMARY KEY, parent int REFERENCES t INITIALLY DEFERRED)
        NOTIFY a, 'early'
        LISTEN a; LISTEN a; LISTEN "B"
        NOTIFY A
        NOTIFY "B", 'ü''x'; NOTIFY b; NOTIFY a, '1'; NOTIFY a, '2'; NOTIFY a, '1'
        SELECT * FROM pg_listening_channels()
        SELECT pg_notify('a', NULL), pg_notify('B', g::text) FROM generate_series(1, 3) g
        SELECT pg_notify('a', g::text) FROM generate_series(1, 3) g LIMIT 2
        SELECT count(*) FROM (SELECT pg_notify('a', g::text) FROM generate_series(1, 3) g) s
        SELECT CASE WHEN g = 2 THEN pg_notify('a', g::text) END FROM generate_series(1, 3) g
        SELECT pg_notify('', 'x')
        SELECT pg_notify(NULL, 'x')
        SELECT pg_notify(repeat('c', 63), repeat('x', 7999))
        SELECT pg_notify(repeat('c', 64), '')
        SELECT pg_notify('a', repeat('ü', 4000))
        NOTIFY a, 1
        LISTEN a.b
        INSERT INTO t VALUES (1), (2) RETURNING pg_notify('a', id::text)
        WITH new AS (INSERT INTO t VALUES (3) RETURNING id) SELECT pg_notify('a', id::text) FROM new
        SELECT pg_notify('a', id::text) FROM t ORDER BY id FOR UPDATE
        NOTIFY a, 'failed'; INSERT INTO t VALUES (1)
        INSERT INTO t VALUES (4, 9); NOTIFY a, 'failed at the commit'
        BEGIN; UPDATE t SET parent = 1 WHERE id = 2; SELECT pg_notify('a', 'whole'); COMMIT
        BEGIN; NOTIFY a, 'first'; INSERT INTO t VALUES (5); INSERT INTO t VALUES (6); COMMIT
        BEGIN READ ONLY; NOTIFY a, 'kept'; SAVEPOINT s; NOTIFY a, 'kept'; NOTIFY a, 'undone'; UNLISTEN *
        ROLLBACK TO s; LISTEN c; NOTIFY c
        COMMIT
        BEGIN; NOTIFY a; LISTEN d; UNLISTEN c; ROLLBACK
        NOTIFY c; NOTIFY d
        NOTIFY c; UNLISTEN c
        BEGIN; NOTIFY a; SET TRANSACTION ISOLATION LEVEL SERIALIZABLE; SELECT pg_notify('a', 's'); COMMIT
        DO $$BEGIN NOTIFY a, 'do'; BEGIN PERFORM pg_notify('a', 'caught'); RAISE 'x'; EXCEPTION WHEN OTHERS THEN EXECUTE 'NOTIFY a'; END; END$$
        DO $$BEGIN LISTEN e; NOTIFY e, '1'; COMMIT; NOTIFY e, '2'; ROLLBACK; NOTIFY e, '1'; END$$
        DO $$BEGIN NOTIFY e, 'never idle'; COMMIT; UNLISTEN e; END$$
        CREATE TEMP VIEW bell AS SELECT pg_notify('a', 'view')::text
        TABLE bell
        DISCARD ALL
        NOTIFY a
        """;
    try (Postgres postgres = new Postgres("");
        Hearer expected = new Hearer(postgres.endpoint().connect(Map.of()));
        Hearer actual = new Hearer(to("proxy-1"))) {
      SoftAssertions softly = new SoftAssertions();
      for (String line : script.lines().toList()) {
        softly.assertThat(actual.run(line)).as(line).isEqualTo(expected.run(line));
      }
      softly.assertAll();
    }
  }

  @Test
  void anIdleListenerHearsItsOwnDatabaseAndOneInATransactionWaits() throws SQLException {
    try (Hearer listener = new Hearer(to("proxy-1"));
        Hearer busy = new Hearer(to("proxy-1"));
        Client sender = new Client(to("proxy-2"))) {
      listener.run("LISTEN news");
      busy.run("LISTEN news");
      busy.run("BEGIN");
      sender.must("CREATE DATABASE elsewhere");
      Endpoint here = EmbeddedCluster.shared().endpoint();
      Endpoint there =
          new Endpoint(
              here.hosts(),
              here.port(),
              "elsewhere",
              here.user(),
              here.password(),
              here.settings());
      try (Client stranger = new Client(there.connect())) {
        stranger.must("NOTIFY news, 'foreign'");
      }
      sender.must("DROP DATABASE elsewhere WITH (FORCE)", "NOTIFY news, 'own'");
      PGNotification first =
          listener.connection().unwrap(PGConnection.class).getNotifications(30_000)[0];
      assertThat(first.getParameter() + "|" + first.getPID())
          .isEqualTo(sender.must("SELECT 'own', pg_backend_pid()"));
      assertThat(busy.run("SELECT 1")).isEqualTo("1 []");
      assertThat(busy.run("ROLLBACK")).isEqualTo("0 rows [news:own]");
    }
  }

  @Test
  void aSessionThatStopsListeningHearsWhatWasCommittedWhileItWasIdle() throws SQLException {
    try (Hearer listener = new Hearer(to("proxy-1"));
        Client sender = new Client(to("proxy-2"))) {
      for (int round = 0; round < 5; round++) {
        for (String stop : List.of("UNLISTEN last", "UNLISTEN *", "DISCARD ALL")) {
          listener.run("LISTEN last; LISTEN other");
          sender.must("NOTIFY last, 'due'");
          assertThat(listener.run(stop)).as(stop).endsWith("[last:due]");
        }
        listener.run("LISTEN last");
        sender.must("NOTIFY last, 'due'");
        assertThat(listener.run("BEGIN") + listener.run("UNLISTEN last; COMMIT"))
            .containsOnlyOnce("last:due");
      }
    }
  }

  @Test
  void aListenerThatFallsFarBehindIsDisconnectedAndHoldsNobodyUp() throws SQLException {
    try (Hearer stuck = new Hearer(to("proxy-1"));
        Hearer keen = new Hearer(to("proxy-1"));
        Client sender = new Client(to("proxy-2"))) {
      stuck.run("LISTEN flood");
      stuck.run("BEGIN");
      keen.run("LISTEN flood");
      String flood =
          "SELECT count(pg_notify('flood', lpad(g::text, 7000))) FROM generate_series(1, %d) g";
      assertThat(sender.run(flood.formatted(2_000))).isEqualTo("error 54000");
      for (int i = 0; i < 3; i++) {
        sender.must(flood.formatted(1_000));
        assertThat(keen.await(1_000)).hasSize(1_000);
      }
      assertThat(new Client(stuck.connection()).run("COMMIT")).matches("error (57P01|08006)");
    }
  }

  @Test
  void aListenerMissesNothingWhenTheLeaderChanges(@TempDir Path root) throws Exception {
    try (EmbeddedCluster cluster = new EmbeddedCluster(root);
        Network network = new Network(null, cluster.directory().credentials());
        CatalogClient catalog =
            CatalogClient.connect(network, cluster.description().catalogAddresses());
        Hearer listener = new Hearer(cluster.connect("proxy-1"));
        Client sender = new Client(cluster.connect("proxy-2"))) {
      Address leader = catalog.status(Deadline.after(TimeLimits.STATEMENT)).join().leader();
      listener.run("LISTEN n");
      List<String> sent = new ArrayList<>();
      for (int i = 0; i < 200; i++) {
        sender.must("NOTIFY n, '" + i + "'");
        sent.add("n:" + i);
        if (i == 100) {
          cluster.stop("catalog-" + (cluster.description().catalogAddresses().indexOf(leader) + 1));
        }
      }
      assertThat(listener.await(sent.size())).isEqualTo(sent);
    }
  }
}
