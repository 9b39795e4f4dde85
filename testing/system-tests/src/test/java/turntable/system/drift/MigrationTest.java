package turntable.system.drift;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.Base64;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import turntable.catalog.api.IdSource;
import turntable.cli.cluster.LocalCluster;
import turntable.controlapi.DriftReport;
import turntable.controlapi.RecordWriter;
import turntable.demo.FaultyEngineB;
import turntable.engineapi.EngineProtocol;
import turntable.net.Address;
import turntable.net.Deadline;
import turntable.net.Method;
import turntable.net.Transport;
import turntable.system.EmbeddedCluster;

/** Migrations driven from SQL, through a controller's death and through drift. */
class MigrationTest {
  private static final int TABLES = 300;
  private static final String STATE =
      "SELECT state FROM turntable.migrations ORDER BY id DESC LIMIT 1";
  private static final String ON_B = "SELECT count(*) FROM turntable.routes WHERE engine = 'b'";

  private final FaultyEngineB engineB = new FaultyEngineB();

  /** Lets a test hold a migration at a wave: warming a wave takes a permit. */
  private final Semaphore warming = new Semaphore(Integer.MAX_VALUE);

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
      public <Q, R> CompletableFuture<R> call(
          Address to, Method<Q, R> method, Q request, Deadline deadline) {
        if (request instanceof EngineProtocol.Warm) {
          warming.acquireUninterruptibly();
        }
        return network.call(to, method, request, deadline);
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
    warming.release(4);
    sql.run("CALL turntable.migrate('b', '*')");
    sql.await("SELECT engine FROM turntable.routes WHERE table_name = 'payments'", "b", "SELECT 1");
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

    String password = cluster.environment().get("PGPASSWORD");
    assertThat(console("/", password).body())
        .contains("halted", "of 300 on engine B", "&lt;b&gt;")
        .doesNotContain("'<b>'");
    assertThat(console("/drift/" + sql.run("SELECT id FROM turntable.drift"), password).body())
        .contains("NULLS LAST", "Witness tables");
    assertThat(console("/", "wrong").statusCode()).isEqualTo(401);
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
                      List.of())));
        });
    warming.release(1_000);
    sql.await(STATE, "halted", "SELECT 1");
  }

  @Test
  void theConsoleSaysWhatNeedsEngineANow() throws Exception {
    String password = cluster.environment().get("PGPASSWORD");
    sql.run("ALTER SYSTEM SET turntable.default_engine = 'b'");
    sql.run("CALL turntable.migrate('b', '*')");
    sql.await(STATE, "done", "SELECT 1");
    assertThat(console("/", password).body()).contains("Nothing known needs engine A");
    sql.run("ALTER TABLE payments SET ENGINE a");
    assertThat(console("/", password).body())
        .contains("Engine A is still needed")
        .doesNotContain("Nothing known needs");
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

  private HttpResponse<String> console(String path, String password) throws Exception {
    try (HttpClient browser = HttpClient.newHttpClient()) {
      return browser.send(
          HttpRequest.newBuilder(
                  URI.create("http://127.0.0.1:" + cluster.description().consolePort() + path))
              .header(
                  "Authorization",
                  "Basic "
                      + Base64.getEncoder().encodeToString(("admin:" + password).getBytes(UTF_8)))
              .build(),
          HttpResponse.BodyHandlers.ofString());
    }
  }
}
