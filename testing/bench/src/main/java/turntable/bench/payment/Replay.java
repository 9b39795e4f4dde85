package turntable.bench.payment;

import static java.util.Objects.requireNonNull;
import static turntable.bench.check.WrongAnswer.expect;
import static turntable.bench.payment.Order.NEVER;
import static turntable.bench.payment.Order.POSTINGS;

import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.OffsetDateTime;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.UUID;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import turntable.bench.check.Audit;
import turntable.bench.payment.Order.Heard;
import turntable.bench.payment.Order.Receipt;

/** Plays the saved entries one after another, and compares with what the clients heard. */
final class Replay {
  private final Standing opening;
  private final List<Order> orders;
  private final long[] balances;
  private final @Nullable OffsetDateTime[] stamps;
  private final BitSet saved = new BitSet();
  private final boolean hasTriggers;
  private final History history = new History();

  /** Those that were rolled back after their answers, by the ids that they were given. */
  private final Queue<Order> undone =
      new PriorityQueue<>(Comparator.comparingLong(order -> receiptOf(order).entries()[0]));

  /** The highest id so far, of a saved entry or not. */
  private long lastDrawn;

  private long entries;
  private long lastEntry;
  private int lastOrder;
  private long latestSent;

  Replay(Standing opening, List<Order> orders, boolean hasTriggers) {
    this.hasTriggers = hasTriggers;
    this.opening = opening;
    this.orders = orders;
    balances = opening.balances().clone();
    stamps = opening.stamps().clone();
    lastDrawn = lastEntry = opening.lastEntry();
    orders.stream()
        .filter(order -> !order.course().commits() && order.heard().receipt() != null)
        .forEach(undone::add);
  }

  private static Receipt receiptOf(Order order) {
    return requireNonNull(order.heard().receipt());
  }

  void verify(Connection connection, String schema) throws SQLException {
    try (Statement statement = connection.createStatement()) {
      for (long before = -1; before < entries; ) {
        before = entries;
        ResultSet rows =
            Audit.query(
                statement,
                """
                SELECT id, payment, account, cents, made_at
                FROM (SELECT * FROM %1$s.entries WHERE id > %2$s ORDER BY id LIMIT 50000) page
                  LEFT JOIN %1$s.payments ON key = payment ORDER BY id
                """
                    .formatted(schema, lastEntry));
        while (rows.next()) {
          play(rows.getLong(1), rows.getObject(2, UUID.class), rows.getInt(3), rows.getLong(4));
          recordInHistory(rows.getInt(3), rows.getLong(4), rows.getObject(5, OffsetDateTime.class));
        }
      }
      playUndoneBefore(Long.MAX_VALUE);
      verifyAnswers();
      Standing closing = Standing.read(connection, schema);
      verifyClosing(closing);
      history.verify(statement, schema, opening.lastHistory());
      verifyStamps(closing);
    }
  }

  private void recordInHistory(int account, long cents, @Nullable OffsetDateTime madeAt) {
    expect(true, madeAt != null, () -> "entry " + lastEntry + " has its idempotency key");
    if (hasTriggers) {
      history.add(account, balances[account] - cents, balances[account], requireNonNull(madeAt));
      stamps[account] = madeAt;
    }
  }

  /** One that was rolled back held its accounts too, so it has a place in the order. */
  private void playUndoneBefore(long id) {
    while (!undone.isEmpty() && receiptOf(undone.element()).entries()[0] <= id) {
      Order order = undone.remove();
      Receipt receipt = receiptOf(order);
      takeTurn(order, order.heard().paidBy());
      for (int posting = 0; posting < POSTINGS; posting++) {
        int account = order.account(posting);
        draw(receipt.entries()[posting]);
        expect(
            balances[account] + order.change(posting),
            receipt.balances()[posting],
            () -> "the balance of account " + account + " returned by the rolled-back " + order);
        expect(true, receipt.balances()[posting] >= 0, () -> order + " overdraws no account");
      }
    }
  }

  private void draw(long id) {
    expect(true, id > lastDrawn, () -> "id " + id + " is drawn once, and in its payment's turn");
    lastDrawn = id;
  }

