package turntable.system.faults;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.BiPredicate;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.io.TempDir;
import turntable.catalog.protocol.Request;
import turntable.engineapi.EngineProtocol;
import turntable.engineapi.witness.Trial;
import turntable.net.Address;
import turntable.net.Deadline;
import turntable.net.Method;
import turntable.net.RpcException;
import turntable.net.TimeLimits;
import turntable.net.Transport;
import turntable.sql.memory.Futures;
import turntable.system.EmbeddedCluster;
import turntable.system.indexes.InterceptingTransport;
import turntable.system.simulation.InVirtualTime;
import turntable.system.transactions.Client;

/** What clients are told when some of their proxy's calls get no answer. */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
@SuppressWarnings("NullAway.Init")
@InVirtualTime
class SilencesTest {
  /** Twice the promise, for a busy machine. */
  private static final Duration IN_TIME = Duration.ofSeconds(20);

  /** A statement whose wait has passed for long work takes longer. */
  private static final Duration UNRENEWED = TimeLimits.STATEMENT.plus(TimeLimits.LONGEST_SILENCE);

  private EmbeddedCluster cluster;
  private volatile BiPredicate<Method<?, ?>, Object> unanswered = (_, _) -> false;

  @BeforeAll
  void start(@TempDir Path root) {
    cluster =
        new EmbeddedCluster(
            root, (name, network) -> name.equals("proxy-1") ? silenced(network) : network);
  }

  @AfterAll
  void stop() {
    cluster.close();
  }

  @AfterEach
  void heal() {
    unanswered = (_, _) -> false;
  }

  private Transport silenced(Transport network) {
    return new InterceptingTransport(network) {
      @Override
      public <Q, R> CompletableFuture<R> call(
          Address to, Method<Q, R> method, Q request, Deadline deadline) {
        if (!unanswered.test(method, request)) {
          return network.call(to, method, request, deadline);
        }
        CompletableFuture<R> never = new CompletableFuture<>();
        CompletableFuture.delayedExecutor(deadline.remainingNanos(), TimeUnit.NANOSECONDS)
            .execute(() ->
                never.completeExceptionally(
                    new RpcException(RpcException.Reason.TIMED_OUT, "silent")));
        return never;
      }
    };
  }

  private Client client(String proxy, String schema) throws SQLException {
    return new Client(cluster.connect(proxy), schema);
  }

  @Test
  void aRefusalHasNoEffectThoughTheCatalogFallsSilentLate() throws SQLException {
    try (Client indexer = client("proxy-1", "late");
        Client waiter = client("proxy-1", "late");
        Client other = client("proxy-2", "late")) {
      other.must("CREATE TABLE t (id int)", "SELECT pg_advisory_lock(7)");
      CompletableFuture<Void> asked = new CompletableFuture<>();
      unanswered =
          (method, _) -> {
            if (method.equals(EngineProtocol.RUN)) {
              asked.complete(null);
            }
            return false;
          };
      CompletableFuture<String> lock = waiter.start("SELECT pg_advisory_lock(7)");
      assertThat(asked).succeedsWithin(IN_TIME);
      CompletableFuture<Void> submitted = new CompletableFuture<>();
      unanswered =
          (_, request) ->
              request instanceof Request.Submit
                  ? !submitted.complete(null)
                  : request instanceof Request.Heads && submitted.isDone();
      CompletableFuture<String> index = indexer.start("CREATE INDEX made ON t (id)");
      assertThat(submitted).succeedsWithin(IN_TIME);
      other.must("SELECT pg_advisory_unlock(7)");

      assertThat(index).succeedsWithin(IN_TIME).isEqualTo("0 rows");
      assertThat(other.must("SELECT to_regclass('made')")).isEqualTo("made");
      assertThat(lock.join()).isIn("error 40001", "error 08007");
      assertThat(other.must("SELECT pg_try_advisory_lock(7)")).isEqualTo("t");
    }
  }

