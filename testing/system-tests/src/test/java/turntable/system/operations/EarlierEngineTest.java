package turntable.system.operations;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;

import java.io.IOException;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.Statement;
import java.util.List;
import java.util.Set;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.function.Function;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import turntable.cli.cluster.ClusterDirectory;
import turntable.engine.standin.StandInA;
import turntable.engineapi.EngineProtocol;
import turntable.engineapi.PlanHash;
import turntable.engineapi.Request;
import turntable.engineapi.StatementText;
import turntable.kernel.Resources;
import turntable.net.Address;
import turntable.net.Deadline;
import turntable.net.Method;
import turntable.net.Transport;
import turntable.sql.bind.Binder;
import turntable.sql.bind.Division;
import turntable.sql.bind.Pieces;
import turntable.sql.parse.Parser;
import turntable.sql.plan.BoundStatement;
import turntable.sql.plan.SavedSources;
import turntable.sql.schema.GivenNames;
import turntable.sql.schema.Relation;
import turntable.sql.schema.Trigger;
import turntable.sql.syntax.Statement.Plannable;
import turntable.system.EmbeddedCluster;
import turntable.system.ToleratesPauses;
import turntable.system.protocol.Psql;

@ToleratesPauses
class EarlierEngineTest {
  /** Refuses what engine A of release fd38b102 does not know. */
  private record Earlier(Transport network) implements Transport {
    @Override
    public <Q, R> CompletableFuture<R> call(
        Address to, Method<Q, R> method, Q request, Deadline deadline) {
      return network.call(to, method, request, deadline);
    }

    @Override
    public <Q> void send(Address to, Method<Q, ?> method, Q request) {
      network.send(to, method, request);
    }

    @Override
    public <Q, R> void serve(Method<Q, R> method, Function<Q, CompletableFuture<R>> handler) {
      if (!method.name().equals(EngineProtocol.DIVISION.name())) {
        network.serve(
            method,
            request -> {
              DIVISION
                  .matcher(request.toString())
                  .results()
                  .forEach(found -> SENT.add(found.group(1)));
              if (request.toString().contains("onlyAsks=")) {
                LOCKS.add(request.toString());
              }
              REQUESTS.add(request.toString());
              if (request instanceof Request asked
                  && asked.work() instanceof Request.Read read
                  && read.call().text() instanceof StatementText.Postgres text) {
                TEXTS.add(text);
              }
              return handler.apply(request);
            });
      }
    }
  }

  private static final Pattern DIVISION = Pattern.compile("division=(\\w+)");
  private static final Set<StatementText.Postgres> TEXTS = ConcurrentHashMap.newKeySet();
  private static final Set<String> REQUESTS = ConcurrentHashMap.newKeySet();
  private static final BlockingQueue<String> LOCKS = new LinkedBlockingQueue<>();
  private static final Set<String> SENT = ConcurrentHashMap.newKeySet();

  @Test
  void aTriggeredWriteIsCutAsTheOldestEngineCutsIt(@TempDir Path root) throws IOException {
    try (EmbeddedCluster cluster = withEarlierEngine(root)) {
      Psql.run(
          cluster,
          "-c",
          """
          CREATE TABLE t (id int PRIMARY KEY, n int);
          INSERT INTO t VALUES (1, 1);
          CREATE FUNCTION twice() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN new.n := 2 * new.n; RETURN new; END';
          CREATE TRIGGER twice BEFORE UPDATE ON t FOR EACH ROW EXECUTE FUNCTION twice();
          """,
          "-c",
          "UPDATE t SET n = n + (SELECT id FROM t WHERE random() < 2)");
      assertThat(Psql.query(cluster, "SELECT n FROM t")).isEqualTo("4");
      assertThat(SENT).containsExactly("FIRST");
    }
  }

