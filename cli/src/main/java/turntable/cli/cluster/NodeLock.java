package turntable.cli.cluster;

import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.io.IOException;
import java.util.Optional;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import static java.nio.charset.StandardCharsets.UTF_8;

import java.nio.channels.FileLock;

/** Says whether a node runs. The system drops the lock when the process dies, so a reused process id cannot mislead. */
public final class NodeLock {
  private NodeLock() {}

  /** Held until the result is closed or the process ends. */
  public static FileChannel acquire(ClusterDirectory directory, NodeDescription node) throws IOException {
    FileChannel file = FileChannel.open(directory.lockFile(node), StandardOpenOption.CREATE, StandardOpenOption.WRITE);
    // The first byte keeps a second copy of the node out. Onlookers test the second, so they never get in its way.
    if (file.tryLock(0, 1, false) == null) {
      file.close();
      throw new IllegalStateException(node.name() + " is already running");
    }
    file.truncate(0).write(UTF_8.encode(String.valueOf(ProcessHandle.current().pid())));
    file.lock(1, 1, false);
    return file;
  }

  /** The node's process, if it runs on this machine. */
  public static synchronized Optional<ProcessHandle> holder(ClusterDirectory directory, NodeDescription node) throws IOException {
    Path path = directory.lockFile(node);
    if (!Files.exists(path)) { return Optional.empty(); }
    try (FileChannel file = FileChannel.open(path); FileLock free = file.tryLock(1, 1, true)) {
      return free != null ? Optional.empty() : ProcessHandle.of(Long.parseLong(Files.readString(path)));
    }
  }
}
