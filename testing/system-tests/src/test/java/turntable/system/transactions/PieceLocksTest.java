package turntable.system.transactions;

import static org.assertj.core.api.Assertions.assertThat;

import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import turntable.engineapi.Partnership;
import turntable.engineapi.Piece;
import turntable.engineapi.Reply;
import turntable.engineapi.Request;
import turntable.system.simulation.InVirtualTime;

/** How transactions in one piece meet other transactions' locks, and a writer's death. */
@InVirtualTime
class PieceLocksTest extends TappedCluster {
  private static final List<String> ENGINE_A = List.of("engine-a-1", "engine-a-2");
  private static final String ADD = "UPDATE t SET v = v + 1 WHERE id = 1";
  private static final String PAY =
      ADD + " RETURNING v; INSERT INTO log (v) SELECT v FROM t WHERE id = 1";

  @BeforeEach
  void createLog() {
    one.must("CREATE TABLE log (id serial PRIMARY KEY, v int, account int REFERENCES t)");
  }

  @ParameterizedTest
  @ValueSource(strings = {"a", "b"})
  void aCrowdBehindALongHolderGoesOnTogetherAndInOrder(String engineOfLog) throws SQLException {
    one.must("ALTER TABLE log SET ENGINE " + engineOfLog, "BEGIN", PAY);
    AtomicInteger apart = countSingleStatements("proxy-2");
    List<Client> crowd = new ArrayList<>();
    for (int i = 0; i < 40; i++) {
      crowd.add(new Client(cluster.connect("proxy-2"), schema));
    }
    List<CompletableFuture<String>> answers =
        crowd.stream().map(client -> client.start(PAY)).toList();
    while (!two.must(
            "SELECT count(*) FROM turntable.lock_waits WHERE table_schema = current_schema")
        .equals("40")) {
      assertThat(answers).noneMatch(CompletableFuture::isDone);
    }
    for (String limit : List.of("statement_timeout", "lock_timeout")) {
      two.must("RESET statement_timeout", "SET " + limit + " = 300");
      assertThat(two.run(PAY))
          .isEqualTo(limit.equals("lock_timeout") ? "error 55P03" : "error 57014");
    }
    one.must("COMMIT");
    assertThat(answers.stream().map(answer -> Integer.valueOf(answer.join())).sorted())
        .isEqualTo(IntStream.rangeClosed(2, 41).boxed().toList());
    assertThat(
            one.must(
                "SELECT count(*) FROM (SELECT v, rank() OVER (ORDER BY id) FROM log) l WHERE v = rank"))
        .isEqualTo("41");
    assertThat(apart.get()).as("statements that were sent by themselves").isLessThan(crowd.size());
    for (Client client : crowd) {
      client.close();
    }
  }

  @Test
  void aCrowdOverTwoWritersHoldsUpNoPieceThatDoesNotNeedItsRow() throws SQLException {
    String pay = "INSERT INTO log (id) VALUES (%d); UPDATE t SET v = v + 1 WHERE id = %d";
    one.must("ALTER TABLE log SET ENGINE b");
    IntStream.range(-9, 0).forEach(id -> two.must(pay.formatted(id, 2)));
    one.must("BEGIN", ADD);
    List<Client> crowd = new ArrayList<>();
    List<CompletableFuture<String>> answers = new ArrayList<>();
    for (int i = 0; i < 70; i++) {
      crowd.add(new Client(cluster.connect("proxy-2"), schema));
    }
    crowd.forEach(client -> answers.add(client.start(pay.formatted(answers.size(), 1))));
    one.must("SELECT pg_sleep(0.05)");

    two.must("SET statement_timeout = '5s'", pay.formatted(100, 2));
    assertThat(two.run(pay.formatted(-1, 1))).isEqualTo("error 23505");
    assertThat(answers).noneMatch(CompletableFuture::isDone);
    one.must("COMMIT");
    assertThat(answers).allMatch(answer -> answer.join().equals("1 rows"));
    assertThat(one.must("SELECT v FROM t WHERE id = 1")).isEqualTo("71");
    for (Client client : crowd) {
      client.close();
    }
  }

