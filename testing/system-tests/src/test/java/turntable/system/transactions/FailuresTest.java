package turntable.system.transactions;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BiConsumer;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import turntable.catalog.CatalogClient;
import turntable.catalog.api.Member;
import turntable.catalog.api.Outcome;
import turntable.catalog.protocol.Request.Submit;
import turntable.catalog.state.Command;
import turntable.engineapi.EngineProtocol;
import turntable.engineapi.KeyedWrite;
import turntable.engineapi.Reply;
import turntable.engineapi.Request;
import turntable.net.Address;
import turntable.net.Deadline;
import turntable.net.Network;
import turntable.system.simulation.InVirtualTime;

/** Proxies and writers that stall or die at the worst moment. */
@InVirtualTime
class FailuresTest extends TappedCluster {
  private static final List<String> CATALOG = List.of("catalog-1", "catalog-2", "catalog-3");
  private static final List<String> ENGINE_A = List.of("engine-a-1", "engine-a-2");

  private String history() {
    return two.must(
        "SELECT operation, engine, epoch FROM turntable.commits WHERE table_schema = '"
            + schema
            + "' AND version > 1 ORDER BY version");
  }

  private static Predicate<Object> requestOf(Class<? extends Request.Work> work) {
    return message -> message instanceof Request request && work.isInstance(request.work());
  }

  private void restartEngineA() {
    ENGINE_A.forEach(cluster::stop);
    ENGINE_A.forEach(cluster::start);
  }

  @Test
  void aFlipDoesNotWaitForANewOwnerThatIsSilent() {
    Tap.Trap silent = tap("proxy-1").holdRequest(EngineProtocol.Warm.class::isInstance);
    CompletableFuture<String> flip = one.start("ALTER TABLE t SET ENGINE b");
    silent.awaitSprung();
    assertThat(flip).succeedsWithin(Duration.ofSeconds(30));
    assertThat(history()).contains("route");
    silent.open();
  }

  @Test
  void aReadIsRefusedBeforeItHasTriedEveryOneOfManySilentNodes() throws IOException {
    int nodes = 50;
    Set<Integer> asked = ConcurrentHashMap.newKeySet();
    Deque<Runnable> closers = new ArrayDeque<>();
    ENGINE_A.forEach(cluster::stop);
    try {
      for (int i = 0; i < nodes; i++) {
        int number = i;
        Network network =
            new Network(new Address("127.0.0.1", 0), cluster.directory().credentials());
        closers.push(network::close);
        network.serve(
            EngineProtocol.RUN,
            _ -> {
              asked.add(number);
              return new CompletableFuture<>();
            });
        network.serve(EngineProtocol.PROBE, _ -> new CompletableFuture<>());
        CatalogClient catalog =
            CatalogClient.connect(network, cluster.description().catalogAddresses());
        closers.push(catalog::close);
        catalog.join(
            new Member("silent-" + number, Member.Role.ENGINE_A, network.address(), "zone", 1),
            () -> Long.MAX_VALUE);
      }
      one.must("SET turntable.engine = 'a'");
      assertThat(one.start("SELECT v FROM t WHERE id = 1").join()).contains("40001");
      assertThat(asked).hasSizeBetween(2, nodes - 10);
    } finally {
      closers.forEach(Runnable::run);
      ENGINE_A.forEach(cluster::start);
    }
  }

  @Test
  void aWriteFrozenOnItsWayAcrossAFlipIsRunOnceOnTheNewOwner() {
    Tap.Trap frozen = tap("proxy-1").holdRequest(requestOf(Request.Write.class));
    CompletableFuture<String> write = one.start("UPDATE t SET v = v + 1 WHERE id = 1 RETURNING v");
    frozen.awaitSprung();
    two.must("ALTER TABLE t SET ENGINE b");
    frozen.open();
    assertThat(write.join()).isEqualTo("1");
    assertThat(history()).isEqualTo("route|b|2, update|b|2");
  }

