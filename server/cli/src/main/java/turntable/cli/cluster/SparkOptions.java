package turntable.cli.cluster;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;
import turntable.catalog.api.Member.Role;

/** The Spark cluster of a cluster on this machine. */
public final class SparkOptions {
  /**
   * Spreads one statement over many processes. There is none by default: Spark is a further
   * download, and on equal cores several times slower than an engine node. Add it where dozens of
   * cores can work on one statement. See journal/decisions/spark-cluster.md.
   */
  @Option(
      names = "--spark-workers",
      paramLabel = "N",
      description =
          "Workers of a Spark cluster for engine B's largest statements. See docs/operate/spark.md.")
  int workers;

  @Option(
      names = "--spark-conf",
      paramLabel = "FILE",
      description =
          "Settings for that Spark cluster. With a spark.master among them, use the cluster there.")
  private @Nullable Path settings;

  /** Whether the options ask for one. Fails if they cannot work. */
  boolean wanted() {
    if (workers == 0 && settings == null) {
      return false;
    }
    Map<String, String> given;
    try {
      given = settings == null ? Map.of() : SparkNodes.parseSettings(Files.readString(settings));
    } catch (IOException e) {
      throw new IllegalArgumentException("cannot read " + settings + ": " + e, e);
    }
    if (workers < 0 || (workers == 0) != given.containsKey("spark.master")) {
      throw new IllegalArgumentException(
          "give either --spark-workers of 1 or more, or a spark.master in the file of --spark-conf");
    }
    if (workers == 0 && !given.containsKey("spark.authenticate.secret")) {
      throw new IllegalArgumentException(
          settings + " must have the cluster's spark.authenticate.secret");
    }
    InstalledEngines.folder(SparkNodes.ENGINE);
    return true;
  }

  /** Keeps the settings for the batch node's next start. */
  public void applyTo(ClusterDirectory directory) throws IOException {
    ClusterDescription cluster = directory.description();
    if ((workers != 0 && workers != cluster.withRole(Role.SPARK_WORKER).size())
        || (settings != null && !SparkNodes.areIn(cluster))) {
      throw new IllegalArgumentException(
          "the cluster in "
              + directory.root()
              + " has other Spark nodes; to change them, see docs/operate/spark.md");
    }
    if (settings != null) {
      directory.write(SparkNodes.SETTINGS, Files.readString(settings));
    }
  }
}
