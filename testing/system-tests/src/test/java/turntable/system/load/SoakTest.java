package turntable.system.load;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.File;
import java.io.IOException;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;
import turntable.net.Deadline;
import turntable.system.ProcessCluster;
import turntable.system.load.HeavyWork.Kind;

/**
 * Random heavy work from many clients on a small cluster. No node may die, no answer may be wrong,
 * and the only errors are refusals. Afterwards every kind of work must succeed again. A long run
 * also has clean-up at work throughout, and must leave no file behind.
 */
class SoakTest {
  private static final int SECONDS = Integer.getInteger("soak.seconds", 5);
  private static final int CLIENTS = Integer.getInteger("soak.clients", 40);
  private static final long SEED = Long.getLong("soak.seed", 1);
  private static final List<Kind> KINDS =
      Arrays.stream(Kind.values())
          .filter(kind -> kind.name().matches(System.getProperty("soak.only", ".*")))
          .toList();

  /** Only a run on a machine of its own can hold the short statements to a time. */
  private static final long MAX_P99_MILLIS = Long.getLong("soak.p99", Long.MAX_VALUE);

  private static final Duration RETENTION = Duration.ofMinutes(2);
  private static final boolean CLEANS_UP = SECONDS > 2 * RETENTION.toSeconds();

  private static final Set<String> NEVER_FITS = Set.of("53200", "54000");
  private static final String REFUSED = "40001";
  private static final Duration SHORT_EVERY = Duration.ofMillis(20);
  private static final Duration BACK_OFF = Duration.ofMillis(100);

  private final Map<Kind, Map<String, Long>> outcomes = new ConcurrentSkipListMap<>();
  private final Map<String, Long> refusals = new ConcurrentSkipListMap<>();
  private final Queue<String> faults = new ConcurrentLinkedQueue<>();
  private final Queue<Long> readMillis = new ConcurrentLinkedQueue<>();
  private final Queue<Long> writeMillis = new ConcurrentLinkedQueue<>();
  private final AtomicLong ids = new AtomicLong();

  @Test
  void heavyWorkKillsNoNode(@TempDir(cleanup = CleanupMode.ON_SUCCESS) Path directory)
      throws SQLException {
    System.out.println("The cluster is in " + directory);
    try (ProcessCluster cluster = new ProcessCluster(directory)) {
      createTables(cluster);
      Path blobNode = directory.resolve("data/blob-1");
      long storedAtStart = bytesUnder(blobNode);
      if (CLEANS_UP) {
        cluster.turntable("blob", "retention", String.valueOf(RETENTION.toMinutes())).checked();
      }
      SplittableRandom seeds = new SplittableRandom(SEED);
      List<Connection> connections = new ArrayList<>();
      for (int client = 0; client < CLIENTS; client++) {
        connections.add(cluster.connect());
      }
      Deadline end = Deadline.after(Duration.ofSeconds(SECONDS));
      try (ExecutorService threads = Executors.newCachedThreadPool()) {
        for (String engine : List.of("a", "b")) {
          threads.execute(() -> sendShortStatements(cluster, engine, end));
        }
        for (Connection connection : connections) {
          SplittableRandom random = seeds.split();
          threads.execute(() -> sendHeavyWork(connection, random, end));
        }
      }
      outcomes.forEach((kind, counts) -> System.out.println(kind + " " + counts));
      refusals.forEach((reason, count) -> System.out.println(count + " x " + reason));
      long readP99 = report("reads", readMillis);
      long writeP99 = report("writes", writeMillis);
      assertThat(
              cluster
                  .status()
                  .get("nodes")
                  .valueStream()
                  .filter(node -> !node.get("up").asBoolean())
                  .map(node -> node.get("name").asText()))
          .as("dead nodes")
          .isEmpty();
      assertThat(faults.stream().distinct().limit(20)).isEmpty();
      tryEachKindAlone(cluster, seeds);
      if (CLEANS_UP) {
        awaitCleanUp(cluster, blobNode, 2 * storedAtStart);
      }
      assertThat(Math.max(readP99, writeP99)).isLessThan(MAX_P99_MILLIS);
    }
  }

  /** Once the written tables are emptied, whatever stays is a leftover of unfinished work. */
  private static void awaitCleanUp(ProcessCluster cluster, Path blobNode, long mostBytes)
      throws SQLException {
    try (Connection connection = cluster.connect();
        Statement statement = connection.createStatement()) {
      statement.execute("TRUNCATE documents_a, documents_b, entries_a, entries_b");
    }
    Deadline patience = Deadline.after(RETENTION.multipliedBy(3));
    while (bytesUnder(blobNode) > mostBytes && !patience.passed()) {
      LockSupport.parkNanos(Duration.ofSeconds(1).toNanos());
    }
    assertThat(bytesUnder(blobNode)).as("bytes left on a blob node").isLessThanOrEqualTo(mostBytes);
  }