  /** An owner that has heard of the flip sends nothing, so this one is frozen as it commits. */
  @Test
  void aWriteFrozenAcrossAFlipIsFencedAndRunOnceOnTheNewOwner() {
    List<Tap.Trap> frozen =
        ENGINE_A.stream()
            .map(node -> tap(node).holdRequest(sent -> sent.toString().contains("Part[")))
            .toList();
    CompletableFuture<String> write = one.start("UPDATE t SET v = v + 1 WHERE id = 1 RETURNING v");
    CompletableFuture.anyOf(frozen.getFirst().sprung(), frozen.getLast().sprung()).join();
    two.must("ALTER TABLE t SET ENGINE b");
    long fencedBefore = fenced();
    frozen.forEach(Tap.Trap::open);
    assertThat(write.join()).isEqualTo("1");
    assertThat(fenced()).isEqualTo(fencedBefore + 1);
    assertThat(history()).isEqualTo("route|b|2, update|b|2");
  }

  @Test
  void aCommitFrozenAcrossAFlipAndBackIsSealedAgain() {
    one.must("BEGIN");
    // Too many statements to be sealed as they are staged.
    IntStream.range(0, 8).forEach(_ -> one.must("UPDATE t SET v = v + 1 WHERE id = 1"));
    Tap.Trap frozen = tap("proxy-1").holdRequest(requestOf(Request.Seal.class));
    CompletableFuture<String> commit = one.start("COMMIT");
    frozen.awaitSprung();
    two.must("ALTER TABLE t SET ENGINE b", "ALTER TABLE t SET ENGINE a");
    frozen.open();
    assertThat(commit.join()).isEqualTo("0 rows");
    assertThat(history()).isEqualTo("route|b|2, route|a|3, update|a|3");
  }

  @Test
  void aWriteWhoseWriterDiesAfterCommittingIsAnsweredAndNotRepeated() {
    assertThat(withLostAnswer("UPDATE t SET v = v + 1 RETURNING id, v")).isEqualTo("1|1, 2|1");
    assertThat(history()).isEqualTo("update|a|1");
  }

  @Test
  void andLeavesTheValuesThatItsSessionHadDrawn() {
    one.must("CREATE SEQUENCE s", "SELECT nextval('s')");
    assertThat(withLostAnswer("UPDATE t SET v = 1 RETURNING v")).isEqualTo("1, 1");
    assertThat(one.run("SELECT currval('s')")).isEqualTo("1");
  }

  @Test
  void andThoseThatItDrewItself() {
    one.must("CREATE SEQUENCE s");
    assertThat(withLostAnswer("INSERT INTO t VALUES (3, nextval('s')) RETURNING v")).isEqualTo("1");
    assertThat(one.run("SELECT currval('s')")).isEqualTo("1");
  }

