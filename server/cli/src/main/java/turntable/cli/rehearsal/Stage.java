package turntable.cli.rehearsal;

import java.io.File;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import java.util.stream.Stream;
import turntable.catalog.api.Member.Role;
import turntable.cli.cluster.ClusterDirectory;
import turntable.cli.cluster.NodeDescription;

/** The folder in which the nodes that start together on one machine meet to rehearse. */
final class Stage implements AutoCloseable {
  private static final String EXPECTED = "expected";

  private final Path root;
  private final ScratchPorts ports;

  Stage(Path root) {
    this.root = root;
    ports = new ScratchPorts(root);
  }

  Path root() {
    return root;
  }

  /** A node for the scratch cluster. */
  NodeDescription part(Role role, int memoryMb) throws IOException {
    String roleName = NodeDescription.roleName(role);
    return new NodeDescription(
        roleName + "-" + UUID.randomUUID(),
        roleName,
        ScratchPorts.LOOPBACK,
        ports.take(),
        null,
        null,
        role == Role.PROXY ? ports.take() : 0,
        null,
        memoryMb,
        null);
  }

  ScratchPorts ports() {
    return ports;
  }

  ClusterDirectory scratch() {
    return new ClusterDirectory(root.resolve("scratch"));
  }

  /** The node that has started the director locks this until the rehearsal is over. */
  FileChannel openHostFile() throws IOException {
    return FileChannel.open(
        Files.createDirectories(root).resolve("host"),
        StandardOpenOption.CREATE,
        StandardOpenOption.WRITE);
  }

  void signUp(NodeDescription part) throws IOException {
    Path draft = root.resolve(part.name());
    ClusterDirectory.JSON.writeValue(draft.toFile(), part);
    Files.move(draft, ownEntry(), StandardCopyOption.ATOMIC_MOVE);
  }

  @Override
  public void close() throws IOException {
    ports.close();
    Files.deleteIfExists(ownEntry());
  }

  /** Says for how many nodes the director should wait. */
  void expect(long nodes) throws IOException {
    Files.writeString(root.resolve(EXPECTED), String.valueOf(nodes));
  }

  boolean isCastComplete() throws IOException {
    try (Stream<Path> entries = Files.list(entries())) {
      return !Files.exists(root.resolve(EXPECTED))
          || entries.count() >= Long.parseLong(Files.readString(root.resolve(EXPECTED)));
    }
  }

  /** Takes the parts of the living processes that have signed up. */
  List<NodeDescription> takeCast() throws IOException {
    List<NodeDescription> cast = new ArrayList<>();
    try (Stream<Path> entries = Files.list(entries())) {
      for (Path entry : entries.toList()) {
        if (ProcessHandle.of(Long.parseLong(entry.toFile().getName())).isPresent()) {
          cast.add(ClusterDirectory.JSON.readValue(entry.toFile(), NodeDescription.class));
        }
        Files.deleteIfExists(entry);
      }
    }
    return cast;
  }

  /** Whether the scratch cluster exists, and has this node. */
  boolean has(NodeDescription part) {
    try {
      return scratch().exists() && scratch().description().nodes().contains(part);
    } catch (IOException | IllegalArgumentException _) {
      // It is being cleared.
      return false;
    }
  }

  /** What a node that is still closing writes meanwhile goes the next time. */
  void clear() {
    delete(scratch().root().toFile());
  }

  static void delete(File file) {
    Stream.ofNullable(file.listFiles()).flatMap(Stream::of).forEach(Stage::delete);
    boolean _ = file.delete();
  }

  private Path entries() throws IOException {
    return Files.createDirectories(root.resolve("cast"));
  }

  private Path ownEntry() throws IOException {
    return entries().resolve(String.valueOf(ProcessHandle.current().pid()));
  }
}
