package turntable.system.transactions;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import turntable.catalog.protocol.Request;
import turntable.net.Deadline;
import turntable.system.EmbeddedCluster;

/** What a session holds, its database and its temporary objects, when nodes fall silent. */
class SessionEndsTest {
  private static final Map<String, Tap> TAPS = new ConcurrentHashMap<>();
  private static EmbeddedCluster cluster;

  @BeforeAll
  static void start(@TempDir Path directory) {
    cluster =
        new EmbeddedCluster(
            directory, (name, network) -> TAPS.compute(name, (_, _) -> new Tap(network)));
  }

  @AfterAll
  static void stop() {
    cluster.close();
  }

  private static Client connect(String proxy, String database) throws SQLException {
    String address = "127.0.0.1:" + cluster.description().node(proxy).sqlPort();
    return new Client(
        cluster.endpoint().at(List.of(address)).connect(Map.of("PGDBNAME", database)));
  }

  @Test
  void aDatabaseIsInUseWhileItsUsersProxyIsSilent() throws SQLException {
    try (Client admin = new Client(cluster.connect("proxy-1"))) {
      admin.must("CREATE DATABASE books");
      try (Client user = connect("proxy-2", "books")) {
        String process = user.must("CREATE TABLE t AS SELECT 1 AS n", "SELECT pg_backend_pid()");
        TAPS.get("proxy-2")
            .whileFrozen(() -> {
              assertThat(admin.run("DROP DATABASE books")).isEqualTo("error 55006");
              assertThat(admin.run("SELECT pg_terminate_backend(" + process + ")"))
                  .isEqualTo("error 40001");
            });
        assertThat(user.run("SELECT n FROM t")).isEqualTo("1");
        TAPS.get("proxy-2").whileFrozen(() -> admin.must("DROP DATABASE books WITH (FORCE)"));
        assertThat(user.run("SELECT n FROM t")).isEqualTo("error 57P01");
      }
    }
  }

  /** A savepoint keeps the commit out of a batch, which waits for the outcome and tells it. */
  @ParameterizedTest
  @CsvSource({"alone, SAVEPOINT s, error 08007", "batched, SELECT 1, 0 rows"})
  void aSessionThatIsEndedDuringItsCommitIsNotToldThatNothingRan(
      String schema, String between, String answer) throws SQLException {
    try (Client admin = new Client(cluster.connect("proxy-2"), schema);
        Client payer = new Client(cluster.connect("proxy-1"), schema)) {
      admin.must("CREATE TABLE paid (n int)");
      String process =
          payer.must("BEGIN", "INSERT INTO paid VALUES (1)", between, "SELECT pg_backend_pid()");
      Tap.Trap sent = TAPS.get("proxy-1").holdRequest(Request.Submit.class::isInstance);
      CompletableFuture<String> commit = payer.start("COMMIT");
      sent.awaitSprung();
      admin.must("SELECT pg_terminate_backend(" + process + ")");
      sent.open();
      assertThat(commit.join()).isEqualTo(answer);
      assertThat(admin.run("TABLE paid")).isEqualTo("1");
      assertThat(payer.run("TABLE paid")).startsWith("error");
    }
  }

  @Test
  void aLoginDuringTheDropKeepsTheDatabase() throws SQLException {
    try (Client admin = new Client(cluster.connect("proxy-1"))) {
      admin.must("CREATE DATABASE ledger");
      connect("proxy-2", "ledger").close();
      Tap.Trap commit = TAPS.get("proxy-1").holdRequest(SessionEndsTest::drops);
      CompletableFuture<String> drop = admin.start("DROP DATABASE ledger");
      commit.awaitSprung();
      try (Client user = connect("proxy-2", "ledger")) {
        commit.open();
        assertThat(drop.join()).isEqualTo("error 55006");
        user.must("CREATE TABLE t (n int)");
      }
      admin.must("DROP DATABASE ledger");
    }
  }

  @Test
  void discardingGoesOnAfterALostRace() throws SQLException {
    try (Client pooled = new Client(cluster.connect("proxy-1"), "raced");
        Client other = new Client(cluster.connect("proxy-2"), "raced")) {
      pooled.must("CREATE TABLE t (n int)", "CREATE TEMP VIEW mine AS SELECT n FROM t");
      Tap.Trap commit = TAPS.get("proxy-1").holdRequest(SessionEndsTest::drops);
      CompletableFuture<String> discard = pooled.start("DISCARD ALL");
      commit.awaitSprung();
      other.must("ALTER TABLE t ADD m int");
      commit.open();
      assertThat(discard.join()).isEqualTo("0 rows");
      assertThat(pooled.run("SELECT * FROM mine")).isEqualTo("error 42P01");
    }
  }

  @Test
  void withoutTheCatalogDiscardingFailsAndAnEndedSessionIsClearedLater() throws Exception {
    try (Client pooled = new Client(cluster.connect("proxy-1"))) {
      pooled.must("CREATE TEMP TABLE kept (n int)");
      Client ended = new Client(cluster.connect("proxy-1"));
      ended.must("CREATE TEMP TABLE left_behind (n int)");
      List<String> members = List.of("catalog-1", "catalog-2", "catalog-3");
      members.forEach(cluster::stop);
      try {
        ended.close();
        assertThat(pooled.run("DISCARD ALL")).isEqualTo("error 40001");
      } finally {
        members.parallelStream().forEach(cluster::start);
      }
      String left = "SELECT count(*) FROM pg_class WHERE relname = 'left_behind'";
      for (Deadline end = Deadline.after(Duration.ofMinutes(1)); !pooled.run(left).equals("0"); ) {
        assertThat(end.passed()).isFalse();
        Thread.sleep(50);
      }
      // A drop at this session's end could spring the next test's trap.
      pooled.must("DISCARD ALL");
      assertThat(pooled.run("TABLE kept")).isEqualTo("error 42P01");
    }
  }

  private static boolean drops(Object request) {
    return request.toString().contains("Drop[");
  }
}
