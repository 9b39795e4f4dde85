package turntable.system.indexes;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junitpioneer.jupiter.ExpectedToFail;
import turntable.engineapi.Request;
import turntable.net.Address;
import turntable.net.Deadline;
import turntable.net.Method;
import turntable.net.Transport;
import turntable.system.EmbeddedCluster;
import turntable.system.TextRows;

/**
 * A build is held where it stores its files, and meanwhile meets writes, a flip and its node's
 * death.
 */
class IndexBuildTest {
  @TempDir Path root;

  private final CompletableFuture<Boolean> released = new CompletableFuture<>();
  private final CompletableFuture<String> builder = new CompletableFuture<>();
  private final AtomicInteger seals = new AtomicInteger();

  @Test
  void aBuildHoldsNothingUpAndOutlivesItsNode() throws Exception {
    try (EmbeddedCluster cluster = new EmbeddedCluster(root, this::holdingIndexFiles);
        Connection session = cluster.connect();
        Connection creator = cluster.connect();
        ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor()) {
      run(
          session,
          "CREATE TABLE t (id int PRIMARY KEY, n int); INSERT INTO t SELECT g, g * 7919 % 100000 FROM generate_series(1, 100000) g");
      Future<Boolean> created =
          threads.submit(() -> run(creator, "CREATE INDEX CONCURRENTLY by_n ON t (n)"));
      try {
        String node = builder.get(1, TimeUnit.MINUTES);
        assertThat(
                TextRows.of(
                    session,
                    "SELECT DISTINCT table_name FROM turntable.index_builds WHERE percent_done BETWEEN 1 AND 99"))
            .containsExactly(List.of("t"));
        run(session, "INSERT INTO t VALUES (-1, 7919)");
        run(session, "ALTER TABLE t SET ENGINE b");
        run(session, "UPDATE t SET n = 7919 WHERE id = 2");
        assertThat(plan(session)).doesNotContain("by_n");
        assertThat(created).isNotDone();
        cluster.stop(node);
      } finally {
        released.complete(true);
      }
      assertThat(created.get(1, TimeUnit.MINUTES)).as("a warning").isFalse();
      Deadline deadline = Deadline.after(Duration.ofSeconds(30));
      while (!plan(session).contains("Index on t0: by_n")) {
        assertThat(deadline.passed()).as("the index is never used").isFalse();
      }
      assertThat(TextRows.of(session, "SELECT id FROM t WHERE n = 7919 ORDER BY id"))
          .containsExactly(List.of("-1"), List.of("1"), List.of("2"));
    }
  }

  /** Sealing stores the rows and their indexes, for longer than a proxy's position stays fresh. */
  @Test
  void aCommitThatIsSlowToIndexIsSealedOnce() throws Exception {
    try (EmbeddedCluster cluster = new EmbeddedCluster(root, this::holdingIndexFiles);
        Connection session = cluster.connect()) {
      run(session, "CREATE TABLE t (id int PRIMARY KEY, n int); CREATE INDEX ON t (n)");
      run(session, "BEGIN");
      for (int first = 0; first < 2100; first += 700) {
        run(session, "INSERT INTO t SELECT g + " + first + ", g FROM generate_series(1, 700) g");
      }
      var _ = builder.thenRun(() -> released.completeOnTimeout(true, 1500, TimeUnit.MILLISECONDS));
      run(session, "COMMIT");
      assertThat(builder).isDone();
      assertThat(seals).hasValue(1);
    }
  }

  /** PostgreSQL waits only for the transactions that were open when each of its phases began. */
  @Test
  @ExpectedToFail(value = "index-starves", withExceptions = AssertionError.class)
  void aConcurrentBuildEndsThoughSomeWriterIsAlwaysOpen() throws Exception {
    try (EmbeddedCluster cluster = new EmbeddedCluster(root);
        Connection creator = cluster.connect();
        ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor();
        Connection one = cluster.connect();
        Connection two = cluster.connect()) {
      String write = "BEGIN; INSERT INTO t VALUES (1)";
      run(one, "CREATE TABLE t (n int)");
      run(one, write);
      Future<Boolean> created =
          threads.submit(() -> run(creator, "CREATE INDEX CONCURRENTLY ON t (n)"));
      List<Connection> writers = List.of(one, two);
      for (Deadline end = Deadline.after(Duration.ofSeconds(5));
          !created.isDone() && !end.passed();
          writers = writers.reversed()) {
        run(writers.getLast(), write);
        run(writers.getFirst(), "COMMIT");
      }
      assertThat(created).succeedsWithin(Duration.ZERO);
    }
  }

  private static String plan(Connection session) throws SQLException {
    return TextRows.of(session, "EXPLAIN SELECT * FROM t WHERE n = 7919").toString();
  }

  /** Returns whether the statement warned. */
  private static boolean run(Connection session, String sql) throws SQLException {
    try (Statement statement = session.createStatement()) {
      statement.execute(sql);
      return statement.getWarnings() != null;
    }
  }

  private Transport holdingIndexFiles(String node, Transport network) {
    return new InterceptingTransport(network) {
      @Override
      public <Q, R> CompletableFuture<R> call(
          Address to, Method<Q, R> method, Q request, Deadline deadline) {
        if (request instanceof Request run && run.work() instanceof Request.Seal) {
          seals.incrementAndGet();
        }
        if (!method.name().equals("blob.put") || !request.toString().contains(".index")) {
          return network.call(to, method, request, deadline);
        }
        builder.complete(node);
        return released.thenCompose(_ -> network.call(to, method, request, deadline));
      }
    };
  }
}
