package turntable.system.transactions;

import static org.assertj.core.api.Assertions.assertThat;

import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import turntable.net.Deadline;
import turntable.system.EmbeddedCluster;

/** Writes too large for the ways that short ones take. */
class LargeWritesTest extends TwoClients {
  @ParameterizedTest
  @ValueSource(strings = {"id int PRIMARY KEY", "id int"})
  void aLoadFindsItsOneRepeatedValue(String id) {
    one.must("CREATE TABLE t (" + id + ", digest bytea UNIQUE, a int, b int, UNIQUE (a, b))");
    String load =
        "INSERT INTO t SELECT g, decode(lpad(to_hex(%s), 16, '0'), 'hex'), g %% 9000, %s FROM generate_series(1, 9001) g";
    assertThat(one.run(load.formatted("least(g, 9000)", "NULL"))).isEqualTo("error 23505");
    assertThat(one.run(load.formatted("g", "0"))).isEqualTo("error 23505");
    assertThat(one.run(load.formatted("g", "NULL"))).isEqualTo("9001 rows");

    one.must("DELETE FROM t WHERE id > 100", "UPDATE t SET id = -id");
    for (int row : new int[] {5, 9001}) {
      assertThat(one.run(load.formatted("CASE g WHEN " + row + " THEN 7 ELSE g + 100 END", "NULL")))
          .isEqualTo("error 23505");
    }
    assertThat(one.run(load.formatted("g + 100", "NULL"))).isEqualTo("9001 rows");
  }

  @Test
  void keysAmongALargeTablesAreLookedUpTogether() {
    one.must(
        "CREATE TABLE t (id int PRIMARY KEY, v int CHECK (v >= 0))",
        "INSERT INTO t SELECT 2 * g, 0 FROM generate_series(1, 140000) g");
    String load =
        """
        INSERT INTO t SELECT CASE g WHEN 1500 THEN %s WHEN 2500 THEN 4 ELSE 280001 - 90 * g END, %s
        FROM generate_series(1, 3000) g
        """;
    assertThat(detailOf(load.formatted("8", "0"))).contains("(id)=(8)");
    assertThat(detailOf(load.formatted("8", "2000 - g"))).contains("(id)=(8)");
    assertThat(detailOf(load.formatted("8", "1000 - g"))).contains("Failing row");
    assertThat(detailOf(load.formatted("279911", "0"))).contains("(id)=(279911)");
    one.must("BEGIN", "DELETE FROM t WHERE id IN (4, 8)");
    assertThat(one.run(load.formatted("8", "0"))).isEqualTo("3000 rows");
    one.must(
        """
        MERGE INTO t USING generate_series(1, 20000) g ON id = 7 * g + 300000 * (g % 2)
        WHEN MATCHED THEN UPDATE SET v = v + 1 WHEN NOT MATCHED THEN INSERT VALUES (7 * g + 300000, 10)
        """,
        "INSERT INTO t SELECT 28 * g, 0 FROM generate_series(1, 100) g ON CONFLICT (id) DO UPDATE SET v = t.v + 1",
        "COMMIT");
    assertThat(one.must("SELECT count(*), sum(v) FROM t")).isEqualTo("152998|110100");
  }

  private String detailOf(String failing) {
    return one.startWithDetail(failing).join();
  }

  private static final String BATCH =
      "INSERT INTO t SELECT g, 'u' || g, 0 FROM generate_series(%d, %d) g";

  private void insertInBatches(int from, int to, String... between) {
    for (int first = from; first < to; first += 500) {
      one.must(between);
      one.must(BATCH.formatted(first, first + 499));
    }
  }

  private void assertLocked(String write) {
    assertThat(other.run(write)).as(write).isEqualTo("error 55P03");
  }

