package turntable.system.transactions;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.sql.SQLException;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIfSystemProperty;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import turntable.catalog.protocol.Request;
import turntable.net.Deadline;
import turntable.system.EmbeddedCluster;

/** A cluster whose engine B is real Spark. It runs with -Pspark. */
@EnabledIfSystemProperty(named = "turntable.engines", matches = ".+")
class SparkEngineTest {
  private static final String SPARK_NODE = "engine-b-1";
  private static final Map<String, Tap> TAPS = new ConcurrentHashMap<>();
  private static EmbeddedCluster cluster;

  private final String schema = "spark_" + UUID.randomUUID().toString().substring(0, 8);
  private Client one;
  private Client two;

  @BeforeAll
  static void start(@TempDir Path root) {
    cluster =
        new EmbeddedCluster(
            root, (name, network) -> TAPS.computeIfAbsent(name, _ -> new Tap(network)), "spark");
  }

  @AfterAll
  static void stop() {
    cluster.close();
  }

  @BeforeEach
  void createTable() throws SQLException {
    one = new Client(cluster.connect(), schema);
    two = new Client(cluster.connect(), schema);
    List.of(one, two).forEach(client -> client.must("SET turntable.engine = 'b'"));
    one.must(
        "CREATE TABLE t (id int PRIMARY KEY, v bigint NOT NULL)",
        "INSERT INTO t SELECT i, 0 FROM generate_series(1, 5) i",
        "ALTER TABLE t SET ENGINE b");
  }

  @AfterEach
  void disconnect() throws SQLException {
    one.close();
    two.close();
  }

  private String lastCommits(int count) {
    return two.must(
        "SELECT operation, engine FROM turntable.commits WHERE table_schema = '"
            + schema
            + "' AND table_name = 't' ORDER BY version DESC LIMIT "
            + count);
  }

  @Test
  void aStaleCommitIsRejectedAndTheNewOwnerRunsTheWrite() {
    String write = "UPDATE t SET v = v + 1 WHERE id = 1 RETURNING v";
    one.must(write);
    assertThat(lastCommits(1)).isEqualTo("update|b");
    Tap.Trap commit = TAPS.get(SPARK_NODE).holdRequest(Request.Submit.class::isInstance);
    CompletableFuture<String> stale = one.start(write);
    commit.awaitSprung();
    two.must("ALTER TABLE t SET ENGINE a");
    commit.open();
    assertThat(stale.join()).isEqualTo("2");
    assertThat(lastCommits(3)).isEqualTo("update|a, route|a, update|b");
    assertThat(two.must("SELECT v FROM t WHERE id = 1")).isEqualTo("2");
  }

  /** Spark takes the texts for 20 bytes each, and they would fill this process's heap. */
  @Test
  void aJoinWithWideTextKillsNoNode() {
    one.must(
        "CREATE TABLE few AS SELECT i AS id FROM generate_series(1, 40000) i",
        "CREATE TABLE many AS SELECT i AS id FROM generate_series(1, 400000) i");
    assertThat(
            one.must(
                "SELECT count(*), min(substr(wide, many.id, 1)) FROM many JOIN"
                    + " (SELECT id, repeat('x', 100000 + id % 2) AS wide FROM few) f USING (id)"))
        .isEqualTo("40000|x");
  }

  @Test
  void sparkReadsTheSnapshotWithTheSessionsOwnChanges() {
    String read = "SELECT id, v FROM t ORDER BY id";
    one.must(
        "BEGIN ISOLATION LEVEL REPEATABLE READ",
        "DELETE FROM t WHERE id > 2",
        "INSERT INTO t VALUES (9, 9)");
    two.must("INSERT INTO t VALUES (7, 7)");
    assertThat(one.must(read)).isEqualTo("1|0, 2|0, 9|9");
    assertThat(two.must(read)).isEqualTo("1|0, 2|0, 3|0, 4|0, 5|0, 7|7");
    one.must("COMMIT");
    assertThat(two.must(read)).isEqualTo("1|0, 2|0, 7|7, 9|9");
  }

  @Test
  void aLargeTableIsReadInPartitionsAndKeepsItsOrder() {
    one.must("INSERT INTO t SELECT i, i FROM generate_series(6, 300000) i");
    assertThat(one.must("SELECT count(*), sum(v) FROM t WHERE id > 5"))
        .isEqualTo("299995|45000149985");
    assertThat(one.must("SELECT id FROM t ORDER BY v DESC OFFSET 100000 LIMIT 2"))
        .isEqualTo("200000, 199999");
    assertThat(one.must("UPDATE t SET v = -v WHERE id > 150000")).isEqualTo("150000 rows");
    assertThat(one.must("SELECT v FROM t WHERE id IN (150000, 150001) ORDER BY id"))
        .isEqualTo("150000, -150001");
  }

