package turntable.demo;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.io.PrintStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.SQLException;
import java.time.Duration;
import java.util.Comparator;
import java.util.concurrent.Callable;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Stream;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import turntable.bench.Bench;
import turntable.bench.BenchOptions;
import turntable.bench.Report;
import turntable.catalog.api.Member;
import turntable.cli.AtExit;
import turntable.cli.EngineOption;
import turntable.cli.cluster.ClusterDirectory;
import turntable.cli.cluster.FreePorts;
import turntable.cli.cluster.LocalCluster;
import turntable.cli.cluster.LocalSize;
import turntable.cli.cluster.S3Access;
import turntable.client.Endpoint;
import turntable.net.Deadline;
import turntable.s3.Bucket;

@Command(
    name = "demo",
    description =
        "Run the main job: start a cluster sized to this machine, load Ledgerline, move every table under traffic, check every answer, show a planted drift being caught, and stop.")
public final class DemoCommand implements Callable<Integer> {
  private static final Duration LONGEST_JOB = Duration.ofMinutes(5);

  @Mixin
  private BenchOptions options = BenchOptions.sizedFor(Runtime.getRuntime().availableProcessors());

  @Mixin private LocalSize size = new LocalSize();

  @Mixin private EngineOption engineB = new EngineOption();

  @Override
  public Integer call() throws IOException, SQLException {
    ClusterDirectory directory = new ClusterDirectory(Files.createTempDirectory("turntable-demo"));
    directory.create(engineB.applyTo(size.describe(FreePorts.block())));
    LocalCluster cluster = new LocalCluster(directory);
    AtomicBoolean passed = new AtomicBoolean();
    AtExit.run(() -> {
      cluster.down(_ -> {});
      delete(passed.get() ? directory.root() : directory.root().resolve("data"));
    });
    System.out.printf(
        "Starting %d nodes. Their logs are in %s, and stay there if the run fails.%n",
        cluster.description().nodes().size(), directory.root().resolve("logs"));
    cluster.up();
    System.out.printf(
        "While it runs, connect with: . %s && psql%n", directory.root().resolve("env"));
    System.out.printf(
        "The console is at http://127.0.0.1:%d/, with the same user and password.%n",
        cluster.description().consolePort());
    Endpoint endpoint = Endpoint.fromEnvironment(directory.environment());
    Report report =
        new Bench(endpoint, options)
            .run(() -> {
              System.out.println(
                  "Every table is on engine B. Stopping engine A once its work has ended.");
              awaitEndOfWorkOnA(endpoint);
              cluster.stop(cluster.description().withRole(Member.Role.ENGINE_A));
            });
    // After the run, so that it takes nothing from the timed traffic.
    passed.set(showPlantedDrift(directory.root()) && report.passed());
    System.out.println(report.text());
    Bucket s3 = cluster.description().s3();
    if (s3 != null) {
      System.out.println("Its files are left in " + new S3Access(directory, s3).folder());
    }
    return passed.get() ? 0 : 1;
  }

  /** A long job that began on engine A would fail with it. */
  private static void awaitEndOfWorkOnA(Endpoint endpoint) throws SQLException {
    try (Connection connection = endpoint.connect();
        PreparedStatement work =
            connection.prepareStatement(
                "SELECT name FROM turntable.needs_engine_a WHERE kind = 'work'")) {
      for (Deadline deadline = Deadline.after(LONGEST_JOB);
          work.executeQuery().next();
          LockSupport.parkNanos(TimeUnit.SECONDS.toNanos(1))) {
        if (deadline.passed()) {
          throw new IllegalStateException(
              "engine A still has work " + LONGEST_JOB.toMinutes() + " minutes after the move");
        }
      }
    }
  }

  /** Its nodes run in this process and log to its standard error, which is not for the screen. */
  private static boolean showPlantedDrift(Path root) throws IOException, SQLException {
    PrintStream screen = System.err;
    try (PrintStream log =
        new PrintStream(root.resolve("logs/planted-drift.log").toFile(), UTF_8)) {
      System.setErr(log);
      return PlantedDrift.show(root.resolve("data/planted-drift"), System.out);
    } finally {
      System.setErr(screen);
    }
  }

  private static void delete(Path root) throws IOException {
    try (Stream<Path> files = Files.walk(root)) {
      for (Path file : files.sorted(Comparator.reverseOrder()).toList()) {
        Files.delete(file);
      }
    }
  }
}