  @ParameterizedTest
  @ValueSource(strings = {"SELECT 1", "SAVEPOINT b; RELEASE b", "SAVEPOINT b"})
  void aTransactionOfManyBatchesKeepsItsRowsAndLocks(String between) {
    other.must(
        "CREATE TABLE t (id int PRIMARY KEY, u text UNIQUE, v int)",
        BATCH.formatted(-5, -1),
        "SET lock_timeout = 30");
    one.must(
        "BEGIN",
        "UPDATE t SET v = 1 WHERE id = -1",
        "DELETE FROM t WHERE id = -2",
        "SELECT FROM t WHERE id = -3 FOR UPDATE");
    insertInBatches(0, 5_000, between);
    one.must("DELETE FROM t WHERE id < 2000 AND id >= 0");
    insertInBatches(5_000, 12_000, between);
    one.must("SAVEPOINT s");
    insertInBatches(12_000, 20_000, between);
    one.must("ROLLBACK TO s");
    for (String engine : List.of("a", "b")) {
      other.must("ALTER TABLE t SET ENGINE " + engine);
      for (int id : new int[] {-1, -2, -3}) {
        assertLocked("UPDATE t SET v = 9 WHERE id = " + id);
      }
      assertLocked("INSERT INTO t VALUES (7, 'came and went', 0)");
      assertLocked("INSERT INTO t VALUES (3000, 'new', 0)");
      assertLocked("INSERT INTO t VALUES (99999, 'u6000', 0)");
      other.must("UPDATE t SET v = v + 10 WHERE id = -4");
    }
    other.must(BATCH.formatted(15_000, 15_000));
    assertThat(one.must("SELECT count(*), sum(v) FROM t")).isEqualTo("10005|21");
    one.must("COMMIT");
    assertThat(other.must("SELECT count(*), sum(v) FROM t")).isEqualTo("10005|21");
  }

  @Test
  void oneWhoWaitsForARowStillWaitsOnceItIsInFiles() {
    other.must("CREATE TABLE t (id int PRIMARY KEY, u text, v int)", BATCH.formatted(-1, -1));
    one.must("BEGIN", "UPDATE t SET v = 1");
    CompletableFuture<String> doubling = other.start("UPDATE t SET v = v * 2 RETURNING v");
    insertInBatches(0, 15_000);
    assertThat(doubling).isNotDone();
    one.must("COMMIT");
    assertThat(doubling.join()).isEqualTo("2");
  }

  @ParameterizedTest
  @ValueSource(ints = {6_000, 60_000})
  void aLoadThatIsDeletedAgainKeepsItsKeys(int rows) {
    other.must("CREATE TABLE t (id int PRIMARY KEY, u text, v int)", "SET lock_timeout = 30");
    one.must("BEGIN", BATCH.formatted(-rows, -1), "DELETE FROM t");
    insertInBatches(0, 10_000);
    assertLocked("INSERT INTO t VALUES (-7)");
    assertThat(one.must("COMMIT", "SELECT count(*), min(id) FROM t")).isEqualTo("10000|0");
  }