  @Test
  void aSurveyThatWaitsForEngineBIsNotGettingOn() throws SQLException {
    List<String> nodes = List.of("engine-b-1", "engine-b-2");
    nodes.forEach(cluster::stop);
    try (Client viewer = client("proxy-2", "without_b");
        Client second = client("proxy-2", "without_b");
        Client third = client("proxy-1", "without_b")) {
      viewer.must("CREATE TABLE t (id int)", "SET turntable.result_cache = off");
      for (int i = 0; i < 5 * 8; i++) {
        viewer.must("SELECT id * id" + " - id".repeat(1 + i / 5) + " FROM t WHERE id = " + i);
      }
      List<CompletableFuture<String>> reads =
          Stream.of(viewer, second, third)
              .map(reader -> reader.start("SELECT * FROM turntable.needs_engine_a"))
              .toList();
      assertAllRefused(reads);
    } finally {
      nodes.forEach(cluster::start);
    }
  }

  private static void assertAllRefused(List<CompletableFuture<String>> reads) {
    assertThat(CompletableFuture.allOf(reads.toArray(CompletableFuture[]::new)))
        .succeedsWithin(UNRENEWED);
    assertThat(reads).extracting(CompletableFuture::join).containsOnly("error 40001");
  }

  /** Engine B stays in the fleet, and the other proxy's checks succeed. */
  @Test
  void readersOfTheMovesViewsDoNotKeepEachOtherWaiting() throws SQLException {
    unanswered = (method, _) -> method.equals(Trial.RUN) || method.equals(Trial.BUILD);
    List<Client> readers = new ArrayList<>();
    try (Client sender = client("proxy-1", "cut_from_b")) {
      sender.must("CREATE TABLE t (id int)", "SET turntable.result_cache = off");
      for (int i = 0; i < 5 * 40; i++) {
        sender.must("SELECT id" + " - id".repeat(1 + i / 5) + " FROM t WHERE id = " + i);
      }
      List<CompletableFuture<String>> reads = new ArrayList<>();
      Deadline end = Deadline.after(UNRENEWED);
      do {
        readers.add(client("proxy-2", "cut_from_b"));
        reads.add(readers.getLast().start("SELECT * FROM turntable.needs_engine_a"));
      } while (!Futures.awaitFor(reads.getFirst(), 700_000_000) && !end.passed());

      assertThat(reads.getFirst()).isDone();
      assertAllRefused(reads);
    } finally {
      for (Client reader : readers) {
        reader.close();
      }
    }
  }

  @Test
  void aCommandForAControllerThatIsSilentAlreadyLeavesNoDoubt() throws SQLException {
    try (Client admin = client("proxy-1", "no_doubt")) {
      unanswered = (method, _) -> method.name().matches("(control|subscription)\\..*");
      String source =
          "host=127.0.0.1 port="
              + cluster.description().endpointPort()
              + " user=nobody dbname=none";
      assertThat(admin.run("CREATE SUBSCRIPTION s CONNECTION '" + source + "' PUBLICATION p"))
          .isEqualTo("error 40001");
    }
  }

  @Test
  void noStatementWaitsOutASilentControllerOrIndexBuilder() throws SQLException {
    try (Client viewer = client("proxy-1", "silent");
        Client hurried = client("proxy-1", "silent");
        Client plain = client("proxy-1", "silent");
        Client unique = client("proxy-1", "silent")) {
      plain.must(
          "CREATE TABLE small AS SELECT generate_series(1, 5000) AS id",
          "CREATE TABLE large AS SELECT generate_series(1, 30000) AS id");
      hurried.must("SET statement_timeout = 200");
      unanswered =
          (method, _) ->
              method.name().startsWith("control.") || method.equals(EngineProtocol.BUILD_INDEXES);
      CompletableFuture<String> view = viewer.start("SELECT * FROM turntable.blockers");
      CompletableFuture<String> call = hurried.start("CALL turntable.readiness('*')");
      CompletableFuture<String> committed = plain.start("CREATE INDEX ON small (id)");
      CompletableFuture<String> checked = unique.start("CREATE UNIQUE INDEX ON large (id)");

      assertThat(CompletableFuture.allOf(view, call, committed, checked)).succeedsWithin(IN_TIME);
      assertThat(view.join()).isEqualTo("error 40001");
      assertThat(call.join()).isEqualTo("error 57014");
      assertThat(committed.join()).isEqualTo("0 rows");
      assertThat(checked.join()).isEqualTo("error 40001");
      assertThat(plain.must("SELECT tablename FROM pg_indexes WHERE schemaname = 'silent'"))
          .isEqualTo("small");
    }
  }
}
