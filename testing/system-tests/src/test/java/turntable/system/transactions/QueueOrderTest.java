package turntable.system.transactions;

import static org.assertj.core.api.Assertions.assertThat;

import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import turntable.engineapi.Request;
import turntable.net.Deadline;
import turntable.system.simulation.InVirtualTime;

/** Waiters get a lock in the order that they came, also if its table gets another writer. */
@InVirtualTime
class QueueOrderTest extends TappedCluster {
  private static final String APPEND = "UPDATE t SET v = v * 10 + %d WHERE id = 1";

  private final List<Client> clients = new ArrayList<>();
  private final List<CompletableFuture<String>> answers = new ArrayList<>();

  @AfterEach
  void closeClients() throws SQLException {
    for (Client client : clients) {
      client.close();
    }
    clients.clear();
    answers.clear();
  }

  private CompletableFuture<String> start(String proxy, String sql) throws SQLException {
    clients.add(new Client(cluster.connect(proxy), schema));
    answers.add(clients.getLast().start(sql));
    return answers.getLast();
  }

  private void awaitWaiters(int count, CompletableFuture<String> last) {
    String waits = "SELECT count(*) FROM turntable.lock_waits WHERE table_schema = current_schema";
    while (Integer.parseInt(one.must(waits)) < count && !last.isDone()) {
      Thread.onSpinWait();
    }
  }

  private String valueAtTheEnd() {
    assertThat(answers).map(CompletableFuture::join).noneMatch(each -> each.startsWith("error"));
    return two.must("SELECT v FROM t WHERE id = 1");
  }

  private Tap.Trap holdAfterFlip() {
    return tap("proxy-1")
        .holdRequest(message ->
            message instanceof Request request
                && request.work() instanceof Request.Write write
                && write.target().head().route().epoch() > 1);
  }

  @Test
  void aNewcomerDoesNotPassAWaiterThatIsSlowToFollowAFlip() throws SQLException {
    two.must("BEGIN", APPEND.formatted(1));
    awaitWaiters(1, start("proxy-1", APPEND.formatted(2)));
    Tap.Trap slow = holdAfterFlip();
    one.must("ALTER TABLE t SET ENGINE b");
    CompletableFuture<String> newcomer = start("proxy-2", APPEND.formatted(3));
    slow.awaitSprung();
    two.must("COMMIT");
    awaitWaiters(1, newcomer);
    slow.open();
    assertThat(valueAtTheEnd()).isEqualTo("123");
  }

  @Test
  void norDoesItTakeARowThatTheWaiterHadLocked() throws SQLException {
    two.must("BEGIN", "UPDATE t SET v = 7 WHERE id = 2");
    awaitWaiters(1, start("proxy-1", "UPDATE t SET v = v * 10 + 1"));
    CompletableFuture<String> second = start("proxy-2", APPEND.formatted(2));
    awaitWaiters(2, second);
    Tap.Trap slow = holdAfterFlip();
    one.must("ALTER TABLE t SET ENGINE b");
    two.must("COMMIT");
    slow.awaitSprung();
    awaitWaiters(1, second);
    slow.open();
    assertThat(valueAtTheEnd()).isEqualTo("12");
  }

  @Test
  void aPlaceThatIsNotTakenUpIsLost() throws SQLException {
    two.must("BEGIN", APPEND.formatted(1));
    awaitWaiters(1, start("proxy-1", APPEND.formatted(3)));
    Tap.Trap slow = holdAfterFlip();
    one.must("ALTER TABLE t SET ENGINE b");
    two.must("COMMIT");
    slow.awaitSprung();
    two.must(APPEND.formatted(2));
    slow.open();
    assertThat(valueAtTheEnd()).isEqualTo("123");
  }

