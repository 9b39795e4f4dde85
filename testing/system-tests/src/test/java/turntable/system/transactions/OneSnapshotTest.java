package turntable.system.transactions;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.StringReader;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Predicate;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.postgresql.PGConnection;
import turntable.catalog.protocol.Request.Submit;
import turntable.engineapi.Draft;
import turntable.engineapi.EngineProtocol;
import turntable.engineapi.KeyedWrite;
import turntable.engineapi.Request;
import turntable.net.Deadline;
import turntable.net.TimeLimits;
import turntable.system.simulation.InVirtualTime;

/**
 * A statement keeps its snapshot and its locks from its first request to its end, or starts over.
 */
@InVirtualTime
class OneSnapshotTest extends TappedCluster {
  private static final List<String> ENGINE_A = List.of("engine-a-1", "engine-a-2");
  private static final String PAY_ONCE =
      "INSERT INTO t SELECT i, 7 FROM %s WHERE NOT EXISTS (SELECT FROM t WHERE v = 7)";
  private static final String SLOW = "pg_sleep(0.3), generate_series(10, 10) i";
  private static final String LARGE = "generate_series(10, 3000) i";

  private Tap firstProxy() {
    return tap("proxy-1");
  }

  private Tap.Trap holdWrite(Predicate<Request.Write> which) {
    return firstProxy().holdRequest(message -> isWrite(message, which));
  }

  private static boolean isWrite(Object message, Predicate<Request.Write> which) {
    return message instanceof Request request
        && request.work() instanceof Request.Write write
        && which.test(write);
  }

  @ParameterizedTest
  @ValueSource(strings = {SLOW, LARGE})
  void aLongWriteHoldsItsTableBetweenItsRequestsAndThroughAFlip(String source) {
    Tap.Trap drafted = holdWrite(write -> write.input() instanceof Draft);
    CompletableFuture<String> write = one.start(PAY_ONCE.formatted(source));
    drafted.awaitSprung();
    String lock = "LOCK t IN SHARE MODE NOWAIT";
    two.must("BEGIN");
    assertThat(two.run(lock)).isEqualTo("error 55P03");
    two.must("ROLLBACK", "ALTER TABLE t SET ENGINE b", "BEGIN");
    assertThat(two.run(lock)).isEqualTo("error 55P03");
    drafted.open();
    assertThat(write.join()).endsWith("1 rows");
    two.must("ROLLBACK", "BEGIN", lock);
  }

  @ParameterizedTest
  @ValueSource(strings = {SLOW, LARGE})
  void ifAFailureLetsALockerInItStartsOver(String source) {
    Tap.Trap drafted = holdWrite(write -> write.input() instanceof Draft);
    CompletableFuture<String> write = one.start(PAY_ONCE.formatted(source));
    drafted.awaitSprung();
    firstProxy()
        .whileFrozen(() ->
            two.must("BEGIN", "LOCK t IN EXCLUSIVE MODE", "INSERT INTO t VALUES (3, 7)", "COMMIT"));
    drafted.open();
    assertThat(write.join()).isEqualTo("0 rows");
  }

  @ParameterizedTest
  @ValueSource(strings = {SLOW, "generate_series(10, 10) i"})
  void aWriteAlsoStartsOverIfALockersCommitArrivesLate(String source) {
    Tap second = tap("proxy-2");
    two.must("BEGIN", "LOCK t IN EXCLUSIVE MODE", "INSERT INTO t VALUES (3, 7)");
    Tap.Trap sent = second.holdRequest(Submit.class::isInstance);
    CompletableFuture<String> commit = two.start("COMMIT");
    sent.awaitSprung();
    second.whileFrozen(() -> one.must("BEGIN", "LOCK t IN ROW SHARE MODE", "ROLLBACK"));
    Tap.Trap last = holdWrite(write -> write.input() instanceof Draft || !source.equals(SLOW));
    CompletableFuture<String> write = one.start(PAY_ONCE.formatted(source));
    last.awaitSprung();
    sent.open();
    String locker = commit.join();
    last.open();
    assertThat(write.join()).isEqualTo(locker.startsWith("error") ? "1 rows" : "0 rows");
  }

