package turntable.system.sql;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Function;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIfSystemProperty;
import org.junit.jupiter.api.io.TempDir;
import turntable.cli.cluster.ClusterDirectory;
import turntable.cli.cluster.Node;
import turntable.engineapi.witness.Trial;
import turntable.net.Address;
import turntable.net.Deadline;
import turntable.net.Method;
import turntable.net.Transport;
import turntable.sql.plan.Rewritten;
import turntable.system.EmbeddedCluster;
import turntable.system.Postgres;
import turntable.system.ProcessCluster;
import turntable.system.Server;
import turntable.system.ToleratesPauses;

/**
 * The generated statements, with real Spark as engine B. It runs with -Pspark. Scale it with {@code
 * -Dturntable.spark.statements}, {@code .seed} and {@code .threads}.
 */
@EnabledIfSystemProperty(named = "turntable.engines", matches = ".+")
class GeneratedOnSparkTest {
  private static final int STATEMENTS = Integer.getInteger("turntable.spark.statements", 16);
  private static final int THREADS = Integer.getInteger("turntable.spark.threads", 2);

  /** The largest table takes half a minute on Spark, with cores to spare. */
  private static final int LARGE_LOAD_SECONDS = 300;

  private static final int WORKERS = Integer.getInteger("turntable.spark.workers", 0);
  private static final long SEED = Long.getLong("turntable.spark.seed", 1);
  private static final Set<String> NO_ANSWER = Set.of("57014", "40001");

  /** Spark's answer beside PostgreSQL's. */
  private enum Outcome {
    SAME,
    OTHER_LEGAL_ORDER,
    UNPROVEN_ORDER,
    BLOCKED,
    /** Timed out, or refused with 40001. It fails the test too. */
    UNANSWERED,
    WRONG
  }

  private final Map<Outcome, LongAdder> counts = new ConcurrentSkipListMap<>();
  private final LongAdder shapes = new LongAdder();
  private final LongAdder shapesWithPack = new LongAdder();
  private final Queue<String> failures = new ConcurrentLinkedQueue<>();
  private final AtomicInteger next = new AtomicInteger();

  /** With {@code -Dturntable.spark.workers}, the queries run on a Spark cluster. */
  @Test
  void smallTables(@TempDir Path root) throws Exception {
    sparkGivesNoWrongAnswer(root, WORKERS, false);
  }

  @Test
  @ToleratesPauses
  void largeTablesInANode(@TempDir Path root) throws Exception {
    sparkGivesNoWrongAnswer(root, 0, true);
  }

  @Test
  @ToleratesPauses
  void largeTablesOnACluster(@TempDir Path root) throws Exception {
    sparkGivesNoWrongAnswer(root, 2, true);
  }

  /**
   * Spark may refuse a statement, or meet a data error that another order of evaluation avoids. It
   * must give no other answer.
   */
  private void sparkGivesNoWrongAnswer(Path root, int workers, boolean large) throws Exception {
    Grammar grammar = new Grammar();
    grammar.add("large-grammar.txt");
    Queue<String> written =
        new ConcurrentLinkedQueue<>(large ? ThreeWays.lines("large-statements.sql") : List.of());
    try (Postgres postgres = new Postgres();
        Server cluster =
            workers == 0
                ? new EmbeddedCluster(root, (_, network) -> new WithoutWitnesses(network), "spark")
                : new ProcessCluster(
                    root,
                    "--proxies=1",
                    "--engines-a=1",
                    "--engines-b=1",
                    "--catalogs=1",
                    "--blobs=1",
                    "--spark-workers=" + workers);
        Node _ = cluster instanceof ProcessCluster processes ? proxyHere(processes, root) : null) {
      Sessions.Task task =
          ways -> {
            ways.load("edge-values.sql");
            if (large) {
              // Parallel workers would take an order away in PostgreSQL too.
              ThreeWays.require(ways.postgres(), "SET max_parallel_workers_per_gather = 0");
              ways.load("large-tables.sql", LARGE_LOAD_SECONDS);
              ThreeWays.require(ways.postgres(), "ANALYZE big, lines, t, u");
            }
            for (String sql = written.poll(); sql != null; sql = written.poll()) {
              checkWritten(ways, sql);
            }
            for (int i = next.getAndIncrement(); i < STATEMENTS; i = next.getAndIncrement()) {
              checkGenerated(
                  ways,
                  grammar,
                  GeneratedStatement.in(ways, grammar, large ? "large" : "statement", SEED, i)
                      .node(),
                  i);
            }
          };
      Sessions.run(Collections.nCopies(THREADS, task), THREADS, postgres, cluster);
    }
    System.out.printf(
        "on Spark: %s; %s of %s shapes use the pack%n", counts, shapesWithPack, shapes);
    assertThat(String.join("\n", failures)).isEmpty();
  }