  /** Places lapse after 50 ms, which the clock of this test shows exactly. */
  @Test
  void aRowsQueueLeavesPlacesForOtherStatements() throws SQLException {
    List<Client> crowd = new ArrayList<>();
    for (int i = 0; i < 300; i++) {
      crowd.add(new Client(cluster.connect("proxy-2"), schema));
    }
    String probe = "SELECT v FROM t WHERE id = 2";
    two.must(PAY, PAY, probe);
    one.must("BEGIN", ADD);
    List<CompletableFuture<String>> answers =
        crowd.stream().map(client -> client.start(PAY)).toList();
    one.must("SELECT pg_sleep(0.005)");
    CompletableFuture<String> other = two.start(probe);
    one.must("SELECT pg_sleep(0.03)");

    assertThat(other).isCompletedWithValue("0");
    one.must("COMMIT");
    assertThat(answers.stream().map(answer -> Integer.valueOf(answer.join())).sorted())
        .isEqualTo(IntStream.rangeClosed(4, 303).boxed().toList());
    for (Client client : crowd) {
      client.close();
    }
  }

  @Test
  void aFullQueueThatMovesSlowlyRefusesNewcomersAndServesItsOwn() throws SQLException {
    List<Client> crowd = new ArrayList<>();
    for (int i = 0; i < 360; i++) {
      crowd.add(new Client(cluster.connect("proxy-" + (1 + i % 2)), schema));
      crowd.getLast().must("BEGIN");
    }
    one.must("BEGIN", ADD);
    List<CompletableFuture<String>> answers =
        crowd.stream()
            .map(client ->
                client
                    .start(ADD)
                    .thenApplyAsync(
                        answer -> answer + client.must("SELECT pg_sleep(0.005)", "COMMIT"),
                        Thread::startVirtualThread))
            .toList();
    // Any number may wait for a client that keeps its lock.
    one.must("SELECT pg_sleep(1.5)", "COMMIT");
    while (answers.stream().filter(CompletableFuture::isDone).count() < 70) {
      one.must("SELECT pg_sleep(0.005)");
    }

    assertThat(List.of(two.run(ADD), two.run(PAY))).containsOnly("error 40001");
    two.must("UPDATE t SET v = 1 WHERE id = 2");
    assertThat(answers).allMatch(answer -> answer.join().startsWith("1 rows"));
    assertThat(two.must(PAY, "SELECT v FROM t WHERE id = 1")).isEqualTo("362");
    for (Client client : crowd) {
      client.close();
    }
  }

  @Test
  void longBatchesKeepOneOrderAndSkipNoValueThroughFlips() throws SQLException {
    one.must("CREATE TABLE own (id serial PRIMARY KEY, v int)", "INSERT INTO own VALUES (0, 0)");
    IntFunction<String> pay =
        divisor ->
            "UPDATE own SET v = v + 1 WHERE id = 0 RETURNING v; SELECT 1 / (v + %d - v) FROM own WHERE id = 0;"
                    .formatted(divisor)
                + " INSERT INTO own (v) SELECT v FROM own WHERE id = 0";
    List<CompletableFuture<List<String>>> answers = new ArrayList<>();
    List<Client> crowd = new ArrayList<>();
    for (int i = 0; i < 48; i++) {
      crowd.add(new Client(cluster.connect("proxy-" + (1 + i % 2)), schema));
    }
    crowd.forEach(client ->
        answers.add(
            CompletableFuture.supplyAsync(
                () -> IntStream.range(0, 50).mapToObj(i -> client.run(pay.apply(i % 10))).toList(),
                Thread::startVirtualThread)));
    for (int flips = 0; !answers.stream().allMatch(CompletableFuture::isDone); flips++) {
      one.must(
          "SELECT pg_sleep(0.4)", "ALTER TABLE own SET ENGINE " + (flips % 2 == 0 ? "b" : "a"));
    }

    assertThat(
            answers.stream()
                .flatMap(each -> each.join().stream())
                .filter(answer -> !answer.equals("error 22012"))
                .map(Integer::valueOf)
                .sorted())
        .isEqualTo(IntStream.rangeClosed(1, 48 * 45).boxed().toList());
    assertThat(one.must("SELECT count(*) FROM own WHERE id = v"))
        .isEqualTo(String.valueOf(48 * 45));
    for (Client client : crowd) {
      client.close();
    }
  }