  @Test
  void aWriteThatWaitsForARowKeepsItsSnapshotThroughACrash() throws SQLException {
    two.must("BEGIN", "UPDATE t SET v = 5 WHERE id = 1");
    CompletableFuture<String> write = one.startWithDetail("UPDATE t SET v = v + 1");
    two.awaitLockWaitOf(write);
    try (Client third = new Client(cluster.connect("proxy-2"), schema)) {
      third.must("INSERT INTO t VALUES (3, 0)");
    }
    ENGINE_A.forEach(cluster::stop);
    ENGINE_A.forEach(cluster::start);
    assertThat(write.join()).isEqualTo("2 rows");
  }

  /** Its proxy asks twice a second how it is getting on. */
  @Test
  void aWriteThatOnlyWaitedIsNotBlamedForTwoCrashes() {
    two.must("BEGIN", "UPDATE t SET v = 5 WHERE id = 1");
    CompletableFuture<String> write = one.startWithDetail("UPDATE t SET v = v + 1");
    List<Tap.Trap> probed =
        ENGINE_A.stream()
            .map(node ->
                tap(node)
                    .holdReply(reply ->
                        reply instanceof EngineProtocol.Progress progress
                            && progress.queued().nanos() > TimeLimits.PROBE_EVERY.toNanos()))
            .toList();
    probed.forEach(Tap.Trap::open);
    CompletableFuture.anyOf(probed.get(0).sprung(), probed.get(1).sprung()).join();
    List<String> nodes = probed.getFirst().sprung().isDone() ? ENGINE_A : ENGINE_A.reversed();
    Tap.Trap standIn = tap(nodes.getLast()).holdRequest(DrawsThroughFlipsTest::isCommit);
    cluster.stop(nodes.getFirst());
    standIn.awaitSprung();
    cluster.stop(nodes.getLast());
    ENGINE_A.forEach(cluster::start);
    assertThat(write.join()).isEqualTo("2 rows");
  }

  @Test
  void aLoadThatWaitedDoesNotGoToARetiredTable() throws Exception {
    try (Connection loader = cluster.connect("proxy-1")) {
      two.must("BEGIN", "LOCK t");
      FutureTask<Long> load =
          new FutureTask<>(() ->
              loader
                  .unwrap(PGConnection.class)
                  .getCopyAPI()
                  .copyIn("COPY " + schema + ".t FROM STDIN", new StringReader("3\t0\n")));
      CompletableFuture<String> ended =
          CompletableFuture.runAsync(load, Thread::startVirtualThread).thenApply(_ -> "ended");
      two.awaitLockWaitOf(ended);
      two.must("ALTER SCHEMA " + schema + " RENAME TO " + schema + "_old", "COMMIT");
      ended.join();
      assertThat(load.state()).isEqualTo(FutureTask.State.FAILED);
      assertThat(two.must("SELECT count(*) FROM " + schema + "_old.t")).isEqualTo("2");
    }
  }

  /** However briefly it waits. It is listed as waiting at once, and its holder then commits. */
  @ParameterizedTest
  @ValueSource(strings = {"%s", "BEGIN; UPDATE t SET v = 0 WHERE id = 2; %s; COMMIT"})
  void aWriteByKeyDoesNotChangeTheRowThatReplacedItsOwn(String form) {
    String pay = form.formatted("UPDATE t SET v = 1 WHERE id = 1");
    for (int round = 0; round < 40; round++) {
      for (int i = 0; i < 5; i++) {
        one.must(pay);
      }
      two.must("BEGIN", "DELETE FROM t WHERE id = 1", "INSERT INTO t VALUES (1, 0)");
      CompletableFuture<String> write = one.start(pay);
      two.awaitLockWaitOf(write);
      two.must("COMMIT");
      assertThat(write.join()).doesNotStartWith("error");
      assertThat(two.must("SELECT v FROM t WHERE id = 1")).isEqualTo("0");
    }
  }

  /** Repeats the work until the proxy sends so many writes for it without a read point. */
  private void awaitEarly(String proxy, int writes, Runnable work) {
    AtomicInteger sent =
        tap(proxy).count(message -> isWrite(message, write -> write instanceof KeyedWrite));
    tap(proxy)
        .count(message -> {
          if (message instanceof Request request
              && request.work() instanceof Request.RunPiece run
              && run.piece().tables().getFirst().definition() == null) {
            sent.addAndGet(run.piece().steps().size());
          }
          return false;
        });
    for (Deadline giveUp = Deadline.after(Duration.ofSeconds(20)); sent.getAndSet(0) < writes; ) {
      assertThat(giveUp.passed()).as("its writes took read points").isFalse();
      work.run();
    }
  }

