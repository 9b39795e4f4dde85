package turntable.system.transactions;

import static org.assertj.core.api.Assertions.assertThat;

import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import turntable.system.EmbeddedCluster;

/** Work that is under way when its table flips. */
class FlipsTest {
  private final String schema = "flips_" + UUID.randomUUID().toString().substring(0, 8);
  private final List<Client> clients = new CopyOnWriteArrayList<>();
  private final Client one = connect();
  private final Client two = connect();

  private Client connect() {
    try {
      Client client = new Client(EmbeddedCluster.shared().connect(), schema);
      clients.add(client);
      return client;
    } catch (SQLException e) {
      throw new IllegalStateException(e);
    }
  }

  @BeforeEach
  void createTables() {
    for (String table : List.of("t", "other")) {
      one.must(
          "CREATE TABLE " + table + " (id int PRIMARY KEY, v bigint NOT NULL)",
          "INSERT INTO " + table + " SELECT i, 0 FROM generate_series(1, 5) i");
    }
  }

  @AfterEach
  void disconnect() throws SQLException {
    for (Client client : clients) {
      client.close();
    }
  }

  private String lastCommits(int count) {
    return one.must(
        "SELECT operation, engine FROM turntable.commits WHERE table_schema = '"
            + schema
            + "' AND table_name = 't' ORDER BY version DESC LIMIT "
            + count);
  }

  @Test
  void anOpenTransactionIsCommittedByTheNewOwner() {
    one.must("BEGIN", "UPDATE t SET v = 1 WHERE id = 1", "UPDATE other SET v = -1 WHERE id = 1");
    two.must("ALTER TABLE t SET ENGINE b");
    one.must("UPDATE t SET v = v + 1 WHERE id <= 2", "COMMIT");
    assertThat(
            two.must("SELECT t.v, other.v FROM t JOIN other USING (id) WHERE id <= 2 ORDER BY id"))
        .isEqualTo("2|-1, 1|0");
    assertThat(lastCommits(2)).isEqualTo("update|b, route|b");
  }

  /** Starts a statement, and returns once it waits for a lock. */
  private CompletableFuture<String> blocked(String sql) {
    CompletableFuture<String> answer = connect().start(sql);
    String waits =
        "SELECT count(*) FROM turntable.lock_waits WHERE table_schema = '" + schema + "'";
    while (two.must(waits).equals("0")) {
      assertThat(answer).isNotDone();
    }
    return answer;
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = ';',
      textBlock =
          """
          UPDATE t SET v = 1 WHERE id = 1; UPDATE t SET v = v + 10 WHERE id = 1 RETURNING v; 11
          SELECT id FROM t WHERE id = 1 FOR UPDATE; DELETE FROM t WHERE id = 1; 1 rows
          SELECT id FROM t WHERE id = 1 FOR KEY SHARE; DELETE FROM t WHERE id = 1; 1 rows
          INSERT INTO t VALUES (9, 0); INSERT INTO t VALUES (9, 1); error 23505
          INSERT INTO t VALUES (1, 0) ON CONFLICT (id) DO UPDATE SET v = 1 WHERE false; UPDATE t SET v = 2 WHERE id = 1; 1 rows
          LOCK TABLE t IN SHARE MODE; UPDATE t SET v = 2 WHERE id = 99; 0 rows
          DELETE FROM t WHERE id = 99; TRUNCATE t; 0 rows
          INSERT INTO t SELECT i, 0 FROM generate_series(6, 9000) i; INSERT INTO t VALUES (77, 1); error 23505
          """)
  void aLockOutlastsAnyNumberOfFlips(String holder, String rival, String answer) {
    one.must("BEGIN", holder);
    two.must(
        "ALTER TABLE t SET ENGINE b", "ALTER TABLE t SET ENGINE a", "ALTER TABLE t SET ENGINE b");
    CompletableFuture<String> waiting = blocked(rival);
    two.must("ALTER TABLE t SET ENGINE a");
    one.must("SELECT count(*) FROM t");
    assertThat(waiting).isNotDone();
    one.must("COMMIT");

    assertThat(waiting.join()).isEqualTo(answer);
  }

  @ParameterizedTest
  @CsvSource({"ROW EXCLUSIVE, 0", "EXCLUSIVE, 7"})
  void aWriteThatWaitsThroughFlipsHasTheSnapshotThatItWouldWithout(String mode, String seen) {
    one.must("BEGIN", "LOCK t IN " + mode + " MODE", "UPDATE t SET v = 7 WHERE id <= 2");
    CompletableFuture<String> waiting =
        blocked("UPDATE t SET v = (SELECT v FROM t WHERE id = 2) WHERE id = 1 RETURNING v");
    two.must("ALTER TABLE t SET ENGINE b");
    one.must("UPDATE t SET v = 7 WHERE id = 3");
    two.must("ALTER TABLE t SET ENGINE a");
    one.must("COMMIT");
    assertThat(waiting.join()).isEqualTo(seen);
  }