  private AtomicInteger countSingleStatements(String proxy) {
    return tap(proxy)
        .count(message ->
            message instanceof Request request && request.work() instanceof Request.Write);
  }

  /** A table's id chooses its writer, and a piece has two writers at most. */
  private void createLateAtWriterOfLog(String engine) {
    AtomicInteger atOneWriter =
        tap("proxy-2")
            .count(message ->
                message instanceof Request request
                    && request.work() instanceof Request.RunPiece work
                    && work.piece().partner() == null);
    for (int tries = 0; atOneWriter.get() == 0; tries++) {
      assertThat(tries).isLessThan(40);
      two.must(
          "DROP TABLE IF EXISTS late",
          "CREATE TABLE late (id int PRIMARY KEY, account int REFERENCES t INITIALLY DEFERRED)",
          "ALTER TABLE late SET ENGINE " + engine,
          "DELETE FROM log WHERE id = 0; DELETE FROM late WHERE id = 0");
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"a", "b"})
  void oneThatChangesNothingIsAnsweredAsAPiece(String engineOfLog) {
    one.must("ALTER TABLE log SET ENGINE " + engineOfLog);
    createLateAtWriterOfLog(engineOfLog);
    one.must(PAY);
    AtomicInteger apart = countSingleStatements("proxy-1");
    one.must("BEGIN; " + PAY + "; INSERT INTO late VALUES (1, 9); ROLLBACK");
    assertThat(one.run(ADD + "; INSERT INTO log (account) VALUES (9)")).isEqualTo("error 23503");
    assertThat(one.run("BEGIN; " + ADD + "; INSERT INTO late VALUES (1, 9); COMMIT"))
        .isEqualTo("error 23503");
    assertThat(one.run("INSERT INTO late VALUES (1, 9)")).isEqualTo("error 23503");
    assertThat(apart).hasValue(0);

    one.must("INSERT INTO late VALUES (1, 9); UPDATE late SET account = 1 WHERE id = 1");
    assertThat(two.must("SELECT v, nextval('log_id_seq'), account FROM t, late WHERE t.id = 1"))
        .isEqualTo("1|4|1");
  }

  private static final String PAY_BY_FUNCTION =
      """
      CREATE FUNCTION pay(OUT entry int, OUT total int) LANGUAGE plpgsql AS $$ DECLARE token float8; BEGIN
        UPDATE t SET v = v + 1 WHERE id = 1 RETURNING v, random() INTO total, token;
        UPDATE log SET v = v + 1 WHERE id = 0 AND token >= 0;
        IF NOT found THEN RAISE 'no sum'; END IF;
        INSERT INTO log (v, account) VALUES (total, 1) RETURNING id INTO entry;
      END $$
      """;

  @Test
  void aFunctionOverTwoWritersTakesOneTurn() {
    one.must("ALTER TABLE log SET ENGINE b", "INSERT INTO log VALUES (0, 0)", PAY_BY_FUNCTION);
    // By then the proxy knows both tables to be as busy, and lets the first one's writer lead.
    IntStream.range(0, 9).forEach(_ -> one.must("SELECT pay()"));
    List<AtomicInteger> turns =
        ENGINE_A.stream()
            .map(node ->
                tap(node)
                    .count(message -> message instanceof Partnership.Turn turn && !turn.draws()))
            .toList();
    assertThat(one.must("SELECT * FROM pay()")).isEqualTo("10|10");
    assertThat(turns.stream().mapToInt(AtomicInteger::get).sum()).isEqualTo(1);
    assertThat(two.must("SELECT v FROM log WHERE id = 0")).isEqualTo("10");
  }

