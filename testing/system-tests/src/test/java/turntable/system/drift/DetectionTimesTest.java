package turntable.system.drift;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.PrintStream;
import java.nio.file.Path;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.regex.Pattern;
import org.junit.jupiter.api.condition.EnabledIfSystemProperty;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import picocli.CommandLine;
import turntable.cli.cluster.ClusterDescription;
import turntable.cli.cluster.FreePorts;
import turntable.cli.cluster.LocalSize;
import turntable.cli.cluster.NodeDescription;
import turntable.demo.FaultyEngineB;
import turntable.system.EmbeddedCluster;
import turntable.system.Monitoring;

/**
 * Measures how soon each planted fault is found when its statement is a thousandth of the traffic.
 * Run it with {@code -Dturntable.drift.measure=PATTERN}, where the pattern picks faults by name. It
 * writes its tables to target/.
 */
@EnabledIfSystemProperty(named = DetectionTimesTest.PROPERTY, matches = ".+")
class DetectionTimesTest {
  static final String PROPERTY = "turntable.drift.measure";
  private static final Pattern ENGINE_CPU =
      Pattern.compile("engine_cpu_seconds_total\\{purpose=\"(\\w+)\"} (\\S+)");
  private static final int ONE_IN = 1_000;
  private static final int WARM_UP_STATEMENTS = 25_000;
  private static final Duration PATIENCE = Duration.ofSeconds(60);

  /** A uniform sample of 1% takes, on average, the hundredth run of a statement. */
  private static final int UNIFORM_RUNS = 100;

  private record Outcome(String fault, String layer, double seconds, int runs, int wrong) {}

  private final FaultyEngineB engineB = new FaultyEngineB();

  @ParameterizedTest(name = "hidden from witness tables: {0}")
  @ValueSource(booleans = {false, true})
  void everyFaultIsFoundWithinAMinute(boolean hidden, @TempDir Path directory)
      throws SQLException, IOException, InterruptedException {
    List<Outcome> outcomes = new ArrayList<>();
    ClusterDescription size =
        CommandLine.populateCommand(new LocalSize(), "--memory=3000").describe(FreePorts.block());
    try (EmbeddedCluster cluster =
            new EmbeddedCluster(Monitoring.create(directory, size), engineB);
        Background background = new Background(cluster);
        Sql sql = new Sql(cluster.connect());
        PrintStream out =
            new PrintStream(
                Path.of("target", hidden ? "drift-samples-alone.md" : "drift-all-layers.md")
                    .toFile(),
                UTF_8)) {
      sql.run("SET TIME ZONE 'America/New_York'; SET turntable.result_cache = off");
      background.await(WARM_UP_STATEMENTS);
      long start = System.nanoTime();
      long sentBefore = background.sent();
      Map<String, Double> cpuBefore = engineCpuSeconds(cluster);
      out.println(
          "| Fault | Found by | Seconds | Runs | Wrong answers |\n| --- | --- | --- | --- | --- |");
      for (Fault fault :
          Fault.all().filter(each -> each.name().matches(System.getProperty(PROPERTY))).toList()) {
        Outcome outcome = measure(fault, hidden, sql, background, "payments_" + outcomes.size());
        outcomes.add(outcome);
        out.printf(
            "| %s | %s | %.3f | %d | %d |%n",
            outcome.fault(), outcome.layer(), outcome.seconds(), outcome.runs(), outcome.wrong());
      }
      double rate = (background.sent() - sentBefore) / secondsSince(start);
      out.printf(
          "%nTraffic: %.0f statements/s. Computed from it, a uniform 1%% sample needs %.0f s and %d wrong answers on average, and misses %.0f%% of faults in %d s.%n",
          rate,
          UNIFORM_RUNS * ONE_IN / rate,
          UNIFORM_RUNS,
          100 * Math.pow(1 - 1.0 / UNIFORM_RUNS, PATIENCE.toSeconds() * rate / ONE_IN),
          PATIENCE.toSeconds());
      Map<String, Double> cpu = engineCpuSeconds(cluster);
      cpu.replaceAll((purpose, seconds) -> seconds - cpuBefore.getOrDefault(purpose, 0.0));
      out.printf(
          "%nThe engines' processor seconds in %.0f s: %s. In the warm-up: %s.%n",
          secondsSince(start), cpu, cpuBefore);
      assertThat(
              sql.run("SELECT statement_a FROM turntable.drift WHERE tables = 'public.accounts'"))
          .as("false alarms")
          .isEmpty();
    }
    // Samples alone are measured for comparison. The promise is made for the layers together.
    assertThat(outcomes).isNotEmpty().allMatch(outcome -> hidden || !outcome.layer().isEmpty());
  }

  private Outcome measure(Fault fault, boolean hidden, Sql sql, Background background, String table)
      throws SQLException {
    sql.createPayments(table);
    // One run on A does not yet start a witness check.
    String right = effect(sql, fault, table);
    sql.run("ALTER TABLE " + table + " SET ENGINE b");
    engineB.plant(fault.pattern(), fault.replacement(), hidden);
    long start = System.nanoTime();
    int runs = 0;
    int wrong = 0;
    String[] found = {""};
    for (long due = background.sent();
        found[0].isEmpty() && secondsSince(start) < PATIENCE.toSeconds(); ) {
      if (background.sent() >= due) {
        due += ONE_IN;
        runs++;
        wrong += effect(sql, fault, table).equals(right) ? 0 : 1;
      } else {
        background.await(Math.min(due, background.sent() + ONE_IN / 20));
      }
      found =
          sql.run("SELECT found_by FROM turntable.drift WHERE tables LIKE '%public." + table + "'")
              .split("\n", -1);
    }
    Outcome outcome = new Outcome(fault.name(), found[0], secondsSince(start), runs, wrong);
    engineB.heal();
    sql.releaseDrift();
    return outcome;
  }

  /**
   * What the client is told and, for a write, the table that it leaves. The write is rolled back,
   * so every run meets the same rows.
   */
  private static String effect(Sql sql, Fault fault, String table) throws SQLException {
    if (!fault.writes()) {
      return sql.answer(fault.on(table));
    }
    sql.run("BEGIN");
    String answer = sql.answer(fault.on(table));
    List<String> rows = sql.answer("SELECT * FROM " + table).lines().sorted().toList();
    sql.run("ROLLBACK");
    return answer.equals("error 40001") ? effect(sql, fault, table) : answer + rows;
  }

  private static Map<String, Double> engineCpuSeconds(EmbeddedCluster cluster)
      throws IOException, InterruptedException {
    Map<String, Double> seconds = new TreeMap<>();
    for (NodeDescription node : cluster.description().nodes()) {
      ENGINE_CPU
          .matcher(Monitoring.get(node.httpPort(), "/metrics").body())
          .results()
          .forEach(
              line -> seconds.merge(line.group(1), Double.valueOf(line.group(2)), Double::sum));
    }
    return seconds;
  }

  private static double secondsSince(long nanos) {
    return (System.nanoTime() - nanos) / 1e9;
  }
}
