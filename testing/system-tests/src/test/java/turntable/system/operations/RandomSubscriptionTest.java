package turntable.system.operations;

import static org.assertj.core.api.Assertions.assertThat;

import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import turntable.net.Deadline;
import turntable.system.Server;

/**
 * A real PostgreSQL takes random writes and schema changes while nodes stop and tables flip. After
 * each round the rows become equal, or the subscription stops and names a table to empty.
 */
class RandomSubscriptionTest extends SubscriptionFixture {
  private static final List<String> TABLES = List.of("keyed", "whole", "bag");

  /** Each takes a table and a number. */
  private static final List<String> WRITES =
      List.of(
          "INSERT INTO %1$s SELECT i, %2$d FROM generate_series(%2$d, %2$d + 4) i ON CONFLICT DO NOTHING",
          "UPDATE %1$s SET v = v + 1 WHERE mod(id + %2$d, 5) = 0",
          "DELETE FROM %1$s WHERE mod(id + %2$d, 9) = 0",
          "UPDATE %1$s SET id = nextval('ids') WHERE id = %2$d");

  /** Each takes a table, and a write to it under the name that it has meanwhile. */
  private record Migration(String script, String name) {}

  private static final List<Migration> MIGRATIONS =
      List.of(
          new Migration("ALTER TABLE %1$s SET UNLOGGED; %2$s; ALTER TABLE %1$s SET LOGGED", "%s"),
          new Migration("ALTER TABLE %1$s RENAME TO x; %2$s; ALTER TABLE x RENAME TO %1$s", "x"),
          new Migration(
              "ALTER TABLE %1$s SET SCHEMA aside; %2$s; ALTER TABLE aside.%1$s SET SCHEMA public",
              "aside.%s"),
          new Migration("ALTER TABLE %1$s ALTER v TYPE int USING v + 1; %2$s", "%s"),
          new Migration("%2$s; ALTER TABLE %1$s ALTER v TYPE int USING v + 0", "%s"),
          new Migration("TRUNCATE %1$s; %2$s", "%s"));

  static IntStream seeds() {
    return IntStream.rangeClosed(1, Integer.getInteger("subscriptions", 1));
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void rowsEndEqualOrItStopsWithAReason(int seed) throws Exception {
    Random random = new Random(seed);
    onBoth(
        """
        CREATE TABLE keyed (id int PRIMARY KEY, v int); CREATE TABLE whole (id int PRIMARY KEY, v int);
        CREATE TABLE bag (id int, v int); CREATE SCHEMA aside; CREATE SEQUENCE ids START 1000
        """);
    run(source, "ALTER TABLE whole REPLICA IDENTITY FULL; ALTER TABLE bag REPLICA IDENTITY FULL");
    follow("TABLES IN SCHEMA public");
    for (int round = 0; round < 6; round++) {
      for (int step = 0; step < 20; step++) {
        String table = pick(random, TABLES);
        Migration migration =
            random.nextInt(10) == 0 ? pick(random, MIGRATIONS) : new Migration("%2$s", "%s");
        String name = migration.name().formatted(table);
        run(
            source,
            migration.script().formatted(table, write(random, name) + "; " + write(random, name)));
        if (step == 10) {
          disturb(random);
        }
      }
      awaitEqualRows();
    }
    awaitFollowing();
    run(cluster, "CALL turntable.cut_over('s', true)");
    assertThat(contents(cluster)).isEqualTo(contents(source));
  }

  private void disturb(Random random) throws SQLException {
    run(
        cluster,
        "ALTER TABLE " + pick(random, TABLES) + " SET ENGINE " + pick(random, List.of("a", "b")));
    String node = pick(random, List.of("controller-1", "proxy-1", "proxy-2", "source"));
    if (node.equals("source")) {
      source.whileStopped("true");
    } else {
      cluster.stop(node);
      cluster.start(node);
    }
  }

  private void awaitEqualRows() throws Exception {
    List<List<String>> wanted = contents(source);
    for (Deadline end = Deadline.after(Duration.ofSeconds(90));
        !contents(cluster).equals(wanted);
        Thread.sleep(100)) {
      String state = ask(cluster, "SELECT state, error FROM turntable.subscriptions");
      assertThat(end.passed()).as("the rows differ, and the state is " + state).isFalse();
      for (String table : TABLES) {
        if (state.startsWith("stopped|public." + table + " must be empty")) {
          run(cluster, "TRUNCATE " + table, "ALTER SUBSCRIPTION s REFRESH PUBLICATION");
          // Until the error has gone, it would make us empty the new copy too.
          await(
              "SELECT error IS NULL OR error !~ '" + table + "' FROM turntable.subscriptions", "t");
        }
      }
    }
  }

  private static List<List<String>> contents(Server server) throws SQLException {
    return rows(
        server,
        "SELECT 1, * FROM keyed UNION ALL SELECT 2, * FROM whole UNION ALL SELECT 3, * FROM bag ORDER BY 1, 2, 3");
  }

  private static String write(Random random, String table) {
    return pick(random, WRITES).formatted(table, random.nextInt(30));
  }

  private static <T> T pick(Random random, List<T> choices) {
    return choices.get(random.nextInt(choices.size()));
  }
}
