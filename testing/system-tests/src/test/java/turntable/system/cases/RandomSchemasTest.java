package turntable.system.cases;

import static org.assertj.core.api.Assertions.assertThat;
import static turntable.system.cases.RandomSchema.NAME;
import static turntable.system.cases.RandomSchema.RELATIONS;

import java.nio.file.Path;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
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
import turntable.system.transactions.Client;

/**
 * Builds a schema at random and changes it. After each change, PostgreSQL must have the same
 * objects and rows, and at the end so must a dump that is restored into it. {@code -Dschemas=N}
 * runs N seeds, from {@code -Dschemas.first}.
 */
class RandomSchemasTest {
  private static final int ADDITIONS = 30;
  private static final int STEPS = 60;

  /** A partition has no entries for the copies of its table's foreign keys. */
  private static final List<String> OBJECTS =
      List.of(
          "SELECT " + NAME + ", relkind" + RELATIONS + " AND relkind NOT IN ('i', 'I')",
          "SELECT indrelid::regclass::text, indisunique, pg_get_indexdef(indexrelid, 2, false), count(*) FROM pg_index WHERE indrelid IN (SELECT c.oid"
              + RELATIONS
              + ") GROUP BY 1, 2, 3",
          RandomSchema.TYPES,
          "SELECT table_name, column_name, is_identity, is_generated, CASE WHEN column_default LIKE 'nextval%' THEN column_default ELSE (column_default IS NULL)::text END"
              + " FROM information_schema.columns WHERE table_schema IN ('public', 's1', 's2', 's3')",
          "SELECT conrelid::regclass::text, conname FROM pg_constraint WHERE conrelid IN (SELECT c.oid"
              + RELATIONS
              + " AND NOT relispartition) AND conparentid = 0",
          "SELECT objid::regclass::text, refobjid::regclass::text, attname, deptype FROM pg_depend JOIN pg_attribute ON attrelid = refobjid AND attnum = refobjsubid"
              + " WHERE classid = 'pg_class'::regclass AND objid IN (SELECT c.oid"
              + RELATIONS
              + " AND relkind = 'S')");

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
    long first = Long.getLong("schemas.first", 1);
    return LongStream.range(first, first + Long.getLong("schemas", 8));
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void keepsWhatPostgresKeeps(long seed, @TempDir Path directory) throws SQLException {
    try (Database oracle = new Database(postgres, "random");
        Database tested = new Database(cluster, "random");
        Database restored = new Database(postgres, "restored")) {
      RandomSchema schema = new RandomSchema(seed, oracle.client);
      StringBuilder script = new StringBuilder();
      for (int step = 0; step <= STEPS; step++) {
        String sql =
            step == 0 ? "CREATE SCHEMA s1; CREATE SCHEMA s2" : schema.next(step > ADDITIONS);
        String answer = tested.client.run(sql);
        String expected = answer.equals("error 0A000") ? answer : oracle.client.run(sql);
        script.append("\n%s; -- %s".formatted(sql, answer));
        // Where a statement has several faults, either may be reported.
        if (!(answer.startsWith("error") && expected.startsWith("error"))
            || answer.startsWith("error XX")) {
          assertThat(answer).as("seed %d:%s", seed, script).isEqualTo(expected);
        }
        if (step >= ADDITIONS && !answer.startsWith("error")) {
          requireSame(tested, oracle, "rpvm", "seed " + seed + ":" + script);
        }
      }
      String dump = directory.resolve("dump.sql").toString();
      cluster.client(Postgres.BIN + "/pg_dump", "-O", "-f", dump, "random").checked();
      assertThat(postgres.client("psql", "-Xq", "-o/dev/null", "-f", dump, "restored").checked())
          .as("seed %d:%s", seed, script)
          .isEmpty();
      // A restore fills materialized views anew, so only tables have the same rows.
      requireSame(restored, oracle, "rp", "the dump of seed " + seed + ":" + script);
    }
  }

  private static void requireSame(Database tested, Database oracle, String kinds, String script) {
    List<String> seen = tested.contents(kinds);
    List<String> expected = oracle.contents(kinds);
    assertThat(seen.stream().filter(line -> !expected.contains(line)))
        .as(script)
        .containsExactlyElementsOf(expected.stream().filter(line -> !seen.contains(line)).toList());
  }

  private static final class Database implements AutoCloseable {
    private final Server server;
    private final String name;
    final Client client;

    Database(Server server, String name) throws SQLException {
      this.server = server;
      this.name = name;
      administer("CREATE DATABASE " + name);
      client = new Client(server.endpoint().connect(Map.of("PGDBNAME", name)));
    }

    private void administer(String sql) throws SQLException {
      try (Client admin = new Client(server.connect())) {
        admin.must(sql);
      }
    }

    List<String> contents(String kinds) {
      List<String> lines = new ArrayList<>();
      OBJECTS.forEach(query -> lines.addAll(rows(query)));
      for (String relation :
          rows("SELECT " + NAME + RELATIONS + " AND strpos('" + kinds + "', relkind::text) > 0")) {
        lines.add(relation + ": " + rows("TABLE " + relation));
      }
      return lines;
    }

    private List<String> rows(String query) {
      String rows = client.run(query);
      return rows.isEmpty() ? List.of() : Stream.of(rows.split(", ", -1)).sorted().toList();
    }

    @Override
    public void close() throws SQLException {
      client.close();
      administer("DROP DATABASE " + name + " WITH (FORCE)");
    }
  }
}
