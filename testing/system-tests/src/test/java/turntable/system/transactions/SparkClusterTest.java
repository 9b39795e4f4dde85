package turntable.system.transactions;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIfSystemProperty;
import org.junit.jupiter.api.io.TempDir;
import org.postgresql.PGConnection;
import turntable.net.Address;
import turntable.net.Deadline;
import turntable.system.Postgres;
import turntable.system.ProcessCluster;
import turntable.system.Shell;

/** A cluster of processes with two Spark workers, beside PostgreSQL. It runs with -Pspark. */
@EnabledIfSystemProperty(named = "turntable.engines", matches = ".+")
class SparkClusterTest {
  private static final int ROWS = 800_000;

  /** True of every row, at a cost that a setting gives. */
  private static final String SLOWLY =
      "length(md5(repeat(s, current_setting('test.cost')::int))) = 32";

  /** With {@code -Dspark.slowness} a job can last 40 minutes. */
  private static final String FULL_COST =
      "SET test.cost = " + 500 * Integer.getInteger("spark.slowness", 1);

  private static ProcessCluster cluster;
  private static Postgres postgres;

  private final String schema = "batch_" + UUID.randomUUID().toString().substring(0, 8);
  private Connection connection;
  private Client batch;
  private Client other;
  private Client oracle;

  @BeforeAll
  static void start(@TempDir Path root, @TempDir Path settings) throws IOException {
    // These tests freeze executors to hold a job still. SparkWaitsTest has the real limit.
    Path patient =
        Files.writeString(
            settings.resolve("spark.conf"), "spark.storage.blockManagerHeartbeatTimeoutMs 30s\n");
    postgres = new Postgres();
    cluster =
        new ProcessCluster(
            root,
            "--proxies=1",
            "--engines-a=1",
            "--engines-b=1",
            "--catalogs=1",
            "--blobs=1",
            "--spark-workers=2",
            "--spark-conf=" + patient);
  }

  @AfterAll
  static void stop() {
    cluster.close();
    postgres.close();
  }

  @BeforeEach
  void createTable() throws SQLException {
    connection = cluster.connect();
    batch = new Client(connection, schema);
    other = new Client(cluster.connect(), schema);
    oracle = new Client(postgres.connect(), schema);
    both(
        "CREATE TABLE t (id int PRIMARY KEY, v numeric(12,2) NOT NULL CHECK (v >= 0), s text)",
        "INSERT INTO t SELECT i, i % 1000, i::text FROM generate_series(1, " + ROWS + ") i");
    batch.must("ALTER TABLE t SET ENGINE b", "SET turntable.batch = on", FULL_COST);
    other.must("SET turntable.engine = a");
  }

  @AfterEach
  void disconnect() throws SQLException {
    batch.close();
    other.close();
    oracle.close();
  }

  private void both(String... statements) {
    for (String sql : statements) {
      CompletableFuture<String> expected = oracle.start(sql);
      assertThat(batch.run(sql)).as(sql).isEqualTo(expected.join());
    }
  }

  /** Engine A reads it, so that the cluster does not vouch for itself. */
  private void requireSameRows(String table) {
    String sql =
        "SELECT count(*), count(DISTINCT id), sum(v * id), sum(length(s)::bigint * id) FROM "
            + table;
    assertThat(other.must(sql)).isEqualTo(oracle.must(sql));
  }

  private CompletableFuture<String> startLong(String sql) {
    return CompletableFuture.supplyAsync(() -> batch.run(sql), Thread::startVirtualThread);
  }

  private void awaitJob(String condition) {
    await("SELECT EXISTS (SELECT FROM turntable.batch_jobs WHERE " + condition + ")");
  }

  private void await(String question) {
    Deadline deadline = Deadline.after(Duration.ofMinutes(3));
    while (!other.must(question).equals("t")) {
      assertThat(deadline.passed()).as(question).isFalse();
      LockSupport.parkNanos(Duration.ofMillis(50).toNanos());
    }
  }

  private static int portOf(String node) {
    return Address.parse(cluster.node(node).get("address").asText()).port();
  }

  private static ProcessHandle executorOf(String worker) {
    return processOf(worker).children().findFirst().orElseThrow();
  }

  private static ProcessHandle processOf(String node) {
    return ProcessHandle.of(cluster.node(node).get("pid").asLong()).orElseThrow();
  }

  static void signal(String signal, ProcessHandle process) {
    Shell.run(Map.of(), List.of("kill", "-" + signal, String.valueOf(process.pid()))).checked();
  }

