package turntable.system.operations;

import picocli.CommandLine;
import turntable.cli.cluster.ClusterDescription;
import turntable.cli.cluster.FreePorts;
import turntable.cli.cluster.LocalSize;

final class Layouts {
  private Layouts() {}

  /** One node of each role, on free ports. */
  static ClusterDescription smallest() {
    return CommandLine.populateCommand(
            new LocalSize(),
            "--memory=1000",
            "--catalogs=1",
            "--blobs=1",
            "--engines-a=1",
            "--engines-b=1",
            "--proxies=1")
        .describe(FreePorts.block());
  }
}