  @Test
  void alsoIfItsRowsDoNotShowThem() {
    one.must("CREATE SEQUENCE s", "CREATE SEQUENCE unused", "SELECT setval('unused', 7)");
    withLostAnswer(
        "UPDATE t SET v = CASE WHEN id > 0 THEN nextval('s') * 0 ELSE nextval('unused') END");
    assertThat(one.run("SELECT currval('s'), lastval(), currval('unused')")).isEqualTo("2|2|7");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "UPDATE t SET v = 1 WHERE id = 1 RETURNING nextval('s')",
        "INSERT INTO t VALUES (3, 1) RETURNING nextval('s')"
      })
  void aVolatileCallInALostAnswerIsNotMadeAgain(String write) {
    one.must("CREATE SEQUENCE s", "SELECT nextval('s')");
    assertThat(withLostAnswer(write)).isIn("2", "error 08007");
    assertThat(one.run("SELECT sum(v), currval('s') FROM t")).isEqualTo("1|2");
  }

  private String withLostAnswer(String statement) {
    CompletableFuture<?>[] committed =
        ENGINE_A.stream()
            .map(node -> tap(node).holdReply(FailuresTest::tellsOfACommit).sprung())
            .toArray(CompletableFuture[]::new);
    CompletableFuture<Object> held = CompletableFuture.anyOf(committed);
    one.must("CREATE SEQUENCE IF NOT EXISTS s");
    String drawn = one.must("SELECT last_value || ', ' || is_called FROM s");
    CompletableFuture<String> write = one.start(statement);
    // A writer leaves the commit to the proxy if that is slow to hear what it drew.
    for (int tries = 1; CompletableFuture.anyOf(held, write).join() != null; tries++) {
      assertThat(tries).as("writes whose answer was not held").isLessThan(3);
      two.must("BEGIN", "DELETE FROM t WHERE id > 2", "UPDATE t SET v = 0", "COMMIT");
      one.must("SELECT setval('s', 99)", "SELECT setval('s', " + drawn + ")");
      write = one.start(statement);
    }
    restartEngineA();
    return write.join();
  }

  private static boolean tellsOfACommit(Object reply) {
    return reply instanceof Reply.Drew drew
        ? tellsOfACommit(drew.reply().withoutTimes())
        : reply instanceof Reply.Written written && written.staged() == null;
  }

  private static boolean isCommit(Object sent) {
    return sent instanceof Submit submit
        && submit.commands().list().stream()
            .anyMatch(
                each -> each instanceof Command.Write || each instanceof Command.WriteUnderLocks);
  }

  @Test
  void aLargeWriteOvertakenJustBeforeItsCommitCatchesUpAgain() {
    one.must("INSERT INTO t SELECT i, 0 FROM generate_series(3, 9000) i", "CREATE SEQUENCE runs");
    Tap.Trap frozen = tap("proxy-1").holdRequest(FailuresTest::isCommit);
    CompletableFuture<String> write = one.start("UPDATE t SET v = v + (SELECT nextval('runs'))");
    frozen.awaitSprung();
    assertThat(two.must("SELECT last_value, is_called FROM runs")).isEqualTo("1|t");
    tap("proxy-1")
        .whileFrozen(() ->
            two.must(
                "ALTER TABLE t SET ENGINE b",
                "UPDATE t SET v = 100 WHERE id = 1",
                "DELETE FROM t WHERE id = 2"));
    frozen.open();
    assertThat(write.join()).isEqualTo("8999 rows");
    assertThat(two.must("SELECT count(*), sum(v), max(v), nextval('runs') FROM t"))
        .isEqualTo("8999|9099|101|2");
  }

  @Test
  void aTransactionOutlivesItsWriter() {
    one.must("BEGIN");
    for (int id = 3; id <= 8; id++) {
      one.must("INSERT INTO t VALUES (" + id + ", 1)");
    }
    restartEngineA();
    assertThat(one.must("UPDATE t SET v = v + 1", "SELECT sum(v) FROM t")).isEqualTo("14");
    one.must("COMMIT");
    assertThat(two.must("SELECT sum(v) FROM t")).isEqualTo("14");
  }

  /** The rival commits while the holder's locks are gone. Statements are separated by slashes. */
  @ParameterizedTest
  @CsvSource(
      delimiter = ';',
      textBlock =
          """
          UPDATE t SET v = 1 WHERE id = 1; UPDATE t SET v = 5 WHERE id = 1; SELECT sum(v) FROM t; error 40001
          UPDATE t SET v = 1 WHERE id = 1; UPDATE t SET v = 5 WHERE id = 2; COMMIT; 0 rows
          SELECT v FROM t WHERE id = 1 FOR UPDATE; BEGIN/SELECT v FROM t WHERE id = 1 FOR UPDATE/COMMIT; COMMIT; error 40001
          INSERT INTO t VALUES (7, 0); BEGIN/INSERT INTO t VALUES (7, 0)/DELETE FROM t WHERE id = 7/COMMIT; SELECT 1; error 40001
          LOCK TABLE t/DROP TABLE t; INSERT INTO t VALUES (7, 0); COMMIT; error 40001
          LOCK TABLE t; INSERT INTO t VALUES (7, 0); DROP TABLE t; error 40001
          LOCK TABLE t IN EXCLUSIVE MODE; BEGIN/LOCK TABLE t IN EXCLUSIVE MODE/COMMIT; COMMIT; error 40001
          INSERT INTO t SELECT i, 0 FROM generate_series(3, 9000) i; INSERT INTO t VALUES (77, 0); COMMIT; error 40001
          INSERT INTO t SELECT i, 0 FROM generate_series(3, 9000) i; UPDATE t SET v = 5 WHERE id = 1; COMMIT; 0 rows
          """)
  void aTransactionThatLostItsLocksGoesOnOnlyIfNoRivalUsedThem(
      String holder, String rival, String next, String answer) {
    one.must("BEGIN");
    one.must(holder.split("/", -1));
    restartEngineA();
    two.must(rival.split("/", -1));

    assertThat(one.run(next)).isEqualTo(answer);
  }

  @Test
  void anEngineNodeThatJoinsTakesOverTheLocksOfItsTables() {
    List<String> tables = IntStream.range(0, 12).mapToObj(i -> "t" + i).toList();
    tables.forEach(table -> one.must("CREATE TABLE " + table + " (id int PRIMARY KEY)"));
    cluster.stop("engine-a-2");
    one.must("BEGIN");
    tables.forEach(table -> one.must("LOCK TABLE " + table));
    cluster.start("engine-a-2");

    for (String table : tables) {
      two.must("BEGIN");
      assertThat(two.run("LOCK TABLE " + table + " NOWAIT")).isEqualTo("error 55P03");
      two.must("ROLLBACK");
    }
    one.must("COMMIT");
  }

  private static boolean isEarly(Object message) {
    return message instanceof Request request
        && request.work() instanceof Request.Write write
        && write instanceof KeyedWrite;
  }

  /**
   * Repeats a round until its last write goes without waiting for a read point. The round gets its
   * number, and an action to take just before that write.
   */
  private void untilEarly(BiConsumer<Integer, Runnable> round) {
    Deadline giveUp = Deadline.after(Duration.ofSeconds(20));
    AtomicInteger sent = tap("proxy-1").count(FailuresTest::isEarly);
    for (int number = 10; sent.get() == 0; number++) {
      assertThat(giveUp.passed()).as("every write took a read point").isFalse();
      round.accept(number, () -> sent.set(0));
    }
  }

  @Test
  void aWriteWithoutAReadPointCommitsNothingUnderDefinitionsThatHaveChanged() {
    String write = "UPDATE t SET v = v + 1 WHERE id = 1";
    untilEarly((_, watch) -> {
      untilEarly((_, warm) -> {
        warm.run();
        one.must(write);
      });
      String before = two.must("SELECT sum(v) FROM t");
      two.must("ALTER SCHEMA " + schema + " RENAME TO " + schema + "_gone");
      watch.run();

      assertThat(one.run(write)).isEqualTo("error 42P01");
      two.must("ALTER SCHEMA " + schema + "_gone RENAME TO " + schema);
      assertThat(two.must("SELECT sum(v) FROM t")).isEqualTo(before);
    });
  }

  @Test
  void aWriteWithoutAReadPointFindsARowThatItsWriterHasNotHeardOf() {
    untilEarly((id, watch) -> {
      one.must("UPDATE t SET v = v + 1 WHERE id = 1");
      Tap.Trap unheard = tap("proxy-2").holdRequest(EngineProtocol.Finish.class::isInstance);
      two.must("BEGIN", "INSERT INTO t VALUES (" + id + ", 0)", "COMMIT");
      watch.run();

      assertThat(one.run("UPDATE t SET v = v + 1 WHERE id = " + id)).isEqualTo("1 rows");
      unheard.open();
    });
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void headroomThatAFailureGaveToAnotherIsNotSpentTwice(boolean rivalCommitsFirst) {
    one.must(
        "CREATE TABLE funds (id int PRIMARY KEY, v int CHECK (v >= 0))",
        "INSERT INTO funds VALUES (1, 100)");
    String spend = "UPDATE funds SET v = v - 60 WHERE id = 1";
    one.must("BEGIN", spend);
    restartEngineA();
    two.must("BEGIN", spend);
    if (rivalCommitsFirst) {
      two.must("COMMIT");
    }

    assertThat(one.run("COMMIT")).isEqualTo("error 40001");
    assertThat(two.must("COMMIT", "SELECT v FROM funds")).isEqualTo("40");
  }

  @Test
  void readsGoOnWithoutTheOwningEngineUnlessForcedToIt() {
    ENGINE_A.forEach(cluster::stop);
    assertThat(one.must("SELECT count(*) FROM t")).isEqualTo("2");
    two.must("SET turntable.engine = 'a'");
    CompletableFuture<String> forced = two.start("SELECT count(*) FROM t");
    assertThat(one.must("SELECT sum(id) FROM t")).isEqualTo("3");
    assertThat(forced).isNotDone();
    ENGINE_A.forEach(cluster::start);
    assertThat(forced.join()).isEqualTo("2");
  }

  @Test
  void aWaitForALockEndsWhenTheCatalogIsLost() {
    one.must("BEGIN", "UPDATE t SET v = 1 WHERE id = 1");
    Tap.Trap sent = tap("proxy-2").holdRequest(requestOf(Request.Write.class));
    CompletableFuture<String> waiting = two.start("UPDATE t SET v = 2 WHERE id = 1");
    sent.awaitSprung();
    sent.open();
    CATALOG.forEach(cluster::stop);
    String answer = waiting.join();
    CATALOG.stream()
        .map(node ->
            CompletableFuture.runAsync(() -> cluster.start(node), Thread::startVirtualThread))
        .toList()
        .forEach(CompletableFuture::join);
    assertThat(answer).isEqualTo("error 40001");
    assertThat(one.must("COMMIT", "SELECT v FROM t WHERE id = 1")).isEqualTo("1");
  }

  @Test
  void aWriterThatWakesUpLateDoesNotRepeatAWrite() {
    for (String node : ENGINE_A) {
      tap(node)
          .whileFrozen(() -> one.must("UPDATE t SET v = v + 1 WHERE id = 1", "SELECT v FROM t"));
    }
    assertThat(two.must("UPDATE t SET v = v + 10 WHERE id = 1 RETURNING v")).isEqualTo("12");
  }

  @Test
  void aProxyThatWakesUpLateHasLostItsLocks() {
    one.must("BEGIN", "SELECT v FROM t FOR UPDATE", "UPDATE t SET v = 1");
    tap("proxy-1").whileFrozen(() -> two.must("UPDATE t SET v = v + 100"));
    assertThat(one.run("COMMIT")).isEqualTo("error 40001");
    assertThat(one.must("SELECT sum(v) FROM t")).isEqualTo("200");
  }

  @Test
  void aDeadProxyLosesItsLocks() {
    one.must("BEGIN", "UPDATE t SET v = 1 WHERE id = 1");
    CompletableFuture<String> waiting =
        two.start("UPDATE t SET v = v + 2 WHERE id = 1 RETURNING v");
    cluster.stop("proxy-1");
    assertThat(waiting.join()).isEqualTo("2");
    cluster.start("proxy-1");
  }

  private long fenced() {
    try (Network network = new Network(null, cluster.directory().credentials());
        CatalogClient catalog =
            CatalogClient.connect(network, cluster.description().catalogAddresses())) {
      return catalog
          .status(Deadline.after(Duration.ofSeconds(10)))
          .join()
          .rejections()
          .getOrDefault(Outcome.Reason.FENCE, 0L);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
