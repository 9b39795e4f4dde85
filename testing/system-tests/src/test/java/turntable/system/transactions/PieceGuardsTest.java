package turntable.system.transactions;

import static org.assertj.core.api.Assertions.assertThat;

import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import turntable.catalog.protocol.Request.Submit;
import turntable.catalog.state.Command;
import turntable.engineapi.Reply;
import turntable.engineapi.Request;
import turntable.sql.memory.Futures;
import turntable.system.simulation.InVirtualTime;

/** A piece keeps the promises of its isolation level, its savepoints and all its locks. */
@InVirtualTime
class PieceGuardsTest extends TappedCluster {
  private static final String ADD = "UPDATE t SET v = v + 1 WHERE id = 1";
  private static final String SERIALIZABLE = "BEGIN ISOLATION LEVEL SERIALIZABLE";
  private static final String LOCK = "SELECT pg_advisory_xact_lock(7)";

  private AtomicInteger writesApart = new AtomicInteger();

  @BeforeEach
  void createOther() {
    one.must("CREATE TABLE u (id int PRIMARY KEY, v int)", "INSERT INTO u VALUES (1, 0)", LOCK);
    // A table's id chooses its writer, and a piece has two writers at most.
    cluster.stop("engine-a-2");
    cluster.stop("engine-b-2");
    one.must(ADD + "; UPDATE u SET v = v WHERE id = 1; UPDATE t SET v = 0 WHERE id = 1");
    writesApart =
        tap("proxy-1")
            .count(
                sent -> sent instanceof Request request && request.work() instanceof Request.Write);
  }

