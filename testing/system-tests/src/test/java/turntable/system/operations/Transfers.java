package turntable.system.operations;

import static org.assertj.core.api.Assertions.assertThat;

import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Collectors;
import turntable.system.Server;
import turntable.system.TextRows;

/** Clients that move money, make files and flip a table through any fault, and note the times. */
final class Transfers implements AutoCloseable {
  private static final int ACCOUNTS = 2_000;

  /** Too many to ride in the log. */
  private static final int BULK_ROWS = 20_000;

  private final AtomicLong tickets = new AtomicLong();
  private final Map<Long, Instant> sent = new ConcurrentHashMap<>();
  private final Map<Long, Instant> acknowledged = new ConcurrentHashMap<>();
  private final List<Thread> clients = new ArrayList<>();
  private volatile boolean closed;

  private interface Step {
    void take(Statement statement, Random random) throws SQLException;
  }

  Transfers(Server cluster) throws SQLException {
    try (Connection connection = cluster.connect();
        Statement statement = connection.createStatement()) {
      statement.execute(
          """
          CREATE TABLE accounts (id int PRIMARY KEY, balance bigint NOT NULL);
          CREATE TABLE transfers (id bigserial PRIMARY KEY, ticket bigint, payer int, payee int, amount int);
          CREATE TABLE bulk (id int PRIMARY KEY, note text);
          CREATE INDEX ON bulk (note);
          INSERT INTO accounts SELECT g, 0 FROM generate_series(1, %d) g;
          INSERT INTO bulk SELECT g, md5(g::text) FROM generate_series(1, %d) g
          """
              .formatted(ACCOUNTS, BULK_ROWS));
    }
    for (Step step : List.<Step>of(this::transfer, this::transfer, Transfers::churn)) {
      Random random = new Random(clients.size());
      clients.add(Thread.ofPlatform().start(() -> repeat(cluster, step, random)));
    }
  }

  private void repeat(Server cluster, Step step, Random random) {
    while (!closed) {
      try (Connection connection = cluster.connect();
          Statement statement = connection.createStatement()) {
        while (!closed) {
          step.take(statement, random);
        }
      } catch (SQLException _) {
        LockSupport.parkNanos(Duration.ofMillis(50).toNanos());
      }
    }
  }

  private void transfer(Statement statement, Random random) throws SQLException {
    long ticket = tickets.incrementAndGet();
    sent.put(ticket, Instant.now());
    statement.execute(
        """
        UPDATE accounts SET balance = balance - %4$d WHERE id = %2$d;
        UPDATE accounts SET balance = balance + %4$d WHERE id = %3$d;
        INSERT INTO transfers (ticket, payer, payee, amount) VALUES (%1$d, %2$d, %3$d, %4$d)
        """
            .formatted(
                ticket,
                random.nextInt(1, ACCOUNTS / 2),
                random.nextInt(ACCOUNTS / 2, ACCOUNTS),
                random.nextInt(1, 100)));
    acknowledged.put(ticket, Instant.now());
  }

  private static void churn(Statement statement, Random random) throws SQLException {
    statement.execute("UPDATE bulk SET note = md5(note)");
    statement.execute("ALTER TABLE accounts SET ENGINE " + (random.nextBoolean() ? "a" : "b"));
    LockSupport.parkNanos(Duration.ofMillis(500).toNanos());
  }

  /** Waits until so many more have been acknowledged. */
  void await(int more) {
    int wanted = acknowledged.size() + more;
    Instant limit = Instant.now().plusSeconds(90);
    while (acknowledged.size() < wanted) {
      assertThat(Instant.now()).as("transfers go on").isBefore(limit);
      LockSupport.parkNanos(Duration.ofMillis(10).toNanos());
    }
  }

  /** Checks that a restored cluster is whole, and is the old one as of this time. */
  void checkRestored(Server restored, Instant time) throws SQLException {
    try (Connection connection = restored.connect()) {
      assertThat(
              TextRows.of(
                  connection,
                  """
                  SELECT id FROM (SELECT id, -balance AS amount FROM accounts UNION ALL SELECT payee, amount FROM transfers UNION ALL SELECT payer, -amount FROM transfers) moves
                  GROUP BY id HAVING sum(amount) <> 0\
                  """))
          .isEmpty();
      assertThat(TextRows.of(connection, "SELECT count(DISTINCT note) FROM bulk"))
          .containsExactly(List.of(String.valueOf(BULK_ROWS)));
      Set<Long> held =
          TextRows.of(connection, "SELECT ticket FROM transfers").stream()
              .map(row -> Long.valueOf(row.getFirst()))
              .collect(Collectors.toSet());
      // The log's times are whole milliseconds.
      assertThat(acknowledged.entrySet())
          .filteredOn(each -> !held.contains(each.getKey()))
          .allMatch(each -> each.getValue().isAfter(time.minusMillis(2)));
      assertThat(held).allMatch(ticket -> sent.get(ticket).isBefore(time.plusMillis(2)));
      assertThat(
              TextRows.of(
                  connection,
                  "SELECT nextval('transfers_id_seq') > (SELECT max(id) FROM transfers)"))
          .containsExactly(List.of("t"));
    }
  }

  @Override
  public void close() throws InterruptedException {
    closed = true;
    for (Thread client : clients) {
      client.join();
    }
  }
}
