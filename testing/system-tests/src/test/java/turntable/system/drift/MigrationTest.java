package turntable.system.drift;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatNoException;
import static turntable.system.Polling.until;

import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import turntable.catalog.api.IdSource;
import turntable.catalog.protocol.Reply;
import turntable.catalog.protocol.Request;
import turntable.cli.cluster.LocalCluster;
import turntable.client.Endpoint;
import turntable.client.Move;
import turntable.controlapi.DriftReport;
import turntable.controlapi.RecordWriter;
import turntable.demo.FaultyEngineB;
import turntable.engineapi.EngineProtocol;
import turntable.net.Address;
import turntable.net.Deadline;
import turntable.net.Method;
import turntable.net.Transport;
import turntable.system.EmbeddedCluster;
import turntable.system.ProcessCluster;
import turntable.system.Shell;

/** Migrations driven from SQL, through a controller's death and through drift. */
class MigrationTest {
  private static final int TABLES = 300;
  private static final String STATE =
      "SELECT state FROM turntable.migrations ORDER BY id DESC LIMIT 1";
  private static final String ON_B = "SELECT count(*) FROM turntable.routes WHERE engine = 'b'";

  private final FaultyEngineB engineB = new FaultyEngineB();

  /** Lets a test hold a migration at a wave: warming a wave takes a permit. */
  private final Semaphore warming = new Semaphore(Integer.MAX_VALUE);

  private final Set<Long> warmedWaves = new HashSet<>();

  /** The controller's flips wait for this, as they would in a frozen process. */
  private volatile CompletableFuture<Void> flipsPass = CompletableFuture.completedFuture(null);

  private final BlockingQueue<CompletableFuture<?>> lateFlips = new LinkedBlockingQueue<>();

  /** While set, the answers to the controller's heartbeats bring no news of the fleet. */
  private volatile boolean fleetLags;

  private EmbeddedCluster cluster;
  private Sql sql;

  @BeforeEach
  void start(@TempDir Path directory) throws SQLException {
    cluster =
        new EmbeddedCluster(
            directory,
            (node, network) ->
                node.startsWith("controller") ? gated(network) : engineB.apply(node, network));
    sql = new Sql(cluster.connect());
    sql.run("SET turntable.result_cache = off");
    sql.createPayments("payments");
    sql.run(
        IntStream.range(1, TABLES)
            .mapToObj(i -> "CREATE TABLE other_" + i + " (id int)")
            .collect(Collectors.joining(";")));
  }

  private Transport gated(Transport network) {
    return new Transport() {
      @Override
      @SuppressWarnings("unchecked")
      public <Q, R> CompletableFuture<R> call(
          Address to, Method<Q, R> method, Q request, Deadline deadline) {
        if (request instanceof EngineProtocol.Warm warm) {
          // A wave's requests share a position. How many there are depends on the network's speed.
          synchronized (warmedWaves) {
            if (warmedWaves.add(warm.position())) {
              warming.acquireUninterruptibly();
            }
          }
        }
        if (!flipsPass.isDone() && request.toString().contains("Flip[")) {
          CompletableFuture<R> reply =
              flipsPass.thenCompose(
                  _ -> network.call(to, method, request, Deadline.after(Duration.ofMinutes(1))));
          lateFlips.add(reply);
          return reply;
        }
        CompletableFuture<R> reply = network.call(to, method, request, deadline);
        return fleetLags && request instanceof Request.Heartbeat beat && beat.own() != null
            ? reply.thenApply(each ->
                each instanceof Reply.Alive alive
                    ? (R)
                        new Reply.Alive(
                            null, alive.nextHeartbeatMillis(), alive.edition(), alive.sighting())
                    : each)
            : reply;
      }

      @Override
      public <Q> void send(Address to, Method<Q, ?> method, Q request) {
        network.send(to, method, request);
      }

      @Override
      public <Q, R> void serve(Method<Q, R> method, Function<Q, CompletableFuture<R>> handler) {
        network.serve(method, handler);
      }
    };
  }

  @AfterEach
  void stop() throws SQLException {
    sql.close();
    cluster.close();
  }

  private void startAndHoldAfterTheFirstWaves() throws SQLException {
    warming.drainPermits();
    warming.release(2);
    sql.run("CALL turntable.migrate('b', '*')");
    sql.await("SELECT engine FROM turntable.routes WHERE table_name = 'payments'", "b", "SELECT 1");
    until(warming::hasQueuedThreads);
  }

  @Test
  void isFollowedThroughARestartOfItsProxy() throws SQLException {
    startAndHoldAfterTheFirstWaves();
    sql.close();
    AtomicBoolean restarted = new AtomicBoolean();
    Move.Status end =
        Move.follow(
            Endpoint.fromEnvironment(cluster.environment()),
            _ -> {
              if (!restarted.getAndSet(true)) {
                for (String proxy : List.of("proxy-1", "proxy-2")) {
                  cluster.stop(proxy);
                  cluster.start(proxy);
                }
                warming.release(1_000);
              }
            });
    assertThat(end.moved()).isEqualTo(TABLES);
  }