  @Test
  void locksThatWereHandedOverAreFreedAtOnce() {
    one.must(
        "BEGIN",
        "UPDATE t SET v = 1 WHERE id = 1",
        "SAVEPOINT s",
        "UPDATE t SET v = 1 WHERE id = 2");
    String free = "SELECT id FROM t WHERE id <= 3 ORDER BY id FOR UPDATE SKIP LOCKED";
    assertThat(two.must("ALTER TABLE t SET ENGINE b", free)).isEqualTo("3");

    one.must("ROLLBACK TO s");
    assertThat(two.must(free)).isEqualTo("2, 3");
    one.must("ROLLBACK");
    assertThat(two.must(free)).isEqualTo("1, 2, 3");
  }

  @Test
  void aWriteThatWaitedForATableLockSeesWhatWasDoneUnderIt() {
    one.must("BEGIN", "LOCK TABLE t IN EXCLUSIVE MODE", "INSERT INTO t VALUES (6, 0)");
    CompletableFuture<String> waiting = blocked("UPDATE t SET v = 1");
    two.must("ALTER TABLE t SET ENGINE b");
    one.must("COMMIT");

    assertThat(waiting.join()).isEqualTo("6 rows");
  }

  @Test
  void aForcedFlipRefusesOpenWorkAlsoWhenTheTableIsThereAlready() {
    one.must("ALTER TABLE t SET ENGINE b", "BEGIN", "UPDATE t SET v = 1 WHERE id = 1");
    two.must("ALTER TABLE t SET ENGINE a", "ALTER TABLE t SET ENGINE a FORCE");

    assertThat(one.run("COMMIT")).isEqualTo("error 40001");
    assertThat(two.must("SELECT sum(v) FROM t")).isEqualTo("0");
  }