  @Test
  void readsSeeTheTailAndTheSessionsOwnChanges() {
    both(
        "UPDATE t SET v = 5000 WHERE id = 700000",
        "BEGIN",
        "DELETE FROM t WHERE id IN (1, 400001)",
        "INSERT INTO t VALUES (-1, 7, 'new')",
        "UPDATE t SET s = NULL WHERE id = 3",
        "SELECT id % 3, count(s), avg(v), max(v), min(s COLLATE \"C\") FROM t GROUP BY 1 ORDER BY 1",
        "SELECT string_agg(s, ',') FROM (SELECT s FROM t ORDER BY v, id DESC OFFSET 799990) o",
        "DECLARE c CURSOR FOR SELECT a.id, b.s FROM t a JOIN t b ON b.id = a.id + 1 WHERE a.v = 7 ORDER BY 1 DESC",
        "FETCH 3 FROM c",
        "FETCH ALL FROM c",
        "ROLLBACK",
        "SELECT sum(v * (v - 500)), avg(v * id * id * id), sum(v) FILTER (WHERE id < 0) FROM t",
        "SELECT sum(1 / (id - 654321)) FROM t");
  }

  @Test
  void storedCodeGetsTheRowsFromBeforeABadOne() {
    both(
        "CREATE FUNCTION until_error() RETURNS SETOF int LANGUAGE plpgsql AS 'BEGIN RETURN QUERY"
            + " SELECT 12 / (4 - id) FROM t WHERE id < 9; EXCEPTION WHEN division_by_zero THEN END'",
        "SELECT until_error()");
  }

  /** Its witness check takes longer than a statement may wait, but gets on all the while. */
  @Test
  void aFirstRunOutlastsABatchNodeThatStutters() {
    ProcessHandle node = processOf("batch-1");
    both("SELECT count(*) FROM t");
    String sql = "SELECT count(*), max(v) FROM t WHERE length(md5(s || id)) = 32";
    requireAnswerWhileStuttering(node, 20, sql);
  }

  private void requireAnswerWhileStuttering(ProcessHandle node, int times, String sql) {
    CompletableFuture<String> job = startLong(sql);
    for (int pauses = 0; pauses < times && !job.isDone(); pauses++) {
      LockSupport.parkNanos(Duration.ofMillis(50).toNanos());
      signal("STOP", node);
      LockSupport.parkNanos(Duration.ofMillis(800).toNanos());
      signal("CONT", node);
    }
    assertThat(job.join()).isEqualTo(oracle.must(sql));
  }

  @Test
  void underAutoASubquerySeesTheValueThatItsRowDrew() {
    underAuto(
        "CREATE TABLE tiers AS SELECT 1::float8 AS upto, 'a' AS tier",
        "INSERT INTO t SELECT -id, 0, (SELECT min(tier) FROM tiers WHERE upto >= draw)"
            + " FROM (SELECT id, random() AS draw FROM t WHERE id % 40 = 0) a",
        "SELECT count(s) FROM t WHERE id < 0");
  }

  @Test
  void underAutoListsKeepTheOrderOfASortedSubquery() {
    underAuto(
        "SELECT count(DISTINCT list) FROM (SELECT string_agg((id % 4)::text, '') AS list"
            + " FROM (SELECT id FROM t ORDER BY id % 4) s GROUP BY (id - 1) / 4) l");
  }

  @Test
  void underAutoAJoinKeepsTheOrderOfItsRightSide() {
    underAuto(
        "CREATE TABLE days AS SELECT generate_series(0, 9) AS d",
        "SELECT d, md5(ARRAY(SELECT id FROM (SELECT id FROM t ORDER BY md5(id::text)) z"
            + " WHERE id % 3000 BETWEEN d AND d + 1)::text) FROM days ORDER BY d");
  }

  @Test
  void underAutoAUnionKeepsItsOrderUnderASubquery() {
    underAuto(
        "SELECT branch FROM (SELECT id, 1 branch, id * 7 % 800000 ref FROM t"
            + " UNION ALL SELECT id, 2, id FROM t) u"
            + " WHERE (id + (SELECT max(length(s)) FROM t WHERE t.id = ref)) % 5000 = 0");
  }

  @Test
  void underAutoALargeTableCanBeGivenAKey() {
    underAuto("ALTER TABLE t DROP CONSTRAINT t_pkey", "ALTER TABLE t ADD PRIMARY KEY (id)");
  }