  @Test
  void aWaveThatArrivesAfterAnUndoMovesNothing() throws Exception {
    flipsPass = new CompletableFuture<>();
    sql.run("CALL turntable.migrate('b', '*')");
    CompletableFuture<?> late = lateFlips.take();
    sql.run("CALL turntable.undo_migration()");
    flipsPass.complete(null);
    late.join();
    assertThat(sql.run(ON_B)).isEqualTo("0");
    assertThat(sql.run("SELECT count(*) FROM turntable.moves")).isEqualTo("0");
  }

  @Test
  void oneThatIsUndoneIsNotReportedAsDone() throws SQLException {
    warming.drainPermits();
    AtomicBoolean undone = new AtomicBoolean();
    Move.Status end =
        Move.run(
            Endpoint.fromEnvironment(cluster.environment()),
            "b",
            "*",
            _ -> {
              if (!undone.getAndSet(true)) {
                assertThatNoException()
                    .isThrownBy(() -> sql.run("CALL turntable.undo_migration()"));
                warming.release(1_000);
              }
            });
    assertThat(end.id() + " " + end.state()).isEqualTo("1 replaced");
  }

  @Test
  void finishesByItselfWhenTheControllerDiesHalfway() throws SQLException {
    startAndHoldAfterTheFirstWaves();
    cluster.stop("controller-1");
    assertThat(Integer.parseInt(sql.run(ON_B))).isBetween(1, TABLES - 1);
    warming.release(1_000);
    cluster.start("controller-1");
    sql.await(STATE, "done", "SELECT 1");
    assertThat(sql.run(ON_B)).isEqualTo(String.valueOf(TABLES));
    assertThat(sql.run("SELECT note FROM turntable.migrations"))
        .isEqualTo("When it ended, no table or known statement needed engine A.");
    assertThat(sql.run("SELECT count(DISTINCT table_name), min(moved_by) FROM turntable.moves"))
        .isEqualTo(TABLES + "|admin");
    assertThat(sql.run("EXPLAIN TABLE pg_advisory.locks")).containsIgnoringCase("engine: b");
  }

  @Test
  void pausesResumesAndUndoesOnlyItsOwnMoves() throws SQLException {
    sql.run("ALTER TABLE other_7 SET ENGINE b");
    startAndHoldAfterTheFirstWaves();
    assertThat(sql.answer("CALL turntable.migrate('a', '*')")).isEqualTo("error 55000");
    sql.run("CALL turntable.pause_migration()");
    warming.release(1_000);
    assertThat(sql.run(STATE)).isEqualTo("paused");
    assertThat(Integer.parseInt(sql.run(ON_B))).isLessThan(TABLES);
    sql.await("SELECT moved - (" + ON_B + ") FROM turntable.migrations", "0", "SELECT 1");
    assertThat(sql.answer("CALL turntable.readiness('mistyped')")).isEqualTo("error 42P01");
    sql.run("CALL turntable.resume_migration()");
    sql.await(STATE, "done", "SELECT 1");
    sql.run("CALL turntable.undo_migration()");
    sql.await(STATE, "done", "SELECT 1");
    assertThat(sql.run("SELECT table_name FROM turntable.routes WHERE engine = 'b'"))
        .isEqualTo("other_7");
  }

  @Test
  void reportsWhatHappenedToTablesThatFlipMeanwhile() throws SQLException {
    startAndHoldAfterTheFirstWaves();
    sql.run("ALTER TABLE other_299 SET ENGINE b");
    sql.run("ALTER TABLE other_299 SET ENGINE b");
    sql.run("DELETE FROM payments WHERE id < 0 AND random() < ALL (SELECT risk FROM payments)");
    warming.release(1_000);
    sql.await(STATE, "done", "SELECT 1");
    assertThat(sql.run("SELECT total - moved FROM turntable.migrations")).isEqualTo("1");
    assertThat(sql.run("SELECT evidence FROM turntable.moves WHERE table_name = 'other_299'"))
        .isEqualTo("SET ENGINE");
    sql.run("CALL turntable.undo_migration()");
    sql.await(STATE, "done", "SELECT 1");
    assertThat(sql.run("SELECT table_name FROM turntable.routes WHERE engine = 'b'"))
        .isEqualTo("other_299");
    assertThat(
            sql.run(
                "SELECT engine FROM turntable.moves WHERE table_name = 'payments' ORDER BY moved_at"))
        .isEqualTo("b\na");
  }