  @Test
  void aTransactionInOnePieceUsesTheNamesThatItsWaitEndedWith() {
    one.must("CREATE TABLE log (id int)");
    String piece = "BEGIN; UPDATE t SET v = 1 WHERE id = 1; INSERT INTO log VALUES (%d); COMMIT";
    awaitEarly("proxy-1", 2, () -> one.must(piece.formatted(0)));
    two.must("BEGIN", "UPDATE t SET v = 2 WHERE id = 1");
    CompletableFuture<String> written = one.start(piece.formatted(1));
    two.awaitLockWaitOf(written);
    two.must("ALTER SCHEMA " + schema + " RENAME TO " + schema + "_old", "COMMIT");
    assertThat(written.join()).isEqualTo("error 42P01");
  }

  @Test
  void theNextHolderOfABusyRowSeesWhatTheLastOneInserted() throws SQLException {
    String add = "UPDATE t SET v = v + 1 WHERE id = 1";
    String piece = "BEGIN; " + add + "; DELETE FROM queue WHERE id = %d; COMMIT";
    one.must("CREATE TABLE queue (id int PRIMARY KEY)");
    try (Client next = new Client(cluster.connect("proxy-2"), schema)) {
      awaitEarly("proxy-1", 3, () -> one.must("INSERT INTO queue VALUES (0)", piece.formatted(0)));
      awaitEarly("proxy-2", 3, () -> next.must("INSERT INTO queue VALUES (0)", piece.formatted(0)));
      one.must("BEGIN", "INSERT INTO queue VALUES (1)");
      two.must("BEGIN", "SELECT FROM t WHERE id = 1 FOR UPDATE");
      CompletableFuture<String> first = one.start(add + "; COMMIT");
      two.awaitLockWaitOf(first);
      Tap.Trap commit = firstProxy().holdRequest(Submit.class::isInstance);
      two.must("ROLLBACK");
      commit.awaitSprung();
      // It makes the delete slow, which must not change what it sees.
      Tap.Trap delete =
          tap("proxy-2").holdRequest(message -> isWrite(message, write -> write.step() == 2));
      CompletableFuture<String> second = next.start(piece.formatted(1));
      delete.sprung().completeOnTimeout(null, 1, TimeUnit.SECONDS).join();
      delete.opened().completeOnTimeout(null, 400, TimeUnit.MILLISECONDS).join();
      two.awaitLockWaitOf(second);
      commit.open();
      assertThat(List.of(first.join(), second.join()))
          .noneMatch(answer -> answer.startsWith("error"));
    }
    assertThat(two.must("SELECT count(*) FROM queue")).isEqualTo("0");
  }

  @Test
  void aSlowQueueQueryTakesWhatIsLeft() {
    Tap.Trap drafted = holdWrite(write -> write.input() instanceof Draft);
    CompletableFuture<String> poll =
        one.start(
            "SELECT id FROM t WHERE v = 0 AND (SELECT true FROM pg_sleep(0.3)) LIMIT 2 FOR UPDATE SKIP LOCKED");
    drafted.awaitSprung();
    two.must("UPDATE t SET v = 1 WHERE id = 1");
    drafted.open();
    assertThat(poll.join()).isEqualTo("2");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = ';',
      textBlock =
          """
          SELECT pg_advisory_lock(1); error 57P01
          SELECT pg_advisory_xact_lock(2); error 40001
          SELECT FROM t WHERE id = 1 FOR UPDATE; error 40001
          LOCK t; error 40001
          """)
  void aHolderWhoseProxyWasSilentIsToldOfItsRival(String lock, String told) {
    one.must("BEGIN", lock);
    firstProxy().whileFrozen(() -> two.must("BEGIN", lock));
    assertThat(one.run("SELECT 1")).isEqualTo(told);
    assertThat(two.must("SELECT 1")).isEqualTo("1");
  }
}