  @Test
  void errorsKeepTheirState() {
    assertThat(one.run("SELECT 1 / v FROM t")).isEqualTo("error 22012");
    assertThat(one.run("SELECT (SELECT v FROM t)")).isEqualTo("error 21000");
    assertThat(one.run("SELECT ('x' || v)::date FROM t")).isEqualTo("error 22007");
    assertThat(one.run("INSERT INTO t VALUES (1, 1)")).isEqualTo("error 23505");
  }

  @Test
  void aMissingSettingFailsOnlyARowThatNeedsIt() {
    assertThat(one.run("SELECT current_setting('app.none') FROM t WHERE id < 0")).isEmpty();
    assertThat(one.run("SELECT current_setting('app.none') FROM t")).isEqualTo("error 42704");
  }

  @Test
  void aLongQueryCanBeCancelled() {
    String endless = "SELECT sum(a.v + b.v + c.v) FROM t a, t b, t c";
    one.must(
        endless,
        "INSERT INTO t SELECT i, i FROM generate_series(6, 9000) i",
        "SET statement_timeout = 1000");
    assertThat(one.run(endless)).isEqualTo("error 57014");
    await(() ->
        Thread.getAllStackTraces().values().stream()
            .flatMap(Arrays::stream)
            .noneMatch(frame -> frame.getClassName().contains("NestedLoopJoin")));
    one.must("RESET statement_timeout");
    assertThat(one.must("SELECT count(*) FROM t")).isEqualTo("9000");
  }

  private static void await(BooleanSupplier condition) {
    Deadline deadline = Deadline.after(Duration.ofSeconds(30));
    while (!condition.getAsBoolean()) {
      assertThat(deadline.passed()).isFalse();
      LockSupport.parkNanos(50_000_000);
    }
  }

  @Test
  void sequencesWork() {
    one.must(
        "CREATE TABLE s (id int GENERATED ALWAYS AS IDENTITY PRIMARY KEY, v int)",
        "ALTER TABLE s SET ENGINE b");
    assertThat(one.must("INSERT INTO s (v) VALUES (7), (8) RETURNING id, v")).isEqualTo("1|7, 2|8");
  }

