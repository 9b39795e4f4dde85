package turntable.system.drift;

import static org.assertj.core.api.Assertions.assertThat;

import java.sql.PreparedStatement;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import turntable.system.Server;

/** Ordinary traffic at a steady rate, on tables of its own that are on engine B. */
final class Background implements AutoCloseable {
  static final int STATEMENTS_PER_SECOND = 2_500;
  private static final int CLIENTS = 8;
  private static final int COLUMNS = 20;
  private static final int ROWS = 1_000;

  private final AtomicLong sent = new AtomicLong();
  private final ExecutorService clients = Executors.newFixedThreadPool(CLIENTS);
  private final List<Future<Void>> running = new ArrayList<>();
  private volatile boolean stopping;

  Background(Server server) throws SQLException {
    try (Sql sql = new Sql(server.connect())) {
      String names =
          IntStream.range(0, COLUMNS)
              .mapToObj(i -> "v" + i + " bigint DEFAULT 1")
              .collect(Collectors.joining(", "));
      sql.run("CREATE TABLE accounts (k int PRIMARY KEY, " + names + ")");
      sql.run("INSERT INTO accounts (k) SELECT generate_series(0, " + (ROWS - 1) + ")");
      sql.run("ALTER TABLE accounts SET ENGINE b");
    }
    for (int client = 0; client < CLIENTS; client++) {
      int seed = client;
      running.add(clients.submit(() -> send(server, new SplittableRandom(seed))));
    }
  }

  /** Sixty shapes, which compete with a faulty one for samples. */
  private static String statement(SplittableRandom random) {
    String column = "v" + random.nextInt(COLUMNS);
    int kind = random.nextInt(100);
    return (kind < 85
            ? "SELECT # FROM accounts WHERE k = ?"
            : kind < 95
                ? "UPDATE accounts SET # = 2 WHERE k = ?"
                : "SELECT max(#) FROM accounts WHERE k > ?")
        .replace("#", column);
  }

  private Void send(Server server, SplittableRandom random) throws SQLException {
    try (Sql sql = new Sql(server.connect())) {
      long gap = TimeUnit.SECONDS.toNanos(CLIENTS) / STATEMENTS_PER_SECOND;
      for (long due = System.nanoTime();
          !stopping;
          due = Math.max(due + gap, System.nanoTime() - 100 * gap)) {
        LockSupport.parkNanos(due - System.nanoTime());
        try (PreparedStatement statement = sql.connection().prepareStatement(statement(random))) {
          statement.setInt(1, random.nextInt(ROWS));
          statement.execute();
          sent.incrementAndGet();
        } catch (SQLException e) {
          assertThat(e.getSQLState()).as(e.getMessage()).isEqualTo("40001");
        }
      }
    }
    return null;
  }

  long sent() {
    return sent.get();
  }

  /** Returns once this many statements have been answered in all. */
  void await(long statements) {
    while (sent() < statements) {
      assertThat(running).as("background clients").noneMatch(Future::isDone);
      LockSupport.parkNanos(TimeUnit.MILLISECONDS.toNanos(1));
    }
  }

  @Override
  public void close() {
    stopping = true;
    clients.close();
  }
}