  @Test
  void aPausedMigrationIsReplacedByTheNext() throws SQLException {
    startAndHoldAfterTheFirstWaves();
    sql.run("CALL turntable.pause_migration()");
    warming.release(1_000);
    ConsoleTest.browse(cluster, "replace", "");
    sql.await(STATE, "done", "SELECT 1");
    assertThat(sql.run("SELECT tables, state FROM turntable.migrations WHERE id = 1"))
        .isEqualTo("*|replaced");
  }

  @Test
  void losingEveryNodeOfBHaltsIt() throws Exception {
    startAndHoldAfterTheFirstWaves();
    String moved = sql.run(ON_B);
    fleetLags = true;
    cluster.stop("engine-b-1");
    cluster.stop("engine-b-2");
    sql.await("SELECT count(*) FROM turntable.nodes WHERE role = 'engine-b'", "0", "SELECT 1");
    warming.release(1_000);
    sql.await(STATE, "halted", "SELECT 1");
    assertThat(sql.run(ON_B)).isEqualTo(moved);
  }

  @Test
  void driftHaltsItAndMovesTheTableBackWithNoWriteLost() throws Exception {
    startAndHoldAfterTheFirstWaves();
    sql.run("UPDATE payments SET big = 42 WHERE id = 1");
    engineB.plant("NULLS LAST", "NULLS FIRST", false);
    assertThat(sql.run("SELECT '<b>' || id FROM payments ORDER BY fee, id LIMIT 1"))
        .isEqualTo("<b>1");
    warming.release(1_000);
    sql.await(STATE, "halted", "SELECT 1");
    assertThat(sql.run("SELECT engine FROM turntable.routes WHERE table_name = 'payments'"))
        .isEqualTo("a");
    assertThat(sql.run("SELECT big FROM payments WHERE id = 1")).isEqualTo("42");
    sql.await("SELECT table_name, holds_table FROM turntable.blockers", "payments|f", "SELECT 1");
  }

  @Test
  void theConsoleShowsAHaltForDriftAndItsReport() throws Exception {
    startAndHoldAfterTheFirstWaves();
    engineB.plant("NULLS LAST", "NULLS FIRST", false);
    sql.run("SELECT id FROM payments ORDER BY fee, id");
    warming.release(1_000);
    ConsoleTest.browse(cluster, "halt", "");
  }

  @Test
  void anUndoCountsTheTablesThatItLeaves() throws SQLException {
    startAndHoldAfterTheFirstWaves();
    sql.run("CALL turntable.pause_migration()");
    warming.release(1_000);
    for (String call : List.of("migrate('b', '*')", "undo_migration()")) {
      sql.run("CALL turntable." + call);
      sql.await(STATE, "done", "SELECT 1");
    }
    assertThat(sql.run("SELECT note FROM turntable.migrations WHERE id = 3"))
        .startsWith("Engine B keeps " + sql.run(ON_B) + " tables");
  }

  @Test
  void aMigrationThatIsUndoneHalfWaySaysSo() throws SQLException {
    startAndHoldAfterTheFirstWaves();
    sql.run("CALL turntable.undo_migration()");
    warming.release(1_000);
    assertThat(sql.run("SELECT note FROM turntable.migrations WHERE id = 1"))
        .isEqualTo("migration 2 undoes it");
  }

  @Test
  void driftHaltsItThoughTheReportersClockIsBehind() throws Exception {
    startAndHoldAfterTheFirstWaves();
    long longAgo = 0;
    new LocalCluster(cluster.directory())
        .withCatalog((_, catalog) -> {
          RecordWriter records = new RecordWriter(catalog, new IdSource(catalog));
          long id = records.newId();
          return records.commit(
              DriftReport.TYPE.create(
                  String.valueOf(id),
                  id,
                  new DriftReport(
                      id,
                      0,
                      0,
                      DriftReport.Layer.SAMPLE,
                      longAgo,
                      0,
                      new long[0],
                      false,
                      "",
                      "",
                      "",
                      "UTC",
                      List.of(),
                      null,
                      "",
                      List.of(),
                      List.of(),
                      null)));
        });
    warming.release(1_000);
    sql.await(STATE, "halted", "SELECT 1");
  }

  @Test
  void aSecondUndoIsRefusedAndEveryFlipIsRecorded() throws SQLException {
    sql.run("CALL turntable.migrate('b', 'payments')");
    sql.await(STATE, "done", "SELECT 1");
    sql.run("CALL turntable.undo_migration()");
    sql.await(STATE, "done", "SELECT 1");
    assertThat(sql.answer("CALL turntable.undo_migration()")).isEqualTo("error 55000");
    sql.run("ALTER TABLE payments SET ENGINE b");
    engineB.plant("\\.qty \\*", ".qty +", false);
    sql.run("UPDATE payments SET qty = qty * 1 WHERE id = 2");
    assertThat(
            sql.run(
                    "SELECT migration, engine, moved_by, left(evidence, 10) FROM turntable.moves ORDER BY moved_at OFFSET 1")
                .lines())
        .hasSizeGreaterThanOrEqualTo(3)
        .startsWith("2|a|admin|engine A r", "null|b|admin|SET ENGINE")
        .last()
        .asString()
        .startsWith("null|a|turntable|");
  }

