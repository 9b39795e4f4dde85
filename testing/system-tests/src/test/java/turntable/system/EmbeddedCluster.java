package turntable.system;

import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.function.BiFunction;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;
import turntable.cli.cluster.ClusterDescription;
import turntable.cli.cluster.ClusterDirectory;
import turntable.cli.cluster.FreePorts;
import turntable.cli.cluster.LocalSize;
import turntable.cli.cluster.NodesInProcess;
import turntable.net.Transport;

/**
 * A cluster of real nodes, sockets and disks in the test's own process. It starts in a few seconds.
 */
public final class EmbeddedCluster implements Server {
  private static @Nullable EmbeddedCluster shared;

  private final ClusterDirectory directory;
  private final NodesInProcess nodes;

  /**
   * The cluster in {@code root}, or a new one of the default size, with {@code wrapper} between
   * each named node and the network.
   */
  public EmbeddedCluster(Path root, BiFunction<String, Transport, Transport> wrapper) {
    this(root, wrapper, System.getProperty("turntable.engineB"));
  }

  /** With an installed engine as engine B, on one node, as each would start a Spark of its own. */
  public EmbeddedCluster(
      Path root, BiFunction<String, Transport, Transport> wrapper, @Nullable String engineB) {
    this.directory = new ClusterDirectory(root);
    unchecked(() -> {
      if (!directory.exists()) {
        directory.create(
            CommandLine.populateCommand(
                    new LocalSize(), "--memory", "3000", "--engines-b", engineB == null ? "2" : "1")
                .describe(FreePorts.block())
                .withEngineB(engineB));
      }
      return root;
    });
    nodes = unchecked(() -> new NodesInProcess(directory, wrapper));
    Fleets.awaitWhole(this, description());
  }

  public EmbeddedCluster(Path root) {
    this(root, (_, transport) -> transport);
  }

  /**
   * One cluster for all the tests that break nothing. Work in a schema of your own, and do not
   * close it.
   */
  public static synchronized EmbeddedCluster shared() {
    if (shared == null) {
      shared =
          new EmbeddedCluster(
              unchecked(() -> Files.createTempDirectory(Path.of("target"), "cluster")));
    }
    return shared;
  }

  public static <T> T unchecked(Callable<T> action) {
    try {
      return action.call();
    } catch (Exception e) {
      throw new IllegalStateException(e);
    }
  }

  public ClusterDirectory directory() {
    return directory;
  }

  public ClusterDescription description() {
    return unchecked(directory::description);
  }

  public void start(String name) {
    nodes.start(name);
  }

  public void stop(String name) {
    nodes.stop(name);
  }

  /** Stops it as {@code node stop} does. */
  public void leave(String name) {
    nodes.leave(name);
  }

  @Override
  public Map<String, String> environment() {
    return unchecked(directory::environment);
  }

  /** Connects to one proxy, such as proxy-1. */
  public Connection connect(String proxy) throws SQLException {
    return connect(description().node(proxy).sqlPort());
  }

  @Override
  public void close() {
    nodes.close();
  }
}
