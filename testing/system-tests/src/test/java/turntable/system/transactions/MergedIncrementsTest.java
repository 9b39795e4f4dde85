package turntable.system.transactions;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import turntable.system.EmbeddedCluster;

/** Tables that are set to merge increments. */
class MergedIncrementsTest {
  private final String schema = "merged_" + UUID.randomUUID().toString().substring(0, 8);
  private final List<Client> clients = new CopyOnWriteArrayList<>();
  private final Client one = connect();
  private final Client two = connect();

  private Client connect() {
    try {
      Client client = new Client(EmbeddedCluster.shared().connect(), schema);
      clients.add(client);
      client.must("SET lock_timeout = '30s'");
      return client;
    } catch (SQLException e) {
      throw new IllegalStateException(e);
    }
  }

  @BeforeEach
  void createTables() {
    for (String table : List.of("t", "other")) {
      one.must(
          "CREATE TABLE "
              + table
              + " (id int PRIMARY KEY, v bigint CHECK (v >= 0), small smallint, money numeric(6, 2), odd int CHECK (odd <> 5)) WITH (merge_increments = on)",
          "INSERT INTO " + table + " VALUES (1, 100, 32000, 1.00, 1), (2, 100, 0, NULL, 1)");
    }
  }

  @AfterEach
  void disconnect() throws SQLException {
    for (Client client : clients) {
      client.close();
    }
  }

  /** The second statement runs beside the first's open transaction, before and after a flip. */
  @ParameterizedTest
  @CsvSource(
      delimiter = ';',
      textBlock =
          """
          v = v - 60; UPDATE t SET v = v - 40 WHERE id = 1; 1 rows
          v = v - 60; UPDATE t SET v = v - 41 WHERE id = 1; error 55P03
          v = v + 60; UPDATE t SET v = v - 101 WHERE id = 1; error 23514
          small = small + 700; UPDATE t SET small = small + 67 WHERE id = 1; 1 rows
          small = small + 700; UPDATE t SET small = small + 68 WHERE id = 1; error 55P03
          money = money + 0.25; UPDATE t SET money = money - 3.10, v = 1 + v WHERE id = 1; 1 rows
          money = money + 0.25; UPDATE t SET money = money - 1.005 WHERE id = 1; error 55P03
          money = money + 9000; UPDATE t SET money = money + 999 WHERE id = 1; error 55P03
          odd = odd + 2; UPDATE t SET odd = odd + 2 WHERE id = 1; error 55P03
          v = v + 1; UPDATE t SET v = v + 1 WHERE id = 1 AND v > 0; error 55P03
          v = v + 1; UPDATE t SET v = v + 1 WHERE id = 1 RETURNING v; error 55P03
          v = v + 1; UPDATE t SET v = v * 2 WHERE id = 1; error 55P03
          v = v + 1; INSERT INTO t VALUES (1, 7) ON CONFLICT (id) DO UPDATE SET v = t.v + excluded.v; 1 rows
          v = v + 1; INSERT INTO t VALUES (1, -7) ON CONFLICT (id) DO UPDATE SET v = t.v + excluded.v; error 23514
          v = v + 1; INSERT INTO t VALUES (1, 7) ON CONFLICT (id) DO UPDATE SET v = excluded.v; error 55P03
          v = v + 1; INSERT INTO t VALUES (1, 7) ON CONFLICT (id) DO UPDATE SET v = t.v + 1 WHERE t.v > 0; error 55P03
          v = v + 1; INSERT INTO t (id, money) VALUES (1, 0.5) ON CONFLICT (id) DO UPDATE SET v = t.v + excluded.money; error 55P03
          v = v + 1; INSERT INTO t VALUES (3, 7) ON CONFLICT (id) DO UPDATE SET v = t.v + excluded.v; 1 rows
          v = v + 1; DELETE FROM t WHERE id = 1; error 55P03
          v = v + 1; SELECT id FROM t WHERE id = 1 FOR SHARE; error 55P03
          v = v + 1; SELECT v FROM t WHERE id = 1; 100
          """)
  void onlyIncrementsThatFitInAnyOrderShareARow(String first, String second, String answer) {
    two.must("SET lock_timeout = '100ms'");
    one.must("BEGIN", "UPDATE t SET " + first + " WHERE id = 1");
    for (String engine : List.of("a", "b")) {
      two.must("ALTER TABLE t SET ENGINE " + engine, "BEGIN");
      assertThat(two.run(second)).isEqualTo(answer);
      two.must("ROLLBACK");
    }
    one.must("COMMIT");
  }

  @Test
  void aTransactionSeesItsOwnIncrementsOnTopOfThoseCommitted() {
    one.must(
        "BEGIN",
        "UPDATE t SET v = v + 1, money = money + 0.5 WHERE id = 1",
        "SAVEPOINT s",
        "UPDATE t SET v = v + 2 WHERE id = 1");
    two.must("UPDATE t SET v = v + 10 WHERE id = 1");
    assertThat(one.must("SELECT v, money FROM t WHERE id = 1")).isEqualTo("113|1.50");
    one.must("ROLLBACK TO s");
    two.must("UPDATE t SET v = v + 100 WHERE id = 1");
    assertThat(one.must("UPDATE t SET money = money + 1 WHERE id = 2")).isEqualTo("1 rows");
    assertThat(one.must("UPDATE t SET v = v + 1 WHERE id = 3")).isEqualTo("0 rows");
    one.must("UPDATE t SET v = v + 5 WHERE id = 2", "COMMIT");

    assertThat(two.must("SELECT v, money FROM t ORDER BY id")).isEqualTo("211|1.50, 105|null");
  }

