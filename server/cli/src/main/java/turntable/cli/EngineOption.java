package turntable.cli;

import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;
import turntable.cli.cluster.ClusterDescription;
import turntable.cli.cluster.InstalledEngines;

/** The choice of engine B. */
public final class EngineOption {
  @Option(
      names = "--engine-b",
      paramLabel = "NAME",
      description =
          "Run this engine as engine B, in place of the built-in one: spark. See docs/spark.md.")
  private @Nullable String name;

  public ClusterDescription applyTo(ClusterDescription cluster) {
    ClusterDescription changed = cluster.withEngineB(name);
    if (name != null) {
      InstalledEngines.folder(name);
    }
    return changed;
  }
}
