package turntable.system.cases;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.sql.SQLException;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import turntable.system.EmbeddedCluster;
import turntable.system.Postgres;
import turntable.system.Server;
import turntable.system.ToleratesPauses;

/** What cases/composite-columns.txt cannot show: dumps, and the refusals. */
@ToleratesPauses
class CompositeColumnsTest {
  private static final String LEDGER =
      """
      CREATE TYPE volumes AS (inputs numeric(8, 2), outputs numeric, note text);
      CREATE TYPE held AS (asset text, volumes volumes);
      CREATE TABLE moves (id int PRIMARY KEY, v volumes);
      INSERT INTO moves VALUES (1, (1, 2.50, E'a"\\t,')), (2, NULL), (3, (NULL, NULL, ''));
      CREATE FUNCTION keep(anyelement, anyelement) RETURNS anyelement STRICT LANGUAGE sql AS 'SELECT $1';
      CREATE AGGREGATE first(anyelement) (SFUNC = keep, STYPE = anyelement, PARALLEL = safe);
      CREATE AGGREGATE merged(jsonb) (SFUNC = jsonb_concat, STYPE = jsonb, INITCOND = '{}', FINALFUNC = jsonb_strip_nulls);
      CREATE VIEW everything AS SELECT *, to_json(v) FROM moves;
      CREATE VIEW folded AS SELECT first(v ORDER BY id DESC), merged(to_jsonb(v)) FILTER (WHERE id = 1) FROM moves
      """;

  @Test
  void aDumpIsRestoredWithTheSameRows(@TempDir Path directory) throws SQLException {
    EmbeddedCluster cluster = EmbeddedCluster.shared();
    try (Postgres postgres = new Postgres();
        Database oracle = new Database(postgres, "composites");
        Database tested = new Database(cluster, "composites");
        Database there = new Database(postgres, "composites_again");
        Database here = new Database(cluster, "composites_again")) {
      oracle.client.must(LEDGER);
      tested.client.must(LEDGER);
      String dump = directory.resolve("dump.sql").toString();
      cluster.client(Postgres.BIN + "/pg_dump", "-O", "-f", dump, tested.name).checked();
      for (Server server : List.of(postgres, cluster)) {
        assertThat(server.client("psql", "-Xq", "-o/dev/null", "-f", dump, here.name).checked())
            .isEmpty();
      }
      List<String> views = oracle.relations("v");
      assertThat(there.rowsOf(views)).containsExactlyInAnyOrderElementsOf(oracle.rowsOf(views));
      assertThat(here.rowsOf(views)).containsExactlyInAnyOrderElementsOf(oracle.rowsOf(views));
    }
  }

  @Test
  void whatStorageCannotDoWithOneIsRefused() throws SQLException {
    try (Database tested = new Database(EmbeddedCluster.shared(), "composites_refused")) {
      tested.client.must(LEDGER);
      assertThat(
              List.of(
                  "CREATE TABLE t (m moves)",
                  "CREATE TYPE t AS (m moves)",
                  "CREATE TABLE t (h held)",
                  "CREATE TABLE t (v volumes[])",
                  "CREATE TABLE t (v volumes PRIMARY KEY)",
                  "CREATE TABLE t (v volumes UNIQUE NULLS NOT DISTINCT)",
                  "CREATE TABLE t (id int, v volumes GENERATED ALWAYS AS ((id, id, '')) STORED)",
                  "CREATE TABLE t (v volumes) PARTITION BY LIST (v)",
                  "CREATE DOMAIN t AS volumes",
                  "CREATE INDEX ON moves (v)",
                  "CREATE INDEX ON moves (((v).inputs))",
                  "CREATE INDEX ON moves (id) WHERE v IS NULL",
                  "ALTER TABLE moves ADD UNIQUE (v)",
                  "ALTER TABLE moves ADD w volumes DEFAULT (0, 0, '')",
                  "CREATE TABLE t (s text); CREATE INDEX ON t (s); ALTER TABLE t ALTER s TYPE volumes USING NULL",
                  "ALTER TYPE volumes RENAME TO sums",
                  "UPDATE moves SET v.inputs = 1",
                  "INSERT INTO moves (id, v.inputs) VALUES (4, 1)"))
          .allSatisfy(sql -> assertThat(tested.client.run(sql)).as(sql).isEqualTo("error 0A000"));
    }
  }
}
