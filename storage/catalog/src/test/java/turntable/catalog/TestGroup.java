package turntable.catalog;

import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import turntable.catalog.api.Origin;
import turntable.catalog.raft.Tuning;
import turntable.catalog.state.Limits;
import turntable.net.Address;
import turntable.net.Deadline;
import turntable.net.Network;
import turntable.net.Transport;

/** Real members, on real sockets and files, in this process. */
final class TestGroup implements AutoCloseable {
  private static final Queue<ServerSocket> CLAIMS = new ConcurrentLinkedQueue<>();
  private static final byte[] SECRET = new byte[32];
  private static final Tuning SMALL = new Tuning(Limits.DEFAULT, 64, 1 << 20, 8 << 10);

  private record Running(Network network, CatalogNode node, CatalogClient client) {}

  final List<Address> members = new ArrayList<>();
  private final Path root;
  private final Map<Address, Running> running = new HashMap<>();
  private final Deque<Runnable> closers = new ArrayDeque<>();
  private long foundings;

  TestGroup(Path root, int size) throws IOException {
    this.root = root;
    while (members.size() < size) {
      members.add(freeAddress());
    }
    found();
  }

  /** Starts a new cluster on empty disks. */
  void found() throws IOException {
    foundings++;
    for (Address member : members) {
      // As on several machines, where only the first founder knows the draw.
      CatalogNode.create(
          directory(member),
          members,
          new Origin(1, member.equals(members.getFirst()) ? foundings : 0));
    }
    for (Address member : members) {
      start(member);
    }
    members.forEach(this::awaitReady);
  }

  static Deadline soon() {
    return Deadline.after(Duration.ofSeconds(30));
  }

  /**
   * Below the range from which outgoing connections take ports, so that a restart finds its port
   * free. A second port, held until the process ends, keeps other runs off it meanwhile.
   */
  Address freeAddress() {
    while (true) {
      int port = ThreadLocalRandom.current().nextInt(30_200, 31_400);
      try {
        CLAIMS.add(new ServerSocket(port + 1_200, 1, InetAddress.getLoopbackAddress()));
        new ServerSocket(port, 1, InetAddress.getLoopbackAddress()).close();
        return new Address("127.0.0.1", port);
      } catch (IOException _) {
        // Taken; try another.
      }
    }
  }

  Path directory(Address member) {
    return root.resolve("member-" + member.port());
  }

  void start(Address member) throws IOException {
    Network network = Network.listen(member, SECRET);
    try {
      CatalogNode node =
          new CatalogNode(
              network, new CatalogNode.Settings(member, members, directory(member)), SMALL);
      CatalogClient client = CatalogClient.connect(network, members);
      client.serveAsRelay();
      client.testify(null);
      running.put(member, new Running(network, node, client));
    } catch (IOException e) {
      network.close();
      throw e;
    }
  }

  void awaitReady(Address member) {
    node(member).ready().orTimeout(30, TimeUnit.SECONDS).join();
  }

  CatalogNode node(Address member) {
    return running.get(member).node();
  }

  void stop(Address member) {
    Running stopped = running.remove(member);
    stopped.client().close();
    stopped.network().close();
    stopped.node().close();
  }

  List<Path> files(Address member, String prefix) throws IOException {
    try (Stream<Path> files = Files.list(directory(member))) {
      return files
          .filter(file -> file.getFileName().toString().startsWith(prefix))
          .sorted()
          .toList();
    }
  }

  void wipe(Address member) throws IOException {
    for (Path file : files(member, "")) {
      Files.delete(file);
    }
  }

  Network network() {
    Network network = Network.listen(new Address("127.0.0.1", 0), SECRET);
    closers.push(network::close);
    return network;
  }

  CatalogClient client(Transport network) {
    CatalogClient client = CatalogClient.connect(network, members);
    closers.push(client::close);
    return client;
  }

  @Override
  public void close() {
    closers.forEach(Runnable::run);
    List.copyOf(running.keySet()).forEach(this::stop);
  }
}
