package turntable.system.transactions.generated;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import turntable.cli.cluster.ClusterDirectory;
import turntable.cli.cluster.NodeDescription;
import turntable.client.Endpoint;
import turntable.system.EmbeddedCluster;
import turntable.system.Shell;

/** The cluster under test, with a way to crash all its engines and have them back. */
record Subject(Endpoint endpoint, Runnable crashEngines, Runnable stop) implements AutoCloseable {
  static Subject embedded(Path root) {
    EmbeddedCluster cluster = new EmbeddedCluster(root);
    List<String> engines =
        cluster.description().nodes().stream()
            .map(NodeDescription::name)
            .filter(name -> name.startsWith("engine"))
            .toList();
    Consumer<Consumer<String>> all = action -> engines.parallelStream().forEach(action);
    return new Subject(
        cluster.endpoint(),
        () -> {
          all.accept(cluster::stop);
          all.accept(cluster::start);
        },
        cluster::close);
  }

  /** A local cluster that the {@code turntable} script of any build has started. */
  static Subject running(String launcher, Path root) throws IOException {
    Map<String, String> environment = new ClusterDirectory(root).environment();
    return new Subject(
        Endpoint.fromEnvironment(environment),
        () -> {
          killEngines(run(launcher, "status", "--json", "--dir", root.toString()));
          run(launcher, "up", "--detach", "--dir", root.toString());
        },
        () -> {});
  }

  private static void killEngines(String status) {
    try {
      List<ProcessHandle> engines =
          requireNonNull(ClusterDirectory.JSON.readTree(status).get("nodes"))
              .valueStream()
              .filter(node -> node.get("role").asText().startsWith("engine"))
              .flatMap(node -> ProcessHandle.of(node.get("pid").asLong()).stream())
              .toList();
      engines.forEach(ProcessHandle::destroyForcibly);
      engines.forEach(engine -> engine.onExit().join());
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static String run(String... command) {
    return Shell.data(List.of(command));
  }

  @Override
  public void close() {
    stop.run();
  }
}