  @Test
  void furtherFlipsDoNotKeepItLonger() throws SQLException {
    two.must("BEGIN", APPEND.formatted(1));
    awaitWaiters(1, start("proxy-1", APPEND.formatted(3)));
    Tap.Trap slow = holdAfterFlip();
    one.must("ALTER TABLE t SET ENGINE b");
    two.must("COMMIT");
    slow.awaitSprung();
    CompletableFuture<String> newcomer = start("proxy-2", APPEND.formatted(2));
    for (int flips = 0; !newcomer.isDone(); flips++) {
      two.must("ALTER TABLE t SET ENGINE " + "ab".charAt(flips % 2));
      two.must("SELECT FROM t WHERE id = 2 FOR UPDATE", "SELECT pg_sleep(0.1)");
    }
    slow.open();
    assertThat(valueAtTheEnd()).isEqualTo("123");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          UPDATE t SET v = 0        | COMMIT   | %s
          UPDATE t SET v = 0        | ROLLBACK | %s
          SELECT FROM t FOR UPDATE  | COMMIT   | %s
          UPDATE t SET v = 0        | COMMIT   | BEGIN; %s; COMMIT
          LOCK t                    | COMMIT   | BEGIN; LOCK t; %s; COMMIT
          LOCK t; TRUNCATE t; INSERT INTO t VALUES (1, 0) | COMMIT | BEGIN; LOCK t; %s; COMMIT
          """)
  void aWholeQueueKeepsItsOrder(String hold, String end, String waiter) throws SQLException {
    two.must("BEGIN", hold);
    for (int place = 1; place <= 8; place++) {
      String sql = waiter.formatted(APPEND.formatted(place));
      awaitWaiters(place, start("proxy-" + (1 + place % 2), sql));
    }
    one.must("ALTER TABLE t SET ENGINE b");
    two.must(end);
    assertThat(valueAtTheEnd()).isEqualTo("12345678");
  }

  @ParameterizedTest
  @CsvSource({
    "id > 0, id = 1, false",
    "id > 0, id = 1, true",
    "id > 0, id > 0, false",
    "id > 0, id > 0, true",
    "id = 1, id > 0, false"
  })
  void soDoThoseWhoWaitForALargeWriteOrWithOne(String held, String wanted, boolean flip)
      throws SQLException {
    one.must("INSERT INTO t SELECT generate_series(3, 1500), 0");
    two.must("BEGIN", "UPDATE t SET v = 0 WHERE " + held);
    for (int place = 1; place <= 6; place++) {
      String sql = "UPDATE t SET v = v * 10 + " + place + " WHERE " + wanted;
      awaitWaiters(place, start("proxy-" + (1 + place % 2), sql));
    }
    if (flip) {
      one.must("ALTER TABLE t SET ENGINE b");
    }
    two.must("COMMIT");
    assertThat(valueAtTheEnd()).isEqualTo("123456");
  }

  @ParameterizedTest
  @ValueSource(strings = {"%s", "BEGIN; INSERT INTO t VALUES (-%2$d, 0); %1$s; COMMIT"})
  void largeAndShortWritesOfOneRowTakeTurns(String shortWrite) throws SQLException {
    assertTurns(shortWrite, "", "COMMIT");
  }

  @ParameterizedTest
  @CsvSource({"b, COMMIT", "ba, COMMIT", "bab, COMMIT", "b, ROLLBACK"})
  void soTheyDoThroughFlips(String engines, String end) throws SQLException {
    assertTurns("%s", engines, end);
  }

  private void assertTurns(String shortWrite, String engines, String end) throws SQLException {
    one.must("INSERT INTO t SELECT generate_series(3, 1500), 0");
    two.must("BEGIN", "UPDATE t SET v = 0 WHERE id = 1");
    for (int place = 1; place <= 7; place++) {
      String sql =
          place % 3 == 2
              ? "UPDATE t SET v = v * 10 + " + place + " WHERE id > 0"
              : shortWrite.formatted(APPEND.formatted(place), place);
      awaitWaiters(place, start("proxy-" + (1 + place % 2), sql));
    }
    engines.chars().forEach(engine -> one.must("ALTER TABLE t SET ENGINE " + (char) engine));
    two.must(end);
    assertThat(valueAtTheEnd()).isEqualTo("1234567");
  }

  @Test
  void twoLargeWritesBehindOneRowBothWaitForItsHolder() throws SQLException {
    one.must("INSERT INTO t SELECT generate_series(3, 1500), 0");
    two.must("BEGIN", "UPDATE t SET v = 7 WHERE id = 1");
    CompletableFuture<String> first = start("proxy-1", "UPDATE t SET v = v + 1");
    var _ = start("proxy-2", "UPDATE t SET v = v + 1");
    String waits =
        "SELECT count(*), count(DISTINCT blocked_by) FROM turntable.lock_waits"
            + " WHERE table_schema = current_schema";
    Deadline giveUp = Deadline.after(Duration.ofSeconds(30));
    String seen = one.must(waits);
    while (!seen.equals("2|1") && !first.isDone() && !giveUp.passed()) {
      seen = one.must(waits);
    }
    two.must("COMMIT");
    assertThat(valueAtTheEnd()).isEqualTo("9");
    assertThat(seen).isEqualTo("2|1");
  }

  /** Chance can keep the order a few times. */
  @Test
  void soDoADrawAndAnAlteration() throws SQLException {
    one.must("CREATE SEQUENCE s");
    List<String> both = List.of("SELECT nextval('s')", "ALTER SEQUENCE s RESTART 200");
    for (int round = 0; round < 40; round++) {
      boolean drawFirst = round % 2 == 0;
      two.must("BEGIN", "ALTER SEQUENCE s RESTART 100");
      CompletableFuture<String> first = start("proxy-1", both.get(round % 2));
      awaitWaiters(1, first);
      CompletableFuture<String> second = start("proxy-2", both.get(1 - round % 2));
      awaitWaiters(2, second);
      two.must("COMMIT");
      assertThat(List.of(first.join(), second.join())).contains(drawFirst ? "100" : "200");
    }
  }

  @Test
  void soDoAlterationsOfASequence() throws SQLException {
    one.must("CREATE SEQUENCE s");
    two.must("BEGIN", "ALTER SEQUENCE s RESTART");
    for (int place = 1; place <= 6; place++) {
      String sql = "ALTER SEQUENCE s RESTART; " + APPEND.formatted(place);
      awaitWaiters(place, start("proxy-" + (1 + place % 2), sql));
    }
    two.must("COMMIT");
    assertThat(valueAtTheEnd()).isEqualTo("123456");
  }
}
