package turntable.system.transactions;

import static org.assertj.core.api.Assertions.assertThat;

import java.sql.SQLException;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import turntable.system.EmbeddedCluster;
import turntable.system.Postgres;

/** The values in a call or in the select list of an insert become parameters, and mean the same. */
class LiftedLiteralsTest {
  private static final List<String> STATEMENTS =
      """
      CREATE TYPE mood AS ENUM ('open', 'shut')
      CREATE DOMAIN short AS text CHECK (length(VALUE) < 3)
      CREATE TABLE lifted (id int PRIMARY KEY, d date, m mood, v varchar(2), c char(3), n numeric(4, 1), i interval hour, s short)
      CREATE FUNCTION kind(text) RETURNS text LANGUAGE plpgsql AS $$ BEGIN RETURN 'text ' || $1; END $$
      CREATE FUNCTION kind(int) RETURNS text LANGUAGE plpgsql AS $$ BEGIN RETURN 'int ' || $1; END $$
      CREATE FUNCTION kind(numeric) RETURNS text LANGUAGE plpgsql AS $$ BEGIN RETURN 'numeric ' || $1; END $$
      CREATE FUNCTION typed(d date, m mood = 'open', s short = '') RETURNS text LANGUAGE plpgsql AS $$ BEGIN RETURN d + 1 || ' ' || m || s; END $$
      CREATE FUNCTION either(date) RETURNS int LANGUAGE plpgsql AS $$ BEGIN RETURN 1; END $$
      CREATE FUNCTION either(uuid) RETURNS int LANGUAGE plpgsql AS $$ BEGIN RETURN 2; END $$
      CREATE FUNCTION same(anyelement) RETURNS anyelement LANGUAGE plpgsql AS $$ BEGIN RETURN $1; END $$
      CREATE FUNCTION named(regclass, VARIADIC int[]) RETURNS text LANGUAGE plpgsql AS $$ BEGIN RETURN $1::text || $2::text; END $$
      SELECT kind('1')
      SELECT kind(1)
      SELECT kind(-2147483648)
      SELECT * FROM kind(2147483648)
      SELECT kind(1.50)
      SELECT kind(1 / 0)
      SELECT typed('2024-02-28', 'shut')
      SELECT * FROM typed(s => 'ab', d => '2024-02-28')
      SELECT typed('2024-02-28', 'shut', 'abc')
      SELECT typed('2024-02-30')
      SELECT either('2024-02-28')
      SELECT same('x')
      SELECT same(1.0)
      SELECT named('lifted', 1, '2')
      SELECT named('missing', 1)
      SELECT upper(kind('a'))
      SELECT round(1.25, 1)
      INSERT INTO lifted SELECT 1, '2024-02-28', 'shut', 'ab ', 'a', 1.25 RETURNING *
      INSERT INTO lifted SELECT 2, '2024-02-29', 'open', 'c', 'b', 2.25 RETURNING *
      INSERT INTO lifted (id, i) SELECT id + 2, '3' FROM lifted WHERE id = 1 RETURNING *
      INSERT INTO lifted (id, v) SELECT 4, 'abc' FROM lifted WHERE id = 99
      INSERT INTO lifted (id, s) SELECT 4, 'abc' FROM lifted WHERE id = 1
      INSERT INTO lifted (id, s) SELECT 4, 'abc' FROM lifted WHERE id = 99
      INSERT INTO lifted (id, d) SELECT 4, 'never'
      INSERT INTO lifted (id, d) SELECT DISTINCT 4, '2024-02-28'
      INSERT INTO lifted (id, n) SELECT id + 10, count(*) * 2 FROM lifted WHERE id = 1 GROUP BY id + 10 RETURNING *
      """
          .lines()
          .toList();

  @Test
  void theyAnswerAsPostgresDoes() throws SQLException {
    Map<String, String> simple = Map.of("preferQueryMode", "simple");
    try (Postgres postgres = new Postgres();
        Client oracle = new Client(postgres.endpoint().connect(simple), "lifted_literals");
        Client ours =
            new Client(EmbeddedCluster.shared().endpoint().connect(simple), "lifted_literals")) {
      assertThat(STATEMENTS)
          .allSatisfy(sql -> assertThat(ours.run(sql)).as(sql).isEqualTo(oracle.run(sql)));
    }
  }
}
