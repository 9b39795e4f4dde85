package turntable.cli;

import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import turntable.cli.backup.Shutdown;
import turntable.cli.cluster.ClusterDirectory;
import turntable.cli.cluster.LocalCluster;
import turntable.cli.cluster.LocalSize;
import turntable.cli.cluster.S3Access;
import turntable.cli.cluster.ZoneLosses;
import turntable.s3.Bucket;

@Command(
    name = "up",
    showDefaultValues = true,
    description = "Start a cluster on this machine, or restart the one in DIR.")
final class UpCommand implements Callable<Integer> {
  static final int DEFAULT_PORT = 6400;

  @Mixin private DirectoryOption where = new DirectoryOption();

  @Option(
      names = "--port",
      description =
          "The endpoint's port, "
              + DEFAULT_PORT
              + " by default. The nodes take the ports after it.")
  private @Nullable Integer port;

  @Option(
      names = "--detach",
      description = "Return once the cluster answers, and leave it running.")
  private boolean detach;

  @Option(
      names = "--description",
      paramLabel = "FILE",
      description =
          "Lay a new cluster out as this file says, in the form of cluster.json. It takes the place of the size options.")
  private @Nullable Path description;

  @Mixin private LocalSize size = new LocalSize();

  @Mixin private EngineOption engineB = new EngineOption();

  @Override
  public Integer call() throws IOException, InterruptedException {
    ClusterDirectory directory = where.directory();
    if (!directory.exists()) {
      directory.create(
          engineB.applyTo(
              description == null
                  ? size.describe(port == null ? DEFAULT_PORT : port)
                  : ClusterDirectory.readDescription(description).withS3(size.bucket())));
      size.shortfall(where.cluster().description())
          .ifPresent(notice -> System.err.println("turntable: " + notice));
      ZoneLosses.warnings(directory.description())
          .forEach(warning -> System.err.println("turntable: " + warning));
    }
    LocalCluster cluster = where.cluster();
    int actual = cluster.description().endpointPort();
    if (port != null && port != actual) {
      throw new IllegalArgumentException(
          "the cluster in "
              + directory.root()
              + " uses port "
              + actual
              + "; its nodes know each other by address, so leave --port out or give that one");
    }
    if (!engineB.applyTo(cluster.description()).equals(cluster.description())) {
      throw new IllegalArgumentException(
          "the cluster in "
              + directory.root()
              + " has another engine B; to change it, see docs/operate/spark.md");
    }
    Bucket s3 = cluster.description().s3();
    if (size.bucket() != null && !size.bucket().equals(s3)) {
      throw new IllegalArgumentException(
          "the cluster in "
              + directory.root()
              + " keeps its files elsewhere; to move them, back it up and restore it with --s3");
    }
    if (s3 != null && directory.machine().isEmpty()) {
      new S3Access(directory, s3).takeKey(System.getenv());
    }
    size.spark().applyTo(directory);
    if (!detach) {
      AtExit.run(new Shutdown(cluster, System.out::println)::run);
    }
    try {
      cluster.up();
    } catch (LocalCluster.PartlyUp failure) {
      if (detach) {
        throw failure;
      }
      // An exit would stop the rest.
      System.err.println("turntable: " + failure.getMessage());
    }
    if (directory.machine().isPresent()) {
      System.out.println(
          "This machine's nodes are up. Connect with the env file that deploy wrote.");
    } else {
      System.out.printf(
          "Turntable is up on port %d. Connect with: . %s && psql%n",
          actual, directory.root().resolve("env"));
      System.out.printf(
          "The console is at http://127.0.0.1:%d/, with the same user and password.%n",
          cluster.description().consolePort());
    }
    if (!detach) {
      System.out.println("Press Ctrl-C to stop it.");
      Thread.currentThread().join();
    }
    return 0;
  }
}