  /** The first stages read only the source, and each executor keeps the token that it got then. */
  @Test
  void aLargeInsertGoesAmongAnotherTablesKeys() {
    both(
        "CREATE TABLE ledger (id int PRIMARY KEY, v numeric(12,2), s text)",
        "INSERT INTO ledger SELECT 2 * i + 1, 0, '' FROM generate_series(1, " + ROWS + ") i");
    batch.must("ALTER TABLE ledger SET ENGINE b");
    both("INSERT INTO ledger SELECT 2 * id, v, s FROM t");
    requireSameRows("ledger");
  }

  /**
   * Spark runs the subquery for every row. It fails only for 1000, which no witness table shows.
   */
  @Test
  void anErrorThatOnlySparkMeetsIsNoAnswerAtAnySize() {
    String sql =
        "SELECT count(*) FROM huge WHERE CASE WHEN id <> 1000 THEN 1 = (SELECT"
            + " max(1 / (left(md5(s), 8) <> 'a9b7ba70')::int) FROM t WHERE t.id = huge.id) END";
    batch.must(
        "CREATE TABLE huge AS SELECT least(i, 1000) AS id FROM generate_series(1, 10000001) i",
        "ALTER TABLE huge SET ENGINE b");
    oracle.must("CREATE TABLE huge AS SELECT generate_series(1, 1000) AS id");
    underAuto(sql);
  }

  /** One job is compared, and a second gives the client's answer. */
  @Test
  void aVerifiedTableIsComparedOnTheClusterItself() {
    String sql = "SELECT count(*) FROM t WHERE " + SLOWLY;
    rehearse("SELECT count(*) FROM t");
    String verify = "CALL turntable.verify_table('" + schema + "', 't', %s)";
    other.must(verify.formatted(true));
    CompletableFuture<String> count = startLong(sql);
    int jobs = 0;
    for (long last = Long.MAX_VALUE;
        !count.isDone();
        LockSupport.parkNanos(Duration.ofMillis(20).toNanos())) {
      String elapsed = other.must("SELECT elapsed_ms FROM turntable.batch_jobs ORDER BY 1 LIMIT 1");
      if (!elapsed.isEmpty()) {
        jobs += Long.parseLong(elapsed) < last ? 1 : 0;
        last = Long.parseLong(elapsed);
      }
    }
    assertThat(count.join()).isEqualTo(String.valueOf(ROWS));
    assertThat(jobs).isGreaterThanOrEqualTo(2);
    both(
        "UPDATE t SET s = gen_random_uuid() WHERE id % 400 = 0", "UPDATE t SET v = 1 WHERE id = 1");
    assertThat(other.must("SELECT count(*) FROM turntable.drift")).isEqualTo("0");
    other.must(verify.formatted(false));
  }

  @Test
  void aWorkersFailingDiskIsNeitherDriftNorABlocker() throws IOException {
    rehearse("SELECT count(*) FROM t");
    String sql = "SELECT min(n) FROM (SELECT count(*) n FROM t GROUP BY v) g";
    List<Path> folders = new ArrayList<>();
    for (String worker : List.of("spark-worker-1", "spark-worker-2")) {
      try (Stream<Path> all =
          Files.find(
              Path.of(cluster.node(worker).get("data_dir").asText()),
              5,
              (path, _) -> path.getFileName().toString().startsWith("blockmgr-"))) {
        all.forEach(folders::add);
      }
    }
    assertThat(folders).isNotEmpty();
    for (Path folder : folders) {
      Files.move(folder, Path.of(folder + ".away"));
      Files.createFile(folder);
    }
    try {
      assertThat(batch.run(sql)).isEqualTo("error 40001");
      underAuto(sql);
    } finally {
      for (Path folder : folders) {
        Files.delete(folder);
        Files.move(Path.of(folder + ".away"), folder);
      }
    }
    batch.must("SET turntable.batch = on");
    both(sql);
    assertThat(other.must("SELECT count(*) FROM turntable.drift")).isEqualTo("0");
  }

  @Test
  void aFirstRunRepeatsNoEarlierWrite() {
    both(
        "CREATE TABLE runs (n serial)",
        "WITH run AS (INSERT INTO runs DEFAULT VALUES RETURNING n) UPDATE t SET s = n FROM run WHERE length(s) = 9",
        "SELECT nextval('runs_n_seq')");
  }

