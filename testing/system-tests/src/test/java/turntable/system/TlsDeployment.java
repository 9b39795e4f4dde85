package turntable.system;

import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import turntable.cli.cluster.ClusterDescription;
import turntable.cli.cluster.ClusterDirectory;

/** Deploys a cluster with TLS on this machine. */
public final class TlsDeployment {
  private TlsDeployment() {}

  /** Gives the directory of its one machine, which is under {@code out}. */
  public static Path of(ClusterDescription local, Map<String, String> variables, Path out)
      throws IOException {
    ObjectNode description = ClusterDirectory.JSON.valueToTree(local);
    // Loopback, in a spelling that does not turn TLS off.
    description
        .get("nodes")
        .forEach(node ->
            ((ObjectNode) node)
                .put("host", "127.1")
                .put("advertised", "localhost:" + node.get("port")));
    Path file = Files.writeString(out.resolveSibling("cluster.json"), description.toString());
    Shell.run(variables, ProcessCluster.command("deploy", file.toString(), "--out", out.toString()))
        .checked();
    ClusterDirectory machine = new ClusterDirectory(out.resolve("machines/localhost"));
    machine.foundCatalog(machine.description(), machine.description().nodes());
    return machine.root();
  }
}
