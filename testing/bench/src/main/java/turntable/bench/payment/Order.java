package turntable.bench.payment;

import java.util.UUID;
import org.jspecify.annotations.Nullable;
import turntable.bench.check.WrongAnswer;

/** One payment, and all that its senders have heard of it. Its monitor guards the latter. */
public final class Order {
  /** The payer's, the payee's and the fee's, which is the order in which they are locked. */
  static final int POSTINGS = 3;

  static final long NEVER = Long.MAX_VALUE;

  /** For each posting, the balance that it left and the id of its entry. */
  record Receipt(long[] balances, long[] entries) {}

  /**
   * Times are on the books' clock, and {@link #NEVER} for what has not happened. {@code paidBy} is
   * when the receipt came, even if the payment was then rolled back.
   */
  record Heard(
      long sentAt,
      long paidBy,
      long savedBy,
      long declinedBy,
      boolean doubted,
      boolean lackedParent,
      @Nullable Receipt receipt) {}

  private final UUID key;
  private final int payer;
  private final int payee;
  private final int cents;
  private final Course course;

  private long sentAt = NEVER;
  private long paidBy = NEVER;
  private long savedBy = NEVER;
  private long declinedBy = NEVER;
  private boolean doubted;
  private boolean lackedParent;
  private @Nullable Receipt receipt;

  Order(UUID key, int payer, int payee, int cents, Course course) {
    this.course = course;
    this.key = key;
    this.payer = payer;
    this.payee = payee;
    this.cents = cents;
  }

  UUID key() {
    return key;
  }

  public Course course() {
    return course;
  }

  int account(int posting) {
    return switch (posting) {
      case 0 -> payer;
      case 1 -> course == Course.MISSING_PARENT ? PaymentTables.NO_ACCOUNT : payee;
      default -> PaymentTables.FEE_ACCOUNT;
    };
  }

  long change(int posting) {
    long fee = 1L + cents / 50;
    return switch (posting) {
      case 0 -> -cents - fee;
      case 1 -> cents;
      default -> fee;
    };
  }

  synchronized void sent(long now) {
    sentAt = Math.min(sentAt, now);
  }

  synchronized void paid(Receipt given, long now) {
    WrongAnswer.expect(true, receipt == null, () -> this + " is paid only once");
    receipt = given;
    paidBy = now;
    if (course.commits()) {
      foundSaved(now);
    }
  }

  synchronized void foundSaved(long now) {
    savedBy = Math.min(savedBy, now);
  }

  synchronized void declined(long now) {
    declinedBy = Math.min(declinedBy, now);
  }

  synchronized void doubted() {
    doubted = true;
  }

  synchronized void lackedParent() {
    WrongAnswer.expect(Course.MISSING_PARENT, course, () -> this + " lacks a parent");
    lackedParent = true;
  }

  synchronized Heard heard() {
    return new Heard(sentAt, paidBy, savedBy, declinedBy, doubted, lackedParent, receipt);
  }

  @Override
  public String toString() {
    return "payment " + key;
  }
}