  @Test
  void eachRowCanLookAnotherUp() {
    batch.must("SET statement_timeout = '2min'");
    both("SELECT sum((SELECT length(b.s) FROM t b WHERE b.id = t.id * 7 % 900000)) FROM t");
  }

  @Test
  void aJobKeepsToItsSessionsMemoryLimit() {
    batch.must("SET turntable.memory_limit = '1MB'");
    assertThat(batch.run("SELECT cardinality(array_agg(md5(s))) FROM t WHERE id < 300000"))
        .isEqualTo("error 53200");
    batch.must("RESET turntable.memory_limit");
    both("SELECT cardinality(array_agg(md5(s))) FROM t WHERE id < 300000");
  }

  /** The new process is slowed down, as on a busy machine. */
  @Test
  void aRestartOfTheBatchNodeFailsNoStatement() {
    String sql = "SELECT count(*) FROM t";
    int door = portOf("batch-1") + 1;
    ProcessHandle old = processOf("batch-1");
    CompletableFuture<?> restart =
        CompletableFuture.runAsync(
            () -> cluster.turntable("restart", "batch-1").checked(), Thread::startVirtualThread);
    try {
      // It opens its door just before it starts Spark.
      while (!restart.isDone() && (old.info().command().isPresent() || !isOpen(door))) {
        LockSupport.parkNanos(Duration.ofMillis(20).toNanos());
      }
      requireAnswerWhileStuttering(processOf("batch-1"), 8, sql);
    } finally {
      restart.join();
    }
    rehearse(sql);
  }

  private static boolean isOpen(int port) {
    try (Socket _ = new Socket(InetAddress.getLoopbackAddress(), port)) {
      return true;
    } catch (IOException _) {
      return false;
    }
  }

  /** The executors are frozen first, so that the job is still running. */
  @Test
  void underAutoAJobSoonGivesUpOnAFrozenBatchNode() {
    String sql = "SELECT count(*) FROM t";
    rehearse(sql);
    batch.must(
        "SET turntable.batch = auto", "SET turntable.batch_rows = 10000", "SET test.cost = 1");
    List<ProcessHandle> executors =
        List.of(executorOf("spark-worker-1"), executorOf("spark-worker-2"));
    executors.forEach(executor -> signal("STOP", executor));
    CompletableFuture<String> job = startLong(sql + " WHERE " + SLOWLY);
    try {
      awaitJob("tasks > 0");
      cluster.signal("STOP", "batch-1");
      assertThat(job).succeedsWithin(Duration.ofSeconds(25)).isEqualTo(String.valueOf(ROWS));
    } finally {
      executors.forEach(executor -> signal("CONT", executor));
      cluster.signal("CONT", "batch-1");
      job.join();
      batch.must("SET turntable.batch = on", sql);
    }
  }

  /** What the cluster cannot run then stays on its engine node. */
  private void underAuto(String... statements) {
    batch.must("SET turntable.batch = auto", "SET turntable.batch_rows = 10000");
    both(statements);
  }

  @Test
  void executorsWriteFilesAndKeepTheConstraints() {
    both(
        "CREATE INDEX ON t (s)",
        "INSERT INTO t SELECT -id, v, 'n' || s FROM t WHERE id % 2 = 0",
        "UPDATE t SET v = t.v + 1 FROM t o WHERE t.id = o.id / 4",
        "DELETE FROM t WHERE id % 7 = 0",
        "SELECT id FROM t WHERE s = 'n5000'");
    String insert =
        "INSERT INTO t SELECT CASE id WHEN 600000 THEN %d ELSE id + 1000000 END, v, s FROM t WHERE id > 0";
    both(insert.formatted(5), insert.formatted(1_000_001));
    String update = "UPDATE t SET v = CASE id WHEN %d THEN NULL WHEN %d THEN -1 ELSE v END";
    both(update.formatted(600_000, 0), update.formatted(0, 600_000));
    both("UPDATE t SET id = id + 2000000 WHERE id BETWEEN 1 AND 3000");
    requireSameRows("t");
  }

  /** The second subquery's rows are too many for a message, so they are saved in files. */
  @Test
  void writesReadTheirSavedSubqueries() {
    both(
        "UPDATE t SET v = g.n FROM (SELECT id % 9 k, count(*) n FROM t GROUP BY 1) g WHERE g.k = id % 20",
        "UPDATE t SET s = g.m FROM (SELECT id / 2 k, max(md5(s)) m FROM t GROUP BY 1) g WHERE g.k = id",
        "MERGE INTO t USING (SELECT id * 400 k, sum(v) w FROM t WHERE id < 3000 GROUP BY 1) g ON k = id"
            + " WHEN MATCHED THEN UPDATE SET v = w WHEN NOT MATCHED THEN INSERT VALUES (k, w)");
    requireSameRows("t");
  }

