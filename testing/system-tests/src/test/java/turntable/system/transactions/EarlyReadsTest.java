package turntable.system.transactions;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Supplier;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.io.TempDir;
import turntable.catalog.protocol.Request.Heads;
import turntable.engineapi.Call;
import turntable.engineapi.ReadBatch;
import turntable.engineapi.Request;
import turntable.system.EmbeddedCluster;
import turntable.system.simulation.InVirtualTime;

/** Reads that an engine has answered before their read point was even sent. */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
@SuppressWarnings("NullAway.Init")
@InVirtualTime
class EarlyReadsTest {
  private static final String KEY_READ = "SELECT v FROM t WHERE id = 1";

  /** On a busy machine an early read may run out of time, and then its statement sits some out. */
  private static final int MAX_TRIES = 300;

  private final Map<String, Tap> taps = new ConcurrentHashMap<>();
  private final AtomicInteger earlyRequests = new AtomicInteger();
  private final AtomicInteger exactRequests = new AtomicInteger();
  private final BlockingQueue<ReadBatch.Answers> replies = new LinkedBlockingQueue<>();
  private EmbeddedCluster cluster;
  private Connection connection;
  private Client reader;
  private Client other;

  @BeforeAll
  void start(@TempDir Path root) {
    cluster =
        new EmbeddedCluster(
            root, (name, network) -> taps.compute(name, (_, _) -> new Tap(network)));
    proxy().holdRequest(this::count);
    taps.values()
        .forEach(tap ->
            tap.holdReply(
                reply -> reply instanceof ReadBatch.Answers answers && !replies.add(answers)));
  }

  private Tap proxy() {
    return requireNonNull(taps.get("proxy-1"));
  }

  private boolean count(Object message) {
    if (message instanceof Request request
        && request.work() instanceof Request.Read read
        && read.purpose() == Request.Purpose.CLIENT) {
      exactRequests.incrementAndGet();
    }
    if (message instanceof ReadBatch batch) {
      boolean early = batch.reads().getFirst().slots().getFirst().version() == Call.Table.NEWEST;
      (early ? earlyRequests : exactRequests).incrementAndGet();
    }
    return false;
  }

  @AfterAll
  void stop() {
    cluster.close();
  }

  @BeforeEach
  void createTables() throws SQLException {
    String schema = "early_" + UUID.randomUUID().toString().substring(0, 8);
    connection = cluster.connect("proxy-1");
    reader = new Client(connection, schema);
    other = new Client(cluster.connect("proxy-2"), schema);
    reader.must(
        "SET turntable.result_cache = off",
        "CREATE TABLE t (id int PRIMARY KEY, v int)",
        "CREATE TABLE u (id int PRIMARY KEY, v int)",
        "INSERT INTO t VALUES (1, 10), (2, 20)",
        "INSERT INTO u VALUES (1, 1)");
  }

  @AfterEach
  void disconnect() throws SQLException {
    reader.close();
    other.close();
  }

  /** The answer to a read whose read point is sent only after its early rows and these changes. */
  private String overtaken(Supplier<String> read, String... changes) throws InterruptedException {
    for (int i = 0; i < MAX_TRIES; i++) {
      earlyRequests.set(0);
      exactRequests.set(0);
      replies.clear();
      Tap.Trap readPoint =
          proxy().holdRequest(message -> message instanceof Heads(long[] ids) && ids.length > 0);
      CompletableFuture<String> answer =
          CompletableFuture.supplyAsync(read, Thread::startVirtualThread);
      readPoint.awaitSprung();
      ReadBatch.Answers answers =
          earlyRequests.get() > 0 ? replies.poll(30, TimeUnit.SECONDS) : null;
      boolean early =
          answers != null && answers.ready().getFirst().outcome() == ReadBatch.Outcome.ANSWERED;
      if (early) {
        other.must(changes);
      }
      assertThat(answer).isNotDone();
      readPoint.open();
      assertThat(answer).succeedsWithin(Duration.ofSeconds(30));
      if (early) {
        return answer.join();
      }
    }
    throw new AssertionError("the read never started early");
  }

  private String overtaken(String sql, String... changes) throws InterruptedException {
    return overtaken(() -> reader.run(sql), changes);
  }

