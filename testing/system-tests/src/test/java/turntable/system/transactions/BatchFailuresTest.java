package turntable.system.transactions;

import static org.assertj.core.api.Assertions.assertThat;

import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.postgresql.PGConnection;
import turntable.engineapi.EngineProtocol;
import turntable.engineapi.ReadBatch;
import turntable.engineapi.WriteBatch;
import turntable.system.simulation.InVirtualTime;

/** What becomes of the statements of a batch when its node fails, or one of them does. */
@InVirtualTime
class BatchFailuresTest extends TappedCluster {
  private static final String ADD = "UPDATE t SET v = v + 1 WHERE id = 1 RETURNING v";
  private static final String ADD_TO_OTHER = "UPDATE u SET v = v + 1 WHERE id = 1";
  private static final String READ = "SELECT v FROM t WHERE id = 2";
  private static final List<String> ENGINE_A = List.of("engine-a-1", "engine-a-2");
  private static final Duration IN_TIME = Duration.ofSeconds(10);

  /** Repeats it until it runs in a batch, and then sets the rows back. */
  private void teach(Client client, String sql) {
    AtomicInteger batches =
        tap("proxy-1").count(sent -> sent instanceof WriteBatch || sent instanceof ReadBatch);
    client.must("SET turntable.result_cache = off");
    for (int i = 0; batches.get() < 2; i++) {
      assertThat(i).as("runs before a batch").isLessThan(200);
      client.must(sql);
    }
    two.must("UPDATE t SET v = 0");
  }

  private List<Tap.Trap> holdReplies(Predicate<Object> which) {
    return ENGINE_A.stream().map(node -> tap(node).holdReply(which)).toList();
  }

  /** Returns the node whose trap has sprung, and disarms the other's. */
  private static int awaitOne(List<Tap.Trap> traps) {
    assertThat(CompletableFuture.anyOf(traps.getFirst().sprung(), traps.getLast().sprung()))
        .succeedsWithin(IN_TIME);
    int node = traps.getFirst().sprung().isDone() ? 0 : 1;
    traps.get(1 - node).open();
    return node;
  }

  private String valueOfRow() {
    return two.must("SELECT v FROM t WHERE id = 1");
  }

  @ParameterizedTest
  @CsvSource({"true, " + ADD + ", 1", "false, " + READ + ", 0"})
  void aNodeThatDiesWithTheAnswerCostsOnlyTime(boolean writes, String sql, String answer) {
    teach(one, sql);
    List<Tap.Trap> traps =
        holdReplies((writes ? WriteBatch.Answers.class : ReadBatch.Answers.class)::isInstance);
    CompletableFuture<String> running = one.start(sql);
    String node = ENGINE_A.get(awaitOne(traps));
    cluster.stop(node);
    try {
      assertThat(running).succeedsWithin(IN_TIME).isEqualTo(answer);
      assertThat(valueOfRow()).isEqualTo(answer);
    } finally {
      cluster.start(node);
    }
  }

  @ParameterizedTest
  @CsvSource({"true, " + ADD + ", 1", "false, " + READ + ", 0"})
  void aSilentNodeThatRunsItLateChangesNothing(boolean writes, String sql, String answer)
      throws InterruptedException {
    teach(one, sql);
    Class<?> answers = writes ? WriteBatch.Answers.class : ReadBatch.Answers.class;
    List<Tap.Trap> found = holdReplies(answers::isInstance);
    found.forEach(Tap.Trap::open);
    one.must(sql);
    Tap node = tap(ENGINE_A.get(awaitOne(found)));
    two.must("UPDATE t SET v = 0");

    Tap.Trap late = node.holdReply(answers::isInstance);
    node.whileFrozen(() -> assertThat(one.start(sql)).succeedsWithin(IN_TIME).isEqualTo(answer));
    late.awaitSprung();
    late.open();
    assertThat(valueOfRow()).isEqualTo(answer);
    // Until the proxy trusts the node again.
    Thread.sleep(IN_TIME);
  }