  /** Spark would join these rows with a second copy of them, which may differ. */
  @Test
  void rowsThatDependOnTheirOrderAreNotComputedTwice() {
    for (String sql :
        List.of(
            "WITH RECURSIVE r AS (SELECT id FROM t WHERE v = 7 UNION SELECT id / 2 FROM r) SELECT count(*) FROM r",
            "SELECT count(*) FROM (SELECT id FROM t LIMIT 5) a WHERE 0 < (SELECT count(*) FROM t WHERE id >= a.id)")) {
      assertThat(batch.run(sql)).isEqualTo("error 0A000");
    }
  }

  @Test
  void largeWritesKeepTheirForeignKeys() {
    both("CREATE TABLE child (id int PRIMARY KEY REFERENCES t ON DELETE CASCADE)");
    batch.must("ALTER TABLE child SET ENGINE b");
    both(
        "INSERT INTO child SELECT id - 1 FROM t WHERE id <= 5000",
        "INSERT INTO child SELECT id FROM t WHERE id <= 5000",
        "DELETE FROM t WHERE id <= 2000",
        "SELECT count(*), min(id) FROM child");
  }

  @Test
  void aTableWithNoKeyIsWrittenToo() {
    both("CREATE TABLE heap (id int, v numeric(12,2), s text)");
    batch.must("ALTER TABLE heap SET ENGINE b");
    both(
        "BEGIN",
        "INSERT INTO heap SELECT * FROM t",
        "UPDATE heap SET v = v + 1 WHERE id IN (SELECT id * 2 FROM t)",
        "DELETE FROM heap WHERE v > 900",
        "COMMIT");
    requireSameRows("heap");
  }

  @Test
  void statementsGoByWhatTheyScan() {
    batch.must("SET turntable.batch = auto", "SET turntable.batch_rows = 500000");
    for (String large :
        List.of(
            "SELECT sum(v) FROM t WHERE id > 100000",
            "DELETE FROM t",
            "UPDATE t SET v = 0 WHERE length(s) = 9")) {
      assertThat(batch.must("EXPLAIN " + large)).contains("Spark cluster: yes");
    }
    for (String small :
        List.of(
            "SELECT sum(v) FROM t WHERE id < 100000",
            "SELECT * FROM t LIMIT 9",
            "DELETE FROM t WHERE id = 4")) {
      assertThat(batch.must("EXPLAIN " + small)).contains("Spark cluster: no");
    }
    String sql = "SELECT count(*) FROM t WHERE " + SLOWLY;
    CompletableFuture<String> count = startLong(sql);
    awaitJob("tasks > 0");
    assertThat(count.join()).isEqualTo(String.valueOf(ROWS));

    both("CREATE SEQUENCE q", "SELECT nextval('q'), count(*) FROM t");
    batch.must("SET turntable.batch = on");
    assertThat(batch.run("SELECT nextval('q'), count(*) FROM t")).contains("0A000");
  }

  @Test
  void cancellingStopsTheJob() throws SQLException {
    CompletableFuture<String> endless =
        startLong("SELECT count(*) FROM t WHERE length(md5(repeat(s, id % 2 * 50000))) = 0");
    awaitJob("tasks > 0");
    connection.unwrap(PGConnection.class).cancelQuery();
    assertThat(endless.join()).contains("57014");
    await("SELECT count(*) = 0 FROM turntable.batch_jobs");
    both("SELECT count(*) FROM t");
  }

  @Test
  void aLostDriverCostsOnlyTime() {
    CompletableFuture<String> write = startLong("UPDATE t SET v = v + 1 WHERE " + SLOWLY);
    awaitJob("tasks > 0");
    cluster.signal("KILL", "batch-1");
    cluster.turntable("node", "start", "batch-1").checked();
    assertThat(write.join()).isEqualTo(oracle.must("UPDATE t SET v = v + 1"));
    requireSameRows("t");
  }

  /** No job waits for such a start, so the command must. */
  @Test
  void aJobRunsAsSoonAsUpHasReturnedAfterACrash() {
    cluster.signal("KILL", "batch-1");
    while (cluster.node("batch-1").hasNonNull("pid")) {
      LockSupport.parkNanos(Duration.ofMillis(20).toNanos());
    }
    cluster.turntable("up", "--detach").checked();
    both("SELECT count(*) FROM t");
  }

