package turntable.bench.payment;

import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.UUID;
import java.util.concurrent.atomic.AtomicLong;
import turntable.bench.client.Client;
import turntable.client.Endpoint;

/** One run's payments: sends them, notes each answer, and audits them all at the end. */
public final class Payments {
  private static final String DUPLICATE_KEY = "23505";
  private static final String MISSING_PARENT = "23503";
  private static final String CHECK_VIOLATION = "23514";

  private final PaymentTables tables;
  private final Style style;
  private final boolean tidy;
  private final Teller teller;
  private final Standing opening;
  private final SplittableRandom keys;
  private final AtomicLong clock = new AtomicLong();

  /** The low half of an order's key is its place here. Guarded by this. */
  private final List<Order> orders = new ArrayList<>();

  /** Creates the tables, or starts from what an earlier run left in them. */
  public Payments(Connection connection, String schema, Style style, boolean tidy)
      throws SQLException {
    this.tidy = tidy;
    this.style = style;
    tables = new PaymentTables(schema);
    teller = new Teller(schema, style);
    tables.create(connection, tidy);
    teller.install(connection);
    opening = Standing.read(connection, schema);
    keys = new SplittableRandom(opening.lastEntry());
  }

  public PaymentTables tables() {
    return tables;
  }

  public Style style() {
    return style;
  }

  public boolean areTidy() {
    return tidy;
  }

  /** Customers and merchants are each counted from one. */
  public synchronized Order order(int customer, int merchant, int cents, Course course) {
    UUID key = new UUID(keys.nextLong(), orders.size());
    orders.add(new Order(key, PaymentTables.MERCHANTS + customer, merchant, cents, course));
    return orders.getLast();
  }

  /** Returns whether this sending has committed it. It is safe to send again. */
  public boolean send(Client client, Order order) throws SQLException {
    order.sent(clock.incrementAndGet());
    try {
      order.paid(teller.pay(client, order), clock.incrementAndGet());
      return order.course().commits();
    } catch (SQLException e) {
      switch (e.getSQLState()) {
        case DUPLICATE_KEY -> order.foundSaved(clock.incrementAndGet());
        case CHECK_VIOLATION -> order.declined(clock.incrementAndGet());
        case MISSING_PARENT -> order.lackedParent();
        case null, default -> {
          if (Endpoint.isDoubt(e) && !Endpoint.isHandOver(e)) {
            order.doubted();
          }
          throw e;
        }
      }
      return false;
    }
  }

  /** Throws WrongAnswer unless one serial order explains the tables and every answer. */
  public synchronized void audit(Connection connection) throws SQLException {
    new Replay(opening, orders, !tidy).verify(connection, tables.schema());
  }
}
