package turntable.system.sql;

import static org.assertj.core.api.Assertions.assertThat;

import java.sql.SQLException;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import turntable.system.EmbeddedCluster;
import turntable.system.ToleratesPauses;
import turntable.system.transactions.Client;

/**
 * The edges of features that are there only in part. Past them an answer could differ from
 * PostgreSQL's.
 */
@ToleratesPauses
class RefusedFormsTest {
  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT ctid FROM t",
        "CREATE EXTENSION pg_trgm; SELECT tags[1] % 'a' FROM t",
        "CREATE EXTENSION pg_trgm; SELECT 'a' <<-> 'b'",
        "CREATE EXTENSION pgcrypto; SELECT pgp_sym_encrypt_bytea('a', 'key')",
        "CREATE EXTENSION pg_trgm; SELECT similarity_dist('a', 'b')",
        "CREATE TABLE p (n int UNIQUE NULLS NOT DISTINCT); CREATE TABLE c (n int REFERENCES p (n))",
        "SELECT min(ctid) FROM t",
        "DELETE FROM t WHERE ctid IN (SELECT ctid FROM t ORDER BY 1 LIMIT 1)",
        "SELECT 1 FROM t JOIN (SELECT 1, ctid FROM t ORDER BY 2 LIMIT 1) s ON s.ctid = t.ctid",
        "SELECT to_json(j) FROM ((SELECT ctid FROM t) s JOIN t ON s.ctid = t.ctid) j",
        "SELECT * FROM (SELECT ctid FROM t) s",
        "SELECT s FROM (SELECT ctid FROM t) s",
        "WITH s AS (SELECT ctid FROM t) TABLE s",
        "WITH s AS (SELECT ctid FROM t) SELECT x FROM s AS u (x)",
        "WITH s AS (SELECT ctid FROM t) DELETE FROM t USING s WHERE t.ctid = s.ctid RETURNING *",
        "DELETE FROM t a USING t b WHERE a.ctid < b.ctid",
        "INSERT INTO t VALUES (2) RETURNING xmax",
        "UPDATE t SET id = 2 RETURNING xmax = 0",
        "SELECT (SELECT u.id FROM t u WHERE u.id = t.id FOR UPDATE) FROM t",
        "SELECT (SELECT t::text FROM t FOR UPDATE) FROM (SELECT 5 AS t) o",
        "CREATE FUNCTION f(x int) RETURNS int LANGUAGE sql AS 'SELECT (SELECT x FROM t FOR UPDATE) FROM (SELECT 5 AS x) o'; SELECT f(1)",
        "UPDATE t SET tags = NULL RETURNING (SELECT id FROM t FOR UPDATE)",
        "WITH l AS (SELECT id FROM t FOR UPDATE), d AS (DELETE FROM t RETURNING id) TABLE d UNION ALL TABLE l",
        "SELECT * FROM (SELECT id FROM t FOR UPDATE) s LIMIT 1",
        "SELECT * FROM (SELECT id FROM t OFFSET 1 FOR UPDATE) s",
        "SELECT * FROM (WITH t AS (SELECT 7) SELECT * FROM (SELECT * FROM t FOR UPDATE) i) s",
        "CREATE VIEW v AS SELECT * FROM (SELECT id FROM t FOR UPDATE) s",
        "DECLARE c CURSOR WITH HOLD FOR SELECT * FROM (SELECT id FROM t FOR UPDATE) s",
        "SELECT * FROM t, ROWS FROM (generate_series(1, id), unnest(ARRAY[random()]))",
        "CREATE TABLE u (n int); CREATE FUNCTION f() RETURNS int LANGUAGE sql AS 'INSERT INTO t VALUES (2) RETURNING id'; WITH i AS (INSERT INTO u VALUES (f()) RETURNING n) SELECT (TABLE i), ARRAY(SELECT id FROM t FOR UPDATE)",
        "CREATE UNIQUE INDEX ON t (tags) NULLS NOT DISTINCT",
        "CREATE TABLE p (n int UNIQUE NULLS NOT DISTINCT) PARTITION BY LIST (n)",
        "CREATE TABLE p (n int) PARTITION BY LIST (n); CREATE TABLE q PARTITION OF p DEFAULT; CREATE UNIQUE INDEX ON q (n) NULLS NOT DISTINCT",
        "CREATE FUNCTION f(int) RETURNS int IMMUTABLE RETURN $1; CREATE INDEX ON t (f(id)); CREATE OR REPLACE FUNCTION f(int) RETURNS int IMMUTABLE RETURN 0",
        "CREATE FUNCTION f(int) RETURNS text IMMUTABLE RETURN now()::text; CREATE INDEX ON t (f(id))"
      })
  void isRefused(String statement) throws SQLException {
    try (Client client =
        new Client(
            EmbeddedCluster.shared().connect(),
            "refused_forms_" + Integer.toHexString(statement.hashCode()))) {
      client.must("CREATE TABLE t (id int PRIMARY KEY, tags text[])", "INSERT INTO t VALUES (1)");
      assertThat(client.run(statement)).isEqualTo("error 0A000");
    }
  }
}
