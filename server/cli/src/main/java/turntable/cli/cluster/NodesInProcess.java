package turntable.cli.cluster;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BiFunction;
import turntable.net.Transport;

/** Every node of a cluster, with real sockets and disks, in this one process. */
public final class NodesInProcess implements AutoCloseable {
  private final ClusterDirectory directory;
  private final BiFunction<String, Transport, Transport> wrapper;
  private final List<String> names;
  private final Map<String, Node> running = new ConcurrentHashMap<>();

  /** Returns once all serve, with {@code wrapper} between each named node and the network. */
  public NodesInProcess(
      ClusterDirectory directory, BiFunction<String, Transport, Transport> wrapper)
      throws IOException {
    this(
        directory,
        directory.description().nodes().stream().map(NodeDescription::name).toList(),
        wrapper);
  }

  /** Only these nodes. */
  public NodesInProcess(
      ClusterDirectory directory,
      List<String> names,
      BiFunction<String, Transport, Transport> wrapper) {
    this.directory = directory;
    this.wrapper = wrapper;
    this.names = names;
    // Virtual threads that load classes keep their carriers, and so many can leave none free.
    names.stream()
        .map(name ->
            CompletableFuture.runAsync(() -> start(name), task -> Thread.ofPlatform().start(task)))
        .toList()
        .forEach(Transport::await);
  }

  public void start(String name) {
    try {
      Node node = new Node(directory, name, transport -> wrapper.apply(name, transport));
      running.put(name, node);
      node.start();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  public void stop(String name) {
    Optional.ofNullable(running.remove(name)).ifPresent(Node::close);
  }

  /** Stops it once it has handed its work over. */
  public void leave(String name) {
    Optional.ofNullable(running.get(name)).ifPresent(node -> node.leave(_ -> {}));
    stop(name);
  }

  @Override
  public void close() {
    names.reversed().forEach(this::stop);
  }
}