  @Test
  void aStreamOverTwoWritersOverlapsAndStarvesNobody() throws SQLException {
    one.must("ALTER TABLE log SET ENGINE b", "INSERT INTO log VALUES (0, 0)", PAY_BY_FUNCTION);
    List<AtomicInteger> overlaps =
        ENGINE_A.stream()
            .map(node ->
                tap(node)
                    .count(
                        message -> message instanceof Partnership.Turn turn && turn.follows() != 0))
            .toList();
    AtomicBoolean over = new AtomicBoolean();
    List<Client> crowd = new ArrayList<>();
    for (int i = 0; i < 12; i++) {
      crowd.add(new Client(cluster.connect("proxy-" + (1 + i % 2)), schema));
    }
    List<CompletableFuture<List<String>>> answers =
        crowd.stream()
            .map(client ->
                CompletableFuture.supplyAsync(
                    () ->
                        Stream.generate(
                                () -> over.get() ? "" : client.must("SELECT total FROM pay()"))
                            .takeWhile(answer -> !answer.isEmpty())
                            .toList(),
                    Thread::startVirtualThread))
            .toList();
    try {
      for (int i = 0; i < 6; i++) {
        one.must(
            "SELECT pg_sleep(0.02)",
            "BEGIN",
            "UPDATE log SET v = v + 1000000 WHERE id = 0",
            "COMMIT");
        one.must("ALTER TABLE log SET ENGINE " + (i % 3 == 1 ? "a" : "b"));
      }
    } finally {
      over.set(true);
    }
    List<Integer> totals =
        answers.stream()
            .flatMap(each -> each.join().stream())
            .map(Integer::valueOf)
            .sorted()
            .toList();
    assertThat(totals).isEqualTo(IntStream.rangeClosed(1, totals.size()).boxed().toList());
    assertThat(one.must("SELECT v - 6000000 FROM log WHERE id = 0")).isEqualTo("" + totals.size());
    assertThat(overlaps).anyMatch(count -> count.get() > 0);
    for (Client client : crowd) {
      client.close();
    }
  }

  @Test
  void aPieceThatHasWaitedReadsTheClockAgain() {
    one.must(
        "CREATE TABLE times (id int PRIMARY KEY, at timestamptz)",
        "INSERT INTO times VALUES (1, now())");
    one.must("BEGIN", "SELECT FROM times WHERE id = 1 FOR UPDATE");
    CompletableFuture<String> piece =
        two.start("UPDATE times SET at = clock_timestamp() WHERE id = 1; " + ADD);
    String freed = one.must("SELECT pg_sleep(0.03)", "SELECT clock_timestamp()");
    one.must("COMMIT");
    piece.join();
    assertThat(one.must("SELECT at >= '" + freed + "' FROM times")).isEqualTo("t");
  }

  @Test
  void aTimedUuidIsNoOlderThanAWaitAtTheOtherWriter() {
    one.must(
        "CREATE EXTENSION \"uuid-ossp\"",
        "CREATE TABLE tags (id int PRIMARY KEY, tag uuid)",
        "INSERT INTO tags VALUES (1)",
        "CREATE TABLE held (id int PRIMARY KEY, v int)",
        "INSERT INTO held VALUES (1, 0)",
        "ALTER TABLE held SET ENGINE b");
    String tag =
        "UPDATE held SET v = 1 WHERE id = 1; UPDATE tags SET tag = uuid_generate_v1() WHERE id = 1";
    // The older table's writer then leads, and so runs ahead of the other's wait.
    IntStream.range(0, 9).forEach(_ -> two.must(tag));
    one.must("BEGIN", "SELECT FROM held WHERE id = 1 FOR UPDATE");
    CompletableFuture<String> piece = two.start(tag);
    UUID freed = UUID.fromString(one.must("SELECT pg_sleep(0.03)", "SELECT uuid_generate_v1()"));
    one.must("COMMIT");
    piece.join();
    assertThat(UUID.fromString(one.must("SELECT tag FROM tags WHERE id = 1")).timestamp())
        .isGreaterThanOrEqualTo(freed.timestamp());
  }

