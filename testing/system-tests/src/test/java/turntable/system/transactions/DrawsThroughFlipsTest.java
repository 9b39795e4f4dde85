package turntable.system.transactions;

import static org.assertj.core.api.Assertions.assertThat;

import java.sql.SQLException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import turntable.catalog.protocol.Request.Submit;
import turntable.catalog.state.Command;
import turntable.engineapi.Request;
import turntable.sql.memory.Futures;
import turntable.system.simulation.InVirtualTime;

/** A write that a flip makes run again skips no value of a sequence. */
@InVirtualTime
class DrawsThroughFlipsTest extends TappedCluster {
  @BeforeEach
  void createLog() {
    one.must("CREATE TABLE log (id serial PRIMARY KEY, v int)", "CREATE SEQUENCE s");
  }

  /** PostgreSQL draws before the wait, and again only if the row has changed. */
  @ParameterizedTest
  @CsvSource({"COMMIT, SELECT, 2", "ROLLBACK, SELECT, 1", "COMMIT, BEGIN, 2", "ROLLBACK, BEGIN, 1"})
  void anUpdateThatWaits(String end, String start, String value) {
    two.must("BEGIN", "UPDATE t SET v = 9 WHERE id = 1");
    one.must(start);
    CompletableFuture<String> write =
        one.start("UPDATE t SET v = nextval('s') WHERE id = 1 RETURNING v");
    two.awaitLockWaitOf(write);
    flip("t");
    two.must(end);
    assertThat(write.join()).isEqualTo(value);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 20})
  void anInsertWhoseCommitIsFenced(int rows) {
    flipDuringCommitOf(
        "INSERT INTO log (v) SELECT nextval('s') FROM generate_series(1, " + rows + ")", "log");
    assertThat(one.must("SELECT count(*), max(id), max(v), currval('s') FROM log"))
        .isEqualTo("%1$d|%1$d|%1$d|%1$d".formatted(rows));
  }

  @ParameterizedTest
  @ValueSource(strings = {"t", "log"})
  void aPieceOfTwoWriters(String movedFirst) {
    String pay =
        "UPDATE t SET v = nextval('s') WHERE id = 1; INSERT INTO log (v) SELECT v FROM t WHERE id = 1";
    flip(movedFirst);
    var singly =
        tap("proxy-1")
            .count(message ->
                message instanceof Request request && request.work() instanceof Request.Write);
    do {
      one.must(pay);
    } while (singly.getAndSet(0) > 0);
    flipDuringCommitOf(pay, movedFirst.equals("t") ? "log" : "t");
    assertThat(one.must("SELECT max(id) - count(*), max(v) - count(*) FROM log")).isEqualTo("0|0");
  }

  @Test
  void aPieceThatDrawsAtItsPartnerAndWritesNothingThere() {
    one.must("CREATE TABLE once (id serial PRIMARY KEY, k int UNIQUE)");
    String pay =
        "UPDATE t SET v = v + 1 WHERE id = 1; INSERT INTO once (k) VALUES (1) ON CONFLICT DO NOTHING";
    flip("once");
    one.must(pay, pay, pay);
    flipDuringCommitOf(pay, "t");
    assertThat(one.must("SELECT nextval('once_id_seq')")).isEqualTo("5");
  }

  @Test
  void aPieceThatAnotherOvertakesOnTheNewRoute() {
    String pay = "UPDATE t SET v = v + 1 WHERE id = %d; INSERT INTO log DEFAULT VALUES";
    flip("log");
    one.must(pay.formatted(1), pay.formatted(1), pay.formatted(1));
    CompletableFuture<String> later = new CompletableFuture<>();
    flipDuringCommitOf(
        pay.formatted(1),
        "t",
        () -> {
          two.must("SELECT count(*) FROM t");
          var _ = two.start(pay.formatted(2)).thenAccept(later::complete);
          Futures.awaitFor(later, TimeUnit.MILLISECONDS.toNanos(100));
        });
    assertThat(later.join()).doesNotStartWith("error");
    assertThat(one.must("SELECT count(*), max(id) FROM log")).isEqualTo("5|5");
  }

  @Test
  void aPieceWhoseSequenceOthersUse() {
    String add = "INSERT INTO log DEFAULT VALUES";
    String piece = add + "; " + add;
    one.must(piece, "SELECT nextval('log_id_seq')", piece);
    flipDuringCommitOf(piece, "log");
    assertThat(one.must("SELECT max(id) FROM log")).isEqualTo("7");
  }

  @Test
  @ExpectedToFail("shared-serials")
  void aPieceWhoseSequenceAnotherWriterHolds() {
    String add = "INSERT INTO other DEFAULT VALUES";
    String piece = add + "; " + add;
    one.must(
        "CREATE TABLE other (id int PRIMARY KEY DEFAULT nextval('log_id_seq'))",
        "ALTER TABLE log SET ENGINE b",
        "INSERT INTO log DEFAULT VALUES",
        piece);
    flipDuringCommitOf(piece, "other");
    assertThat(one.must("SELECT max(id) FROM other")).isEqualTo("5");
  }

  private void flipDuringCommitOf(String sql, String table) {
    flipDuringCommitOf(sql, table, () -> {});
  }

  private void flipDuringCommitOf(String sql, String table, Runnable afterFlip) {
    AtomicBoolean armed = new AtomicBoolean(true);
    List<Tap.Trap> traps =
        Stream.of("engine-a-1", "engine-a-2", "engine-b-1", "engine-b-2")
            .map(node -> tap(node).holdRequest(message -> armed.get() && isCommit(message)))
            .toList();
    CompletableFuture<String> write = one.start(sql);
    CompletableFuture.anyOf(traps.stream().map(Tap.Trap::sprung).toArray(CompletableFuture[]::new))
        .orTimeout(30, TimeUnit.SECONDS)
        .join();
    armed.set(false);
    flip(table);
    afterFlip.run();
    traps.forEach(Tap.Trap::open);
    assertThat(write.join()).doesNotStartWith("error");
  }

  static boolean isCommit(Object message) {
    return message instanceof Submit submit
        && submit.commands().list().stream().anyMatch(Command.WriteUnderLocks.class::isInstance);
  }

  private void flip(String table) {
    try (Client third = new Client(cluster.connect("proxy-2"), schema)) {
      third.must("ALTER TABLE " + table + " SET ENGINE b");
    } catch (SQLException failure) {
      throw new AssertionError(failure);
    }
  }
}