  private void takeTurn(Order order, long answeredBy) {
    latestSent = Math.max(latestSent, order.heard().sentAt());
    expect(
        true,
        answeredBy > latestSent,
        () -> order + " comes before those that were sent after its answer");
  }

  private void play(long id, UUID key, int account, long cents) {
    int number = (int) key.getLeastSignificantBits();
    expect(
        true,
        number >= 0 && number < orders.size() && orders.get(number).key().equals(key),
        () -> "entry " + id + " is of a payment that was sent");
    Order order = orders.get(number);
    Heard heard = order.heard();
    int posting = (int) (entries++ % POSTINGS);
    if (posting == 0) {
      playUndoneBefore(id);
      begin(number, order, heard);
    }
    draw(id);
    expect(
        List.of(lastOrder, order.account(posting), order.change(posting)),
        List.of(number, account, cents),
        () -> "the payment, account and amount of entry " + id);
    lastEntry = id;
    balances[account] += cents;
    expect(true, balances[account] >= 0, () -> order + " overdraws no account");
    Receipt receipt = heard.receipt();
    if (receipt != null) {
      expect(id, receipt.entries()[posting], () -> "the entry id returned by " + order);
      expect(
          balances[account],
          receipt.balances()[posting],
          () -> "the balance of account " + account + " returned by " + order);
    }
  }

  private void begin(int number, Order order, Heard heard) {
    expect(false, saved.get(number), () -> order + " is saved twice");
    expect(true, order.course().commits(), () -> "the saved " + order + " was committed");
    saved.set(number);
    lastOrder = number;
    expect(
        true,
        heard.receipt() != null || heard.doubted(),
        () -> "the saved " + order + " was acknowledged or in doubt");
    takeTurn(order, heard.savedBy());
  }

  /**
   * Customers only pay. So a debit is rightly declined if those sent by then left too little, and
   * rightly passes only if those saved before it left enough.
   */
  private void verifyAnswers() {
    Map<Integer, List<Order>> paidBy = new HashMap<>();
    saved.stream()
        .mapToObj(orders::get)
        .forEach(paid -> paidBy.computeIfAbsent(paid.account(0), _ -> new ArrayList<>()).add(paid));
    for (int number = 0; number < orders.size(); number++) {
      Order order = orders.get(number);
      Heard heard = order.heard();
      if (heard.savedBy() != NEVER) {
        expect(true, saved.get(number), () -> "the acknowledged " + order + " is saved");
      }
      List<Order> payersOthers = paidBy.getOrDefault(order.account(0), List.of());
      if (heard.declinedBy() != NEVER) {
        expect(false, saved.get(number), () -> "the declined " + order + " is saved");
        long left = leftAfter(order, payersOthers, paid -> paid.sentAt() < heard.declinedBy());
        expect(true, left < 0, () -> "the declined " + order + " would have overdrawn");
      }
      if (heard.lackedParent()) {
        long left = leftAfter(order, payersOthers, paid -> paid.savedBy() < heard.sentAt());
        expect(true, left >= 0, () -> order + ", which lacked a parent, overdraws no account");
      }
    }
  }

  private long leftAfter(Order order, List<Order> payersOthers, Predicate<Heard> cameFirst) {
    long left = opening.balances()[order.account(0)] + order.change(0);
    for (Order paid : payersOthers) {
      left += cameFirst.test(paid.heard()) ? paid.change(0) : 0;
    }
    return left;
  }

  private void verifyClosing(Standing closing) {
    long paid = saved.cardinality();
    expect(opening.keys() + paid, closing.keys(), () -> "the number of idempotency keys");
    expect(opening.entries() + paid * POSTINGS, closing.entries(), () -> "the number of entries");
    for (int account = 0; account < balances.length; account++) {
      int id = account;
      expect(balances[id], closing.balances()[id], () -> "the closing balance of account " + id);
    }
  }

  private void verifyStamps(Standing closing) {
    for (int account = 0; account < stamps.length; account++) {
      int id = account;
      expect(stamps[id], closing.stamps()[id], () -> "the stamp of account " + id);
    }
  }
}