  @Test
  void oneThatWaitsInABusyLaneStaysAPiece() throws SQLException {
    String piece = "UPDATE t SET v = v + 1 WHERE id = %d; INSERT INTO log (v) VALUES (0)";
    List<Client> crowd = new ArrayList<>();
    for (int i = 0; i < 6; i++) {
      crowd.add(new Client(cluster.connect("proxy-2"), schema));
      crowd.getLast().must(piece.formatted(2));
    }
    one.must("BEGIN", ADD);
    AtomicInteger apart = countSingleStatements("proxy-2");
    CompletableFuture<String> waiting = two.start(piece.formatted(1));
    for (int round = 0; round < 60; round++) {
      one.must("SELECT pg_sleep(0.01)");
      crowd.forEach(client -> client.must(piece.formatted(2)));
    }
    one.must("COMMIT");
    assertThat(waiting.join()).isEqualTo("1 rows");
    assertThat(apart).hasValue(0);
    for (Client client : crowd) {
      client.close();
    }
  }

  @Test
  void oneThatWaitsAloneHoldsItsEarlierLocks() {
    one.must("BEGIN", ADD);
    CompletableFuture<String> piece = two.start("UPDATE t SET v = 5 WHERE id = 2; " + ADD);
    one.awaitLockWaitOf(piece);
    assertThat(one.run("SELECT FROM t WHERE id = 2 FOR UPDATE NOWAIT")).isEqualTo("error 55P03");
    assertThat(piece.join()).isEqualTo("1 rows");
  }

  /** Holds back the next answers that a writer sends ahead. */
  private List<Tap.Trap> holdAnswers() {
    return ENGINE_A.stream()
        .map(node -> tap(node).holdRequest(Piece.Foretold.class::isInstance))
        .toList();
  }

  private static void awaitAny(List<Tap.Trap> traps, CompletableFuture<String> unless) {
    CompletableFuture.anyOf(traps.getFirst().sprung(), traps.getLast().sprung(), unless).join();
  }

  @Test
  void aRowThatIsFreedDuringItsBatchsDrawGivesItNoEarlierValue() throws SQLException {
    String pay =
        "UPDATE own SET v = v + 1 WHERE id = %1$d; INSERT INTO own (v) SELECT v FROM own WHERE id = %1$d";
    one.must(
        "CREATE TABLE own (id serial PRIMARY KEY, v int)",
        "INSERT INTO own VALUES (-1, -100), (-2, 0)",
        pay.formatted(-1),
        // From now on batches draw ahead of their commits.
        "SELECT nextval('own_id_seq')",
        pay.formatted(-1));
    try (Client blocked = new Client(cluster.connect("proxy-1"), schema);
        Client other = new Client(cluster.connect("proxy-1"), schema)) {
      two.must("BEGIN", "UPDATE own SET v = 1 WHERE id = -2");
      List<Tap.Trap> firstBatch = holdAnswers();
      awaitAny(firstBatch, one.start(pay.formatted(-1)));
      CompletableFuture<String> late = blocked.start(pay.formatted(-2));
      // The draw makes the next batch guess wrong, and so run again.
      two.must("SELECT pg_sleep(0.1)", "SELECT nextval('own_id_seq')");
      CompletableFuture<String> beside = other.start(pay.formatted(-1));
      two.must("SELECT pg_sleep(0.1)");
      List<Tap.Trap> secondBatch = holdAnswers();
      firstBatch.forEach(Tap.Trap::open);
      awaitAny(secondBatch, beside);
      two.must(
          "SELECT pg_sleep(0.05)",
          "INSERT INTO own (v) VALUES (1)",
          "COMMIT",
          "SELECT pg_sleep(0.05)");
      secondBatch.forEach(Tap.Trap::open);
      assertThat(List.of(late.join(), beside.join())).containsOnly("1 rows");
      assertThat(two.must("SELECT v FROM own WHERE id > 0 AND v > 0 ORDER BY id"))
          .isEqualTo("1, 2");
    }
  }