  /** Starts a piece, and returns once its writer has sent its commit, which then waits. */
  private Runnable whileCommitting(String piece) {
    Tap.Trap commit =
        tap("engine-a-1")
            .holdRequest(sent ->
                sent instanceof Submit submit
                    && submit.commands().list().stream()
                        .anyMatch(Command.WriteUnderLocks.class::isInstance));
    CompletableFuture<String> answer = one.start(piece);
    commit.awaitSprung();
    return () -> {
      commit.open();
      assertThat(answer.join()).doesNotContain("error");
    };
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          a | id = 1 | UPDATE u SET v = 5 WHERE id = 1
          b | id = 1 | UPDATE u SET v = 5 WHERE id = 1
          a | id = 2 | INSERT INTO u VALUES (2, 5)
          a | v > 0  | INSERT INTO u VALUES (2, 5)
          b | v > 0  | INSERT INTO u VALUES (2, 5)
          """)
  void whatASerializablePieceHasReadStaysUntilItsCommit(String engine, String read, String write) {
    one.must("ALTER TABLE u SET ENGINE " + engine);
    Runnable finish =
        whileCommitting(SERIALIZABLE + "; SELECT v FROM u WHERE " + read + "; " + ADD + "; COMMIT");
    two.must(SERIALIZABLE);
    assertThat(two.must("SELECT v FROM t WHERE id = 1")).isEqualTo("0");
    CompletableFuture<String> skew =
        CompletableFuture.supplyAsync(
            () -> two.run(write) + ", " + two.run("COMMIT"), Thread::startVirtualThread);
    Futures.awaitFor(skew, TimeUnit.MILLISECONDS.toNanos(300));
    finish.run();
    assertThat(skew.join()).contains("error 40001");
    assertThat(writesApart).hasValue(0);
  }

  /** Each takes the higher of two counters, and makes its own one higher still. */
  @ParameterizedTest
  @CsvSource({"true, id = 1", "true, v >= 0", "false, id = 1"})
  void piecesAndOtherTransactionsHaveOneOrderThroughFlips(boolean serializable, String rows)
      throws SQLException {
    one.must("DELETE FROM t WHERE id = 2");
    List<Client> crowd = new ArrayList<>();
    List<CompletableFuture<List<String>>> answers = new ArrayList<>();
    for (int i = 0; i < 12; i++) {
      Client client = new Client(cluster.connect("proxy-" + (1 + i % 2)), schema);
      List<String> body =
          new ArrayList<>(serializable ? List.of(SERIALIZABLE) : List.of("BEGIN", LOCK));
      body.add(
          "UPDATE %s SET v = 1 + greatest(v, (SELECT max(v) FROM %s WHERE %s)) WHERE id = 1"
              .formatted(i % 3 == 0 ? "t" : "u", i % 3 == 0 ? "u" : "t", rows));
      body.add("COMMIT");
      List<String> requests = i < 2 ? body : List.of(String.join("; ", body));
      crowd.add(client);
      answers.add(
          CompletableFuture.supplyAsync(
              () -> IntStream.range(0, 25).mapToObj(_ -> attempt(client, requests)).toList(),
              Thread::startVirtualThread));
    }
    AtomicInteger pieces =
        tap("engine-a-1")
            .countServed((sent, reply) ->
                sent instanceof Request request
                    && request.work() instanceof Request.RunPiece
                    && reply instanceof Reply.Written);
    for (int flips = 0; !answers.stream().allMatch(CompletableFuture::isDone); flips++) {
      one.must(
          "SELECT pg_sleep(0.1)",
          "ALTER TABLE %s SET ENGINE %s"
              .formatted(flips % 2 == 0 ? "t" : "u", flips % 4 < 2 ? "b" : "a"));
    }
    List<String> outcomes = answers.stream().flatMap(each -> each.join().stream()).toList();
    assertThat(outcomes)
        .isSubsetOf(serializable ? List.of("done", "error 40001") : List.of("done"));
    assertThat(one.must("SELECT greatest(t.v, u.v) FROM t, u"))
        .isEqualTo(String.valueOf(outcomes.stream().filter("done"::equals).count()));
    assertThat(pieces).hasPositiveValue();
    for (Client client : crowd) {
      client.close();
    }
  }

  private static String attempt(Client client, List<String> requests) {
    for (String request : requests) {
      String answer = client.run(request);
      if (answer.startsWith("error")) {
        client.must("ROLLBACK");
        return answer;
      }
    }
    return "done";
  }

  @Test
  void aSnapshotThatWasTakenEarlierStillCounts() {
    one.must(SERIALIZABLE, "SELECT 1");
    two.must(ADD);
    assertThat(one.run(ADD + "; " + ADD + "; COMMIT")).isEqualTo("error 40001");
    one.must("ROLLBACK");
  }

  @Test
  @ExpectedToFail(value = "outrun-by-pieces", withExceptions = AssertionError.class)
  void aTransactionThatIsRefusedAgainAndAgainGetsItsTurn() {
    assertThat(IntStream.range(0, 10).mapToObj(_ -> attemptBesidePiece(SERIALIZABLE)))
        .contains("done");
  }

  @Test
  void aTableLockGivesItThatTurn() {
    assertThat(attemptBesidePiece(SERIALIZABLE + "; LOCK t IN SHARE MODE")).isEqualTo("done");
  }

  /** A piece for the same row arrives between the snapshot and the write. */
  private String attemptBesidePiece(String begin) {
    one.must(begin, "SELECT v FROM t WHERE id = 1");
    CompletableFuture<String> piece = two.start(SERIALIZABLE + "; " + ADD + "; COMMIT");
    Futures.awaitFor(piece, TimeUnit.MILLISECONDS.toNanos(300));
    String outcome = attempt(one, List.of(ADD, "COMMIT"));
    var _ = piece.join();
    two.must("ROLLBACK");
    return outcome;
  }

  @ParameterizedTest
  @CsvSource({"a, false", "b, false", "a, true", "b, true"})
  void anAdvisoryLockLastsUntilTheCommit(String engine, boolean inFunction) {
    one.must(
        "ALTER TABLE pg_advisory.locks SET ENGINE " + engine,
        """
        CREATE FUNCTION add(key int, later boolean) RETURNS void LANGUAGE plpgsql AS $$ BEGIN
          IF later THEN key := key + 1; PERFORM pg_advisory_xact_lock(key); END IF;
          %s;
        END $$;
        CREATE FUNCTION add(key int) RETURNS void LANGUAGE plpgsql AS $$ BEGIN
          PERFORM pg_advisory_xact_lock(key + 1);
          %1$s;
        END $$
        """
            .formatted(ADD));
    Runnable finish = whileCommitting(inFunction ? "SELECT add(6)" : LOCK + "; " + ADD);
    CompletableFuture<String> next =
        CompletableFuture.supplyAsync(
            () -> two.must(LOCK, "SELECT v FROM t WHERE id = 1"), Thread::startVirtualThread);
    Futures.awaitFor(next, TimeUnit.MILLISECONDS.toNanos(300));
    finish.run();
    assertThat(next.join()).isEqualTo("1");
    assertThat(writesApart).hasValue(0);

    two.must("SELECT pg_advisory_lock_shared(7), pg_advisory_lock(0, 8)");
    one.must(
        "SET lock_timeout = 200",
        "SELECT pg_advisory_xact_lock_shared(7); SELECT pg_advisory_xact_lock(8); " + ADD);
    assertThat(writesApart).hasValue(0);
    assertThat(one.run(LOCK + "; " + ADD)).isEqualTo("error 55P03");
    assertThat(one.run("SELECT pg_advisory_xact_lock(0, 8); " + ADD)).isEqualTo("error 55P03");
    assertThat(one.run("SELECT add(6, true)")).isEqualTo("error 55P03");
    two.must("SELECT pg_advisory_unlock_all()");
    one.must("ALTER TABLE pg_advisory.locks SET ENGINE a");
  }

  @Test
  void anErrorUnderASavepointKeepsTheWorkBeforeIt() {
    one.must("CREATE TABLE log (id serial PRIMARY KEY, v int CHECK (v > 0))");
    String start = "BEGIN; " + ADD + "; SAVEPOINT s; INSERT INTO log (v) VALUES ";
    one.must(start + "(1); RELEASE s; COMMIT");
    assertThat(one.run(start + "(1); RELEASE s; INSERT INTO log (v) VALUES (0); COMMIT"))
        .isEqualTo("error 23514");
    assertThat(writesApart).hasValue(0);
    assertThat(one.run("ROLLBACK TO s")).isEqualTo("error 3B001");
    one.must("ROLLBACK");

    assertThat(one.run(start + "(0); RELEASE s; COMMIT")).isEqualTo("error 23514");
    one.must("ROLLBACK TO s", "COMMIT", "BEGIN", "SAVEPOINT earlier");
    assertThat(one.run(ADD + "; INSERT INTO log (v) VALUES (0); COMMIT")).isEqualTo("error 23514");
    one.must(
        "ROLLBACK TO earlier", ADD + "; INSERT INTO log (v) VALUES (2); RELEASE earlier; COMMIT");
    assertThat(one.run(start + "(3); RELEASE other; COMMIT")).isEqualTo("error 3B001");
    one.must("ROLLBACK");
    assertThat(one.must("SELECT t.v, log.id FROM t, log WHERE t.id = 1 ORDER BY 2"))
        .isEqualTo("3|1, 3|6");
  }

  @Test
  void anEarlierReadHoldsItsTableUntilThePieceHasCommitted() {
    one.must("BEGIN", "SELECT v FROM u", ADD + "; " + ADD + "; COMMIT");
    assertThat(writesApart).hasValue(0);

    one.must("BEGIN", "SELECT v FROM u");
    CompletableFuture<String> truncate = two.start("TRUNCATE u");
    one.awaitLockWaitOf(truncate);
    one.must(ADD + "; INSERT INTO u VALUES (2, 0); COMMIT");
    assertThat(truncate.join()).isEqualTo("0 rows");
    assertThat(one.must("SELECT v, (SELECT count(*) FROM u) FROM t WHERE id = 1")).isEqualTo("3|0");
  }

  @Test
  void aDeadlockThroughAnEarlierReadIsFoundInACrowd() throws SQLException {
    two.must("BEGIN", ADD);
    one.must("BEGIN", "SELECT v FROM u");
    List<Client> crowd = new ArrayList<>();
    for (int i = 0; i < 8; i++) {
      crowd.add(new Client(cluster.connect("proxy-2"), schema));
    }
    List<CompletableFuture<String>> others =
        crowd.stream().map(each -> each.start(ADD + "; " + ADD)).toList();
    CompletableFuture<String> reader = one.start(ADD + "; " + ADD + "; COMMIT");
    String locker = two.run("SELECT pg_sleep(0.2); LOCK u");
    two.must("ROLLBACK");
    assertThat(List.of(reader.join(), locker)).containsOnlyOnce("error 40P01");
    one.must("ROLLBACK");
    assertThat(others).allMatch(each -> each.join().equals("1 rows"));
    for (Client client : crowd) {
      client.close();
    }
  }
}