  @Test
  void aWriteWhoseRequestIsLostRunsOnce() throws InterruptedException {
    teach(one, ADD);
    Tap.Trap request = tap("proxy-1").holdRequest(WriteBatch.class::isInstance);
    CompletableFuture<String> running = one.start(ADD);
    request.awaitSprung();
    request.lose();
    assertThat(running).succeedsWithin(IN_TIME).isEqualTo("1");
    assertThat(valueOfRow()).isEqualTo("1");
    Thread.sleep(IN_TIME);
  }

  @Test
  void rowsThatCannotBeReadBackAreReportedAsLost() {
    String delete = "DELETE FROM t WHERE id = 1 RETURNING v";
    AtomicInteger batches = tap("proxy-1").count(WriteBatch.class::isInstance);
    while (batches.get() == 0) {
      one.must(delete);
      two.must("INSERT INTO t VALUES (1, 0)");
    }
    List<Tap.Trap> traps = holdReplies(WriteBatch.Answers.class::isInstance);
    CompletableFuture<String> running = one.start(delete);
    traps.get(awaitOne(traps)).lose();
    assertThat(running).succeedsWithin(IN_TIME.plusSeconds(1)).isEqualTo("error 08007");
    assertThat(one.must("SELECT count(*) FROM t")).isEqualTo("1");
  }

  @Test
  void aCancelAfterTheCommitChangesNothing() throws SQLException, InterruptedException {
    Connection connection = cluster.connect("proxy-1");
    try (Client client = new Client(connection, schema)) {
      teach(client, ADD);
      List<Tap.Trap> traps = holdReplies(WriteBatch.Answers.class::isInstance);
      CompletableFuture<String> running = client.start(ADD);
      Tap.Trap answer = traps.get(awaitOne(traps));
      Tap.Trap cancel = tap("proxy-1").holdRequest(EngineProtocol.Id.class::isInstance);
      connection.unwrap(PGConnection.class).cancelQuery();
      cancel.awaitSprung();
      cancel.open();
      answer.open();
      assertThat(running).succeedsWithin(IN_TIME).isEqualTo("1");
      assertThat(client.run(ADD)).isEqualTo("2");
    }
  }

  @Test
  void aWriteThatTimesOutOnSilentNodesHasNoEffect() throws InterruptedException {
    one.must("SET statement_timeout = 300");
    teach(one, ADD);
    AtomicInteger batches = tap("proxy-1").count(WriteBatch.class::isInstance);
    tap("engine-a-1")
        .whileFrozen(() ->
            tap("engine-a-2")
                .whileFrozen(() ->
                    assertThat(one.start(ADD)).succeedsWithin(IN_TIME).isEqualTo("error 57014")));
    assertThat(batches).hasValue(1);
    Thread.sleep(IN_TIME);
    assertThat(valueOfRow()).isEqualTo("0");
  }

  @Test
  void aWriteThatMeetsALockWaitsOnItsOwnThread() {
    teach(one, ADD);
    two.must("BEGIN", "UPDATE t SET v = 10 WHERE id = 1");
    AtomicInteger batches = tap("proxy-1").count(WriteBatch.class::isInstance);
    CompletableFuture<String> running = one.start(ADD);
    two.awaitLockWaitOf(running);
    two.must("COMMIT");
    assertThat(running).succeedsWithin(IN_TIME).isEqualTo("11");
    assertThat(batches).hasValue(1);
  }

