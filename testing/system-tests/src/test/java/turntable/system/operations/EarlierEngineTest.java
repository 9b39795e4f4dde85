package turntable.system.operations;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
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
            List.of());
    try (StandInA engine = new StandInA(Resources.ofMachine(root))) {
      assertThatCode(() -> engine.compile(PlanHash.of(SavedSources.split(whole)), earlier))
          .doesNotThrowAnyException();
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
