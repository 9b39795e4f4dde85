package turntable.system.transactions;

import static org.assertj.core.api.Assertions.assertThat;

import java.sql.SQLException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import turntable.engineapi.EngineProtocol;
import turntable.engineapi.GeneralWrite;
import turntable.engineapi.Reply;
import turntable.engineapi.Request;
import turntable.system.simulation.InVirtualTime;

/** A failure makes transactions seem to wait for each other, though they lock in one order. */
@InVirtualTime
@SuppressWarnings("NullAway.Init")
class FalseCyclesTest extends TappedCluster {
  private static final List<String> ENGINE_B = List.of("engine-b-1", "engine-b-2");
  private static final String LOCK_T = "SELECT id FROM t WHERE id = 1 FOR UPDATE";
  private static final String LOCK_U = "SELECT id FROM u FOR UPDATE";
  private static final String MANY_LOOKS = "SELECT pg_sleep(0.5)";

  private Client third;

  /** The writer of {@code u}, and the node that stands in for it. Neither is the detector. */
  private Tap writer;

  private Tap standIn;

  private static boolean isWrite(Object message) {
    return message instanceof Request request && request.work() instanceof Request.Write;
  }

  @BeforeEach
  void createSecondTable() throws SQLException {
    third = new Client(cluster.connect("proxy-2"), schema);
    third.must(
        "CREATE TABLE u (id int PRIMARY KEY, v int)",
        "INSERT INTO u VALUES (1, 0)",
        "ALTER TABLE u SET ENGINE b");
    AtomicInteger grants =
        tap(ENGINE_B.getFirst()).countServed((_, reply) -> reply instanceof Reply.Written);
    one.must(LOCK_U);
    List<String> ranked = grants.get() > 0 ? ENGINE_B : ENGINE_B.reversed();
    writer = tap(ranked.getFirst());
    standIn = tap(ranked.getLast());
    two.must(LOCK_U);
  }

  @AfterEach
  void letFailuresBeForgotten() throws SQLException {
    third.must("SELECT pg_sleep(3)");
    third.close();
  }

  @Test
  void aWaitThatWasGivenUpAtTheFormerWriterClosesNoCycle() {
    one.must("BEGIN");
    two.must("BEGIN");
    Tap.Trap grant = writer.holdReply(Reply.Written.class::isInstance);
    CompletableFuture<String> first = one.start(LOCK_U);
    grant.awaitSprung();
    CompletableFuture<String> second = two.start(LOCK_U);
    third.awaitLockWaitOf(second);
    Tap.Trap again = tap("proxy-1").holdRequest(FalseCyclesTest::isWrite);
    writer.whileFrozen(() -> {
      assertThat(second.join()).isEqualTo("1");
      again.awaitSprung();
      again.open();
      two.must(MANY_LOOKS, "COMMIT");
      assertThat(first.join()).isEqualTo("1");
    });
  }

  @Test
  void locksWhoseGrantsWereLostAtTwoWritersEndInARetry() {
    one.must("BEGIN");
    two.must("BEGIN");
    Tap.Trap firstGrant = writer.holdReply(Reply.Written.class::isInstance);
    Tap.Trap secondGrant = standIn.holdReply(Reply.Written.class::isInstance);
    CompletableFuture<String> first = one.start(LOCK_U);
    firstGrant.awaitSprung();
    Tap.Trap again = tap("proxy-1").holdRequest(FalseCyclesTest::isWrite);
    Tap.Trap stray = tap("proxy-2").holdRequest(FalseCyclesTest::isWrite);
    CompletableFuture<String> second = two.start(LOCK_U);
    stray.awaitSprung();
    writer.whileFrozen(() -> {
      again.awaitSprung();
      secondGrant.awaitSprung();
    });
    third.must("SELECT pg_sleep(1.5)");
    secondGrant.lose();
    third.awaitLockWaitOf(second);
    again.open();
    assertThat(List.of(first.join(), second.join())).containsExactly("error 40001", "1");
  }

  @Test
  void aLockWhoseReleaseWasLostIsFreed() {
    one.must("BEGIN", "SAVEPOINT s", LOCK_U);
    Tap.Trap release = tap("proxy-1").holdRequest(EngineProtocol.Release.class::isInstance);
    one.must("ROLLBACK TO s");
    release.awaitSprung();
    two.must("BEGIN", LOCK_T);
    CompletableFuture<String> first = one.start(LOCK_T);
    third.awaitLockWaitOf(first);
    assertThat(two.run(LOCK_U)).isEqualTo("1");
    two.must("COMMIT");
    assertThat(first.join()).isEqualTo("1");
  }

  @Test
  void aLockThatIsAskedForAgainOfAWriterThatNeverHadItEndsInARetry() {
    String update = "UPDATE u SET v = v + 1 WHERE id = 1";
    one.must("BEGIN", update, "COMMIT", "BEGIN", "SAVEPOINT outside_batches", LOCK_U, LOCK_T);
    Tap.Trap again =
        tap("proxy-1")
            .holdRequest(message ->
                message instanceof Request request && request.work() instanceof GeneralWrite);
    writer.whileFrozen(() -> {
      CompletableFuture<String> first = one.start(update);
      two.must("BEGIN", update);
      again.awaitSprung();
      again.open();
      third.must(MANY_LOOKS);
      assertThat(two.run(LOCK_T)).isEqualTo("error 40001");
      assertThat(first.join()).isEqualTo("1 rows");
    });
  }

  @Test
  void aLockThatIsAskedForAgainJustAfterItWasTakenAwayEndsInARetry() {
    one.must("BEGIN", LOCK_T, LOCK_U);
    two.must("BEGIN");
    Tap.Trap again = tap("proxy-1").holdRequest(FalseCyclesTest::isWrite);
    CompletableFuture<String> first = one.start(LOCK_T);
    again.awaitSprung();
    tap("proxy-1").whileFrozen(() -> two.must(LOCK_T));
    third.must(MANY_LOOKS);
    again.open();
    third.awaitLockWaitOf(first);
    assertThat(two.run(LOCK_U)).isEqualTo("error 40001");
  }

  @Test
  void aRealDeadlockIsFoundAfterAGrantWasLost() {
    one.must("BEGIN");
    Tap.Trap grant = writer.holdReply(Reply.Written.class::isInstance);
    grant.lose();
    one.must(LOCK_U);
    grant.awaitSprung();
    two.must("BEGIN", LOCK_T);
    CompletableFuture<String> first = one.start(LOCK_T);
    third.awaitLockWaitOf(first);
    assertThat(two.run(LOCK_U)).isEqualTo("error 40P01");
    assertThat(first.join()).isEqualTo("1");
  }
}