  /** Each round has writes that fail, find no row and meet a lock, beside those that count. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void eachWriteOfABatchHasItsOwnOutcome(boolean restIsNotSent) throws Exception {
    int clients = 12;
    int rounds = 20;
    String divide = "UPDATE t SET v = v + 1 / %d WHERE id = %d";
    one.must("INSERT INTO t SELECT g, 0 FROM generate_series(3, " + clients + ") g");
    teach(one, divide.formatted(1, 1));
    AtomicInteger partial = new AtomicInteger();
    Predicate<Object> asksForRest =
        sent -> sent instanceof EngineProtocol.Id && partial.incrementAndGet() > 0;
    List<Client> all = new ArrayList<>();
    for (int i = 0; i < clients; i++) {
      all.add(new Client(cluster.connect("proxy-1"), schema));
    }

    for (int round = 0; round < rounds; round++) {
      Tap.Trap rest = tap("proxy-1").holdRequest(asksForRest);
      if (restIsNotSent) {
        rest.refuse();
      } else {
        rest.open();
      }
      // They then wait for one read point, and so share a batch.
      two.must("CREATE TABLE other_" + round + " ()");
      one.must(READ, divide.formatted(1, 1));
      int odd = 2 + round % (clients - 1);
      int kind = round % 3;
      if (kind == 2) {
        two.must("BEGIN", "SELECT FROM t WHERE id = " + odd + " FOR UPDATE");
      }
      List<CompletableFuture<String>> answers =
          IntStream.rangeClosed(2, clients)
              .mapToObj(id ->
                  all.get(id - 1)
                      .start(
                          divide.formatted(
                              id == odd && kind == 0 ? 0 : 1, id == odd && kind == 1 ? 99 : id)))
              .toList();
      for (int id = 2; id <= clients; id++) {
        if (id != odd) {
          assertThat(answers.get(id - 2)).succeedsWithin(IN_TIME).isEqualTo("1 rows");
        }
      }
      two.must("COMMIT");
      assertThat(answers.get(odd - 2))
          .succeedsWithin(IN_TIME)
          .isEqualTo(List.of("error 22012", "0 rows", "1 rows").get(kind));
      assertThat(two.must("SELECT sum(v) FROM t WHERE id > 1"))
          .isEqualTo(Integer.toString(clients - (kind == 2 ? 1 : 2)));
      two.must("UPDATE t SET v = 0");
      rest.sprung().complete(null);
      Thread.sleep(restIsNotSent ? IN_TIME : Duration.ZERO);
    }
    assertThat(partial).as("batches that were answered in parts").hasPositiveValue();
    for (Client client : all) {
      client.close();
    }
  }

  /** Returns a count of the batches of writes that follow. */
  private AtomicInteger teachTransactions() {
    one.must("CREATE TABLE u (LIKE t INCLUDING ALL)", "INSERT INTO u VALUES (1, 0)");
    teach(one, ADD_TO_OTHER);
    teach(one, ADD);
    two.must("UPDATE u SET v = 0");
    return tap("proxy-1").count(sent -> sent instanceof WriteBatch);
  }

  private String bothValues() {
    return two.must("SELECT t.v, u.v FROM t JOIN u USING (id)");
  }

  @Test
  void aTransactionSeesItsOwnRowsHoweverManyBatchesHaveWritten() {
    List<String> tables = IntStream.range(0, 10).mapToObj(i -> "like_" + i).toList();
    String add = "UPDATE %s SET v = v + 1 WHERE id = 1";
    String read = "SELECT v FROM %s WHERE id = 1";
    tables.forEach(each ->
        one.must(
            "CREATE TABLE " + each + " (LIKE t INCLUDING ALL)",
            "INSERT INTO " + each + " TABLE t"));
    for (String table : tables) {
      teach(one, add.formatted(table));
      teach(one, read.formatted(table));
      two.must("UPDATE " + table + " SET v = 0");
    }
    AtomicInteger batches = tap("proxy-1").count(WriteBatch.class::isInstance);
    one.must("BEGIN");
    for (int turn = 1; turn <= 4; turn++) {
      for (String table : tables) {
        assertThat(one.must(add.formatted(table), read.formatted(table)))
            .isEqualTo(Integer.toString(turn));
      }
    }
    assertThat(batches).hasValueGreaterThan(tables.size());
    assertThat(two.must(read.formatted("like_0"))).isEqualTo("0");
    one.must("COMMIT");
    assertThat(two.must(read.formatted("like_0"))).isEqualTo("4");
  }

