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
import java.util.function.BiFunction;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.postgresql.util.PSQLException;
import org.postgresql.util.ServerErrorMessage;
import turntable.system.EmbeddedCluster;
import turntable.system.Postgres;

/**
 * Makes up transactions from what payments do. PostgreSQL, the one-piece path and the path
 * statement by statement must give the same answers and errors, and leave the same rows and serial
 * values.
 */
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

  private static final String FUNCTIONS =
      """
      CREATE FUNCTION pay(k text, a int, b int, n int, OUT rest bigint, OUT entry int) LANGUAGE plpgsql AS $$
      DECLARE fee numeric(4, 1) := n / 7.0; made int;
      BEGIN
        INSERT INTO payments (key) VALUES (k) ON CONFLICT DO NOTHING;
        GET DIAGNOSTICS made = ROW_COUNT;
        IF made = 0 AND n > 30 THEN RETURN; END IF;
        UPDATE accounts SET cents = cents - n - fee WHERE id = a AND cents >= n RETURNING cents INTO rest;
        IF NOT found THEN
          RAISE 'account % lacks %', a, n + fee USING ERRCODE = 'TT001', HINT = made;
        ELSIF n < 3 THEN
          FOR i IN 1..n LOOP INSERT INTO history VALUES (a, i); END LOOP;
        ELSIF n < 9 THEN
          DECLARE fee smallint := fee * 30000; BEGIN INSERT INTO history VALUES (a, fee); END;
        END IF;
        UPDATE accounts SET cents = cents + n + fee WHERE id = b RETURNING id INTO STRICT made;
        INSERT INTO entries (payment, account, cents) VALUES (k, made, fee) RETURNING id INTO entry;
        ASSERT n <> 13;
      END $$;
      CREATE FUNCTION top_up(a int, n numeric) RETURNS text STRICT LANGUAGE plpgsql AS $$
      DECLARE had accounts.cents%TYPE;
      BEGIN
        SELECT cents INTO had FROM accounts WHERE id = a FOR UPDATE;
        CASE WHEN had > 150 THEN RETURN 'full'; WHEN had >= 0 THEN n := n + 1 / (a - 3); END CASE;
        UPDATE accounts SET cents = had + n WHERE id = a;
        PERFORM FROM totals WHERE day = 1 AND account = a;
        IF found OR a > 1 THEN RETURN had + n; END IF;
      END $$;
      CREATE FUNCTION note(a int, n bigint = 5) RETURNS void LANGUAGE plpgsql AS $$
      BEGIN
        INSERT INTO entries (account, cents) VALUES (a, n);
        IF n > 35 THEN RAISE division_by_zero; END IF;
        IF n < 5 THEN INSERT INTO entries (account) VALUES (a + 4) RETURNING id + 3e9 INTO a; END IF;
        IF n > 25 THEN INSERT INTO entries (account) VALUES (a + 4); RAISE 'undone'; END IF;
        INSERT INTO history VALUES (a, currval('entries_id_seq'));
      END $$;
      CREATE FUNCTION book(k text, a int, n int) RETURNS TABLE (state text, rest bigint) LANGUAGE plpgsql AS $$
      DECLARE account accounts; got record;
      BEGIN
        BEGIN
          INSERT INTO payments (key) VALUES (k);
          IF n = 7 THEN RAISE unique_violation; END IF;
        EXCEPTION WHEN unique_violation THEN RETURN QUERY SELECT 'again', 0::bigint; RETURN;
        END;
        SELECT * INTO account FROM accounts WHERE id = a FOR UPDATE;
        account.cents := account.cents - n;
        IF account.cents < 0 THEN RAISE '% is short', account.code; END IF;
        IF n > 4 THEN
          UPDATE accounts SET cents = account.cents WHERE id = a RETURNING code, cents INTO got;
          state := got.code; rest := got.cents;
          IF n > 20 THEN RETURN NEXT; END IF;
        END IF;
        IF n < 6 THEN rest := got.cents; END IF;
        IF n < 23 THEN RETURN QUERY SELECT code, cents FROM accounts WHERE id = a; END IF;
      END $$;
      CREATE FUNCTION move(a int, b int, n int) RETURNS numeric LANGUAGE sql AS $$
        UPDATE accounts SET cents = cents - n WHERE id = a;
        UPDATE accounts SET cents = cents + n WHERE id = b RETURNING cents / 8.0
      $$
      """;

  private static final String TRIGGERS =
      """
      CREATE FUNCTION limited() RETURNS trigger LANGUAGE plpgsql AS $$
      BEGIN
        IF NEW.cents % 17 = 0 THEN RETURN NULL; END IF;
        NEW.cents := least(NEW.cents, 180);
        RETURN NEW;
      END $$;
      CREATE FUNCTION kept() RETURNS trigger LANGUAGE plpgsql AS $$
      BEGIN
        INSERT INTO history VALUES (coalesce(NEW.account, OLD.account), CASE TG_OP WHEN 'DELETE' THEN -1 ELSE NEW.cents END);
        RETURN NULL;
      END $$;
      CREATE FUNCTION summed() RETURNS trigger LANGUAGE plpgsql AS $$
      BEGIN
        IF NEW.cents = 11 THEN RAISE 'entry % is refused', NEW.id; END IF;
        INSERT INTO totals AS t VALUES (2, NEW.account, NEW.cents)
          ON CONFLICT (day, account) DO UPDATE SET cents = t.cents + excluded.cents;
        RETURN NEW;
      END $$;
      CREATE TRIGGER limited BEFORE UPDATE OF cents ON accounts FOR EACH ROW EXECUTE FUNCTION limited();
      CREATE TRIGGER limited BEFORE INSERT OR UPDATE ON totals FOR EACH ROW EXECUTE FUNCTION limited();
      CREATE TRIGGER kept AFTER INSERT OR UPDATE OR DELETE ON totals FOR EACH ROW EXECUTE FUNCTION kept();
      CREATE TRIGGER summed AFTER INSERT ON entries FOR EACH ROW WHEN (NEW.cents > 0) EXECUTE FUNCTION summed()
      """;

  private static final List<String> CALLS =
      """
      SELECT * FROM pay(':K', :A, :B, :N)
      SELECT entry, entry, rest FROM pay(n => :N, k => ':K', a => :A, b => :B)
      SELECT pay(':K', :A, :B, :N)
      SELECT top_up(:A, :N.50)
      SELECT * FROM book('b:K', :A, :N)
      SELECT book('c:K', :B, :N)
      SELECT * FROM top_up(:B, nullif(:A, 0))
      SELECT note(:A, :N)
      SELECT * FROM note(:B)
      SELECT move(:A, :B, :N)
      SELECT * FROM generate_series(1, sign(move(:A, :B, 1)))
      INSERT INTO totals VALUES (1, :A, :N) ON CONFLICT DO NOTHING
      """
          .lines()
          .toList();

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

  private static final List<String> GUARDS_AND_SCANS =
      """
      SAVEPOINT s
      SAVEPOINT s; UPDATE accounts SET cents = cents - :N WHERE id = :A; RELEASE s
      SELECT pg_advisory_xact_lock(:A)
      SELECT pg_advisory_xact_lock_shared(:A, hashtext(':K'))
      SELECT id FROM accounts WHERE cents > 90 + :N ORDER BY id
      SELECT sum(cents), count(*) FROM totals
      SELECT count(*) FROM accounts a JOIN totals t ON t.cents < a.cents
      UPDATE accounts SET cents = cents + 1 WHERE cents % 7 = :A
      DELETE FROM history WHERE account = :A
      INSERT INTO history SELECT :B, max(cents) FROM history
      UPDATE accounts SET cents = (SELECT min(cents) + :N FROM accounts) WHERE id = :A RETURNING (SELECT sum(cents) FROM accounts)
      """
          .lines()
          .toList();

  @Test
  void soDoSavepointsLocksAndScansUnderSerializable(@TempDir Path root) throws SQLException {
    List<String> forms =
        Stream.of(STATEMENTS, GUARDS_AND_SCANS, GUARDS_AND_SCANS).flatMap(List::stream).toList();
    String serializable = "SET default_transaction_isolation = serializable;";
    play(root, serializable + SCHEMA, forms, 4, TRANSACTIONS / 2, TRANSACTIONS / 2);
  }

  @Test
  void bothPathsAnswerAsPostgresDoes(@TempDir Path root) throws SQLException {
    play(root, SCHEMA, STATEMENTS, 5, TRANSACTIONS, TRANSACTIONS);
  }

  @Test
  void soDoStoredFunctions(@TempDir Path root) throws SQLException {
    play(root, SCHEMA, CALLS, 2, TRANSACTIONS / 2, TRANSACTIONS / 2);
  }

  @Test
  void soDoTriggers(@TempDir Path root) throws SQLException {
    List<String> forms = Stream.concat(STATEMENTS.stream(), CALLS.stream()).toList();
    play(root, SCHEMA + ";" + TRIGGERS, forms, 3, TRANSACTIONS / 2, TRANSACTIONS / 8);
  }

  private static void play(
      Path root, String schema, List<String> forms, int longest, int rounds, int leastPieces)
      throws SQLException {
    try (Postgres postgres = new Postgres();
        CountedPieces pieces = new CountedPieces(root)) {
      EmbeddedCluster cluster = pieces.cluster();
      for (String mode : List.of("simple", "extended")) {
        Map<String, String> options = Map.of("preferQueryMode", mode);
        try (Connection oracle = postgres.endpoint().connect(options);
            Connection whole = cluster.endpoint().connect(options);
            Connection stepwise = cluster.endpoint().connect(options)) {
          compare(
              mode,
              schema,
              oracle,
              whole,
              stepwise,
              rounds,
              (random, round) -> transaction(random, round, forms, longest));
        }
      }
      assertThat(pieces.count()).as("transactions that ran as pieces").isGreaterThan(leastPieces);
    }
  }

  private static void compare(
      String mode,
      String schema,
      Connection oracle,
      Connection whole,
      Connection stepwise,
      int rounds,
      BiFunction<Random, Integer, List<String>> transactions)
      throws SQLException {
    List<Client> clients =
        List.of(
            new Client(oracle, mode),
            new Client(whole, mode),
            new Client(stepwise, mode + "_steps"));
    clients.forEach(client -> client.must(schema, FUNCTIONS));
    Random random = new Random(mode.length());
    for (int round = 0; round < rounds; round++) {
      if (round % 20 == 19) {
        boolean together = random.nextBoolean();
        for (String table : TABLES) {
          boolean toB = together ? round % 40 == 19 : random.nextBoolean();
          clients.get(1).must("ALTER TABLE " + table + " SET ENGINE " + (toB ? "b" : "a"));
        }
      }
      List<String> statements = transactions.apply(random, round);
      String body = String.join("; ", statements);
      boolean bare = random.nextBoolean();
      for (String end : round % 6 == 5 ? List.of("ROLLBACK", "COMMIT") : List.of("COMMIT")) {
        String sql =
            bare && end.equals("COMMIT") && !body.contains("SAVEPOINT")
                ? body
                : "BEGIN; " + body + "; " + end;
        List<String> expected = answers(oracle, List.of(sql));
        assertThat(answers(whole, List.of(sql))).as(sql).isEqualTo(expected);
        List<String> apart =
            answers(
                stepwise,
                Stream.of(List.of("BEGIN"), statements, List.of(end))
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
    }
    for (String table : TABLES) {
      String rows = "SELECT t::text FROM " + table + " t ORDER BY t::text COLLATE \"C\"";
      assertThat(clients.stream().map(client -> client.must(rows)).distinct()).as(table).hasSize(1);
    }
  }

  private static List<String> transaction(
      Random random, int round, List<String> forms, int longest) {
    String payer = String.valueOf(random.nextInt(9));
    String key = "k" + (round - random.nextInt(3));
    return random
        .ints(1 + random.nextInt(longest), 0, forms.size())
        .mapToObj(i ->
            forms
                .get(i)
                .replace(":A", payer)
                .replace(":K", key)
                .replace(":B", String.valueOf(random.nextInt(9)))
                .replace(":N", String.valueOf(random.nextInt(40))))
        .toList();
  }

  private static String detailOfKey(ServerErrorMessage told) {
    return told.getSQLState().equals("23503") ? told.getDetail() + told.getConstraint() : "";
  }

  /** Every result of the requests, or only the first error, as the driver then gives no more. */
  static List<String> answers(Connection connection, List<String> requests) throws SQLException {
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
        ServerErrorMessage told = error.getServerErrorMessage();
        String line =
            String.valueOf(told.getWhere())
                .replaceAll("(?s).*( line \\d+ at (RAISE|SQL statement))|.*", "$1");
        return List.of(error.getSQLState() + " " + told.getMessage() + line + detailOfKey(told));
      }
    }
  }
}
