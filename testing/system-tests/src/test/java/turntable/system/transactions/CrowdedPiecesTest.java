package turntable.system.transactions;

import static org.assertj.core.api.Assertions.assertThat;

import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import turntable.engineapi.Request;
import turntable.system.Postgres;

/**
 * Three sessions lock, probe and change the rows that a crowd of pieces waits for. All must get the
 * answers that PostgreSQL gives if the pieces reach it only once their rows are free.
 */
class CrowdedPiecesTest extends TappedCluster {
  private static final int SCRIPTS = Integer.getInteger("crowds", 12);
  private static final int CROWD = 6;
  private static final int SESSIONS = 3;

  /**
   * Its first answer tells its place among the crowd, and the rows that it adds tell what it met.
   */
  private static final String PIECE =
      """
      UPDATE r SET v = v + 1 WHERE id = 0 RETURNING v; UPDATE r SET v = v + %1$d WHERE id = 1;
      UPDATE r SET v = v - %1$d WHERE id = 2; UPDATE r SET v = 2 * v + %1$d WHERE id = 3;
      INSERT INTO r SELECT 10 * %1$d + id, v FROM r WHERE id IN (1, 2, 3)
      """;

  private static final List<String> PROBES =
      List.of(
          "UPDATE r SET v = 3 * v + 1 WHERE id = %d RETURNING v",
          "SELECT v FROM r WHERE id = %d FOR UPDATE NOWAIT",
          "SELECT v FROM r WHERE id = %d FOR SHARE",
          "SELECT v FROM r WHERE id = %d FOR UPDATE SKIP LOCKED",
          "SELECT sum(v) FROM r",
          "COMMIT",
          "COMMIT");

  private record Step(int session, String sql) {}

  private final List<Client> here = new ArrayList<>();
  private final List<Client> there = new ArrayList<>();
  private final List<Client> crowd = new ArrayList<>();

  @Test
  void theyActAsIfTheyHadArrivedLater() throws SQLException {
    AtomicInteger apart =
        tap("proxy-2")
            .count(message ->
                message instanceof Request request && request.work() instanceof Request.Write);
    try (Postgres postgres = new Postgres();
        Client oracle = new Client(postgres.endpoint().connect(Map.of()), schema)) {
      for (int i = 0; i < SESSIONS; i++) {
        here.add(new Client(cluster.connect("proxy-1"), schema));
        there.add(new Client(postgres.endpoint().connect(Map.of()), schema));
        List.of(here, there).forEach(side -> side.getLast().must("SET lock_timeout = 50", "BEGIN"));
      }
      for (int i = 0; i < CROWD; i++) {
        crowd.add(new Client(cluster.connect("proxy-2"), schema));
      }
      List.of(one, oracle)
          .forEach(each -> each.must("CREATE TABLE r (id int PRIMARY KEY, v bigint)"));
      crowd.forEach(client -> client.must(PIECE.formatted(1)));
      int compared = 0;
      for (int seed = 0; seed < SCRIPTS; seed++) {
        List.of(one, oracle)
            .forEach(each ->
                each.must("DELETE FROM r", "INSERT INTO r SELECT generate_series(0, 3), 0"));
        apart.set(0);
        List<String> ours = new ArrayList<>();
        List<String> expected = new ArrayList<>();
        play(script(new Random(seed)), oracle, ours, expected);
        // A piece that has waited alone goes on statement by statement, which other tests compare.
        if (apart.get() == 0) {
          assertThat(ours).as("seed " + seed).isEqualTo(expected);
          compared++;
        }
      }
      assertThat(compared).isGreaterThan(SCRIPTS / 2);
    } finally {
      for (List<Client> clients : List.of(here, there, crowd)) {
        for (Client client : clients) {
          client.close();
        }
      }
    }
  }

  /** The crowd comes after the second step. With the third it gets one row, and meets the next. */
  private static List<Step> script(Random random) {
    List<Step> steps = new ArrayList<>();
    steps.add(new Step(0, PROBES.get(random.nextInt(3)).formatted(1 + random.nextInt(2))));
    steps.add(new Step(1, PROBES.get(random.nextInt(3)).formatted(3)));
    steps.add(new Step(0, "COMMIT"));
    random
        .ints(6, 0, PROBES.size())
        .forEach(i ->
            steps.add(
                new Step(
                    random.nextInt(SESSIONS), PROBES.get(i).formatted(1 + random.nextInt(3)))));
    IntStream.range(0, SESSIONS).forEach(session -> steps.add(new Step(session, "COMMIT")));
    return steps;
  }

  private void play(List<Step> steps, Client oracle, List<String> ours, List<String> expected) {
    List<CompletableFuture<String>> waiting = new ArrayList<>();
    for (int i = 0; i < steps.size(); i++) {
      ours.add(take(steps.get(i), here));
      expected.add(take(steps.get(i), there));
      if (i == 1) {
        crowd.forEach(client -> waiting.add(client.start(PIECE.formatted(1 + waiting.size()))));
      }
      if (oracle.run("SELECT FROM r FOR UPDATE NOWAIT").startsWith("error")) {
        awaitListed(waiting);
        continue;
      }
      IntStream.range(0, waiting.size())
          .boxed()
          .sorted(Comparator.comparing(piece -> waiting.get(piece).join()))
          .forEach(piece -> {
            ours.add(waiting.get(piece).join());
            expected.add(oracle.run(PIECE.formatted(1 + piece)));
          });
      waiting.clear();
    }
    ours.add(one.must("TABLE r ORDER BY id"));
    expected.add(oracle.must("TABLE r ORDER BY id"));
  }

  private void awaitListed(List<CompletableFuture<String>> pieces) {
    String listed = "SELECT count(*) FROM turntable.lock_waits WHERE table_schema = current_schema";
    while (Integer.parseInt(one.must(listed))
        < pieces.stream().filter(piece -> !piece.isDone()).count()) {
      one.must("SELECT pg_sleep(0.01)");
    }
  }

  /** It leaves the session in a transaction. */
  private static String take(Step step, List<Client> sessions) {
    Client client = sessions.get(step.session());
    String answer = client.run(step.sql());
    if (answer.startsWith("error") || step.sql().equals("COMMIT")) {
      client.must("ROLLBACK", "BEGIN");
    }
    return step + " gave " + answer;
  }
}