  /** That release saw no trigger in such an update, so each side must bind it as the other does. */
  @Test
  void aRowMovesBetweenPartitionsWhicheverSideIsEarlier(@TempDir Path root) throws IOException {
    try (EmbeddedCluster cluster = withEarlierEngine(root)) {
      Psql.run(
          cluster,
          "-c",
          """
          CREATE TABLE moved (id int) PARTITION BY LIST (id);
          CREATE TABLE one PARTITION OF moved FOR VALUES IN (1);
          CREATE TABLE two PARTITION OF moved FOR VALUES IN (2);
          INSERT INTO moved VALUES (1);
          CREATE FUNCTION nothing() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN RETURN NULL; END';
          CREATE TRIGGER nothing AFTER DELETE ON moved FOR EACH ROW EXECUTE FUNCTION nothing();
          """,
          "-c",
          "UPDATE moved SET id = id + id");
      assertThat(Psql.query(cluster, "TABLE two")).isEqualTo("2");
    }
    StatementText.Postgres sent =
        TEXTS.stream()
            .filter(text -> text.form().toString().contains("UPDATE moved"))
            .findFirst()
            .orElseThrow();
    assertThat(sent.names())
        .filteredOn(each -> each.name().equals("moved"))
        .singleElement()
        .matches(table -> table.triggered().contains(Trigger.Event.UPDATE));

    // An earlier proxy sends it whole, with the plan that has no trigger.
    BoundStatement whole =
        Binder.bind(
            (Plannable) Parser.parseStatement("UPDATE moved SET id = id + id"),
            new GivenNames(triggeredBy(sent, List.of()), sent.searchPath()),
            List.of());
    StatementText earlier =
        new StatementText.Postgres(
            sent.form(),
            sent.searchPath(),
            triggeredBy(sent, List.of(Trigger.Event.DELETE)),
            List.of(),
            null,
            null,
            false);
    try (StandInA engine = new StandInA(Resources.ofMachine(root))) {
      assertThatCode(() -> engine.compile(PlanHash.of(SavedSources.split(whole)), earlier))
          .doesNotThrowAnyException();
    }
  }

  /** That release took the lock for an update, and divided the delete for the update's trigger. */
  @Test
  void aQueueIsPoppedWhicheverSideIsEarlier(@TempDir Path root) throws IOException {
    String pop = "DELETE FROM queue WHERE id = (SELECT id FROM queue FOR UPDATE SKIP LOCKED)";
    try (EmbeddedCluster cluster = withEarlierEngine(root)) {
      Psql.run(
          cluster,
          "-c",
          """
          CREATE TABLE queue (id int PRIMARY KEY);
          INSERT INTO queue VALUES (1);
          CREATE FUNCTION nothing() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN RETURN NULL; END';
          CREATE TRIGGER nothing AFTER UPDATE ON queue EXECUTE FUNCTION nothing();
          """,
          "-c",
          pop);
      assertThat(Psql.query(cluster, "SELECT count(-id) FROM queue")).isEqualTo("0");
    }
    assertThat(REQUESTS)
        .filteredOn(each -> each.contains("DELETE FROM queue"))
        .isNotEmpty()
        .allSatisfy(
            each -> assertThat(each).contains("triggered=[]").doesNotContain("triggered=[UPDATE]"));

    // An earlier proxy sends the pieces that a trigger on deletes calls for.
    StatementText.Postgres read =
        TEXTS.stream()
            .filter(text -> text.form().toString().contains("FROM queue"))
            .findFirst()
            .orElseThrow();
    List<Relation> onDelete =
        read.names().stream().map(each -> each.triggeredBy(List.of(Trigger.Event.DELETE))).toList();
    BoundStatement whole =
        Binder.bind(
            (Plannable) Parser.parseStatement(pop),
            new GivenNames(onDelete, read.searchPath()),
            List.of());
    BoundStatement pick = Pieces.of(whole, Division.FIRST).sent().getFirst();
    StatementText earlier =
        new StatementText.Postgres(
            new StatementText.Plain(pop),
            read.searchPath(),
            read.names(),
            pick.parameters(),
            new StatementText.Piece(0, 0, null),
            null,
            false);
    try (StandInA engine = new StandInA(Resources.ofMachine(root))) {
      assertThatCode(() -> engine.compile(PlanHash.of(SavedSources.split(pick)), earlier))
          .doesNotThrowAnyException();
    }
  }

