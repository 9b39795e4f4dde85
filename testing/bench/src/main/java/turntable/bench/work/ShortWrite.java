package turntable.bench.work;

import java.sql.PreparedStatement;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import turntable.bench.check.Books;
import turntable.bench.check.Effect;
import turntable.bench.check.WrongAnswer;
import turntable.bench.client.Client;
import turntable.bench.data.Field;
import turntable.bench.data.LedgerTable;
import turntable.client.Endpoint;

/** One single-row statement, or several in a transaction. */
record ShortWrite(List<Step> steps, boolean inOnePiece) implements Operation {
  ShortWrite(List<Step> steps) {
    this(steps, false);
  }

  record Step(Books books, long id, Effect effect, String sql, List<@Nullable Object> parameters) {
    static Step update(Books books, long id, long amount) {
      return update(books, Field.ID, id, new Effect(0, 1, amount));
    }

    /** Finds the row by {@code unique}. */
    static Step update(Books books, Field unique, long id, Effect effect) {
      return new Step(
          books,
          id,
          effect,
          "UPDATE "
              + books.table().qualifiedName()
              + " SET balance = balance + ?, rev = rev + "
              + effect.revisions()
              + " WHERE "
              + unique.column()
              + " = ?",
          Arrays.asList(effect.balance(), books.table().value(unique, id)));
    }

    static Step insert(Books books, long id, long amount) {
      return insert(books, id, amount, "");
    }

    /** Inserts a new id, and credits a loaded one. */
    static Step upsert(Books books, long id, long amount) {
      return insert(
          books,
          id,
          amount,
          " ON CONFLICT (id) DO UPDATE SET balance = t.balance + excluded.balance, rev = t.rev + 1");
    }

    private static Step insert(Books books, long id, long amount, String onConflict) {
      LedgerTable table = books.table();
      List<@Nullable Object> values = new ArrayList<>();
      for (Field field : table.layout().fields()) {
        values.add(table.value(field, id));
      }
      values.add(amount);
      return new Step(
          books,
          id,
          id > table.rows() ? new Effect(1, 0, amount) : new Effect(0, 1, amount),
          "INSERT INTO "
              + table.qualifiedName()
              + " AS t VALUES ("
              + "?, ".repeat(values.size())
              + "0, 0)"
              + onConflict,
          values);
    }

    static Step delete(Books books, Books.Write insert) {
      return new Step(
          books,
          insert.id(),
          insert.effect().negated(),
          "DELETE FROM " + books.table().qualifiedName() + " WHERE id = ?",
          Arrays.asList(insert.id()));
    }
  }

  @Override
  public Kind kind() {
    return Kind.WRITE;
  }

  @Override
  public LedgerTable table() {
    return steps.getFirst().books().table();
  }

  @Override
  public LedgerTable otherTable() {
    return steps.getLast().books().table();
  }

  @Override
  public boolean isTransaction() {
    return steps.size() > 1 && !inOnePiece;
  }

  @Override
  public void run(Client client, Observer observer) throws SQLException {
    boolean transaction = isTransaction();
    List<Books.Write> writes =
        steps.stream().map(step -> step.books().write(step.id(), step.effect())).toList();
    int[] counts;

    try {
      counts =
          inOnePiece
              ? atOnce(client)
              : transaction ? client.inTransaction(() -> oneByOne(client)) : oneByOne(client);
    } catch (SQLException e) {
      if (!Endpoint.isDoubt(e)) {
        writes.forEach(Books.Write::refused);
      }
      throw e;
    }
    observer.answered();

    writes.forEach(Books.Write::acknowledged);
    for (int count : counts) {
      WrongAnswer.expect(
          1,
          count,
          () ->
              "rows changed by "
                  + steps.stream().map(step -> step.sql() + step.parameters()).toList());
    }
  }

  private int[] oneByOne(Client client) throws SQLException {
    int[] counts = new int[steps.size()];
    for (int i = 0; i < counts.length; i++) {
      try (PreparedStatement statement =
          client.prepare(steps.get(i).sql(), steps.get(i).parameters().toArray())) {
        counts[i] = statement.executeUpdate();
      }
    }
    return counts;
  }

  private int[] atOnce(Client client) throws SQLException {
    int[] counts = new int[steps.size()];
    try (Statement sent =
        client.sendInOnePiece(
            steps.stream().map(Step::sql).collect(Collectors.joining("; ")),
            steps.stream().flatMap(step -> step.parameters().stream()).toArray())) {
      for (int i = 0; i < counts.length; i++) {
        counts[i] = sent.getUpdateCount();
        sent.getMoreResults();
      }
    }
    return counts;
  }
}