  @ParameterizedTest
  @ValueSource(strings = {ADD_TO_OTHER, "SELECT v FROM u WHERE id = 1", "COMMIT"})
  void aTransactionThatHasLostALockSaysNothingMore(String next) {
    AtomicInteger batches = teachTransactions();
    teach(one, "SELECT v FROM u WHERE id = 1");
    one.must("BEGIN", ADD);
    assertThat(batches).hasValue(1);
    two.must("ALTER TABLE t SET ENGINE b FORCE", "UPDATE t SET v = 7 WHERE id = 1");
    assertThat(one.run(next)).isEqualTo("error 40001");
    one.must("ROLLBACK");
    assertThat(bothValues()).isEqualTo("7|0");
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void aTransactionCommitsOnceThroughAFlip(int afterWrites) {
    teachTransactions();
    one.must("BEGIN", ADD);
    if (afterWrites == 2) {
      one.must(ADD_TO_OTHER);
    }
    two.must("ALTER TABLE t SET ENGINE b");
    if (afterWrites == 1) {
      one.must(ADD_TO_OTHER);
    }
    one.must("COMMIT");
    assertThat(bothValues()).isEqualTo("1|1");
  }

  @Test
  void aStagedWriteWhoseAnswerIsLostRunsOnce() throws InterruptedException {
    teachTransactions();
    one.must("BEGIN", ADD);
    List<Tap.Trap> traps = holdReplies(WriteBatch.Answers.class::isInstance);
    CompletableFuture<String> running = one.start(ADD);
    traps.get(awaitOne(traps)).lose();
    assertThat(running).succeedsWithin(IN_TIME).isEqualTo("2");
    one.must("COMMIT");
    assertThat(valueOfRow()).isEqualTo("2");
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 5})
  void aCommitThatReachesTheLogLateAppliesOnce(int seconds) throws InterruptedException {
    teachTransactions();
    one.must("BEGIN", ADD, ADD_TO_OTHER);
    Tap.Trap submit = tap("proxy-1").holdRequest(sent -> sent.toString().contains("Part["));
    CompletableFuture<String> commit = one.start("COMMIT");
    submit.awaitSprung();
    Thread.sleep(Duration.ofSeconds(seconds));
    submit.open();
    assertThat(commit).succeedsWithin(IN_TIME).isEqualTo("0 rows");
    assertThat(bothValues()).isEqualTo("1|1");
    assertThat(one.run(ADD)).isEqualTo("2");
  }

  /** With definitions that have been still, a batch asks for no read point. */
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          error 42501 | REVOKE UPDATE ON t FROM PUBLIC
          error 42P01 | ALTER TABLE t RENAME TO gone
          error 23514 | UPDATE t SET v = 0; ALTER TABLE t ADD CHECK (v = 0)
          error 23503 | CREATE TABLE p (id int PRIMARY KEY); ALTER TABLE t ADD FOREIGN KEY (v) REFERENCES p NOT VALID
          1           | UPDATE t SET v = 0; ALTER TABLE t SET ENGINE b
          """)
  void aWriteWithoutAReadPointObeysAChangeThatItsProxyHasMissed(String answer, String change)
      throws InterruptedException {
    one.must(
        "CREATE ROLE " + schema,
        "GRANT USAGE ON SCHEMA " + schema + " TO PUBLIC",
        "GRANT ALL ON t TO PUBLIC",
        "SET ROLE " + schema);
    teach(one, ADD);
    AtomicReference<WriteBatch> last = new AtomicReference<>();
    tap("proxy-1").count(sent -> sent instanceof WriteBatch batch && last.getAndSet(batch) == null);
    for (int i = 0; last.get() == null || last.get().isConfirmed(0); i++) {
      assertThat(i).as("runs before one needs no read point").isLessThan(200);
      Thread.sleep(300);
      one.must(ADD);
    }
    two.must(change);
    assertThat(one.run(ADD)).isEqualTo(answer);
  }
}
