package turntable.bench.payment;

import static turntable.bench.payment.Order.POSTINGS;

import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.stream.LongStream;
import turntable.bench.check.WrongAnswer;
import turntable.bench.client.Client;
import turntable.bench.payment.Order.Receipt;
import turntable.client.Endpoint;

/** Sends a payment's statements, in one {@link Style}. */
final class Teller {
  private static final String SERIALIZABLE = "ISOLATION LEVEL SERIALIZABLE";

  private final String schema;
  private final Style style;
  private final String insertKey;
  private final String insertEntry;
  private final List<String> statements;

  Teller(String schema, Style style) {
    this.schema = schema;
    this.style = style;
    insertKey = "INSERT INTO " + schema + ".payments (key) VALUES (?)";
    insertEntry = "INSERT INTO " + schema + ".entries (payment, account, cents) VALUES (?, ?, ?)";
    String post =
        "UPDATE " + schema + ".accounts SET cents = cents + ? WHERE id = ? RETURNING cents";
    statements =
        List.of(
            insertKey,
            post,
            post,
            post,
            insertEntry + ", (?, ?, ?)".repeat(POSTINGS - 1) + " RETURNING id");
  }

  void install(Connection connection) throws SQLException {
    if (style == Style.FUNCTION) {
      Endpoint.executeRetrying(
          connection,
          """
          CREATE OR REPLACE FUNCTION %1$s.pay(
            uuid, integer, bigint, integer, bigint, integer, bigint,
            OUT b1 bigint, OUT b2 bigint, OUT b3 bigint, OUT e1 bigint, OUT e2 bigint, OUT e3 bigint)
          LANGUAGE plpgsql AS $$ BEGIN
            INSERT INTO %1$s.payments (key) VALUES ($1);
            UPDATE %1$s.accounts SET cents = cents + $3 WHERE id = $2 RETURNING cents INTO STRICT b1;
            UPDATE %1$s.accounts SET cents = cents + $5 WHERE id = $4 RETURNING cents INTO b2;
            UPDATE %1$s.accounts SET cents = cents + $7 WHERE id = $6 RETURNING cents INTO STRICT b3;
            INSERT INTO %1$s.entries (payment, account, cents) VALUES ($1, $2, $3) RETURNING id INTO e1;
            INSERT INTO %1$s.entries (payment, account, cents) VALUES ($1, $4, $5) RETURNING id INTO e2;
            INSERT INTO %1$s.entries (payment, account, cents) VALUES ($1, $6, $7) RETURNING id INTO e3;
          END $$
          """
              .formatted(schema));
    }
  }

  Receipt pay(Client client, Order order) throws SQLException {
    long[] values = send(client, order);
    WrongAnswer.expect(
        false, order.course() == Course.MISSING_PARENT, () -> order + " passes its foreign key");
    WrongAnswer.expect(2 * POSTINGS, values.length, () -> "values returned by " + order);
    return new Receipt(
        Arrays.copyOf(values, POSTINGS), Arrays.copyOfRange(values, POSTINGS, values.length));
  }

  private long[] send(Client client, Order order) throws SQLException {
    boolean commits = order.course() != Course.ROLLED_BACK;
    if (style == Style.ORM) {
      return client.inTransaction(() -> asOrm(client, order), commits);
    }
    if (order.course() == Course.STATEMENT_BY_STATEMENT) {
      return client.inTransaction(() -> oneByOne(client, order));
    }
    String sql =
        style == Style.FUNCTION
            ? "SELECT * FROM " + schema + ".pay(?, ?, ?, ?, ?, ?, ?)"
            : String.join("; ", statements);
    Object[] parameters =
        style == Style.FUNCTION
            ? argumentsOfFunction(order)
            : parametersOfStatements(order).stream().flatMap(List::stream).toArray();
    if (style == Style.FUNCTION && commits) {
      return run(client, sql, parameters);
    }
    String begin = style == Style.SERIALIZABLE ? "BEGIN " + SERIALIZABLE : "BEGIN";
    try (Statement sent =
        style == Style.PIECE && commits
            ? client.sendInOnePiece(sql, parameters)
            : client.sendBlock(begin, sql, commits ? "COMMIT" : "ROLLBACK", parameters)) {
      return returned(sent);
    }
  }

  private static List<List<Object>> parametersOfStatements(Order order) {
    List<List<Object>> all = new ArrayList<>(List.of(List.of(order.key())));
    List<Object> entries = new ArrayList<>();
    for (int posting = 0; posting < POSTINGS; posting++) {
      all.add(List.of(order.change(posting), order.account(posting)));
      Collections.addAll(entries, order.key(), order.account(posting), order.change(posting));
    }
    all.add(entries);
    return all;
  }

  private static Object[] argumentsOfFunction(Order order) {
    List<Object> arguments = new ArrayList<>(List.of(order.key()));
    for (int posting = 0; posting < POSTINGS; posting++) {
      Collections.addAll(arguments, order.account(posting), order.change(posting));
    }
    return arguments.toArray();
  }

  private long[] oneByOne(Client client, Order order) throws SQLException {
    if (style == Style.SERIALIZABLE) {
      run(client, "SET TRANSACTION " + SERIALIZABLE);
    }
    LongStream.Builder values = LongStream.builder();
    List<List<Object>> parameters = parametersOfStatements(order);
    for (int i = 0; i < statements.size(); i++) {
      LongStream.of(run(client, statements.get(i), parameters.get(i).toArray())).forEach(values);
    }
    return values.build().toArray();
  }

  private long[] asOrm(Client client, Order order) throws SQLException {
    String lock = "SELECT cents FROM " + schema + ".accounts WHERE id = ? FOR UPDATE";
    String save = "UPDATE " + schema + ".accounts SET cents = ? WHERE id = ?";
    LongStream.Builder values = LongStream.builder();
    run(client, insertKey, order.key());
    for (int posting = 0; posting < POSTINGS; posting++) {
      for (long balance : run(client, lock, order.account(posting))) {
        run(client, save, balance + order.change(posting), order.account(posting));
        values.add(balance + order.change(posting));
      }
    }
    for (int posting = 0; posting < POSTINGS; posting++) {
      Object[] entry = {order.key(), order.account(posting), order.change(posting)};
      LongStream.of(run(client, insertEntry + " RETURNING id", entry)).forEach(values);
    }
    return values.build().toArray();
  }

  private static long[] run(Client client, String sql, Object... parameters) throws SQLException {
    try (PreparedStatement statement = client.prepare(sql, parameters)) {
      statement.execute();
      return returned(statement);
    }
  }

  /** Every value of every result. */
  private static long[] returned(Statement sent) throws SQLException {
    LongStream.Builder values = LongStream.builder();
    do {
      ResultSet rows = sent.getResultSet();
      while (rows != null && rows.next()) {
        for (int column = 1; column <= rows.getMetaData().getColumnCount(); column++) {
          values.add(rows.getLong(column));
        }
      }
    } while (sent.getMoreResults() || sent.getUpdateCount() >= 0);
    return values.build().toArray();
  }
}
