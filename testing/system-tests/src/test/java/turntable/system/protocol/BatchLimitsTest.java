package turntable.system.protocol;

import static org.assertj.core.api.Assertions.assertThat;
import static turntable.system.protocol.RawClient.SYNC;
import static turntable.system.protocol.RawClient.bind;
import static turntable.system.protocol.RawClient.execute;
import static turntable.system.protocol.RawClient.loggedIn;
import static turntable.system.protocol.RawClient.parse;
import static turntable.system.protocol.RawClient.query;
import static turntable.system.protocol.RawClient.run;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import turntable.engineapi.ReadBatch;
import turntable.engineapi.WriteBatch;
import turntable.system.EmbeddedCluster;
import turntable.system.Postgres;
import turntable.system.ToleratesPauses;
import turntable.system.transactions.Tap;

/** Requests that a batch takes up, and then finds to be more than it can do. */
@ToleratesPauses
@SuppressWarnings("NullAway.Init")
final class BatchLimitsTest {
  private static final String TABLE =
      """
      CREATE TABLE t (id int PRIMARY KEY, v int, body bytea);
      INSERT INTO t SELECT g, 0, decode(repeat(md5(g::text), 3000), 'hex') FROM generate_series(1, 5) g
      """;

  private static final List<AtomicInteger> BATCHES = new CopyOnWriteArrayList<>();
  private static final AtomicInteger SCHEMAS = new AtomicInteger();

  @AutoClose private static EmbeddedCluster cluster;
  @AutoClose private static Postgres postgres;
  @AutoClose private RawClient client;
  @AutoClose private RawClient oracle;

  @BeforeAll
  static void start(@TempDir Path root) {
    postgres = new Postgres();
    cluster =
        new EmbeddedCluster(
            root,
            (_, network) -> {
              Tap tap = new Tap(network);
              BATCHES.add(
                  tap.count(sent -> sent instanceof ReadBatch || sent instanceof WriteBatch));
              return tap;
            });
  }

  @BeforeEach
  void connect() throws IOException {
    client = loggedIn(cluster.endpoint());
    oracle = loggedIn(postgres.endpoint());
    compare(
        query(
            "CREATE SCHEMA s%1$d; SET search_path = s%1$d;".formatted(SCHEMAS.incrementAndGet())
                + TABLE));
  }

  private static List<String> ask(RawClient to, byte[]... request) throws IOException {
    to.send(request);
    return to.repliesUntil("Z");
  }

  private void compare(byte[]... request) throws IOException {
    assertThat(shortened(ask(client, request))).isEqualTo(shortened(ask(oracle, request)));
  }

  private static List<String> shortened(List<String> replies) {
    return replies.stream().map(each -> each.length() > 99 ? "#" + each.hashCode() : each).toList();
  }

  private interface Exchange {
    void play() throws IOException;
  }

  private static int batches() {
    return BATCHES.stream().mapToInt(AtomicInteger::get).sum();
  }

