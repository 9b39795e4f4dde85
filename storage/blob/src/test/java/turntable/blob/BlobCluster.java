package turntable.blob;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Stream;
import turntable.catalog.LocalCatalog;
import turntable.catalog.api.Member;
import turntable.net.Address;
import turntable.net.Network;

/** Blob nodes in this process, on real sockets and directories. */
final class BlobCluster implements AutoCloseable {
  private static final byte[] SECRET = new byte[32];

  private record Running(Network network, BlobNode node) {}

  final LocalCatalog catalog = new LocalCatalog();
  final Network client = Network.client(SECRET);
  final ReplicatedStore store = new ReplicatedStore(client, catalog);
  final BlobRepair repair = new BlobRepair(client, catalog);

  /** Other zones than the usual ones, for the nodes that start from now on. */
  final Map<String, String> zones = new HashMap<>();

  private final Path root;
  private final int founders;
  private final Map<String, Running> running = new HashMap<>();

  BlobCluster(Path root, int founders) {
    this.root = root;
    this.founders = founders;
    for (int i = 0; i < founders; i++) {
      start("b" + i);
    }
    while (new PlacementEntry(catalog).read().isEmpty()) {
      LockSupport.parkNanos(1_000_000);
    }
  }

  void start(String name) {
    start(name, 0);
  }

  void start(String name, long reserveBytes) {
    start(name, reserveBytes, new Address("127.0.0.1", 0));
  }

  void start(String name, long reserveBytes, Address address) {
    Network network = Network.listen(address, SECRET);
    running.put(
        name,
        new Running(
            network,
            new BlobNode(
                network,
                catalog,
                new BlobNode.Settings(root.resolve(name), founders, reserveBytes))));
    join(name, network);
  }

  /**
   * In its place stands a node that takes requests and never answers, and that the catalog holds to
   * be alive.
   */
  void freeze(String name) {
    BlobNode node = running.get(name).node();
    stop(name);
    Network network = Network.listen(new Address("127.0.0.1", 0), SECRET);
    network.serve(BlobProtocol.GET, _ -> new CompletableFuture<>());
    network.serve(BlobProtocol.PUT, _ -> new CompletableFuture<>());
    running.put(name, new Running(network, node));
    join(name, network);
  }

  private void join(String name, Network network) {
    catalog.join(
        new Member(
            name,
            Member.Role.BLOB,
            network.address(),
            zones.getOrDefault(name, "zone" + Integer.parseInt(name.substring(1)) % 3),
            1),
        () -> Long.MAX_VALUE);
  }

  void add(String name) {
    start(name);
    repair.add(catalog.fleet().members().getLast());
  }

  Refill refill(String name) {
    return node(name).refill(name);
  }

  BlobNode node(String name) {
    return running.get(name).node();
  }

  /** Stops the node, and gives it an empty disk. */
  void wipe(String name) throws IOException {
    stop(name);
    Files.move(root.resolve(name), Files.createTempDirectory(root, "old").resolve(name));
  }

  void stop(String name) {
    Running node = running.remove(name);
    node.node().close();
    node.network().close();
    catalog.leave(name);
  }

  Placement placement() {
    return new PlacementEntry(catalog).require().placement();
  }

  List<Path> files(String node) {
    try (Stream<Path> files = Files.walk(root.resolve(node).resolve("objects"))) {
      return files.filter(Files::isRegularFile).sorted().toList();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Repairs until nothing is left to do. */
  void settle() {
    for (int round = 0; round < 20; round++) {
      long before = placement().version();
      BlobRepair.Report report = repair.repair();
      if (report.healthy() && report.copied() == 0 && placement().version() == before) {
        return;
      }
    }
    throw new AssertionError("repair did not settle: " + repair.repair());
  }

  @Override
  public void close() {
    List.copyOf(running.keySet()).forEach(this::stop);
    client.close();
  }
}
