package turntable.system.protocol;

import static org.assertj.core.api.Assertions.assertThat;
import static turntable.system.protocol.RawClient.SYNC;
import static turntable.system.protocol.RawClient.bind;
import static turntable.system.protocol.RawClient.describe;
import static turntable.system.protocol.RawClient.execute;
import static turntable.system.protocol.RawClient.loggedIn;
import static turntable.system.protocol.RawClient.message;
import static turntable.system.protocol.RawClient.parse;
import static turntable.system.protocol.RawClient.query;
import static turntable.system.protocol.RawClient.run;
import static turntable.system.protocol.RawClient.together;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import turntable.engineapi.ReadBatch;
import turntable.engineapi.WriteBatch;
import turntable.system.EmbeddedCluster;
import turntable.system.ToleratesPauses;
import turntable.system.transactions.Tap;

/**
 * Random requests that keep coming again, so that a session passes between batches and its own
 * thread. Each must get the messages that a session without batches gets.
 */
@ToleratesPauses
final class BatchedRequestsTest {
  private static final int REQUESTS = 1_200;

  private static final String TABLES =
      """
      CREATE TABLE t1 (id int PRIMARY KEY, n int, note text, at timestamptz);
      INSERT INTO t1 SELECT g, g %% 3, 'n' || g, '2026-01-01 12:00+00' FROM generate_series(1, 9) g;
      CREATE TABLE t2 (id int PRIMARY KEY, n int, note text, at timestamptz);
      INSERT INTO t2 SELECT id, n + 1, upper(note), at FROM t1;
      CREATE TABLE t3 (id int PRIMARY KEY, n int, note text, at timestamptz);
      INSERT INTO t3 SELECT id, n * 2, NULL, at FROM t1 WHERE id > 3;
      GRANT USAGE ON SCHEMA %1$s TO %2$s; GRANT SELECT ON t1, t2 TO %2$s
      """;

  /** Each has a table and a value. */
  private static final List<String> QUERIES =
      List.of(
          "SELECT note, at FROM %s WHERE id = %s",
          "SELECT id, 6 / n FROM %s WHERE id = %s",
          "SELECT id, n FROM %s WHERE id > %s ORDER BY id",
          "SELECT n, count(*) FROM %s WHERE id <> %s GROUP BY n ORDER BY n");

  /** The same. The last shows what they have done. */
  private static final List<String> WRITES =
      List.of(
          "UPDATE %s SET n = (n + 1) %% 3 WHERE id = %s",
          "UPDATE %s SET note = 6 / n || '' WHERE id = %s RETURNING note, at",
          "INSERT INTO %s(id, n, note) VALUES (%s, 1, NULL) ON CONFLICT (id) DO UPDATE SET n = 2",
          "INSERT INTO %s VALUES (%s, 2, 'x', '2026-03-01 10:00') RETURNING *",
          "DELETE FROM %s WHERE id = %s AND n = 0 RETURNING id",
          "SELECT * FROM %s WHERE id >= %s ORDER BY id");

  private static final List<String> CHANGES =
      List.of(
          "UPDATE t1 SET n = (n + 1) %% 3",
          "UPDATE t2 SET note = note || '.' WHERE id = 4",
          "SET TIME ZONE 'Asia/Tokyo'",
          "SET LOCAL TIME ZONE 'UTC'",
          "SET ROLE %s",
          "RESET ROLE",
          "RESET ROLE",
          "REVOKE SELECT ON t2 FROM %s",
          "GRANT SELECT ON t2 TO %s",
          "ALTER TABLE t1 RENAME TO t0; ALTER TABLE t2 RENAME TO t1; ALTER TABLE t0 RENAME TO t2",
          "SAVEPOINT s",
          "ROLLBACK TO s",
          "DEALLOCATE ALL");

  private static final List<AtomicInteger> BATCHES = new CopyOnWriteArrayList<>();

  private static volatile Class<?> kind = ReadBatch.class;

  @AutoClose private static EmbeddedCluster cluster;

  @BeforeAll
  static void start(@TempDir Path root) {
    cluster =
        new EmbeddedCluster(
            root,
            (_, network) -> {
              Tap tap = new Tap(network);
              BATCHES.add(tap.count(sent -> kind.isInstance(sent)));
              return tap;
            });
  }