  @Test
  void aFlipBeforeItsCommitSkipsNoValue() {
    String add = "INSERT INTO own DEFAULT VALUES RETURNING id; INSERT INTO own DEFAULT VALUES";
    one.must("CREATE TABLE own (id serial PRIMARY KEY)", add);
    List<Tap.Trap> traps = holdAnswers();
    CompletableFuture<String> piece = one.start(add);
    awaitAny(traps, piece);
    two.must("ALTER TABLE own SET ENGINE b");
    traps.forEach(Tap.Trap::open);

    assertThat(piece.join()).isEqualTo("3");
    assertThat(two.must("SELECT nextval('own_id_seq')")).isEqualTo("5");
    assertThat(one.must(add)).isEqualTo("6");
    two.must("ALTER TABLE own SET ENGINE a");
    assertThat(one.must(add)).isEqualTo("8");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "INSERT INTO log (account) VALUES (9); COMMIT",
        "INSERT INTO log (v) VALUES (0); ROLLBACK"
      })
  void aFlipSkipsNoValueThatAnUndonePieceDrewAtItsSecondWriter(String end) {
    one.must("ALTER TABLE log SET ENGINE b", PAY);
    List<Tap.Trap> traps =
        ENGINE_A.stream()
            .map(node ->
                tap(node)
                    .holdRequest(
                        message -> message instanceof Partnership.Turn turn && turn.draws()))
            .toList();
    CompletableFuture<String> piece = one.start("BEGIN; " + ADD + "; " + end);
    awaitAny(traps, piece);
    assertThat(piece).isNotDone();
    two.must(
        "ALTER TABLE t SET ENGINE b",
        "UPDATE t SET v = 7 WHERE id = 2",
        "GRANT SELECT ON t TO PUBLIC");
    traps.forEach(Tap.Trap::open);

    piece.join();
    assertThat(two.must("SELECT nextval('log_id_seq')")).isEqualTo("3");
  }

  @Test
  void twoWritersDoNotShareASequence() {
    one.must(
        "CREATE TABLE x (id serial PRIMARY KEY, v int)",
        "CREATE TABLE y (id int DEFAULT nextval('x_id_seq'), v int)",
        "ALTER TABLE y SET ENGINE b");
    // The later rounds start from guesses that are out of date.
    for (int v = 1; v < 15; v += 3) {
      one.must(
          "INSERT INTO x (v) VALUES (%d); INSERT INTO y (v) VALUES (%d); INSERT INTO x (v) VALUES (%d)"
              .formatted(v, v + 1, v + 2));
    }
    assertThat(one.must("SELECT count(*) FROM (TABLE x UNION TABLE y) u WHERE id = v"))
        .isEqualTo("15");
  }

  @Test
  void aFunctionRunsAsItNowIsAndOnlyWithItsRights() {
    String define =
        "CREATE OR REPLACE FUNCTION f() RETURNS int LANGUAGE sql AS 'UPDATE t SET v = v + %d WHERE id = 1 RETURNING v'";
    AtomicInteger pieces =
        tap("proxy-1")
            .count(message ->
                message instanceof Request request && request.work() instanceof Request.RunPiece);
    two.must(
        define.formatted(1),
        "CREATE ROLE " + schema,
        "GRANT ALL ON SCHEMA " + schema + " TO PUBLIC",
        "GRANT ALL ON t TO PUBLIC");
    assertThat(one.must("SET ROLE " + schema, "SELECT f()", "SELECT f()")).isEqualTo("2");
    assertThat(pieces).hasPositiveValue();
    two.must(define.formatted(10));
    assertThat(one.must("SELECT f()")).isEqualTo("12");
    for (String right : List.of("EXECUTE ON FUNCTION f", "UPDATE ON t")) {
      two.must("REVOKE " + right + " FROM PUBLIC");
      assertThat(one.run("SELECT f()")).isEqualTo("error 42501");
      two.must("GRANT " + right + " TO PUBLIC");
      one.must("SELECT f()", "SELECT f()");
    }
  }

  @Test
  void anOutdatedPlanDrawsNothing() {
    one.must(PAY);
    two.must("ALTER SEQUENCE log_id_seq RESTART 500");
    one.must(PAY);
    assertThat(one.must("SELECT id FROM log ORDER BY id")).isEqualTo("1, 500");
  }

  @Test
  void itsReadDoesNotWaitForAnOpenChange() {
    one.must("BEGIN", ADD);
    assertThat(two.must("SELECT v FROM t WHERE id = 1; UPDATE t SET v = 5 WHERE id = 2"))
        .isEqualTo("0");
  }

  @Test
  void theOtherEngineRehearsesABusyTableWithoutEffect() {
    List<AtomicInteger> rehearsed =
        Stream.of("engine-b-1", "engine-b-2")
            .map(node ->
                tap(node)
                    .countServed((message, reply) ->
                        message instanceof Request && Boolean.TRUE.equals(reply)))
            .toList();
    one.must(
        "CREATE TABLE own (id serial PRIMARY KEY, v int)",
        "INSERT INTO own VALUES (-1, 0), (0, 0)");
    two.must("BEGIN", "UPDATE own SET v = 1 WHERE id = -1");
    for (int i = 0; i < 600; i++) {
      one.must("UPDATE own SET v = v + 1 WHERE id = 0; INSERT INTO own DEFAULT VALUES");
    }

    assertThat(rehearsed).anyMatch(count -> count.get() > 0);
    assertThat(one.run("SELECT FROM own WHERE id = -1 FOR UPDATE NOWAIT")).isEqualTo("error 55P03");
    assertThat(two.must("COMMIT", "SELECT count(*), sum(v), nextval('own_id_seq') FROM own"))
        .isEqualTo("602|601|601");
  }

  @Test
  void itsParentStaysUntilItsOutcome() {
    List<Tap.Trap> traps = holdAnswers();
    CompletableFuture<String> child = one.start("INSERT INTO log (account) VALUES (2)");
    awaitAny(traps, child);
    CompletableFuture<String> delete = two.start("DELETE FROM t WHERE id = 2");
    traps.forEach(Tap.Trap::open);
    assertThat(List.of(child.join(), delete.join())).containsExactly("1 rows", "error 23503");
  }

  @ParameterizedTest
  @ValueSource(strings = {"a", "b"})
  void itsAnswersOutliveItsWriter(String engineOfLog) {
    one.must("ALTER TABLE log SET ENGINE " + engineOfLog);
    List<Tap.Trap> ends =
        ENGINE_A.stream()
            .map(node ->
                tap(node)
                    .holdRequest(message ->
                        message instanceof Partnership.End end && !end.commits().isEmpty()))
            .toList();
    List<Tap.Trap> replies =
        ENGINE_A.stream()
            .map(node -> tap(node).holdReply(Reply.Written.class::isInstance))
            .toList();
    CompletableFuture<String> piece = one.start(PAY);
    CompletableFuture.anyOf(replies.getFirst().sprung(), replies.getLast().sprung(), piece).join();
    assertThat(piece).isNotDone();
    int writer = replies.getFirst().sprung().isDone() ? 0 : 1;
    replies.get(1 - writer).open();
    ends.get(1 - writer).open();
    cluster.stop(ENGINE_A.get(writer));
    try {
      assertThat(piece.join()).isEqualTo("1");
      assertThat(two.must("UPDATE log SET v = v + 10 WHERE id = 1 RETURNING v")).isEqualTo("11");
    } finally {
      cluster.start(ENGINE_A.get(writer));
    }
  }
}
