package turntable.system.transactions;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.InputStream;
import java.nio.charset.StandardCharsets;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.DynamicTest;
import org.junit.jupiter.api.TestFactory;
import turntable.system.EmbeddedCluster;
import turntable.system.Postgres;
import turntable.system.Server;

/**
 * Plays each case of interleavings.txt on PostgreSQL and on both engines, and compares all that the
 * sessions saw.
 */
class InterleavingsTest {
  private static final String WAITING_IN_POSTGRES =
      "SELECT count(*) FROM pg_locks WHERE NOT granted";
  private static final String WAITING_HERE =
      "SELECT count(*) FROM turntable.lock_waits WHERE table_schema IN (current_schema, 'pg_advisory')";

  private static final long POLL_MILLIS = 10;
  private static final Postgres ORACLE = new Postgres();

  @AfterAll
  static void stopOracle() {
    ORACLE.close();
  }

  @TestFactory
  Stream<DynamicTest> sessionsSeeWhatTheyWouldInPostgres() throws IOException {
    List<String> cases;
    try (InputStream file =
        requireNonNull(getClass().getResourceAsStream("/transactions/interleavings.txt"))) {
      cases = List.of(new String(file.readAllBytes(), StandardCharsets.UTF_8).split("\n== ", -1));
    }
    return IntStream.range(1, cases.size())
        .mapToObj(number -> {
          List<String> lines = cases.get(number).strip().lines().toList();
          List<String> steps = lines.subList(1, lines.size());
          return DynamicTest.dynamicTest(
              lines.getFirst(),
              () -> {
                String schema = "interleaving_" + number;
                List<String> expected = play(ORACLE, schema, List.of(), steps);
                assertThat(play(EmbeddedCluster.shared(), schema + "a", List.of(), steps))
                    .as("%s, on A", lines.getFirst())
                    .isEqualTo(expected);
                assertThat(
                        play(
                            EmbeddedCluster.shared(),
                            schema + "b",
                            List.of("ALTER TABLE t SET ENGINE b", "ALTER TABLE plain SET ENGINE b"),
                            steps))
                    .as("%s, on B", lines.getFirst())
                    .isEqualTo(expected);
              });
        });
  }

  private static List<String> play(
      Server server, String schema, List<String> flips, List<String> steps)
      throws SQLException, InterruptedException {
    try (Client one = new Client(server.connect(), schema);
        Client two = new Client(server.connect(), schema);
        Client three = new Client(server.connect(), schema);
        Client watcher = new Client(server.connect(), schema)) {
      one.must(
          "CREATE TABLE t (id int PRIMARY KEY, v int NOT NULL CHECK (v >= 0), u text UNIQUE)",
          "INSERT INTO t VALUES (1, 10, 'a'), (2, 20, 'b'), (3, 30, 'c')",
          "CREATE TABLE plain (k int, v int)",
          "INSERT INTO plain VALUES (1, 10), (2, 20)");
      flips.forEach(one::must);
      List<String> seen = new ArrayList<>();
      Map<Client, CompletableFuture<String>> blocked = new HashMap<>();
      for (String step : steps) {
        Client client = List.of(one, two, three).get(step.charAt(0) - '1');
        String sql = step.substring(2).strip();
        CompletableFuture<String> answer =
            sql.isEmpty() ? requireNonNull(blocked.remove(client)) : client.start(sql);
        if (step.charAt(1) == '&') {
          blocked.put(client, answer);
          String waiting = server instanceof Postgres ? WAITING_IN_POSTGRES : WAITING_HERE;
          while (!answer.isDone()
              && Long.parseLong(watcher.must(waiting))
                  < blocked.values().stream().filter(each -> !each.isDone()).count()) {
            Thread.sleep(POLL_MILLIS);
          }
          seen.add(step + " => " + answer.getNow("blocks"));
        } else {
          seen.add(step + " => " + answer.join());
        }
      }
      seen.add(one.must("SELECT count(*), sum(id::bigint * v), count(u) FROM t"));
      seen.add(one.must("SELECT * FROM t ORDER BY id LIMIT 10"));
      seen.add(one.must("SELECT * FROM plain ORDER BY k, v LIMIT 20"));
      return seen;
    }
  }
}
