package turntable.cli;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.channels.FileLock;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Help.Visibility;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import turntable.cli.cluster.LocalCluster;
import turntable.cli.cluster.NodeDescription;
import turntable.cli.restart.Restart;
import turntable.net.Deadline;
import turntable.net.Transport;
import turntable.net.Versions;
import turntable.proxy.wire.Door;

@Command(
    name = "restart",
    showDefaultValues = true,
    description =
        "Replace this machine's nodes with ones from this build. No connection ends, and no statement fails.")
final class RestartCommand implements Callable<Integer> {
  private static final Duration CATALOG_WAIT = Duration.ofSeconds(30);

  @Mixin private DirectoryOption where = new DirectoryOption();

  @Parameters(
      paramLabel = "NAME",
      description = "Replace only these nodes.",
      showDefaultValue = Visibility.NEVER)
  private List<String> names = new ArrayList<>();

  @Option(
      names = "--wait",
      paramLabel = "SECONDS",
      description =
          "How long to wait for a replaced process to finish its work. It is then left to finish by itself.")
  private int seconds = 10;

  /**
   * Bounds how long old processes stay. Off, since it fails the work that they still have. Turn it
   * on when the old build must be gone by a certain time. See journal/decisions/switches.md.
   */
  @Option(
      names = "--cut",
      description =
          "After that wait, end the process, with the work and the connections that it still has.")
  private boolean cut;

  @Option(
      names = "--at-once",
      paramLabel = "N",
      description =
          "How many nodes may start together. They share a rehearsal, and each needs memory beside its predecessor.")
  private int atOnce = 8;

  @Override
  public Integer call() throws IOException {
    if (atOnce < 1 || seconds < 0) {
      throw new IllegalArgumentException("--at-once must be at least 1, and --wait at least 0");
    }
    if (!Door.isAvailable()) {
      throw new IllegalStateException(
          "only Linux can pass connections on; use node stop and node start");
    }
    LocalCluster cluster = where.cluster();
    List<NodeDescription> nodes =
        names.isEmpty()
            ? cluster.nodes()
            : names.stream().distinct().map(cluster.description()::node).toList();
    try (FileChannel file =
            FileChannel.open(
                where.directory().restartLock(),
                StandardOpenOption.CREATE,
                StandardOpenOption.WRITE);
        FileLock lock = file.tryLock()) {
      if (lock == null) {
        throw new IllegalStateException(
            "another restart is under way in " + where.directory().root());
      }
      List<NodeDescription> running = startThoseThatAreDown(cluster, nodes);
      Restart.Settings settings = new Restart.Settings(atOnce, Duration.ofSeconds(seconds), cut);
      cluster.withCatalog((transport, catalog) -> {
        Transport.await(catalog.readPoint(new long[0], Deadline.after(CATALOG_WAIT)));
        Versions.THIS_BUILD.requireReached(catalog.edition().newest().version());
        new Restart(cluster, transport, catalog, settings, System.out::println).replace(running);
        return running;
      });
      for (NodeDescription node : nodes) {
        cluster.awaitReady(node);
      }
    }
    System.out.println(
        names.isEmpty() ? "Every node on this machine serves from this build." : "Done.");
    return 0;
  }

  /** Returns the others. */
  private static List<NodeDescription> startThoseThatAreDown(
      LocalCluster cluster, List<NodeDescription> nodes) throws IOException {
    List<NodeDescription> running = new ArrayList<>();
    for (NodeDescription node : nodes) {
      if (cluster.process(node).isEmpty()) {
        System.out.println(node.name() + " is down, and is being started.");
      } else if (cluster.runs(node).isEmpty()) {
        throw new IllegalStateException(
            node.name()
                + " runs a release that cannot hand its work over; use down and up this once");
      } else {
        running.add(node);
      }
    }
    cluster.up(nodes);
    return running;
  }
}
