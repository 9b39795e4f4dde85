package turntable.system.indexes;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import turntable.engineapi.CandidateCheck;
import turntable.engineapi.EngineProtocol;
import turntable.engineapi.Request;
import turntable.net.Address;
import turntable.net.Deadline;
import turntable.net.Method;
import turntable.net.RpcException;
import turntable.net.Transport;
import turntable.system.EmbeddedCluster;
import turntable.system.InterceptingTransport;
import turntable.system.TextRows;

/**
 * A unique index is made beside a transaction that commits only after the whole table has been
 * checked. Whatever that one writes must count, and no other writer may wait for it.
 */
class OnlineKeysTest {
  private static final String SUCCESS = "00000";

  @TempDir static Path root;
  private static EmbeddedCluster cluster;
  private static final AtomicInteger TABLES = new AtomicInteger();
  private static volatile Steps steps = new Steps();

  /** The points in a statement's work at which the test steps in. */
  private static final class Steps {
    final CompletableFuture<Boolean> building = new CompletableFuture<>();
    final CompletableFuture<Boolean> mayBuild = new CompletableFuture<>();
    final CompletableFuture<Boolean> asksForLastLock = new CompletableFuture<>();
    final AtomicInteger checksToLose = new AtomicInteger();
  }

  private final ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor();
  private Connection session;
  private Connection open;
  private Connection creator;

  @BeforeAll
  static void start() {
    cluster = new EmbeddedCluster(root, (_, network) -> watching(network));
  }

  @AfterAll
  static void stop() {
    cluster.close();
  }

  @BeforeEach
  void load() throws SQLException {
    steps = new Steps();
    session = cluster.connect();
    open = cluster.connect();
    creator = cluster.connect();
    String schema = "keys" + TABLES.incrementAndGet();
    run(session, "CREATE SCHEMA " + schema);
    for (Connection each : List.of(session, open, creator)) {
      run(each, "SET search_path = " + schema);
    }
    run(session, "CREATE TABLE t (id int PRIMARY KEY, n int, same int)");
    run(session, "INSERT INTO t SELECT g, g, 1 FROM generate_series(1, 20000) g");
  }

  @AfterEach
  void close() throws SQLException {
    steps.mayBuild.complete(true);
    for (Connection each : List.of(session, open, creator)) {
      each.close();
    }
    threads.close();
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          (n)              | INSERT INTO t VALUES (0, 0), (-2, NULL), (-3, NULL)                     | 00000
          (n)              | INSERT INTO t VALUES (0, 19999)                                         | 23505
          (n)              | UPDATE t SET n = 3 - n WHERE id < 3                                     | 00000
          (n)              | UPDATE t SET n = 9 WHERE id = 8; DELETE FROM t WHERE id = 9             | 00000
          (n)              | UPDATE t SET n = n + 30000 WHERE id < 3000                              | 00000
          (n)              | UPDATE t SET n = 30000 + n % 2998 WHERE id < 3000                       | 23505
          (n)              | INSERT INTO t SELECT g, g FROM generate_series(30001, 55000) g          | 00000
          (n)              | INSERT INTO t SELECT g, g % 54999 FROM generate_series(30001, 55000) g  | 23505
          (n) WHERE id > 0 | INSERT INTO t VALUES (0, 5)                                             | 00000
          (abs(n))         | INSERT INTO t VALUES (0, -5)                                            | 23505
          (n, (1 / n))     | INSERT INTO t VALUES (0, 0)                                             | 22012
          """)
  void lateWritesCount(String key, String write, String outcome) throws Exception {
    Future<String> created = createBeside(key, write);
    run(session, "INSERT INTO t VALUES (-1, -100000)");
    run(session, "ALTER TABLE t SET ENGINE b");
    run(session, "UPDATE t SET n = -100001 WHERE id = -1");
    assertThat(created).isNotDone();
    steps.checksToLose.set(1);
    run(open, "COMMIT");
    assertThat(created.get(1, TimeUnit.MINUTES)).isEqualTo(outcome);
    assertMade(outcome.equals(SUCCESS));
  }

  @Test
  void columnsThatSwapNamesAreCheckedAgain() throws Exception {
    Future<String> created = createBeside("(n)", "UPDATE t SET same = 1 WHERE id = 1");
    run(open, "ALTER TABLE t RENAME n TO old; ALTER TABLE t RENAME same TO n; COMMIT");
    assertThat(created.get(1, TimeUnit.MINUTES)).isEqualTo("23505");
  }

  @Test
  void anotherIndexMayBeMadeMeanwhile() throws Exception {
    Future<String> created = createBeside("(n)", "UPDATE t SET same = 1 WHERE id = 1");
    run(open, "CREATE INDEX ON t (same); COMMIT");
    assertThat(created.get(1, TimeUnit.MINUTES)).isEqualTo(SUCCESS);
    assertMade(true);
    run(session, "ALTER TABLE t ADD UNIQUE USING INDEX by_n");
    assertMade(true);
  }

  @Test
  void aTimeOutLeavesNoKey() throws Exception {
    run(creator, "SET lock_timeout = '1s'");
    assertThat(createBeside("(n)", "DELETE FROM t WHERE id = 1").get(1, TimeUnit.MINUTES))
        .isEqualTo("55P03");
    run(open, "COMMIT");
    assertMade(false);
  }

  /** Returns once the statement has checked the table, and is held up by the open transaction. */
  private Future<String> createBeside(String key, String write) throws Exception {
    Future<String> created =
        threads.submit(() -> stateOf(creator, "CREATE UNIQUE INDEX CONCURRENTLY by_n ON t " + key));
    steps.building.get(1, TimeUnit.MINUTES);
    run(open, "BEGIN; " + write);
    steps.mayBuild.complete(true);
    steps.asksForLastLock.get(1, TimeUnit.MINUTES);
    return created;
  }

  private void assertMade(boolean made) throws SQLException {
    assertThat(TextRows.of(session, "SELECT to_regclass('by_n') IS NOT NULL"))
        .containsExactly(List.of(made ? "t" : "f"));
    assertThat(stateOf(session, "INSERT INTO t VALUES (99999, 10000)"))
        .isEqualTo(made ? "23505" : SUCCESS);
  }

  private static String stateOf(Connection session, String sql) {
    try {
      run(session, sql);
      return SUCCESS;
    } catch (SQLException e) {
      return e.getSQLState();
    }
  }

  private static void run(Connection session, String sql) throws SQLException {
    try (Statement statement = session.createStatement()) {
      statement.execute(sql);
    }
  }

  private static Transport watching(Transport network) {
    return new InterceptingTransport(network) {
      @Override
      public <Q, R> CompletableFuture<R> call(
          Address to, Method<Q, R> method, Q request, Deadline deadline) {
        Steps now = steps;
        if (method.equals(EngineProtocol.BUILD_INDEXES)) {
          now.building.complete(true);
          return now.mayBuild.thenCompose(_ -> network.call(to, method, request, deadline));
        }
        if (now.mayBuild.isDone()
            && request instanceof Request run
            && run.work() instanceof Request.LockTable) {
          now.asksForLastLock.complete(true);
        }
        if (request instanceof CandidateCheck && now.checksToLose.getAndDecrement() > 0) {
          return CompletableFuture.failedFuture(
              new RpcException(RpcException.Reason.NOT_SENT, "the node is gone"));
        }
        return network.call(to, method, request, deadline);
      }
    };
  }
}
