package turntable.system.transactions;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.postgresql.util.PSQLException;
import turntable.engineapi.Reply;
import turntable.engineapi.Request;
import turntable.system.EmbeddedCluster;
import turntable.system.Postgres;
import turntable.system.ToleratesPauses;

/**
 * Makes up transactions from what payments do. PostgreSQL, the one-piece path and the path
 * statement by statement must give the same answers and errors, and leave the same rows and serial
 * values.
 */
@ToleratesPauses
class PieceAnswersTest {
  private static final int TRANSACTIONS = Integer.getInteger("pieces", 400);

  private static final List<String> TABLES =
      List.of("accounts", "payments", "entries", "history", "totals", "holds");

  private static final String SCHEMA =
      """
      CREATE TABLE accounts (id int PRIMARY KEY, code text UNIQUE, cents bigint CHECK (cents >= 0));
      CREATE TABLE payments (id serial PRIMARY KEY, key varchar(9) NOT NULL UNIQUE, tries int DEFAULT 1);
      CREATE TABLE entries (id bigint GENERATED ALWAYS AS IDENTITY PRIMARY KEY,
        payment text REFERENCES payments (key), account smallint REFERENCES accounts, cents numeric(8, 2));
      CREATE TABLE history (account int, cents bigint);
      CREATE TABLE totals (day int, account int, cents bigint, PRIMARY KEY (day, account));
      CREATE TABLE holds (account int, day int,
        FOREIGN KEY (account, day) REFERENCES totals (account, day) ON DELETE CASCADE INITIALLY DEFERRED);
      INSERT INTO accounts SELECT g, 'c' || g, 100 FROM generate_series(0, 7) g
      """;

  /** A is an account, B another, K the transaction's key and N an amount. */
  private static final List<String> STATEMENTS =
      """
      UPDATE accounts SET cents = cents - :N WHERE id = :A
      UPDATE accounts SET cents = cents - :N WHERE id = :A AND cents >= :N RETURNING cents
      UPDATE accounts SET cents = cents + :N WHERE id = :B RETURNING *
      UPDATE accounts SET cents = cents + :N WHERE code = 'c:A' RETURNING cents, 100 / (id - 3)
      UPDATE accounts SET cents = cents + CASE id WHEN :A THEN -:N ELSE :N END WHERE id IN (:A, :B)
      UPDATE accounts a SET cents = cents + d FROM (VALUES (:A, :N), (:A + 1, 1)) v (id, d) WHERE a.id = v.id
      UPDATE accounts SET code = 'c:B' WHERE id = :A
      SELECT cents FROM accounts WHERE id = :A FOR UPDATE
      SELECT id, cents FROM accounts WHERE id IN (:B, :A) ORDER BY id FOR NO KEY UPDATE
      SELECT * FROM accounts WHERE code = 'c:B'
      SELECT a.cents, t.cents FROM totals t JOIN accounts a ON a.id = t.account WHERE day = 1 AND account = :A
      SELECT count(*) FROM history
      INSERT INTO payments (key) VALUES (':K') RETURNING id
      INSERT INTO payments (key) VALUES (':K') ON CONFLICT DO NOTHING
      INSERT INTO payments AS p (key) VALUES (':K') ON CONFLICT (key) DO UPDATE SET tries = p.tries + 1 RETURNING *
      INSERT INTO entries (account, cents) VALUES (:A, -:N), (:B, :N) RETURNING id
      INSERT INTO entries (payment, account, cents) SELECT key, :A, id FROM payments WHERE key = ':K'
      INSERT INTO entries (payment, account, cents) SELECT ':K', id, cents FROM accounts WHERE id = :A
      INSERT INTO history VALUES (:A, (SELECT cents FROM accounts WHERE id = :A))
      INSERT INTO totals AS t VALUES (1, :A, :N) ON CONFLICT (day, account) DO UPDATE SET cents = t.cents + excluded.cents
      INSERT INTO holds VALUES (:A, 1)
      INSERT INTO history VALUES (:A, currval('entries_id_seq')) RETURNING cents
      INSERT INTO history VALUES (lastval(), currval(pg_get_serial_sequence('payments', 'id')))
      DELETE FROM totals WHERE day = 1 AND account = :N RETURNING cents
      DELETE FROM entries WHERE id = :N
      WITH d AS (UPDATE accounts SET cents = cents - :N WHERE id = :A AND cents >= :N RETURNING cents) SELECT count(*) FROM d
      WITH p AS (INSERT INTO payments (key) VALUES (':K') ON CONFLICT DO NOTHING RETURNING key), \
      d AS (UPDATE accounts SET cents = cents - :N WHERE id = :A + 1 AND cents >= :N AND EXISTS (TABLE p) RETURNING id, cents), \
      f AS (UPDATE accounts a SET cents = a.cents + :N FROM d WHERE a.id = 0 RETURNING a.id, a.cents) \
      INSERT INTO entries (payment, account, cents) SELECT key, id, cents FROM p, (TABLE d UNION ALL TABLE f) x ORDER BY id RETURNING *
      WITH d AS (UPDATE accounts SET cents = cents - 1 WHERE id = :A + 1 RETURNING id) \
      UPDATE accounts SET cents = cents + (SELECT count(*) FROM d) WHERE id = 0 RETURNING cents
      """
          .lines()
          .toList();

