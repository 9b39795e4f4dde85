package turntable.bench;

import java.sql.Connection;
import java.sql.SQLException;
import java.util.HashSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import turntable.bench.payment.PaymentTables;
import turntable.client.Endpoint;

/**
 * Flips one of the payments' tables each second, so that they are mostly on different engines. When
 * it is closed, all go to the destination.
 */
final class PaymentFlips implements AutoCloseable {
  private final Endpoint endpoint;
  private final List<String> tables;
  private final String destination;
  private final Findings findings;
  private final Random random;
  private final ScheduledExecutorService timer = Executors.newSingleThreadScheduledExecutor();

  /** Only the timer's thread uses it. */
  private final Set<String> arrived = new HashSet<>();

  PaymentFlips(
      Endpoint endpoint, PaymentTables tables, String destination, long seed, Findings findings) {
    this.endpoint = endpoint;
    this.tables = tables.qualifiedNames();
    this.destination = destination;
    this.findings = findings;
    this.random = new Random(seed);
    var _ = timer.scheduleWithFixedDelay(this::flipOne, 0, 1, TimeUnit.SECONDS);
  }

  private void flipOne() {
    String table = tables.get(random.nextInt(tables.size()));
    if (arrived.add(table)) {
      flip(table, destination);
    } else {
      arrived.remove(table);
      flip(table, destination.equals("a") ? "b" : "a");
    }
  }

  private void flip(String table, String engine) {
    try (Connection connection = endpoint.connect()) {
      Endpoint.executeRetrying(connection, "ALTER TABLE " + table + " SET ENGINE " + engine);
    } catch (SQLException e) {
      findings.add(
          Endpoint.isDoubt(e) ? Findings.Kind.IN_DOUBT : Findings.Kind.FAILED,
          e.getSQLState() + " " + e.getMessage() + " (a flip of " + table + ")");
    }
  }

  @Override
  public void close() {
    timer.close();
    tables.forEach(table -> flip(table, destination));
  }
}