  @Test
  void aLockingSubqueryGetsNoStepThatTheEngineLacks(@TempDir Path root) throws IOException {
    try (EmbeddedCluster cluster = withEarlierEngine(root)) {
      Psql.run(
          cluster,
          "-c",
          """
          CREATE TABLE jobs (id int PRIMARY KEY, worker text) PARTITION BY RANGE (id);
          CREATE TABLE low PARTITION OF jobs FOR VALUES FROM (0) TO (99);
          INSERT INTO jobs VALUES (1);
          CREATE FUNCTION pass() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN RETURN new; END';
          CREATE TRIGGER added AFTER INSERT ON jobs FOR EACH ROW EXECUTE FUNCTION pass();
          """,
          "-c",
          "UPDATE jobs SET worker = current_user, id = id + 5 WHERE id = (SELECT id FROM jobs FOR UPDATE)",
          "-c",
          "CREATE TRIGGER changed BEFORE UPDATE ON jobs FOR EACH ROW EXECUTE FUNCTION pass()",
          "-c",
          "UPDATE jobs SET id = id + 5 WHERE id = (SELECT id FROM jobs WHERE worker = current_user FOR UPDATE)");
      assertThat(Psql.query(cluster, "SELECT id FROM jobs")).isEqualTo("11");
    }
    assertThat(REQUESTS)
        .filteredOn(each -> each.contains("UPDATE jobs"))
        .isNotEmpty()
        .noneMatch(each -> each.contains("form=Step["));
  }

  /**
   * An earlier writer would take the question for a lock, and the deleted row for the trigger's.
   */
  @Test
  void aWriterIsNotAskedWhoDeletedARow(@TempDir Path root) throws Exception {
    try (EmbeddedCluster cluster = withEarlierEngine(root);
        Connection other = cluster.connect("proxy-1");
        Statement deleter = other.createStatement()) {
      deleter.execute(
          """
          CREATE TABLE t (id int PRIMARY KEY, n int);
          INSERT INTO t VALUES (1, 0), (2, 0);
          CREATE TABLE entries (id int);
          CREATE FUNCTION more() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN INSERT INTO t VALUES (-new.id, 0); RETURN new; END';
          CREATE TRIGGER more BEFORE INSERT ON entries FOR EACH ROW EXECUTE FUNCTION more();
          """);
      deleter.execute("BEGIN; DELETE FROM t WHERE id = 2");
      LOCKS.clear();
      CompletableFuture<String> update =
          CompletableFuture.supplyAsync(
                  () ->
                      Psql.query(
                          cluster,
                          "WITH e AS (INSERT INTO entries VALUES (1), (2) RETURNING id) UPDATE t SET n = 1 WHERE id IN (TABLE e)"),
                  Thread::startVirtualThread)
              .whenComplete((_, _) -> LOCKS.add("ended"));
      assertThat(LOCKS.take()).contains("onlyAsks=false");
      deleter.execute("COMMIT");
      update.join();
      assertThat(Psql.query(cluster, "SELECT id FROM t WHERE n = 1")).isEqualTo("1");
      assertThat(LOCKS).noneMatch(each -> each.contains("onlyAsks=true"));
    }
  }

  private static List<Relation> triggeredBy(
      StatementText.Postgres text, List<Trigger.Event> events) {
    return text.names().stream()
        .map(each -> each.name().equals("moved") ? each.triggeredBy(events) : each)
        .toList();
  }

  private static EmbeddedCluster withEarlierEngine(Path root) throws IOException {
    new ClusterDirectory(root).create(Layouts.smallest());
    return new EmbeddedCluster(
        root, (name, transport) -> name.equals("engine-a-1") ? new Earlier(transport) : transport);
  }
}