  @Test
  void bothPathsAnswerAsPostgresDoes(@TempDir Path root) throws SQLException {
    Map<String, Tap> taps = new ConcurrentHashMap<>();
    try (Postgres postgres = new Postgres();
        EmbeddedCluster cluster =
            new EmbeddedCluster(
                root, (name, network) -> taps.compute(name, (_, _) -> new Tap(network)))) {
      // With one node each, no piece has more than two writers.
      List.of("engine-a-2", "engine-b-2").forEach(cluster::stop);
      List<AtomicInteger> ran =
          taps.values().stream()
              .map(tap ->
                  tap.countServed((message, reply) ->
                      message instanceof Request request
                          && request.work() instanceof Request.RunPiece
                          && !(reply instanceof Reply.Again)))
              .toList();
      for (String mode : List.of("simple", "extended")) {
        Map<String, String> options = Map.of("preferQueryMode", mode);
        try (Connection oracle = postgres.endpoint().connect(options);
            Connection whole = cluster.endpoint().connect(options);
            Connection stepwise = cluster.endpoint().connect(options)) {
          compare(mode, oracle, whole, stepwise);
        }
      }
      assertThat(ran.stream().mapToInt(AtomicInteger::get).sum())
          .as("transactions that ran as pieces")
          .isGreaterThan(TRANSACTIONS);
    }
  }

  private static void compare(String mode, Connection oracle, Connection whole, Connection stepwise)
      throws SQLException {
    List<Client> clients =
        List.of(
            new Client(oracle, mode),
            new Client(whole, mode),
            new Client(stepwise, mode + "_steps"));
    clients.forEach(client -> client.must(SCHEMA));
    Random random = new Random(mode.length());
    for (int round = 0; round < TRANSACTIONS; round++) {
      if (round % 20 == 19) {
        boolean together = random.nextBoolean();
        for (String table : TABLES) {
          boolean toB = together ? round % 40 == 19 : random.nextBoolean();
          clients.get(1).must("ALTER TABLE " + table + " SET ENGINE " + (toB ? "b" : "a"));
        }
      }
      List<String> statements = transaction(random, round);
      String body = String.join("; ", statements);
      String sql = random.nextBoolean() ? body : "BEGIN; " + body + "; COMMIT";
      List<String> expected = answers(oracle, List.of(sql));
      assertThat(answers(whole, List.of(sql))).as(sql).isEqualTo(expected);
      List<String> apart =
          answers(
              stepwise,
              Stream.of(List.of("BEGIN"), statements, List.of("COMMIT"))
                  .flatMap(List::stream)
                  .toList());
      assertThat(apart.size() == expected.size() ? apart : apart.subList(1, apart.size() - 1))
          .as(sql)
          .isEqualTo(expected);
      String drawn = "SELECT p.last_value, e.last_value FROM payments_id_seq p, entries_id_seq e";
      assertThat(clients.stream().map(client -> client.must(drawn)))
          .as(sql + expected)
          .containsOnly(clients.getFirst().must(drawn));
    }
    for (String table : TABLES) {
      String rows = "SELECT t::text FROM " + table + " t ORDER BY t::text COLLATE \"C\"";
      assertThat(clients.stream().map(client -> client.must(rows)).distinct()).as(table).hasSize(1);
    }
  }

  private static List<String> transaction(Random random, int round) {
    String payer = String.valueOf(random.nextInt(9));
    String key = "k" + (round - random.nextInt(3));
    return random
        .ints(1 + random.nextInt(5), 0, STATEMENTS.size())
        .mapToObj(i ->
            STATEMENTS
                .get(i)
                .replace(":A", payer)
                .replace(":K", key)
                .replace(":B", String.valueOf(random.nextInt(9)))
                .replace(":N", String.valueOf(random.nextInt(40))))
        .toList();
  }

  /** Every result of the requests, or only the first error, as the driver then gives no more. */
  private static List<String> answers(Connection connection, List<String> requests)
      throws SQLException {
    List<String> answers = new ArrayList<>();
    try (Statement statement = connection.createStatement()) {
      try {
        for (String sql : requests) {
          for (boolean rows = statement.execute(sql);
              rows || statement.getUpdateCount() >= 0;
              rows = statement.getMoreResults()) {
            answers.add(
                rows
                    ? Client.textOf(statement.getResultSet())
                    : statement.getUpdateCount() + " rows");
          }
        }
        return answers;
      } catch (PSQLException error) {
        statement.execute("ROLLBACK");
        return List.of(error.getSQLState() + " " + error.getServerErrorMessage().getMessage());
      }
    }
  }
}
