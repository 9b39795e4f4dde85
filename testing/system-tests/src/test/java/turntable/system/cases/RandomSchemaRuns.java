package turntable.system.cases;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.sql.SQLException;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.function.BiFunction;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.io.TempDir;
import turntable.system.EmbeddedCluster;
import turntable.system.Postgres;
import turntable.system.Server;
import turntable.system.cases.RandomSchema.Theme;

/**
 * Builds a schema at random and changes it, in and out of transactions, while its tables move.
 * After each change, PostgreSQL must have the same objects and rows. At the end so must both
 * engines, their reads by index, and a dump that is restored into it, and its dump or ours that is
 * restored here. {@code -Dschemas=N} runs N seeds, from {@code -Dschemas.first}.
 */
abstract class RandomSchemaRuns {
  private static final int ADDITIONS = 40;
  private static final int STEPS = 80;

  private static Postgres postgres;
  private static EmbeddedCluster cluster;
  static volatile boolean usedAnIndex;

  @BeforeAll
  static void start(@TempDir Path directory) {
    usedAnIndex = false;
    postgres = new Postgres();
    cluster = new EmbeddedCluster(directory);
  }

  @AfterAll
  static void stop() {
    Stream.of(postgres, cluster).forEach(Server::close);
  }

  static List<Long> seeds() {
    long first = Long.getLong("schemas.first", 1);
    return LongStream.range(first, first + Long.getLong("schemas", 16)).boxed().toList();
  }

  static void compare(long seed, Theme theme, Path directory) throws SQLException {
    String name = theme.name().toLowerCase(Locale.ROOT) + seed;
    try (Database oracle = new Database(postgres, "random_" + name);
        Database tested = new Database(cluster, "random_" + name);
        Database restored = new Database(postgres, "restored_" + name);
        Database imported = new Database(cluster, "imported_" + name)) {
      Script script = new Script(seed, tested, oracle);
      script.play(theme);
      String dump = directory.resolve("dump.sql").toString();
      cluster
          .client(
              Postgres.BIN + "/pg_dump",
              "-O",
              seed % 4 == 0 ? "--rows-per-insert=200" : "--format=plain",
              "-f",
              dump,
              tested.name)
          .checked();
      assertThat(postgres.client("psql", "-Xq", "-o/dev/null", "-f", dump, restored.name).checked())
          .as(script::toString)
          .isEmpty();
      // A restore fills materialized views anew, so only tables have the same rows.
      script.log.append("\n-- restored");
      script.requireSame(restored, Database::contents, "rp");
      if (seed % 2 == 0) {
        String theirs = directory.resolve("theirs.sql").toString();
        postgres.client("pg_dump", "-O", "-f", theirs, oracle.name).checked();
        dump = theme == Theme.MEANINGS && isAmbiguousToPostgres(theirs, name) ? dump : theirs;
      }
      script.log.append("\n-- restored here");
      assertThat(cluster.client("psql", "-Xq", "-o/dev/null", "-f", dump, imported.name).checked())
          .as(script::toString)
          .isEmpty();
      script.requireSame(imported, Database::contents, "rp");
    }
  }

  /** After a swap of names, PostgreSQL can dump two columns of a function under one name. */
  private static boolean isAmbiguousToPostgres(String dump, String name) throws SQLException {
    try (Database again = new Database(postgres, "again_" + name)) {
      return postgres
          .client("psql", "-Xq", "-o/dev/null", "-f", dump, again.name)
          .checked()
          .contains("is ambiguous");
    }
  }

  private static final class Script {

    private final Database tested;
    private final Database oracle;
    private final Choices pick;
    final StringBuilder log = new StringBuilder();
    private boolean inTransaction;

    Script(long seed, Database tested, Database oracle) {

      this.tested = tested;
      this.oracle = oracle;
      pick = new Choices(seed, oracle.client);
      log.append("seed " + seed + ":");
    }

