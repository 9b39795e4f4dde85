package turntable.bench.work;

import java.util.Random;
import org.jspecify.annotations.Nullable;
import turntable.bench.payment.Course;
import turntable.bench.payment.Order;
import turntable.bench.payment.PaymentTables;
import turntable.bench.payment.Payments;

/** Draws payments between popular accounts. Used by one thread. */
final class PaymentDraws {
  private final Payments payments;
  private final Random random;
  private @Nullable Order last;

  PaymentDraws(Payments payments, Random random) {
    this.payments = payments;
    this.random = random;
  }

  /** One in a hundred repeats the last one's key, as a double click would. */
  Operation next() {
    if (last == null || !last.course().commits() || random.nextInt(100) > 0) {
      last =
          payments.order(
              (int) Zipf.rank(random, PaymentTables.CUSTOMERS),
              (int) Zipf.rank(random, PaymentTables.MERCHANTS),
              random.nextInt(1, 10_000),
              payments.areTidy() ? Course.PLAIN : untidyCourse());
    }
    return new Payment(payments, last);
  }

  private Course untidyCourse() {
    return switch (random.nextInt(100)) {
      case 0 -> Course.ROLLED_BACK;
      case 1 -> Course.MISSING_PARENT;
      case 2 -> Course.STATEMENT_BY_STATEMENT;
      default -> Course.PLAIN;
    };
  }
}