  private static void repeatUntilBatched(Exchange exchange) throws IOException {
    BATCHES.forEach(count -> count.set(0));
    for (int i = 0; batches() < 2; i++) {
      assertThat(i).as("runs before a batch").isLessThan(500);
      exchange.play();
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"a", "b"})
  void aWriteInATransactionReturnsAllItsRows(String engine) throws IOException {
    ask(client, query("ALTER TABLE t SET ENGINE " + engine));
    String upsert =
        """
        INSERT INTO t (id, v) VALUES (1, 1), (2, 1), (3, 1), (4, 1), (5, 1)
        ON CONFLICT (id) DO UPDATE SET v = t.v + 1 RETURNING id, v, body
        """;
    repeatUntilBatched(() -> {
      compare(query("BEGIN"));
      compare(query(upsert));
      compare(query("COMMIT"));
    });
    compare(query("SELECT sum(v) FROM t"));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT $1::text ~ $2::text FROM t WHERE id = 1",
        "UPDATE t SET v = ($1::text ~ $2::text)::int WHERE id = 1"
      })
  void aCostlyExpressionOfParametersObeysItsTimeLimit(String sql) throws IOException {
    ask(client, query("SET turntable.result_cache = off"));
    repeatUntilBatched(
        () -> compare(parse("", sql), bind("", "", 0, "x", "x"), execute("", 0), SYNC));
    ask(client, query("SET statement_timeout = 300"));
    byte[] costly = bind("", "", 0, "a".repeat(3_000) + "cb", "^(a*)*(a*)\\1\\2b");
    assertThat(ask(client, parse("", sql), costly, execute("", 0), SYNC)).contains("E 57014");
  }

  /** A hash, or the reading of a long number, is one step that nothing can end. */
  @ParameterizedTest
  @CsvSource(
      delimiter = ';',
      textBlock =
          """
          SELECT id FROM t WHERE id = 1 AND v::text = crypt($1, $2) ; $2a$04$abcdefghijklmnopqrstuu
          UPDATE t SET v = length(repeat($1, $2)) WHERE id = 1 ; 9
          SELECT id FROM t WHERE id = 1 AND v < $2::numeric / $1::numeric ; 1e20000
          """)
  void onlyCheapWorkOnShortValuesIsDoneInABatch(String sql, String value) throws IOException {
    ask(client, query("DROP EXTENSION IF EXISTS pgcrypto"));
    ask(client, query("CREATE EXTENSION pgcrypto; SET turntable.result_cache = off"));
    repeatUntilBatched(
        () -> ask(client, parse("", sql), bind("", "", 0, "1", null), execute("", 0), SYNC));
    BATCHES.forEach(count -> count.set(0));
    for (int i = 0; i < 20; i++) {
      byte[] costly = bind("", "", 0, "1", value);
      assertThat(ask(client, parse("", sql), costly, execute("", 0), SYNC))
          .noneMatch(reply -> reply.startsWith("E"));
    }
    assertThat(batches()).isZero();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT v FROM t WHERE id = $1::text::int + 1 AND v::text <> lower(trim($2))",
        "UPDATE t SET v = round($1::numeric / 3) + length($2::text::varchar(9) || 'x') WHERE id = 1"
      })
  void plainCastsAndArithmeticStayInBatches(String sql) throws IOException {
    ask(client, query("SET turntable.result_cache = off"));
    repeatUntilBatched(
        () -> compare(parse("", sql), bind("", "", 0, "1", "X"), execute("", 0), SYNC));
  }

  @Test
  void aStatementThatTimedOutIsNotBoundAgain() throws IOException {
    ask(client, query("SET statement_timeout = 300"));
    String slow = "SELECT repeat('a', 20000000) ~ '(a{1,30}){1,30}(b|c)' FROM t WHERE id = 1";
    assertThat(ask(client, query(slow))).contains("E 57014");
    assertThat(ask(client, query("RESET statement_timeout")).getLast()).isEqualTo("Z I");
  }

  @Test
  void aRequestThatIsGivenBackStillHasItsUnnamedStatement() throws IOException {
    String write = "UPDATE t SET v = v + 1 WHERE id = ";
    for (int id : new int[] {2, 99}) {
      repeatUntilBatched(() -> {
        compare(parse("", "BEGIN"), SYNC);
        compare(bind("", "", 0), execute("", 0), run(write + id), SYNC);
        compare(query("COMMIT"));
      });
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"COMMIT", "ROLLBACK"})
  void theEndOfATransactionBringsTheIdleTimeOutBack(String end) throws Exception {
    compare(query("SET idle_session_timeout = 300; BEGIN"));
    compare(query("COMMIT; BEGIN; SET LOCAL idle_session_timeout = 0"));
    // A request that comes before its session rests goes to no batch.
    Thread.sleep(100);
    compare(query(end));
    assertThat(client.repliesUntil("E")).isEqualTo(oracle.repliesUntil("E"));
  }
}