    void play(Theme theme) {
      RandomSchema schema = new RandomSchema(pick, theme);
      run("CREATE SCHEMA s1; CREATE SCHEMA s2");
      if (theme == Theme.TRIGGERS) {
        run(RandomTriggers.SET_UP);
      }
      for (int step = 1; step <= STEPS; step++) {
        if (pick.below(inTransaction ? 4 : 10) == 0) {
          beginOrEnd();
        } else if (!inTransaction && pick.below(5) == 0) {
          moveOrFlush();
        }
        String sql = schema.next(step > ADDITIONS);
        if (attempt(sql) && step >= ADDITIONS) {
          // A view may fail on both sides.
          inTransaction("SAVEPOINT s");
          requireSame(
              tested,
              sql.matches("(CREATE|ALTER|DROP) .*") ? Database::contents : Database::rowsOf,
              "rpvm");
          inTransaction("ROLLBACK TO s");
          if (sql.matches("(CREATE|ALTER|DROP) .*")) {
            assertThat(tested.lostInDumps()).as(this::toString).isEqualTo(oracle.lostInDumps());
          }
        }
        if (theme == Theme.TRIGGERS) {
          assertThat(tested.rows(RandomTriggers.TAKE_LOG))
              .as(this::toString)
              .isEqualTo(oracle.rows(RandomTriggers.TAKE_LOG));
        }
        if (step == ADDITIONS) {
          lookUp();
        }
      }
      if (inTransaction) {
        beginOrEnd();
      }
      for (String engine : List.of("a", "b")) {
        here("SET turntable.engine = " + engine);
        requireSame(tested, Database::rowsOf, "rpvm");
        lookUp();
        here("VACUUM");
      }
      run("RESET TimeZone");
      // A restore refreshes materialized views, whose rows may no longer be distinct.
      oracle
          .rows(
              "SELECT indexrelid::regclass FROM pg_index JOIN pg_class c ON c.oid = indrelid WHERE relkind = 'm' AND indisunique")
          .forEach(index -> run("DROP INDEX " + index));
    }

    private void beginOrEnd() {
      run(inTransaction ? pick.one("COMMIT", "COMMIT", "COMMIT", "ROLLBACK") : "BEGIN");
      inTransaction = !inTransaction;
    }

    private void moveOrFlush() {
      List<String> tables = oracle.relations("rp");
      if (!tables.isEmpty()) {
        here(
            pick.one(
                    "VACUUM %s",
                    "ALTER TABLE %s SET ENGINE a",
                    "ALTER TABLE %s SET ENGINE b",
                    "ALTER TABLE %s SET ENGINE b")
                .formatted(tables.get(pick.below(tables.size()))));
      }
    }

    private void inTransaction(String sql) {
      if (inTransaction) {
        run(sql);
      }
    }

    private boolean attempt(String sql) {
      inTransaction("SAVEPOINT s");
      boolean done = run(sql);
      if (!done) {
        inTransaction("ROLLBACK TO s");
        if (!sql.startsWith("CREATE") && !sql.startsWith("DROP")) {
          alignSequences();
        }
      }
      return done;
    }

    /** Nothing fixes how many values a statement has drawn by the time that it fails. */
    private void alignSequences() {
      for (String sequence : oracle.relations("S")) {
        String state = oracle.client.must("SELECT last_value, is_called FROM " + sequence);
        if (!tested.client.must("SELECT last_value, is_called FROM " + sequence).equals(state)) {
          here("SELECT setval('%s', %s')".formatted(sequence, state.replace("|", ", '")));
        }
      }
    }

    private void here(String sql) {
      log.append("\n" + sql + "; -- here");
      assertThat(tested.client.run(sql)).as(this::toString).doesNotStartWith("error");
    }

    private boolean run(String sql) {
      String answer = tested.client.run(sql);
      String expected = answer.equals("error 0A000") ? answer : oracle.client.run(sql);
      log.append("\n%s; -- %s".formatted(sql, answer));
      // Where a statement has several faults, either may be reported.
      if (!(answer.startsWith("error") && expected.startsWith("error"))
          || answer.startsWith("error XX")) {
        assertThat(answer).as(this::toString).isEqualTo(expected);
      }
      return !answer.startsWith("error");
    }

    private void lookUp() {
      if (inTransaction) {
        beginOrEnd();
      }
      for (String read : oracle.lookUps()) {
        List<String> expected = oracle.rows(read);
        assertThat(tested.rows(read)).as(() -> this + "\n" + read).isEqualTo(expected);
        if (!usedAnIndex && tested.client.run("EXPLAIN " + read).contains("Index on")) {
          usedAnIndex = true;
        }
      }
    }

    void requireSame(
        Database other, BiFunction<Database, List<String>, List<String>> lines, String kinds) {
      List<String> relations = oracle.relations(kinds);
      Set<String> seen = new HashSet<>(lines.apply(other, relations));
      Set<String> expected = new HashSet<>(lines.apply(oracle, relations));
      assertThat(seen.stream().filter(line -> !expected.contains(line)).sorted().limit(10))
          .as(this::toString)
          .containsExactlyElementsOf(
              expected.stream().filter(line -> !seen.contains(line)).sorted().limit(10).toList());
    }

    @Override
    public String toString() {
      return log.toString();
    }
  }
}