  private static long bytesUnder(Path path) {
    File[] entries = path.toFile().listFiles();
    return entries == null
        ? path.toFile().length()
        : Arrays.stream(entries).mapToLong(entry -> bytesUnder(entry.toPath())).sum();
  }

  private static void createTables(ProcessCluster cluster) throws SQLException {
    try (Connection connection = cluster.connect();
        Statement statement = connection.createStatement()) {
      for (String engine : List.of("a", "b")) {
        statement.execute(HeavyWork.setUp(engine));
      }
      for (String table : List.of("facts", "documents", "entries", "balances")) {
        statement.execute("ALTER TABLE " + table + "_b SET ENGINE b");
      }
    }
  }

  private void sendHeavyWork(Connection connection, SplittableRandom random, Deadline end) {
    try (connection) {
      HeavyWork work = open(connection, random);
      while (!end.passed() && !connection.isClosed()) {
        Kind kind = KINDS.get(random.nextInt(KINDS.size()));
        String outcome = attempt(work, kind);
        outcomes
            .computeIfAbsent(kind, _ -> new ConcurrentSkipListMap<>())
            .merge(outcome, 1L, Long::sum);
        if (outcome.equals(REFUSED)) {
          LockSupport.parkNanos(BACK_OFF.toNanos());
        }
      }
    } catch (SQLException e) {
      faults.add("a client failed: " + e);
    }
  }

  private HeavyWork open(Connection connection, SplittableRandom random) throws SQLException {
    try (Statement statement = connection.createStatement()) {
      statement.execute("SET turntable.result_cache = off");
    }
    return new HeavyWork(connection, random, ids);
  }

  /** Returns "ok", or the SQLSTATE. */
  private String attempt(HeavyWork work, Kind kind) {
    try {
      work.run(kind);
      return "ok";
    } catch (SQLException e) {
      String state = String.valueOf(e.getSQLState());
      if (state.equals(REFUSED)) {
        refusals.merge(
            e.getMessage().lines().findFirst().orElse("").replaceAll("[0-9]+", "N"), 1L, Long::sum);
      }
      if (!state.equals(REFUSED) && !NEVER_FITS.contains(state)) {
        faults.add(kind + " got " + state + ": " + e.getMessage());
      }
      return state;
    } catch (IOException | AssertionError e) {
      faults.add(kind + ": " + e);
      return "wrong";
    }
  }

  /** A refusal on a calm cluster means that memory has leaked, or that no retry would cure it. */
  private void tryEachKindAlone(ProcessCluster cluster, SplittableRandom random)
      throws SQLException {
    try (Connection connection = cluster.connect()) {
      HeavyWork work = open(connection, random);
      for (Kind kind : Kind.values()) {
        assertThat(attempt(work, kind))
            .as("%s alone: %s", kind, faults)
            .isIn("ok", "53200", "54000");
      }
    }
  }

  /** Reads and writes by key in turn. A wait runs until the answer, through any refusals. */
  private void sendShortStatements(ProcessCluster cluster, String engine, Deadline end) {
    try (Connection connection = cluster.connect();
        Statement statement = connection.createStatement()) {
      statement.execute("SET turntable.result_cache = off");
      for (int sent = 0; !end.passed(); sent++) {
        String row = " WHERE id = " + (sent % 100 + 1);
        time(
            statement, "UPDATE balances_" + engine + " SET amount = amount + 1" + row, writeMillis);
        time(statement, "SELECT amount FROM balances_" + engine + row, readMillis);
        try (ResultSet amount = statement.getResultSet()) {
          if (!amount.next() || amount.getLong(1) != sent / 100 + 1) {
            faults.add("a short write was lost or repeated");
          }
        }
        LockSupport.parkNanos(SHORT_EVERY.toNanos());
      }
    } catch (SQLException e) {
      faults.add("a short statement got " + e.getSQLState() + ": " + e.getMessage());
    }
  }

  private static void time(Statement statement, String sql, Queue<Long> millis)
      throws SQLException {
    long start = System.nanoTime();
    Deadline patience = Deadline.after(Duration.ofMinutes(1));
    while (true) {
      try {
        statement.execute(sql);
        millis.add(Duration.ofNanos(System.nanoTime() - start).toMillis());
        return;
      } catch (SQLException e) {
        if (!REFUSED.equals(e.getSQLState()) || patience.passed()) {
          throw e;
        }
      }
    }
  }

  /** Prints the waits, and returns their p99. */
  private static long report(String what, Queue<Long> millis) {
    List<Long> sorted = millis.stream().sorted().toList();
    long p99 = sorted.isEmpty() ? Long.MAX_VALUE : sorted.get(sorted.size() * 99 / 100);
    if (!sorted.isEmpty()) {
      System.out.printf(
          "%d short %s: p50 %d ms, p99 %d ms, worst %d ms%n",
          sorted.size(), what, sorted.get(sorted.size() / 2), p99, sorted.getLast());
    }
    return p99;
  }
}