  @ParameterizedTest
  @ValueSource(strings = {"a", "b"})
  void incrementsCommitInAnyOrderAndEachKeepsTheOthersColumns(String engine) {
    Client lone = connect();
    lone.must("ALTER TABLE t SET ENGINE " + engine, "SET lock_timeout = '5s'");
    one.must("BEGIN", "UPDATE t SET v = v + 1 WHERE id = 1");
    two.must("BEGIN", "UPDATE t SET v = v + 10, money = money - 0.25 WHERE id = 1");
    lone.must(
        "UPDATE t SET small = small + 1 WHERE id = 1",
        "INSERT INTO t (id, v, money) VALUES (1, 100, 2) ON CONFLICT (id) DO UPDATE SET v = t.v + excluded.v, money = excluded.money + t.money");
    String row = "SELECT v, small, money FROM t WHERE id = 1";
    assertThat(lone.must(row)).isEqualTo("200|32001|3.00");
    assertThat(two.must("COMMIT", row)).isEqualTo("210|32001|2.75");
    assertThat(one.must("COMMIT", row)).isEqualTo("211|32001|2.75");
    assertThat(one.must("UPDATE t SET v = v * 2 WHERE id = 1 RETURNING v, small, money"))
        .isEqualTo("422|32001|2.75");
  }

  @Test
  void anEarlierIncrementCannotCommitUnderOneThatHasReadTheRow() {
    String read = "SELECT v FROM t WHERE id = 1";
    two.must("BEGIN", "UPDATE t SET v = v + 10 WHERE id = 1");
    assertThat(one.must("BEGIN", "UPDATE t SET v = v + 1 WHERE id = 1", read)).isEqualTo("101");
    CompletableFuture<String> commit = two.start("COMMIT");
    assertThatThrownBy(() -> commit.get(150, TimeUnit.MILLISECONDS))
        .isInstanceOf(TimeoutException.class);
    assertThat(one.must(read)).isEqualTo("101");
    one.must("COMMIT");
    commit.join();
    assertThat(one.must(read)).isEqualTo("111");
  }

  @Test
  void aTransactionAddsToMoreRowsThanRideInTheLog() {
    one.must("INSERT INTO t SELECT i, 0 FROM generate_series(3, 250) i", "BEGIN");
    for (int id = 3; id <= 250; id++) {
      one.must("UPDATE t SET v = v + 1 WHERE id = " + id);
    }
    assertThat(one.must("COMMIT", "SELECT sum(v) FROM t WHERE id > 2")).isEqualTo("248");
  }

  @Test
  void anIncrementIsStillAMutexForWhatIsReadAfterIt() {
    one.must("BEGIN", "UPDATE t SET v = v + 1 WHERE id = 1", "SELECT count(*) FROM other");
    two.must("SET lock_timeout = '100ms'", "BEGIN", "UPDATE t SET v = v + 1 WHERE id = 1");

    assertThat(two.run("SELECT count(*) FROM other")).isEqualTo("error 55P03");
  }

  @Test
  void transfersLoseNothingAndKeepTheirBoundsWhileTablesFlip() {
    one.must("CREATE TABLE moves (amount bigint)");
    AtomicBoolean stop = new AtomicBoolean();
    AtomicInteger done = new AtomicInteger();
    List<CompletableFuture<Void>> work = new ArrayList<>();
    for (int seed = 0; seed < 8; seed++) {
      Client client = connect();
      Random random = new Random(seed);
      work.add(
          CompletableFuture.runAsync(
              () -> {
                while (!stop.get()) {
                  int amount = random.nextInt(41) - 20;
                  String outcome =
                      client.run(
                          "BEGIN; UPDATE t SET v = v - "
                              + amount
                              + " WHERE id = 1; UPDATE other SET v = v + "
                              + amount
                              + " WHERE id = 1; INSERT INTO moves VALUES ("
                              + amount
                              + ")");
                  assertThat(outcome).isIn("0 rows", "error 23514");
                  boolean commits = outcome.equals("0 rows") && random.nextInt(8) > 0;
                  client.must(commits ? "COMMIT" : "ROLLBACK");
                  done.addAndGet(commits ? 1 : 0);
                }
              },
              Thread::startVirtualThread));
    }
    String sums =
        "SELECT t.v + other.v, other.v - (SELECT coalesce(sum(amount), 0) FROM moves), least(t.v, other.v) >= 0 FROM t JOIN other USING (id) WHERE id = 1";
    for (int flip = 0; flip < 20; flip++) {
      for (int goal = done.get() + 30; done.get() < goal; ) {
        work.forEach(each -> each.getNow(null));
        assertThat(two.must(sums)).isEqualTo("200|100|t");
      }
      one.must(
          "ALTER TABLE "
              + (flip % 3 == 0 ? "other" : "t")
              + " SET ENGINE "
              + (flip % 2 == 0 ? "b" : "a"));
    }
    stop.set(true);
    work.forEach(CompletableFuture::join);

    assertThat(two.must(sums)).isEqualTo("200|100|t");
    assertThat(two.must("SELECT count(*) FROM moves")).isEqualTo(String.valueOf(done.get()));
  }
}
