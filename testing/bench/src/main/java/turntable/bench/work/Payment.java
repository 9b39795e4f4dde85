package turntable.bench.work;

import java.sql.SQLException;
import turntable.bench.client.Client;
import turntable.bench.data.Table;
import turntable.bench.payment.Course;
import turntable.bench.payment.Order;
import turntable.bench.payment.Payments;
import turntable.bench.payment.Style;

/** One whole payment. Only one that commits counts as such. */
final class Payment implements Operation {
  private final Payments payments;
  private final Order order;
  private Kind kind = Kind.PAYMENT;

  Payment(Payments payments, Order order) {
    this.payments = payments;
    this.order = order;
  }

  @Override
  public Kind kind() {
    return kind;
  }

  @Override
  public Table table() {
    return payments.tables();
  }

  @Override
  public boolean isTransaction() {
    return payments.style() == Style.ORM || order.course() == Course.STATEMENT_BY_STATEMENT;
  }

  @Override
  public void run(Client client, Observer observer) throws SQLException {
    kind = payments.send(client, order) ? Kind.PAYMENT : Kind.UNPAID;
    observer.answered();
  }
}
