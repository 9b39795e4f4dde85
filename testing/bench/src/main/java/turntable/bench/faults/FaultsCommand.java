package turntable.bench.faults;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import turntable.bench.faults.check.Checker;
import turntable.bench.faults.check.Summary;
import turntable.bench.faults.check.Verdict;
import turntable.bench.faults.history.Event;
import turntable.bench.faults.history.History;
import turntable.bench.faults.inject.Cluster;
import turntable.bench.faults.inject.Disks;
import turntable.bench.faults.inject.Mishap;
import turntable.bench.faults.inject.Saboteur;
import turntable.bench.faults.work.Workload;
import turntable.client.Endpoint;

/** {@code turntable faults}. */
@Command(
    name = "faults",
    showDefaultValues = true,
    description =
        "Record clients while tables flip and nodes fail, and check the record against each promise.")
public final class FaultsCommand implements Callable<Integer> {
  /** So that the cluster fits its hundred ports. */
  private static final int MAX_RELAYS = 8;

  @Option(names = "--seed", description = "Chooses the faults and each client's statements.")
  private long seed = 1;

  @Option(names = "--seconds", description = "How long the clients run.")
  private int seconds = 120;

  @Option(
      names = "--clients",
      description = "Clients that send short statements, up to 100 operations a second each.")
  private int clients = 16;

  @Option(names = "--flip-millis", description = "The mean pause between two flips of a table.")
  private int flipMillis = 100;

  /**
   * Also tests changes of definitions under faults; how much more that finds was not measured. Off,
   * since each change holds up the other clients. Turn it on after a change to definitions or table
   * locks. See journal/runs/blind-checks.md.
   */
  @Option(names = "--alter", description = "Also add and drop a column, about twice a second.")
  private boolean alter;

  @Option(
      names = "--history",
      paramLabel = "FILE",
      description = "Where to write the record; a temporary file by default.")
  private @Nullable Path historyFile;

  @Option(
      names = "--observe",
      description =
          "Cause no faults, and use the running cluster that the PG* variables name. PGHOST lists each proxy's host:port, with commas between.")
  private boolean observe;

  @Option(names = "--check", paramLabel = "FILE", description = "Only check a record made earlier.")
  private @Nullable Path recorded;

  @Option(
      names = "--dir",
      description =
          "A new directory for the cluster, which is kept. By default a temporary one, kept only if a promise is broken.")
  private @Nullable Path directory;

  @Option(names = "--port", description = "The first of the hundred ports that the cluster takes.")
  private int port = 6500;

  /**
   * Also tests the way through relays. Off, since small clusters have none. Set it after a change
   * to relays or read points. See journal/decisions/relays.md.
   */
  @Option(
      names = "--relays",
      description =
          "Put up to 8 relays between the catalog and the other nodes, and fail them too.")
  private int relays;

  @Option(
      names = "--faults",
      split = ",",
      paramLabel = "KIND:TARGET",
      description = "Cause only these, such as kill, :blob or freeze:catalog-leader.")
  private List<String> faults = new ArrayList<>();

  @Option(names = "--count", description = "Stop after this many faults.")
  private @Nullable Integer count;

  @Option(
      names = "--s3",
      paramLabel = "s3://BUCKET/PREFIX",
      description = "Keep the files here, as for up, and cause no faults of blob nodes.")
  private @Nullable String s3;

  @Option(names = "--s3-endpoint", paramLabel = "URL", description = "As for up.")
  private String s3Endpoint = "";

  @Option(names = "--s3-region", paramLabel = "REGION", description = "As for up.")
  private String s3Region = "us-east-1";

  private @Nullable Path temporary;

  @Override
  public Integer call() throws IOException, SQLException {
    if (seconds < 1 || clients < 1 || flipMillis < 0) {
      throw new IllegalArgumentException(
          "--seconds and --clients must be at least 1, and --flip-millis at least 0");
    }
    if (relays < 0 || relays > MAX_RELAYS) {
      throw new IllegalArgumentException("--relays must be from 0 to " + MAX_RELAYS);
    }
    List<Event> history = History.read(recorded == null ? record() : recorded);
    Verdict verdict = Checker.check(history);
    System.out.println(new Summary(history).text());
    System.out.print(verdict.text());
    if (temporary != null && verdict.broken().isEmpty()) {
      Disks.delete(temporary);
    }
    return verdict.broken().isEmpty() ? 0 : 1;
  }

  private Path record() throws IOException, SQLException {
    Path file =
        historyFile == null ? Files.createTempFile("turntable-history", ".jsonl") : historyFile;
    System.out.println("Seed " + seed + ", recording to " + file);
    try (History history = new History(file)) {
      if (observe) {
        observe(history);
      } else {
        sabotage(history);
      }
    }
    return file;
  }

  private Workload workload(Endpoint endpoint, History history) {
    return new Workload(
        new Workload.Settings(
            endpoint, endpoint.hosts(), seed, clients, Duration.ofMillis(flipMillis), alter),
        history);
  }

  private void observe(History history) throws SQLException {
    try (Workload workload = workload(Endpoint.fromEnvironment(System.getenv()), history)) {
      workload.start();
      workload.watchProxies();
      System.out.println("The clients are running, and faults may begin.");
      Workload.pause(Duration.ofSeconds(seconds));
      workload.finish(false);
    }
  }

  private void sabotage(History history) throws IOException, SQLException {
    List<Mishap> mishaps =
        Mishap.matching(faults, relays > 0).stream()
            .filter(mishap -> s3 == null || !mishap.needsBlobNodes())
            .toList();
    if (mishaps.isEmpty()) {
      throw new IllegalArgumentException("with --s3 there are no blob nodes to strike");
    }
    if (mishaps.stream().anyMatch(mishap -> mishap.kind() == Mishap.Kind.REPLACE)
        && mishaps.stream().anyMatch(mishap -> mishap.kind().partitions())) {
      throw new IllegalArgumentException("replace cannot go with faults of the network");
    }
    Path root = directory;
    if (root == null) {
      root = Files.createTempDirectory("turntable-faults");
      temporary = root;
    }
    try (Cluster cluster =
        new Cluster(
            root,
            port,
            relays,
            mishaps.stream().anyMatch(mishap -> mishap.kind().partitions()),
            s3 == null
                ? List.of()
                : List.of("--s3", s3, "--s3-endpoint", s3Endpoint, "--s3-region", s3Region))) {
      Runtime.getRuntime().addShutdownHook(new Thread(cluster::close));
      System.out.println("Starting a cluster in " + root);
      cluster.create();
      if (mishaps.stream().anyMatch(mishap -> mishap.kind().mounts())) {
        cluster.moveToVolumes();
      }
      try (Workload workload = workload(cluster.endpoint(), history)) {
        workload.start();
        new Saboteur(cluster, history, seed, System.out)
            .run(mishaps, count == null ? Integer.MAX_VALUE : count, Duration.ofSeconds(seconds));
        workload.finish(true);
      }
      System.out.println(
          "Commits that the catalog rejected, \"fence\" for a stale engine or epoch: "
              + cluster.rejections());
    }
  }
}
