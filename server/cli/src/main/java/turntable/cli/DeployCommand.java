package turntable.cli;

import static turntable.controlapi.Plural.count;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.util.Set;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import turntable.cli.cluster.ClusterDescription;
import turntable.cli.cluster.ClusterDirectory;
import turntable.cli.cluster.Deployment;
import turntable.cli.cluster.ZoneLosses;

@Command(
    name = "deploy",
    description =
        "Make each machine's settings, certificate and systemd units, and HAProxy's settings, from one description.")
final class DeployCommand implements Callable<Integer> {
  @Parameters(
      paramLabel = "DESCRIPTION",
      description = "A JSON file; see docs/operate/deployment.md.")
  private Path description = Path.of("");

  @Option(
      names = "--out",
      required = true,
      paramLabel = "DIR",
      description = "Where to write. It keeps the cluster's secrets for later runs.")
  private Path out = Path.of("");

  @Mixin private EngineOption engineB = new EngineOption();

  @Override
  public Integer call() throws IOException, GeneralSecurityException {
    ClusterDescription cluster = engineB.applyTo(ClusterDirectory.readDescription(description));
    Set<String> machines = new Deployment(cluster, new ClusterDirectory(out)).write();
    ZoneLosses.warnings(cluster).forEach(warning -> System.err.println("turntable: " + warning));
    Path haproxy = out.resolve("haproxy.cfg");
    System.out.printf(
        "Wrote the directories of %s in %s%s.%n",
        count(machines.size(), "machine"),
        out.resolve("machines"),
        Files.exists(haproxy) ? ", and " + haproxy : "");
    return 0;
  }
}
