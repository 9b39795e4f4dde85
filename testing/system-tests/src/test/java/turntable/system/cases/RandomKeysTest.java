package turntable.system.cases;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import turntable.system.EmbeddedCluster;
import turntable.system.Postgres;
import turntable.system.Server;
import turntable.system.ToleratesPauses;
import turntable.system.transactions.Client;

/**
 * Deletes and renumbers parents in a random graph of foreign keys. The error, the rows and the
 * order of triggers must be PostgreSQL's. {@code -Dgraphs=N} runs N seeds, from {@code
 * -Dgraphs.first}.
 */
@ToleratesPauses
class RandomKeysTest {
  private static final int TABLES = 4;
  private static final int ROWS = 24;
  private static final int STATEMENTS = 8;

  private static Postgres postgres;
  private static EmbeddedCluster cluster;

  @BeforeAll
  static void start(@TempDir Path directory) {
    postgres = new Postgres();
    cluster = new EmbeddedCluster(directory);
  }

  @AfterAll
  static void stop() {
    Stream.of(postgres, cluster).forEach(Server::close);
  }

  static LongStream seeds() {
    long first = Long.getLong("graphs.first", 1);
    return LongStream.range(first, first + Long.getLong("graphs", 40));
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void keysActAsInPostgres(long seed) throws SQLException {
    try (Database oracle = new Database(postgres, "graph" + seed);
        Database tested = new Database(cluster, "graph" + seed)) {
      Graph graph = new Graph(new Random(seed * 7919));
      String setUp = graph.setUp();
      oracle.client.must(setUp);
      tested.client.must(setUp, "ALTER TABLE t" + seed % TABLES + " SET ENGINE b");
      for (int i = 0; i < STATEMENTS; i++) {
        String write = graph.write();
        assertThat(outcome(tested.client, write))
            .as("seed %d:\n%s;\n%s;\n", seed, setUp, write)
            .isEqualTo(outcome(oracle.client, write));
      }
    }
  }

  private static List<String> outcome(Client client, String write) {
    client.must("BEGIN");
    List<String> seen = new ArrayList<>(List.of(client.startWithDetail(write).join()));
    if (!seen.getFirst().startsWith("error")) {
      seen.add(client.must("SELECT what FROM log ORDER BY n"));
      for (int table = 0; table < TABLES; table++) {
        seen.add(client.must("SELECT * FROM t" + table + " ORDER BY id"));
      }
      seen.add(client.run("SET CONSTRAINTS ALL IMMEDIATE"));
    }
    client.must("ROLLBACK");
    return seen;
  }

  private static final class Graph {
    private static final List<String> COLUMNS = List.of("a", "b", "c");

    private final Random random;

    /**
     * An update moves a row in PostgreSQL's scans, whose order is not promised. So where actions
     * update, a key has one child for each parent.
     */
    private final boolean updates;

    Graph(Random random) {
      this.random = random;
      this.updates = random.nextBoolean();
    }

    String setUp() {
      List<String> sql = new ArrayList<>();
      sql.add("CREATE TABLE log (n serial, what text)");
      sql.add(
          "CREATE FUNCTION logged() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN"
              + " INSERT INTO log (what) VALUES (concat(tg_table_name, tg_name, tg_op, old));"
              + " RETURN coalesce(new, old); END $$");
      List<String> keys = new ArrayList<>();
      for (int table = 0; table < TABLES; table++) {
        sql.add(
            "CREATE TABLE t%d (id int PRIMARY KEY, u int UNIQUE, a int, b bigint DEFAULT %d, c int UNIQUE)"
                .formatted(table, 1 + random.nextInt(ROWS)));
        List<List<String>> columns = new ArrayList<>();
        for (String column : COLUMNS) {
          String action = action();
          int parent = random.nextInt(table == 0 || random.nextInt(6) == 0 ? table + 1 : table);
          boolean refuses = action.equals("RESTRICT") || action.equals("NO ACTION");
          columns.add(
              values(refuses || parent == table ? 0.1 : 0.7, updates || column.equals("c")));
          if (random.nextInt(5) > (table == 0 ? 3 : 0)) {
            keys.add(key(table, column, parent, action));
          }
        }
        sql.add(rows(table, columns));
        if (random.nextInt(3) == 0) {
          sql.add(trigger(table));
        }
      }
      Collections.shuffle(keys, random);
      sql.addAll(keys);
      return String.join(";\n", sql);
    }

    /** Only rows with an even id have a {@code u}, and it is their id. */
    private static String rows(int table, List<List<String>> columns) {
      return IntStream.range(0, ROWS)
          .mapToObj(row ->
              "(%d, %s, %s, %s, %s)"
                  .formatted(
                      row + 1,
                      row % 2 == 1 ? row + 1 : "NULL",
                      columns.get(0).get(row),
                      columns.get(1).get(row),
                      columns.get(2).get(row)))
          .collect(Collectors.joining(", ", "INSERT INTO t" + table + " VALUES ", ""));
    }

    private List<String> values(double share, boolean distinct) {
      List<String> values = new ArrayList<>();
      for (int row = 1; row <= ROWS; row++) {
        int value = distinct ? row : 1 + random.nextInt(ROWS);
        values.add(random.nextDouble() < share ? String.valueOf(value) : "NULL");
      }
      if (random.nextInt(4) > 0) {
        Collections.shuffle(values, random);
      }
      return values;
    }

    /** Some children of a key that is not validated have no parent from the start. */
    private String key(int table, String column, int parent, String onDelete) {
      String referenced = one("id", "id", "u", "c");
      return "ALTER TABLE t%d ADD FOREIGN KEY (%s) REFERENCES t%d (%s) ON DELETE %s ON UPDATE %s%s%s"
          .formatted(
              table,
              column,
              parent,
              referenced,
              onDelete,
              action(),
              random.nextInt(8) == 0 ? " INITIALLY DEFERRED" : "",
              referenced.equals("id") ? "" : " NOT VALID");
    }

    private String action() {
      return updates && random.nextInt(3) == 0
          ? one("SET NULL", "SET NULL", "SET DEFAULT")
          : one("CASCADE", "CASCADE", "CASCADE", "CASCADE", "RESTRICT", "NO ACTION");
    }

    private String trigger(int table) {
      return "CREATE TRIGGER %s %s DELETE OR UPDATE ON t%d FOR EACH %s EXECUTE FUNCTION logged()"
          .formatted(
              one("late", "\"Early\""),
              one("AFTER", "AFTER", "BEFORE"),
              table,
              one("ROW", "ROW", "ROW", "STATEMENT"));
    }

    String write() {
      String table = one("t0", "t0", "t0", "t1");
      String rows =
          one("id + 0 > 0", "id + 0 > " + random.nextInt(ROWS), "id % 6 = " + random.nextInt(6));
      return switch (updates ? random.nextInt(5) : 0) {
        case 3 ->
            "UPDATE %s SET %s WHERE %s"
                .formatted(table, one("id = id + 100", "u = u + 100", "id = -id, u = -u"), rows);
        case 4 ->
            ("MERGE INTO %s USING (SELECT 1) s ON %s WHEN MATCHED AND id %% 4 = 0 THEN DELETE"
                    + " WHEN MATCHED THEN UPDATE SET id = id + 100")
                .formatted(table, rows);
        default -> "DELETE FROM " + table + " WHERE " + rows;
      };
    }

    private String one(String... choices) {
      return choices[random.nextInt(choices.length)];
    }
  }
}