  @Test
  void aForcedFlipRefusesOpenWork() {
    one.must("BEGIN", "UPDATE t SET v = 1 WHERE id = 1");
    two.must("ALTER TABLE t SET ENGINE b FORCE");
    assertThat(one.run("COMMIT")).isEqualTo("error 40001");
    assertThat(two.must("SELECT sum(v) FROM t")).isEqualTo("0");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "TABLE t; UPDATE other SET v = 1",
        "UPDATE other SET v = t.id FROM t WHERE t.id = 1",
        "SET TRANSACTION ISOLATION LEVEL REPEATABLE READ; TABLE t; UPDATE other SET v = 1",
        "DECLARE c CURSOR FOR TABLE t; FETCH c; UPDATE other SET v = 1",
        "CREATE TABLE copied AS TABLE t"
      })
  void aForcedFlipRefusesWhatWasWrittenAfterReadingTheTable(String work) {
    one.must("BEGIN", work);
    two.must("ALTER TABLE t SET ENGINE b FORCE");
    one.must("TABLE t");
    assertThat(one.run("COMMIT")).isEqualTo("error 40001");
    assertThat(two.must("SELECT sum(v) FROM other")).isEqualTo("0");

    one.must("BEGIN", work);
    two.must("ALTER TABLE t SET ENGINE a");
    one.must("COMMIT");
  }

  @Test
  void aForcedFlipRefusesAWriteThatFollowsItButRestsOnAnEarlierRead() {
    one.must("BEGIN", "TABLE t");
    two.must("ALTER TABLE t SET ENGINE b FORCE");
    one.must("UPDATE t SET v = 1");
    assertThat(one.run("COMMIT")).isEqualTo("error 40001");
    assertThat(two.must("SELECT sum(v) FROM t")).isEqualTo("0");
  }

  @Test
  void aDeadlockAcrossEnginesFailsOneOfTheTwo() {
    one.must("ALTER TABLE other SET ENGINE b", "BEGIN", "UPDATE t SET v = 1 WHERE id = 1");
    two.must("BEGIN", "UPDATE other SET v = 2 WHERE id = 1");
    CompletableFuture<String> first =
        one.start("UPDATE other SET v = 1 WHERE id = 1").whenComplete((_, _) -> one.run("COMMIT"));
    CompletableFuture<String> second =
        two.start("UPDATE t SET v = 2 WHERE id = 1").whenComplete((_, _) -> two.run("COMMIT"));
    assertThat(List.of(first.join(), second.join()))
        .containsExactlyInAnyOrder("1 rows", "error 40P01");
    assertThat(
            one.must("SELECT t.v = other.v AND t.v > 0 FROM t JOIN other USING (id) WHERE id = 1"))
        .isEqualTo("t");
  }

  /** Both queues stand for longer than a statement's deadline, side by side to save time. */
  @Test
  void onlyAWaitForAClientThatKeepsItsLockMayOutlastTheDeadline() {
    one.must("BEGIN", "UPDATE t SET v = 1 WHERE id = 1");
    CompletableFuture<String> patient = blocked("UPDATE t SET v = v + 10 WHERE id = 1 RETURNING v");
    List<CompletableFuture<String>> moving =
        IntStream.range(0, 40)
            .mapToObj(_ ->
                connect().start("UPDATE other SET v = v + 1 WHERE id = 1; SELECT pg_sleep(0.3)"))
            .toList();
    for (int flip = 0; !moving.stream().allMatch(CompletableFuture::isDone); flip++) {
      two.must("ALTER TABLE t SET ENGINE " + (flip % 2 == 0 ? "b" : "a"), "SELECT pg_sleep(0.5)");
    }
    two.must("SELECT pg_sleep(1)");
    one.must("COMMIT");

    assertThat(patient.join()).isEqualTo("11");
    List<String> answers = moving.stream().map(CompletableFuture::join).toList();
    assertThat(answers).containsOnly("1 rows", "error 40001");
    assertThat(two.must("SELECT v FROM other WHERE id = 1"))
        .isEqualTo(String.valueOf(Collections.frequency(answers, "1 rows")));
  }

  @Test
  void aClientThatVanishesFreesItsLocks() throws SQLException {
    one.must("BEGIN", "UPDATE t SET v = 1 WHERE id = 1");
    CompletableFuture<String> waiting =
        two.start("UPDATE t SET v = v + 2 WHERE id = 1 RETURNING v");
    one.vanish();
    assertThat(waiting.join()).isEqualTo("2");
  }

  @Test
  void hotRowsAndTransfersLoseNothingWhileTablesFlip() {
    AtomicBoolean stop = new AtomicBoolean();
    AtomicInteger increments = new AtomicInteger();
    AtomicInteger transfers = new AtomicInteger();
    List<CompletableFuture<Void>> work = new ArrayList<>();
    for (int i = 0; i < 3; i++) {
      work.add(
          repeat(
              stop,
              client -> {
                client.must("UPDATE t SET v = v + 1000000 WHERE id = 1");
                increments.incrementAndGet();
              }));
      work.add(
          repeat(
              stop,
              client -> {
                client.must(
                    "BEGIN",
                    "UPDATE t SET v = v + 1 WHERE id = 1",
                    "UPDATE other SET v = v - 1 WHERE id = 2",
                    "COMMIT");
                transfers.incrementAndGet();
              }));
    }
    work.add(
        repeat(
            stop,
            client ->
                assertThat(
                        client.must(
                            "SELECT (SELECT sum(v) FROM t) % 1000000 + (SELECT sum(v) FROM other)"))
                    .isEqualTo("0")));
    for (int flip = 0; flip < 30; flip++) {
      awaitMore(transfers, 10, work);
      one.must(
          "ALTER TABLE "
              + (flip % 3 == 0 ? "other" : "t")
              + " SET ENGINE "
              + (flip % 2 == 0 ? "b" : "a"));
    }
    stop.set(true);
    work.forEach(CompletableFuture::join);
    assertThat(one.must("SELECT sum(v) FROM t"))
        .isEqualTo(String.valueOf(increments.get() * 1_000_000L + transfers.get()));
  }

  /**
   * The job takes a number from a sequence each time that it starts, and its length comes from
   * sleeping.
   */
  @Test
  void longJobsSpanFlipsAndNeverStartOver() {
    one.must("INSERT INTO t SELECT i, 0 FROM generate_series(6, 20000) i", "CREATE SEQUENCE runs");
    AtomicBoolean stop = new AtomicBoolean();
    AtomicInteger increments = new AtomicInteger();
    List<CompletableFuture<Void>> work =
        IntStream.range(0, 2)
            .mapToObj(seed -> {
              Random random = new Random(seed);
              return repeat(
                  stop,
                  client -> {
                    client.must(
                        "UPDATE t SET v = v + 1 WHERE id = "
                            + (1 + random.nextInt(random.nextBoolean() ? 3 : 20000)));
                    increments.incrementAndGet();
                  });
            })
            .toList();
    String pause = "(SELECT nextval('runs') > 0 AND pg_sleep(2) IS NOT NULL)";
    List<CompletableFuture<String>> jobs =
        List.of(
            connect().start("UPDATE t SET v = v + 1000000 WHERE " + pause),
            connect().start("UPDATE t SET v = v + 1000000 WHERE id <= 3 AND " + pause),
            connect()
                .start(
                    "SELECT (SELECT sum(v) FROM t) - (SELECT sum(v) FROM t WHERE " + pause + ")"));
    for (String engine : List.of("b", "a", "b")) {
      awaitMore(increments, 50, work);
      one.must("ALTER TABLE t SET ENGINE " + engine);
    }
    assertThat(jobs.stream().map(CompletableFuture::join))
        .containsExactly("20000 rows", "3 rows", "0");
    stop.set(true);
    work.forEach(CompletableFuture::join);
    assertThat(one.must("SELECT sum(v) FROM t"))
        .isEqualTo(String.valueOf(20_003 * 1_000_000L + increments.get()));
    assertThat(one.must("SELECT nextval('runs')")).isEqualTo("4");
  }

  @Test
  void largeUpdatesFollowRowsThatChangeKeysWhileTheTableFlips() {
    one.must(
        "CREATE TABLE moving (id bigint PRIMARY KEY, token int UNIQUE, v bigint)",
        "INSERT INTO moving SELECT i, i, 0 FROM generate_series(1, 6000) i");
    AtomicBoolean stop = new AtomicBoolean();
    AtomicInteger increments = new AtomicInteger();
    List<CompletableFuture<Void>> work = new ArrayList<>();
    for (int seed = 0; seed < 3; seed++) {
      Random random = new Random(seed);
      work.add(
          repeat(
              stop,
              client -> {
                String move = random.nextBoolean() ? ", id = id + 10000" : "";
                assertThat(
                        client.must(
                            "UPDATE moving SET v = v + 1"
                                + move
                                + " WHERE token = "
                                + (1 + random.nextInt(8))))
                    .isEqualTo("1 rows");
                increments.incrementAndGet();
              }));
    }
    for (int job = 0; job < 12; job++) {
      CompletableFuture<String> update = two.start("UPDATE moving SET v = v + 1000000");
      awaitMore(increments, 1 + job, work);
      one.must("ALTER TABLE moving SET ENGINE " + (job % 2 == 0 ? "b" : "a"));
      assertThat(update.join()).isEqualTo("6000 rows");
    }
    stop.set(true);
    work.forEach(CompletableFuture::join);
    assertThat(
            one.must(
                "SELECT count(*), min(v / 1000000), max(v / 1000000), sum(v % 1000000) FROM moving"))
        .isEqualTo("6000|12|12|" + increments.get());
  }

  @Test
  void queueWorkersTakeEachJobOnceWhileTheQueueFlips() {
    one.must(
        "INSERT INTO t SELECT i, 0 FROM generate_series(6, 200) i", "CREATE TABLE paid (id int)");
    AtomicBoolean stop = new AtomicBoolean();
    AtomicInteger paid = new AtomicInteger();
    List<CompletableFuture<Void>> work =
        IntStream.range(0, 4)
            .mapToObj(_ ->
                repeat(
                    stop,
                    client -> {
                      String job =
                          client.must(
                              "BEGIN",
                              "SELECT id FROM t WHERE v = 0 ORDER BY id LIMIT 1 FOR UPDATE SKIP LOCKED");
                      if (!job.isEmpty()) {
                        client.must(
                            "INSERT INTO paid VALUES (" + job + ")",
                            "UPDATE t SET v = 1 WHERE id = " + job);
                      }
                      String outcome = client.run("COMMIT");
                      assertThat(outcome).isEqualTo("0 rows");
                      paid.addAndGet(job.isEmpty() ? 0 : 1);
                    }))
            .toList();
    for (int flip = 0; paid.get() < 200; flip++) {
      awaitUntil(paid, Math.min(200, paid.get() + 10), work);
      one.must("ALTER TABLE t SET ENGINE " + (flip % 2 == 0 ? "b" : "a"));
    }
    stop.set(true);
    work.forEach(CompletableFuture::join);
    assertThat(one.must("SELECT count(*), count(DISTINCT id) FROM paid")).isEqualTo("200|200");
  }

  private CompletableFuture<Void> repeat(AtomicBoolean stop, Consumer<Client> step) {
    Client client = connect();
    return CompletableFuture.runAsync(
        () -> {
          while (!stop.get()) {
            step.accept(client);
          }
        },
        Thread::startVirtualThread);
  }

  private static void awaitMore(
      AtomicInteger counter, int more, List<CompletableFuture<Void>> work) {
    awaitUntil(counter, counter.get() + more, work);
  }

  /** Fails as soon as a worker does. */
  private static void awaitUntil(
      AtomicInteger counter, int goal, List<CompletableFuture<Void>> work) {
    for (; counter.get() < goal; LockSupport.parkNanos(1_000_000)) {
      work.forEach(each -> each.getNow(null));
    }
  }
}