  @Test
  void batchesIntoANewTableFollowItsColumns() {
    one.must("BEGIN", "CREATE TABLE t (id int PRIMARY KEY, u text, v int)");
    insertInBatches(0, 15_000);
    one.must("ALTER TABLE t ADD w int DEFAULT 2", "SAVEPOINT s", "ALTER TABLE t DROP w");
    insertInBatches(15_000, 30_000);
    one.must("ROLLBACK TO s");
    insertInBatches(15_000, 30_000);
    assertThat(one.must("COMMIT", "SELECT count(u), sum(w) FROM t")).isEqualTo("30000|60000");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "INSERT INTO t SELECT g, 'u' || g, 0 FROM generate_series(1, 80000) g ON CONFLICT (id) DO UPDATE SET v = t.v + 1 WHERE t.id % 2 = 0",
        "MERGE INTO t USING generate_series(1, 80000) g ON id = g WHEN MATCHED THEN UPDATE SET v = v + 1 - id % 2 WHEN NOT MATCHED THEN INSERT VALUES (g, 'u' || g, 0)"
      })
  void aHugeUpsertLocksOnlyItsOwnRows(String upsert) {
    other.must(
        "CREATE TABLE t (id int PRIMARY KEY, u text UNIQUE, v int)",
        BATCH.formatted(0, 70_000),
        "SET lock_timeout = 30");
    one.must("BEGIN", upsert);
    for (String engine : List.of("a", "b")) {
      other.must("ALTER TABLE t SET ENGINE " + engine, "UPDATE t SET v = v + 1 WHERE id = 0");
      for (int id : new int[] {1, 2, 69_999}) {
        assertLocked("DELETE FROM t WHERE id = " + id);
      }
      assertLocked("INSERT INTO t VALUES (-1, 'u75000', 0)");
    }
    assertThat(one.must("COMMIT", "SELECT count(*), sum(v) FROM t")).isEqualTo("80001|35002");
  }

  @Test
  void aHugeUpsertLosesNoOtherUpdate() {
    other.must("CREATE TABLE t (id int PRIMARY KEY, u text, v int)", BATCH.formatted(1, 80_000));
    CompletableFuture<String> upsert =
        one.start(BATCH.formatted(1, 80_000) + " ON CONFLICT (id) DO UPDATE SET v = t.v + 1");
    int others = 0;
    while (!upsert.isDone()) {
      other.must("UPDATE t SET v = v + 1 WHERE id = " + (80_000 - others++ % 80_000));
    }
    assertThat(upsert.join()).isEqualTo("80000 rows");
    assertThat(one.must("SELECT sum(v) FROM t")).isEqualTo(String.valueOf(80_000 + others));
  }

  @Test
  void aLargeRandomSampleIsDrawnOnce() {
    one.must(
        "CREATE TABLE t (id int PRIMARY KEY, picked int, v int)",
        "INSERT INTO t SELECT g, 0, 0 FROM generate_series(1, 20000) g");
    CompletableFuture<String> sample =
        one.start(
            "UPDATE t SET picked = 1 WHERE lpad(id::text, 2000) IN (SELECT lpad(id::text, 2000) FROM t ORDER BY random() LIMIT 10000)");
    int others = 0;
    while (!sample.isDone()) {
      other.must("UPDATE t SET v = v + 1 WHERE id = " + (others++ % 20000 + 1));
    }
    assertThat(sample.join()).isEqualTo("10000 rows");
    assertThat(one.must("SELECT sum(picked), sum(v) FROM t")).isEqualTo("10000|" + others);
  }

  /** The upsert waits at its first row, so the rival's commit comes after its snapshot. */
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      value = {
        "y | INSERT INTO t VALUES (2, 'x', 0) | 70000 rows",
        "x | UPDATE t SET u = 'z' WHERE id = 3; INSERT INTO t VALUES (-1, 'x', 0) | error 23505"
      })
  void aHugeUpsertFindsUniqueValuesWhereTheyAreNow(String third, String rival, String answer) {
    other.must(
        "CREATE TABLE t (id int PRIMARY KEY, u text UNIQUE, v int)",
        "INSERT INTO t VALUES (1, 'first', 0), (3, '%s', 0)".formatted(third),
        "BEGIN",
        "UPDATE t SET v = 1 WHERE id = 1");
    CompletableFuture<String> upsert =
        one.start(
            "INSERT INTO t SELECT g, CASE g WHEN 70000 THEN 'x' ELSE 'u' || g END, 0 FROM generate_series(1, 70000) g ON CONFLICT (id) DO UPDATE SET u = excluded.u");
    awaitLockWaitOf(upsert);
    other.must(rival, "COMMIT");
    assertThat(upsert.join()).isEqualTo(answer);
    assertThat(one.must("SELECT count(*) FROM t WHERE u || '' = 'x'")).isEqualTo("1");
  }

  @Test
  void eachOfManySavepointsCanBeGoneBackTo() {
    other.must("CREATE TABLE t (id int PRIMARY KEY, u text UNIQUE, v int)");
    one.must("BEGIN");
    for (int batch = 0; batch < 30; batch++) {
      one.must("SAVEPOINT s" + batch, BATCH.formatted(batch * 1_100, batch * 1_100 + 1_099));
      one.must("DELETE FROM t WHERE id = " + batch);
    }
    for (int batch : new int[] {27, 24, 13, 12, 11}) {
      String totals = "%d|%d|%d".formatted(batch * 1_099, batch, batch * 1_100 - 1);
      assertThat(one.run("INSERT INTO t VALUES (-1, 'u99', 0)")).isEqualTo("error 23505");
      assertThat(one.must("ROLLBACK TO s" + batch, "SELECT count(*), min(id), max(id) FROM t"))
          .isEqualTo(totals);
      one.must(BATCH.formatted(0, batch - 1), BATCH.formatted(batch * 1_100, batch * 1_100));
    }
    assertThat(one.must("COMMIT", "SELECT count(*) FROM t")).isEqualTo("12101");
  }

  @Test
  void aHugeUpsertIsNotComputedAgainAtAFlip() throws SQLException {
    other.must(
        "CREATE SEQUENCE s",
        "CREATE TABLE t (id int PRIMARY KEY, n bigint)",
        "INSERT INTO t VALUES (30000, 0)");
    try (Client holder = new Client(EmbeddedCluster.shared().connect("proxy-2"), schema)) {
      holder.must("BEGIN", "UPDATE t SET n = -1");
      CompletableFuture<String> upsert =
          one.start(
              "INSERT INTO t SELECT g, nextval('s') FROM generate_series(1, 70000) g ON CONFLICT (id) DO UPDATE SET n = excluded.n");
      awaitLockWaitOf(upsert);
      other.must("ALTER TABLE t SET ENGINE b");
      holder.must("COMMIT");
      assertThat(upsert.join()).isEqualTo("70000 rows");
    }
    assertThat(one.must("SELECT count(*) FROM t WHERE n = id")).isEqualTo("70000");
  }

  /** It waits in its last chunk, and a write by another makes the new owner take over. */
  @ParameterizedTest
  @CsvSource({"70000, 70000 rows", "1, error 21000"})
  void aHugeUpsertKeepsItsChunksAndTheirLocksAtAFlip(int lastId, String answer)
      throws SQLException {
    other.must(
        "CREATE SEQUENCE s",
        "CREATE TABLE t (id int PRIMARY KEY, n bigint)",
        "INSERT INTO t SELECT generate_series(0, 70000), 0",
        "SET lock_timeout = 30");
    try (Client holder = new Client(EmbeddedCluster.shared().connect("proxy-2"), schema)) {
      holder.must("BEGIN", "UPDATE t SET n = -1 WHERE id = 69999");
      CompletableFuture<String> upsert =
          one.start(
              "INSERT INTO t SELECT CASE g WHEN 70000 THEN %d ELSE g END, 0 FROM generate_series(1, 70000) g ON CONFLICT (id) DO UPDATE SET n = CASE t.id WHEN 1 THEN nextval('s') END"
                  .formatted(lastId));
      awaitLockWaitOf(upsert);
      for (String engine : List.of("b", "a", "b")) {
        other.must("ALTER TABLE t SET ENGINE " + engine, "UPDATE t SET n = 0 WHERE id = 0");
        assertLocked("DELETE FROM t WHERE id = 1");
        awaitLockWaitOf(upsert);
      }
      holder.must("COMMIT");
      assertThat(upsert.join()).isEqualTo(answer);
    }
    assertThat(other.must("SELECT last_value FROM s")).isEqualTo("1");
    assertThat(other.must("RESET lock_timeout", "DELETE FROM t")).isEqualTo("70001 rows");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      value = {
        "INSERT INTO t SELECT g, concat('u', g), 0 FROM generate_series(1, 70000) g ON CONFLICT (id) DO UPDATE SET v = t.v + 1 RETURNING id | 70000 | 70001,30000,200",
        "UPDATE t SET id = id + 100000, v = 2 WHERE id > 0 RETURNING id | 30000 | 30001,60000,0",
        "DELETE FROM t WHERE id > 15000 RETURNING id | 15000 | 15001,0,100"
      })
  void flipsThatNeverStopRefuseNoLargeWrite(String write, int rows, String totals) {
    other.must(
        "CREATE TABLE t (id int PRIMARY KEY, u text UNIQUE, v int)",
        BATCH.formatted(0, 30_000),
        "CREATE TABLE child (id int REFERENCES t ON UPDATE SET NULL ON DELETE CASCADE)",
        "INSERT INTO child SELECT generate_series(150, 30000, 150)");
    CompletableFuture<String> writing = one.start(write);
    for (int flips = 0; !writing.isDone(); flips++) {
      other.must(
          "ALTER TABLE t SET ENGINE " + (flips % 2 == 0 ? "b" : "a"),
          "UPDATE t SET v = 0 WHERE id = 0",
          "SELECT pg_sleep(0.1)");
    }
    assertThat(writing.join().split("[^0-9]+")).hasSize(rows).doesNotHaveDuplicates();
    assertThat(
            one.must(
                "SELECT count(*) || ',' || sum(v) || ',' || (SELECT count(id) FROM child) FROM t"))
        .isEqualTo(totals);
  }

  @ParameterizedTest
  @CsvSource({"70000, 70000", "24000, 800"})
  void manyRowsThatAreOnlyLockedAreNotWritten(int rows, int perStatement) throws SQLException {
    other.must(
        "CREATE TABLE t (id int PRIMARY KEY, u text UNIQUE, v int)",
        BATCH.formatted(0, rows),
        "SET lock_timeout = 30");
    try (Client reader = new Client(EmbeddedCluster.shared().connect("proxy-2"), schema)) {
      reader.must("BEGIN ISOLATION LEVEL REPEATABLE READ", "SELECT count(*) FROM t");
      one.must("BEGIN");
      for (int first = 1; first < rows; first += perStatement) {
        one.must(
            BATCH.formatted(first, first + perStatement - 1)
                + " ON CONFLICT (id) DO UPDATE SET v = 1 WHERE t.id = 2");
      }
      for (String engine : List.of("a", "b")) {
        other.must("ALTER TABLE t SET ENGINE " + engine);
        for (int id : new int[] {1, 2, rows / 2, rows}) {
          assertLocked("UPDATE t SET v = 9 WHERE id = " + id);
        }
      }
      one.must("COMMIT");
      assertThat(reader.run("UPDATE t SET v = 2 WHERE id > 2")).isEqualTo(rows - 2 + " rows");
      assertThat(reader.run("UPDATE t SET v = 2 WHERE id = 2")).isEqualTo("error 40001");
    }
  }

  @Test
  void largeWritesOfTheSameRowsLoseNoUpdateThroughFlips() throws Exception {
    other.must("CREATE TABLE t (id int PRIMARY KEY, u text, v int)", BATCH.formatted(1, 20_000));
    Deadline end = Deadline.after(Duration.ofSeconds(Integer.getInteger("large.seconds", 3)));
    List<Future<Long>> added = new ArrayList<>();
    try (ExecutorService threads = Executors.newCachedThreadPool()) {
      for (int seed = 0; seed < 8; seed++) {
        Random random = new Random(seed);
        added.add(threads.submit(() -> addToRanges(random, end)));
      }
      for (int flips = 0; !end.passed(); flips++) {
        other.must(
            "ALTER TABLE t SET ENGINE " + (flips % 2 == 0 ? "b" : "a"), "SELECT pg_sleep(0.3)");
      }
    }
    long sum = added.stream().mapToLong(Future::resultNow).sum();
    assertThat(sum).isPositive();
    assertThat(one.must("SELECT sum(v) FROM t")).isEqualTo(String.valueOf(sum));
  }

  /** Returns how much its committed transactions added in all. */
  private long addToRanges(Random random, Deadline end) throws SQLException {
    long added = 0;
    try (Client client = new Client(EmbeddedCluster.shared().connect("proxy-1"), schema)) {
      while (!end.passed()) {
        StringBuilder writes = new StringBuilder("BEGIN; ");
        long rows = 0;
        for (int part = 0; part < 2; part++) {
          int size = List.of(1, 20, 1_200, 2_500).get(random.nextInt(4));
          int first = part * 10_000 + random.nextInt(1, 10_000 - size);
          String write =
              random.nextBoolean()
                  ? BATCH + " ON CONFLICT (id) DO UPDATE SET v = t.v + 1; "
                  : "UPDATE t SET v = v + 1 WHERE id BETWEEN %d AND %d; ";
          writes.append(write.formatted(first, first + size - 1));
          rows += size;
        }
        String outcome = client.run(writes + "COMMIT");
        if (outcome.startsWith("error")) {
          assertThat(outcome).isIn("error 40P01", "error 40001");
          client.must("ROLLBACK");
        } else {
          added += rows;
        }
      }
    }
    return added;
  }

  @Test
  void aLongAnswerArrivesBeforeItsCommit() {
    one.must("CREATE TABLE t (id int PRIMARY KEY)");
    assertThat(one.must("INSERT INTO t SELECT generate_series(1, 3) RETURNING repeat('x', 300000)"))
        .hasSize(900_004);
    assertThat(other.must("SELECT count(*) FROM t")).isEqualTo("3");
  }

  private void awaitLockWaitOf(CompletableFuture<String> statement) {
    String waits = "SELECT count(*) FROM turntable.lock_waits WHERE table_schema = current_schema";
    while (other.must(waits).equals("0")) {
      assertThat(statement).isNotDone();
    }
  }
}