  @Test
  void aLoggedJobHoldsItsTableBackUntilItIsDismissed(@TempDir Path files) throws Exception {
    engineB.plant("\\.qty \\*", ".qty +", false);
    Path jsonlog =
        Files.writeString(
            files.resolve("log.json"),
            """
            {"user":"clerk","application_name":"month-end","message":"statement: UPDATE payments SET qty = qty * 3 WHERE id = 2"}
            {"user":"clerk","application_name":"month-end","message":"duration: 0.3 ms  statement: UPDATE payments SET qty = qty * 4 WHERE id = 7"}
            {"message":"checkpoint starting: time"}
            """);
    Path csvlog =
        Files.writeString(
            files.resolve("log.csv"),
            ",ann"
                + ",".repeat(12)
                + "\"execute S_1: SELECT *\nFROM \"\"other_1\"\" WHERE id = $1\""
                + ",".repeat(9)
                + "shop,client backend,,0\r\n");
    Path statistics =
        Files.writeString(
            files.resolve("statements.csv"),
            "calls,query\n9,SELECT count(*) FROM other_2\n1,BEGIN\n");
    String before = sql.run("SELECT sum(version) FROM turntable.routes");

    sql.run("DELETE FROM other_4 WHERE id < 0");
    sql.await(
        "SELECT verdict FROM turntable.evidence WHERE table_name = 'other_4'",
        "partly checked",
        "SELECT 1");

    Shell.Result dryRun =
        dryRun("--jsonlog=" + jsonlog, "--csvlog=" + csvlog, "--statements=" + statistics);
    assertThat(dryRun.output())
        .contains(
            "1 drifted, 2 passed, 1 skipped",
            "public.payments: held back by this write",
            "public.other_1: ready; 1 of 1 statement passed, seen since",
            "public.other_4: ready; 1 of 1",
            "Held back: 1.");
    assertThat(dryRun.status()).isOne();
    assertThat(sql.run("SELECT sum(version) FROM turntable.routes")).isEqualTo(before);
    assertThat(sql.run("SELECT verdict FROM turntable.evidence WHERE table_name = 'other_3'"))
        .isEqualTo("unseen");
    String needs = " FROM turntable.needs_engine_a WHERE kind = 'statement'";
    assertThat(sql.run("SELECT role, application, runs" + needs)).isEqualTo("clerk|month-end|2");

    sql.run("CALL turntable.dismiss(" + sql.run("SELECT shape" + needs) + ")");
    cluster.stop("controller-1");
    cluster.start("controller-1");
    sql.await("SELECT count(*)" + needs, "0", "SELECT 1");
    assertThat(dryRun().checked()).contains("Held back: 0.");
    assertThat(dryRun("--csvlog=" + statistics).output()).contains("is not a csvlog");
  }

  private Shell.Result dryRun(String... logs) {
    return Shell.run(
        Map.of(),
        ProcessCluster.command(
            Stream.concat(
                    Stream.of(
                        "migrate", "--to=b", "--dry-run", "--dir=" + cluster.directory().root()),
                    Stream.of(logs))
                .toArray(String[]::new)));
  }

  @Test
  void aProxyThatHasServedNoOneStillKnowsTheQuarantine() throws SQLException {
    engineB.plant("NULLS LAST", "NULLS FIRST", false);
    sql.run("ALTER TABLE payments SET ENGINE b");
    // Each shape is checked by one proxy or the other, and only one has heard of the table.
    for (String column :
        List.of(
            "fee", "qty", "merchant", "status", "amount", "big", "risk", "day", "at", "local")) {
      sql.run("SELECT id FROM payments ORDER BY " + column + ", id");
    }
    sql.await("SELECT count(*) FROM turntable.blockers", "10", "SELECT 1");
  }

  @Test
  void aWriteThatDriftsHoldsItsTableBack() throws SQLException {
    engineB.plant("\\.qty \\*", ".qty +", false);
    sql.await(
        "SELECT table_name, holds_table FROM turntable.blockers",
        "payments|t",
        "UPDATE payments SET qty = qty * 1 WHERE id = 2");
    sql.run("CALL turntable.migrate('b', '*')");
    sql.await(STATE, "done", "SELECT 1");
    assertThat(sql.run("SELECT table_name FROM turntable.routes WHERE engine = 'a'"))
        .isEqualTo("payments");
    assertThat(sql.run("SELECT note FROM turntable.migrations"))
        .startsWith("When it ended, engine A was still needed");
  }
}