  @Test
  void sparksPagesNeedASecret() throws Exception {
    both("SELECT count(*) FROM t");
    try (HttpClient http = HttpClient.newHttpClient()) {
      for (int port : List.of(portOf("batch-1") + 5, portOf("spark-worker-1") + 2)) {
        HttpRequest request =
            HttpRequest.newBuilder(URI.create("http://127.0.0.1:" + port + "/json/")).build();
        assertThat(http.send(request, HttpResponse.BodyHandlers.discarding()).statusCode())
            .isEqualTo(403);
      }
    }
  }

  /** Neither starts over: each has lost tasks, and still gives what its first snapshot held. */
  @Test
  void longJobsOutlastAFlipACompactionAndAnExecutor() throws Exception {
    String read = "SELECT count(*), sum(v) FROM t";
    String before = oracle.must(read);
    String rewrite = "UPDATE t SET s = s || '.' WHERE id % 3 = 0";
    assertThat(
            disturbed(read, () -> assertThat(other.must(rewrite)).isEqualTo(oracle.must(rewrite))))
        .isEqualTo(before);

    other.must("ALTER TABLE t SET ENGINE b");
    String write = "UPDATE t SET v = v + 1000";
    assertThat(disturbed(write, () -> {})).isEqualTo(oracle.must(write));
    requireSameRows("t");
    assertThat(
            other.must(
                "SELECT engine FROM turntable.commits WHERE computed_epoch < epoch AND shape NOT IN"
                    + " (SELECT shape FROM turntable.commits WHERE computed_epoch = epoch AND shape IS NOT NULL)"
                    + " AND operation = 'update' AND table_schema = '"
                    + schema
                    + "'"))
        .isEqualTo("a");
  }

  /**
   * Runs a statement slowly. Meanwhile it kills an executor in the middle of its tasks, flips the
   * table, and sends short writes. The other executor is frozen for a while, so that the job cannot
   * end before all that on a fast machine.
   */
  private String disturbed(String statement, Runnable more) {
    rehearse(statement);
    ProcessHandle victim = executorOf("spark-worker-1");
    ProcessHandle holder = executorOf("spark-worker-2");
    CompletableFuture<String> job;
    SplittableRandom random = new SplittableRandom(1);
    try {
      List.of(victim, holder).forEach(executor -> signal("STOP", executor));
      job = startLong(statement + " WHERE " + SLOWLY);
      awaitJob("tasks > 1 AND executors = 2");
      Duration midway = victim.info().totalCpuDuration().orElseThrow().plusMillis(800);
      signal("CONT", victim);
      while (victim.info().totalCpuDuration().orElseThrow().compareTo(midway) < 0) {
        LockSupport.parkNanos(Duration.ofMillis(5).toNanos());
      }
      victim.destroyForcibly();
      awaitJob("tasks_failed > 0");
      other.must("ALTER TABLE t SET ENGINE a");
      more.run();
      writeOneRow(random);
      assertThat(job).isNotDone();
    } finally {
      victim.destroyForcibly();
      if (holder.isAlive()) {
        signal("CONT", holder);
      }
    }
    while (!job.isDone()) {
      writeOneRow(random);
    }
    return job.join();
  }

  /** Has the statement's shape checked, and waits until both executors take tasks. */
  private void rehearse(String statement) {
    String quick = statement + " WHERE " + SLOWLY;
    Deadline deadline = Deadline.after(Duration.ofMinutes(3));
    for (boolean both = false; !both; ) {
      assertThat(deadline.passed()).as("two executors").isFalse();
      CompletableFuture<String> run =
          CompletableFuture.supplyAsync(
              () -> batch.must("BEGIN", "SET LOCAL test.cost = 20", quick, "ROLLBACK"),
              Thread::startVirtualThread);
      while (!run.isDone()) {
        both |= other.must("SELECT executors FROM turntable.batch_jobs").equals("2");
        LockSupport.parkNanos(Duration.ofMillis(20).toNanos());
      }
      run.join();
    }
  }

  private void writeOneRow(SplittableRandom random) {
    String sql = "UPDATE t SET v = v + 1 WHERE id = " + random.nextInt(1, ROWS);
    assertThat(other.must(sql)).isEqualTo(oracle.must(sql));
  }
}
