package turntable.system.transactions;

import static org.assertj.core.api.Assertions.assertThat;

import java.sql.SQLException;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import turntable.net.Deadline;
import turntable.sql.memory.Futures;
import turntable.system.simulation.InVirtualTime;

/** As in PostgreSQL, CONCURRENTLY waits for the writers that it meets, and not for later ones. */
@InVirtualTime
class IndexBesideWritersTest extends TappedCluster {
  private static final String CREATE = "CREATE INDEX CONCURRENTLY by_v ON t (v)";
  private static final String PLAN = "EXPLAIN SELECT id FROM t WHERE v = 7";
  private static final Duration PATIENCE = Duration.ofSeconds(30);

  private int nextId = 10_000;

  @BeforeEach
  void fill() {
    one.must("INSERT INTO t SELECT g, g FROM generate_series(3, 3000) g");
  }

  @ParameterizedTest
  @ValueSource(strings = {"READ COMMITTED", "REPEATABLE READ", "SERIALIZABLE"})
  void aWriterThatItPassesCommitsAllItsRows(String isolation) throws SQLException {
    runBesideWriters(CREATE, isolation);
    assertThat(two.must("SELECT count(*) FROM t WHERE v = -7")).isEqualTo("2");
    two.must("UPDATE t SET v = 7 WHERE v = -7", load(), "COMMIT");
    for (Deadline end = Deadline.after(PATIENCE); !one.must(PLAN).contains("by_v"); ) {
      assertThat(end.passed()).as("the index is never used").isFalse();
    }
    assertThat(one.must("SELECT count(*) FROM t WHERE v = 7")).isEqualTo("4");
  }

  @Test
  void laterLoadsBringTheirPartOfTheIndex() throws SQLException {
    runBesideWriters(CREATE, "READ COMMITTED");
    two.must("COMMIT", "BEGIN", load());
    assertThat(two.must("EXPLAIN SELECT id FROM t WHERE v = 7", "COMMIT", PLAN)).contains("by_v");
  }

  @Test
  void theWriterOfADroppedIndexStopsAskingForIt() throws SQLException {
    one.must(CREATE);
    runBesideWriters("DROP INDEX CONCURRENTLY by_v", "READ COMMITTED");
    two.must("COMMIT");
    assertThat(one.must(PLAN)).doesNotContain("by_v");
    one.must(load(), load(), load(), load(), "UPDATE t SET v = 0 WHERE id = 1");
    Futures.awaitFor(new CompletableFuture<>(), PATIENCE.dividedBy(10).toNanos());
    var files =
        Stream.of("engine-a-1", "engine-a-2")
            .map(node -> tap(node).count(message -> message.toString().contains(".index")))
            .toList();
    for (int i = 0; i < 20; i++) {
      one.must("UPDATE t SET v = v + 1 WHERE id = 1");
    }
    one.must(load());
    assertThat(files).extracting(AtomicInteger::get).containsOnly(0);
  }

  @Test
  void itWaitsForAWriterThatItMet() throws SQLException {
    one.must("BEGIN", "INSERT INTO t VALUES (0, 0)");
    CompletableFuture<String> created = two.start(CREATE);
    assertThat(Futures.awaitFor(created, PATIENCE.toNanos())).isFalse();
    one.must("COMMIT");
    assertThat(created.join()).isEqualTo("0 rows");
  }

  @Test
  @ExpectedToFail(value = "index-starves", withExceptions = AssertionError.class)
  void aUniqueOneEndsToo() throws SQLException {
    runBesideWriters("CREATE UNIQUE INDEX CONCURRENTLY ON t (v, id)", "READ COMMITTED");
  }

  /** One of its rows has the value 7. */
  private String load() {
    nextId += 3000;
    return "INSERT INTO t SELECT %d - g, g FROM generate_series(1, 3000) g".formatted(nextId);
  }

  /** Leaves {@link #two} in a transaction that has written two rows with the value -7. */
  private void runBesideWriters(String change, String isolation) throws SQLException {
    try (Client third = new Client(cluster.connect("proxy-1"), schema)) {
      one.must("BEGIN", "INSERT INTO t VALUES (0, 0)");
      CompletableFuture<String> changed = third.start(change);
      Futures.awaitFor(changed, Duration.ofSeconds(1).toNanos());
      two.must("BEGIN ISOLATION LEVEL " + isolation, "INSERT INTO t VALUES (-1, -7), (-2, -7)");
      assertThat(changed).isNotDone();
      one.must("COMMIT");
      if (!Futures.awaitFor(changed, PATIENCE.toNanos())) {
        two.must("ROLLBACK");
        throw new AssertionError("it waited for a later writer, and then gave " + changed.join());
      }
      assertThat(changed.join()).isEqualTo("0 rows");
    }
  }
}
