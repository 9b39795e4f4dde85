package turntable.cli;

import java.io.IOException;
import java.nio.file.Path;
import picocli.CommandLine.Option;
import turntable.cli.cluster.ClusterDirectory;
import turntable.cli.cluster.LocalCluster;

/** The option that names a cluster. */
final class DirectoryOption {
  @Option(
      names = "--dir",
      required = true,
      paramLabel = "DIR",
      description = "The cluster's directory.")
  Path path = Path.of("");

  ClusterDirectory directory() {
    return new ClusterDirectory(path);
  }

  LocalCluster cluster() throws IOException {
    return new LocalCluster(directory());
  }
}