  @Test
  void rowsDrawInTheOrderInWhichTheyAreWritten() {
    one.must("CREATE TABLE s (id serial PRIMARY KEY, v int, u uuid)", "ALTER TABLE s SET ENGINE b");
    String rows =
        IntStream.rangeClosed(1, 12)
            .mapToObj(i -> "(" + i + ", gen_random_uuid())")
            .collect(Collectors.joining(", "));
    one.must("INSERT INTO s (v, u) VALUES " + rows);
    assertThat(one.must("SELECT count(*) FROM s WHERE id = v")).isEqualTo("12");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT id, nextval('q') FROM alike ORDER BY id LIMIT 1 OFFSET 1",
        "SELECT * FROM (SELECT id, nextval('q') FROM alike) x WHERE id = 2",
        "SELECT id FROM alike WHERE f = '0' AND f::text = '-0'",
        "SELECT id FROM alike WHERE n = 1.0 AND n::text = '1.00'",
        "SELECT id, (SELECT a.f FROM t WHERE t.id = 2) FROM alike a ORDER BY id",
        "SELECT id, (SELECT a.n FROM t WHERE t.id = 2) FROM alike a ORDER BY id",
        "SELECT id, (SELECT count(*) FROM t WHERE t.id < length(a.j::text) - 2) FROM alike a ORDER BY id",
        "SELECT id, x FROM alike a, LATERAL (SELECT a.i::text x FROM t WHERE t.id >= a.id ORDER BY t.id LIMIT 1) l ORDER BY id"
      })
  void drawsAndEqualValuesAreThoseOfEngineA(String query) {
    one.must(
        "CREATE SEQUENCE q; CREATE TABLE alike (id int PRIMARY KEY, f float8, n numeric, i interval, j jsonb)",
        "INSERT INTO alike VALUES (1, 0, 1.0, '1 day', '1.0'), (2, '-0', 1.00, '24 hours', '1.000')",
        "ALTER TABLE alike SET ENGINE b");
    one.must("SET turntable.engine = a");
    String expected = one.must(query) + one.must("SELECT nextval('q')");
    one.must("ALTER SEQUENCE q RESTART", "SET turntable.engine = b");
    String drift = one.must("SELECT count(*) FROM turntable.drift");
    // Forced, it waits for its check. A blocker then runs on A.
    if (one.run(query).equals("error 0A000")) {
      one.must("SET turntable.engine = auto");
    }
    one.must("ALTER SEQUENCE q RESTART");
    assertThat(one.must(query) + one.must("SELECT nextval('q')")).isEqualTo(expected);
    assertThat(one.must("SELECT count(*) FROM turntable.drift")).isEqualTo(drift);
  }

  @Test
  void sparkReadsASampleOfOneTableWithAllItsPairs() {
    one.must(
        "CREATE TABLE sampled AS SELECT g AS id, g % 2 AS v, 0.5::float8 AS share FROM generate_series(1, 100) g",
        "ALTER TABLE sampled SET ENGINE b");
    assertThat(
            one.must("SELECT a.id FROM sampled a JOIN sampled b USING (v) WHERE random() < a.share")
                .split(", "))
        .satisfies(ids ->
            assertThat(
                    Arrays.stream(ids)
                        .collect(Collectors.groupingBy(id -> id, Collectors.counting()))
                        .values())
                .containsOnly(50L));
  }

  @Test
  void aVolatileQueryThatIsReadTwiceRunsOnce() {
    one.must("CREATE SEQUENCE q");
    assertThat(
            one.must(
                "WITH c AS (SELECT nextval('q') AS n FROM t a JOIN t b USING (id)) SELECT count(*), (SELECT max(n) FROM c) FROM c x JOIN c y USING (n)"))
        .isEqualTo("5|5");
  }

  @Test
  void whatSparkCannotRunIsABlocker() {
    one.must(
        "CREATE TABLE n (id int PRIMARY KEY, v numeric(5,2))",
        "INSERT INTO n VALUES (1, 'NaN')",
        "ALTER TABLE n SET ENGINE b");
    String write = "UPDATE n SET id = id + 1 RETURNING id, v";
    assertThat(two.run("SELECT v FROM n")).isEqualTo("error 0A000");
    assertThat(two.run(write)).isEqualTo("error 0A000");
    one.must("SET turntable.engine = 'auto'");
    assertThat(one.must("SELECT v FROM n")).isEqualTo("NaN");
    assertThat(one.must("SELECT id, v FROM n")).isEqualTo("1|NaN");
    assertThat(one.must(write)).isEqualTo("2|NaN");
    assertThat(
            one.must(
                "SELECT engine FROM turntable.routes WHERE table_schema = '"
                    + schema
                    + "' AND table_name = 'n'"))
        .isEqualTo("a");
    assertThat(one.must("SELECT count(*) FROM turntable.drift")).isEqualTo("0");
  }

  @Test
  void storedCodeGetsTheRowsFromBeforeABadOne() {
    String rows = "SELECT 12 / (4 - id)";
    one.must(
        "CREATE FUNCTION first() RETURNS int LANGUAGE plpgsql AS 'DECLARE x int; BEGIN "
            + rows
            + " INTO x FROM t; RETURN x; END'",
        "CREATE FUNCTION until_error() RETURNS SETOF int LANGUAGE plpgsql AS 'BEGIN RETURN QUERY "
            + rows
            + " FROM t; EXCEPTION WHEN OTHERS THEN END'");
    assertThat(one.run("SELECT until_error()")).isEqualTo("4, 6, 12");
    assertThat(one.run("SELECT first()")).isEqualTo("4");
    assertThat(one.run(rows + " FROM t")).isEqualTo("error 22012");
    assertThat(one.run("UPDATE t SET v = 12 / (4 - id)")).isEqualTo("error 22012");
    assertThat(one.must("SELECT sum(v) FROM t")).isEqualTo("0");
  }

  @Test
  void storedCodeGetsTheValuesDrawnBeforeABadRow() {
    one.must(
        "CREATE SEQUENCE s",
        "CREATE FUNCTION until_error() RETURNS SETOF bigint LANGUAGE plpgsql AS $$BEGIN RETURN QUERY"
            + " SELECT 100 * nextval('s') + 12 / (4 - id) FROM t; EXCEPTION WHEN OTHERS THEN END$$");
    assertThat(one.run("SELECT until_error()")).isEqualTo("104, 206, 312");
    assertThat(one.must("SELECT nextval('s')")).isEqualTo("5");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "SELECT id FROM t WHERE nextval('s') > 0 ORDER BY id LIMIT 1 | 1 | 2",
        "SELECT nextval('s') FROM t UNION ALL SELECT nextval('s') FROM t LIMIT 2 | 1, 2 | 3",
        "UPDATE t SET v = nextval('s') WHERE id < 4 RETURNING nextval('s') | 2, 4, 6 | 7",
        "UPDATE t SET v = nextval('s') FROM (VALUES (1), (1)) x (i) WHERE i = id RETURNING nextval('s') | 2 | 4"
      })
  void whatSparkWouldDrawOtherwiseRunsOnEngineA(String query, String rows, String next) {
    one.must("CREATE SEQUENCE s");
    assertThat(one.run(query)).isEqualTo("error 0A000");
    assertThat(one.must("SET turntable.engine = auto", query)).isEqualTo(rows);
    assertThat(one.must("SELECT nextval('s')")).isEqualTo(next);
  }

  @Test
  void singleBytesCompareAsOnEngineA() {
    one.must("CREATE TABLE c AS SELECT id, (id * 40 - 130)::\"char\" c FROM t");
    assertThat(one.run("SELECT id FROM c WHERE c > 'z' ORDER BY 1")).isEqualTo("1, 2, 3");
  }
}
