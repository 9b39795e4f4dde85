package turntable.system.indexes;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.List;
import java.util.Random;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import turntable.blob.ReplicatedStore;
import turntable.cli.cluster.LocalCluster;
import turntable.system.EmbeddedCluster;
import turntable.system.TextRows;
import turntable.table.upkeep.TableCheck;

/**
 * Two tables take the same writes, and only one has indexes. Their answers must agree through
 * flushes, compaction, flips, crashes and changes of the indexes. {@code -Dindexes.seeds} and
 * {@code -Dindexes.rounds} make it longer, and {@code -Dindexes.rows} larger.
 */
class IndexedAnswersTest {
  private static final List<String> KEYS =
      List.of(", PRIMARY KEY (id)", ", PRIMARY KEY (part, id)", "");
  private static final int ROWS = Integer.getInteger("indexes.rows", 6000);
  private static final int QUERIES_PER_ROUND = 24;

  @TempDir static Path root;
  private static EmbeddedCluster cluster;

  private Connection session;
  private Statements statements;
  private String schema;
  private long nextId = 1;
  private int explained;
  private int throughIndex;

  @BeforeAll
  static void start() {
    cluster = new EmbeddedCluster(root.resolve("cluster"));
  }

  @AfterAll
  static void stop() {
    cluster.close();
  }

  static IntStream seeds() {
    return IntStream.range(0, Integer.getInteger("indexes.seeds", KEYS.size()));
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void indexesChangeNoAnswer(int seed) throws Exception {
    Random random = new Random(seed);
    statements = new Statements(random);
    schema = "twins" + seed;
    try (Connection connection = cluster.connect()) {
      session = connection;
      run(
          "CREATE SCHEMA "
              + schema
              + "; SET search_path = "
              + schema
              + "; SET turntable.result_cache = off");
      both("CREATE TABLE @ (" + Statements.COLUMNS + KEYS.get(seed % KEYS.size()) + ")");
      insert(ROWS);
      run("CREATE UNIQUE INDEX CONCURRENTLY ON indexed (code) INCLUDE (note, status)");
      run(
          IntStream.range(0, Statements.INDEXES.size())
              .mapToObj(IndexedAnswersTest::create)
              .collect(Collectors.joining("; ")));
      for (int round = 0; round < Integer.getInteger("indexes.rounds", 4); round++) {
        upset(round, random);
        boolean staged = round % 3 == 2;
        if (staged) {
          run("BEGIN");
        }
        for (int i = 0; i < 6; i++) {
          write(random);
        }
        compare(staged);
        if (staged) {
          run(random.nextBoolean() ? "COMMIT" : "ROLLBACK");
        }
      }
      assertThat(throughIndex)
          .as("of %d queries, those through an index", explained)
          .isGreaterThan(explained / 3);
      assertThat(
              new LocalCluster(cluster.directory())
                  .withCatalog((transport, catalog) ->
                      new TableCheck(catalog, new ReplicatedStore(transport, catalog)).checkAll())
                  .problems())
          .isEmpty();
    }
  }

  private static String create(int index) {
    return "CREATE INDEX i" + index + " ON indexed " + Statements.INDEXES.get(index);
  }

  private void upset(int round, Random random) throws SQLException {
    switch (round % 4) {
      case 0 -> {
        int index = random.nextInt(Statements.INDEXES.size());
        run("DROP INDEX i" + index);
        write(random);
        run(create(index));
      }
      case 1 -> both("ALTER TABLE @ SET ENGINE " + (round % 8 == 1 ? "b" : "a"));
      case 2 -> insert(ROWS / 2 + random.nextInt(ROWS / 10) - ROWS / 12);
      default -> {
        for (String node :
            List.of(
                "engine-" + statements.any(List.of("a", "b")) + "-" + (1 + random.nextInt(2)),
                statements.any(List.of("blob-", "catalog-")) + (1 + random.nextInt(3)))) {
          cluster.stop(node);
          cluster.start(node);
        }
      }
    }
  }

  private void write(Random random) throws SQLException {
    if (random.nextInt(3) == 0) {
      insert(1 + random.nextInt(100));
    } else {
      both(statements.change());
    }
  }

  private void insert(int count) throws SQLException {
    both(Statements.insert(nextId, count));
    nextId += count;
  }

  private void compare(boolean staged) throws SQLException {
    for (int i = 0; i < QUERIES_PER_ROUND; i++) {
      run("SET turntable.engine = " + (i % 2 == 0 ? "a" : "b"));
      String query = statements.query();
      both(query);
      if (!staged && i % 3 == 0) {
        explained++;
        throughIndex +=
            run("EXPLAIN " + query.replace("@", "indexed")).toString().contains("Index on") ? 1 : 0;
      }
    }
    run("RESET turntable.engine");
  }

  private void both(String sql) throws SQLException {
    assertThat(run(sql.replace("@", "indexed")))
        .as("in %s: %s", schema, sql)
        .isEqualTo(run(sql.replace("@", "plain")));
  }

  /** The rows, or the count of those changed. */
  private Object run(String sql) throws SQLException {
    if (sql.startsWith("SELECT") || sql.startsWith("EXPLAIN")) {
      return TextRows.of(session, sql);
    }
    try (Statement statement = session.createStatement()) {
      return statement.executeUpdate(sql);
    }
  }
}
