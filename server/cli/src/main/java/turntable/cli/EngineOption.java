package turntable.cli;

import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;
import turntable.cli.cluster.ClusterDescription;
import turntable.cli.cluster.InstalledEngines;

/** The choice of engine B. */
public final class EngineOption {
  /**
   * Shows the move on an engine that others wrote, and gains no speed. Off, since Spark is a
   * further download and takes 9.6 ms of processor time for a look-up by key. Turn it on when Spark
   * is what the tables move to. See journal/decisions/real-spark.md.
   */
  @Option(
      names = "--engine-b",
      paramLabel = "NAME",
      description =
          "Run this engine as engine B, in place of the built-in one: spark. See docs/operate/spark.md.")
  private @Nullable String name;

  public ClusterDescription applyTo(ClusterDescription cluster) {
    ClusterDescription changed = cluster.withEngineB(name);
    if (name != null) {
      InstalledEngines.folder(name);
    }
    return changed;
  }
}