  private void checkWritten(ThreeWays ways, String sql) {
    ThreeWays.Result result = ways.attempt(sql);
    boolean excused =
        result.verdict() == ThreeWays.Verdict.REFUSED && sql.endsWith("/* or refused */");
    if (result.expected().failed() || (result.verdict() != ThreeWays.Verdict.SAME && !excused)) {
      failures.add(result.report());
    }
  }

  private void checkGenerated(ThreeWays ways, Grammar grammar, Grammar.Node statement, int index) {
    ThreeWays.Result result = ways.attempt(statement.text());
    Outcome outcome = judge(ways, statement, result);
    counts.computeIfAbsent(outcome, _ -> new LongAdder()).increment();
    String report = outcome + " " + index + ": " + result.report();
    if (outcome != Outcome.SAME && outcome != Outcome.OTHER_LEGAL_ORDER) {
      System.out.println(report);
    }
    if (outcome == Outcome.WRONG || outcome == Outcome.UNANSWERED) {
      failures.add(report);
    }
    if (outcome == Outcome.WRONG) {
      Grammar.Node small = grammar.shrink(statement, variant -> judge(ways, variant) == outcome);
      System.out.println(index + " made smaller: " + ways.attempt(small.text()).report());
    }
    if (index % 100 == 99) {
      System.out.println("so far: " + counts);
    }
  }

  /** Moves the proxy into this process, and sends every query to the Spark cluster. */
  private Node proxyHere(ProcessCluster cluster, Path root) throws Exception {
    try (var connection = cluster.connect()) {
      ThreeWays.require(connection, "ALTER ROLE admin SET turntable.batch = on");
    }
    cluster.turntable("node", "stop", "proxy-1").checked();
    Node proxy = new Node(new ClusterDirectory(root), "proxy-1", WithoutWitnesses::new);
    proxy.start();
    return proxy;
  }

  private static Outcome judge(ThreeWays ways, Grammar.Node statement) {
    return judge(ways, statement, ways.attempt(statement.text()));
  }

  private static Outcome judge(ThreeWays ways, Grammar.Node statement, ThreeWays.Result both) {
    Answer spark = both.ours().getLast();
    return switch (new ThreeWays.Result(both.sql(), both.expected(), List.of(spark)).verdict()) {
      case SAME -> Outcome.SAME;
      case REFUSED -> Outcome.BLOCKED;
      case WRONG -> NO_ANSWER.contains(spark.state()) ? Outcome.UNANSWERED : Outcome.WRONG;
      case EVALUATION_ORDER, ENGINES_DIFFER -> {
        if (statement.symbol().equals("single")) {
          yield Outcome.WRONG;
        }
        yield OrderProof.holds(ways, statement, both.expected(), spark)
            ? Outcome.OTHER_LEGAL_ORDER
            : Outcome.UNPROVEN_ORDER;
      }
    };
  }

  /**
   * A witness check would run each statement some twenty times more, and hide a wrong answer behind
   * a refusal.
   */
  private final class WithoutWitnesses implements Transport {
    private final Transport network;

    WithoutWitnesses(Transport network) {
      this.network = network;
    }

    @Override
    @SuppressWarnings("unchecked") // The request's type fixes the reply's.
    public <Q, R> CompletableFuture<R> call(
        Address to, Method<Q, R> method, Q request, Deadline deadline) {
      if (!(request instanceof Trial.Request(Rewritten statement, Trial trial))) {
        return network.call(to, method, request, deadline);
      }
      shapes.increment();
      if (statement.program().queries().stream()
          .anyMatch(text -> text.matches("(?s).*\\bpg_[a-z_]+\\(.*"))) {
        shapesWithPack.increment();
      }
      int count = statement.program().queries().size() * trial.rounds().size();
      return CompletableFuture.completedFuture(
          (R)
              new Trial.Answers(
                  Collections.nCopies(count, turntable.engineapi.witness.Answer.STOPPED), null));
    }

    @Override
    public <Q> void send(Address to, Method<Q, ?> method, Q request) {
      network.send(to, method, request);
    }

    @Override
    public <Q, R> void serve(Method<Q, R> method, Function<Q, CompletableFuture<R>> handler) {
      network.serve(method, handler);
    }
  }
}
