package turntable.system.load;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIfSystemProperty;
import org.junit.jupiter.api.io.TempDir;
import org.junitpioneer.jupiter.ExpectedToFail;
import turntable.net.TimeLimits;
import turntable.system.ProcessCluster;
import turntable.system.Shell;

/** A new cluster carries a fraction of a warm one's load. See journal/bugs/waits/cold-nodes.md. */
class ColdStartTest {
  private static final Pattern LONGEST_WAIT = Pattern.compile("Longest wait[^:]*: ([0-9.]+) ms");

  private static final int CLIENTS = 60;

  /** On one core, which the compilers of all nodes then share, no machine is fast enough. */
  @Test
  @ExpectedToFail(value = "cold-cluster", withExceptions = AssertionError.class)
  void aNewClusterAnswersStatementsSentTogether(@TempDir Path directory) throws Exception {
    try (ProcessCluster cluster =
        ProcessCluster.withoutCodeCaches(directory, ProcessCluster.rehearsing(4))) {
      List<Connection> clients = new ArrayList<>();
      for (int i = 0; i < CLIENTS; i++) {
        clients.add(cluster.connect());
      }
      try (Statement setUp = clients.getFirst().createStatement()) {
        setUp.execute("CREATE TABLE t (k int PRIMARY KEY, n int)");
        setUp.execute("INSERT INTO t SELECT generate_series(0, " + CLIENTS + "), 0");
      }
      String cores = Shell.data(List.of("taskset", "-pc", "" + ProcessHandle.current().pid()));
      String own = cores.substring(cores.lastIndexOf(':') + 1).strip();
      List<Long> nodes =
          cluster
              .status()
              .get("nodes")
              .valueStream()
              .map(node -> node.get("pid").asLong())
              .toList();
      pin(nodes, own.split("\\D", -1)[0]);
      List<Future<String>> outcomes = new ArrayList<>();
      try (ExecutorService threads = Executors.newCachedThreadPool()) {
        for (int i = 0; i < CLIENTS; i++) {
          int key = i;
          outcomes.add(threads.submit(() -> sendTogether(clients.get(key), key)));
        }
      }
      pin(nodes, own);

      assertThat(outcomes).extracting(Future::resultNow).containsOnly("done");
    }
  }

  private static void pin(List<Long> processes, String cores) {
    // It fails for a thread that has just ended, which does no harm.
    processes.forEach(pid -> Shell.run(Map.of(), List.of("taskset", "-apc", cores, "" + pid)));
  }

  private static String sendTogether(Connection client, int key) {
    try (client;
        Statement statement = client.createStatement()) {
      // SHOW keeps them from running as one piece.
      statement.execute(
          ("UPDATE t SET n = n + 1 WHERE k = " + key + ";").repeat(100) + "SHOW search_path");
      return "done";
    } catch (SQLException failure) {
      return String.valueOf(failure.getSQLState());
    }
  }

  /** Off, since its outcome depends on the machine. Give it a rate, as in -Dcold.rate=6000. */
  @Test
  @EnabledIfSystemProperty(named = "cold.rate", matches = "\\d+")
  @ExpectedToFail(value = "cold-cluster", withExceptions = AssertionError.class)
  void clientsThatKeepTheirRateFromTheStartWaitNoLongerThanPromised(@TempDir Path directory) {
    try (ProcessCluster cluster =
        ProcessCluster.withoutCodeCaches(directory, ProcessCluster.rehearsing(4))) {
      String bench =
          "bench --tables 200 --rows 50000 --connections 1000 --warm-up 20 --before 10"
              + " --move none --job-seconds 0 --rate "
              + System.getProperty("cold.rate");
      String report =
          Shell.run(cluster.environment(), ProcessCluster.command(bench.split(" ", -1))).output();
      System.out.println(report);

      assertThat(
              Double.parseDouble(
                  LONGEST_WAIT.matcher(report).results().findFirst().orElseThrow().group(1)))
          .isLessThanOrEqualTo((double) TimeLimits.PROMISED.toMillis());
    }
  }
}