  @ParameterizedTest
  @CsvSource({"1, a", "2, b", "3, a"})
  void eachGetsTheRepliesOfTheGeneralPath(long seed, String engine) throws IOException {
    kind = ReadBatch.class;
    compare(seed, engine, QUERIES);
  }

  @ParameterizedTest
  @CsvSource({"4, a", "5, b"})
  void soDoWrites(long seed, String engine) throws IOException {
    kind = WriteBatch.class;
    compare(seed, engine, WRITES);
  }

  private static void compare(long seed, String engine, List<String> texts) throws IOException {
    String role = "reader_" + seed;
    Random random = new Random(seed);
    try (RawClient batched = loggedIn(cluster.endpoint());
        RawClient general = loggedIn(cluster.endpoint())) {
      // A session that listens never runs in batches.
      must(general, "CREATE ROLE " + role + "; LISTEN nothing");
      setUp(batched, "batched_" + seed, role, engine);
      setUp(general, "general_" + seed, role, engine);
      must(batched, "SET turntable.result_cache = " + (seed == 3));
      if (texts.equals(WRITES)) {
        for (RawClient client : List.of(batched, general)) {
          must(
              client,
              "GRANT UPDATE ON t1, t3 TO %1$s; GRANT INSERT, DELETE ON t2, t3 TO %1$s"
                  .formatted(role));
        }
      }
      BATCHES.forEach(count -> count.set(0));
      for (int i = 0; i < REQUESTS; i++) {
        byte[] request = draw(random, role, texts);
        assertThat(ask(batched, request))
            .as("request %d: %s", i, new String(request, StandardCharsets.ISO_8859_1))
            .isEqualTo(ask(general, request));
      }
    }
    assertThat(BATCHES.stream().mapToInt(AtomicInteger::get).sum()).isGreaterThan(REQUESTS / 20);
  }

  private static void setUp(RawClient client, String schema, String role, String engine)
      throws IOException {
    must(
        client,
        ("CREATE SCHEMA %1$s; SET search_path = %1$s; SET TIME ZONE 'UTC'; " + TABLES)
            .formatted(schema, role));
    for (String table : List.of("t1", "t2", "t3")) {
      must(client, "ALTER TABLE " + table + " SET ENGINE " + engine);
    }
  }

  private static void must(RawClient client, String sql) throws IOException {
    assertThat(ask(client, query(sql))).noneMatch(reply -> reply.startsWith("E"));
  }

  private static List<String> ask(RawClient client, byte[] request) throws IOException {
    client.send(request);
    return client.repliesUntil("Z");
  }

  private static byte[] draw(Random random, String role, List<String> texts) {
    String table = "t" + random.nextInt(1, 4);
    String value = Integer.toString(random.nextInt(1, 11));
    int kind = random.nextInt(texts.size());
    String literal = texts.get(kind).formatted(table, value);
    String open = texts.get(kind).formatted(table, "$1");
    String name = table + "_" + kind;
    int format = random.nextInt(2);
    byte[] rest =
        together(
            random.nextBoolean() ? describe('P', "") : new byte[0],
            execute("", random.nextInt(4) == 0 ? random.nextInt(1, 4) : 0),
            SYNC);
    return switch (random.nextInt(24)) {
      case 0, 1, 2, 3 -> query(literal);
      case 4, 5 -> together(parse("", literal), bind("", "", format), rest);
      case 6, 7, 8 -> together(parse("", open), bind("", "", format, value), rest);
      case 9, 10 -> together(parse(name, open), bind("", name, format, value), rest);
      case 11, 12, 13 -> together(bind("", name, format, value), rest);
      case 14 ->
          together(message('C', 'S', name), parse(name, open), bind("", name, 0, value), rest);
      case 15 -> together(run("BEGIN"), parse("", open), bind("", "", format, value), rest);
      case 16 -> query("BEGIN");
      case 17, 18 -> query("COMMIT");
      case 19, 20 -> together(run(random.nextBoolean() ? "COMMIT" : "ROLLBACK"), SYNC);
      // What the last request left behind: its statement, or its portal.
      case 21 -> together(bind("", "", format, random.nextInt(4) == 0 ? "x" : value), rest);
      case 22 -> rest;
      default -> query(CHANGES.get(random.nextInt(CHANGES.size())).formatted(role));
    };
  }
}