  @Test
  void aKeyReadOutlastsWritesToOtherRowsButNoneToItsOwn() throws Exception {
    String elsewhere = "UPDATE t SET v = v + 1 WHERE id = 2";
    overtaken(KEY_READ, elsewhere);
    assertThat(overtaken(KEY_READ, elsewhere)).isEqualTo("10");
    assertThat(exactRequests).hasValue(0);

    assertThat(overtaken(KEY_READ, "UPDATE t SET v = 11 WHERE id = 1", elsewhere)).isEqualTo("11");
    assertThat(overtaken(KEY_READ, "UPDATE t SET id = 3 WHERE id = 1")).isEmpty();
    assertThat(overtaken(KEY_READ, "UPDATE t SET id = 1 WHERE id = 3")).isEqualTo("11");
    assertThat(overtaken(KEY_READ, elsewhere + "; DELETE FROM t WHERE id = 1")).isEmpty();
    assertThat(overtaken(KEY_READ, "BEGIN", "INSERT INTO t VALUES (1, 12)", elsewhere, "COMMIT"))
        .isEqualTo("12");
    assertThat(overtaken(KEY_READ, "BEGIN; LOCK t; UPDATE t SET v = 13; COMMIT")).isEqualTo("13");
    assertThat(overtaken(KEY_READ, "ALTER TABLE t ALTER v TYPE int USING 14")).isEqualTo("14");
    assertThat(overtaken(KEY_READ, "TRUNCATE t")).isEmpty();
  }

  @Test
  void aKeyReadSendsNothingAfterItsReadPointOnEitherEngineEvenJustAfterAWrite() throws Exception {
    for (String engine : List.of("a", "b")) {
      other.must("ALTER TABLE t SET ENGINE " + engine);
      overtaken(KEY_READ);
      String written = other.must("UPDATE t SET v = v + 1 WHERE id = 1 RETURNING v");
      assertThat(overtaken(KEY_READ)).isEqualTo(written);
      assertThat(exactRequests).hasValue(0);
    }
  }

  @Test
  void soDoesOneThatIsParsedAndBoundInOneGo() throws Exception {
    Supplier<String> read =
        () -> {
          try (PreparedStatement statement =
              connection.prepareStatement("SELECT v FROM t WHERE id = ?")) {
            statement.setInt(1, 2);
            ResultSet rows = statement.executeQuery();
            rows.next();
            return rows.getString(1);
          } catch (SQLException e) {
            throw new IllegalStateException(e);
          }
        };
    assertThat(overtaken(read)).isEqualTo("20");
    assertThat(exactRequests).hasValue(0);
  }

  @Test
  void aWriteBeforeTheReadPointIsSeen() throws Exception {
    assertThat(overtaken(KEY_READ, "UPDATE t SET v = 11 WHERE id = 1")).isEqualTo("11");
  }

  @Test
  void soIsAWriteToTheSmallerTableOfAJoin() throws Exception {
    String join = "SELECT t.v + u.v FROM t JOIN u USING (id)";
    assertThat(overtaken(join, "UPDATE u SET v = 5")).isEqualTo("15");
  }

  @Test
  void soIsAWriteOnTheOtherEngine() throws Exception {
    assertThat(overtaken(KEY_READ, "ALTER TABLE t SET ENGINE b", "UPDATE t SET v = 12"))
        .isEqualTo("12");
  }

  @Test
  void soIsAnotherTableUnderTheSameName() throws Exception {
    assertThat(overtaken(KEY_READ, "DROP TABLE t", "ALTER TABLE u RENAME TO t")).isEqualTo("1");
  }

  @Test
  void soAreColumnsThatSwappedNames() throws Exception {
    other.must("ALTER TABLE t ADD w int DEFAULT 7");
    assertThat(overtaken(KEY_READ, "ALTER TABLE t RENAME v TO x", "ALTER TABLE t RENAME w TO v"))
        .isEqualTo("7");
  }

  @Test
  void soIsALostPrivilege() throws Exception {
    String schema = other.must("SELECT current_schema()");
    other.must(
        "CREATE ROLE " + schema,
        "GRANT USAGE ON SCHEMA " + schema + " TO " + schema,
        "GRANT SELECT ON t TO " + schema);
    reader.must("SET ROLE " + schema);
    assertThat(overtaken(KEY_READ, "REVOKE SELECT ON t FROM " + schema)).contains("42501");
    reader.must("RESET ROLE");
  }

  @Test
  void aReadWithEffectsNeverStartsEarly() {
    reader.must("CREATE SEQUENCE s");
    earlyRequests.set(0);
    for (int i = 1; i <= 5; i++) {
      assertThat(reader.must("SELECT nextval('s') FROM t WHERE id = 1")).isEqualTo("" + i);
    }
    assertThat(earlyRequests).hasValue(0);
  }
}
