package turntable.cli.cluster;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.channels.FileLock;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.locks.LockSupport;
import turntable.blob.Refill;
import turntable.catalog.api.Member;
import turntable.net.Transport;

/**
 * Says whether a node runs, by locks on a file that has its process id. The system drops them when
 * the process dies, so a reused process id cannot mislead.
 */
public final class NodeLock implements AutoCloseable {
  // Onlookers never test the first byte, so they cannot make a starting node think that it has a
  // twin.
  private static final int EXCLUSIVE = 0;
  private static final int RUNNING = 1;
  private static final int READY = 2;

  // A blob node has the first from its start until it has its files.
  private static final int REFILLING = 3;
  private static final int STALLED = 4;

  private final FileChannel file;
  private final Optional<FileLock> refilling;

  public NodeLock(ClusterDirectory directory, NodeDescription node) throws IOException {
    file =
        FileChannel.open(
            directory.lockFile(node), StandardOpenOption.CREATE, StandardOpenOption.WRITE);
    if (file.tryLock(EXCLUSIVE, 1, false) == null) {
      file.close();
      throw new IllegalStateException(node.name() + " is already running");
    }
    file.truncate(0).write(UTF_8.encode(String.valueOf(ProcessHandle.current().pid())));
    refilling =
        node.memberRole() == Member.Role.BLOB
            ? Optional.of(file.lock(REFILLING, 1, false))
            : Optional.empty();
    file.lock(RUNNING, 1, false);
  }

  /** For a successor, whose predecessor may be dying just now. */
  static NodeLock onceFree(ClusterDirectory directory, NodeDescription node) throws IOException {
    while (true) {
      try {
        return new NodeLock(directory, node);
      } catch (IllegalStateException _) {
        LockSupport.parkNanos(Duration.ofMillis(5).toNanos());
      }
    }
  }

  public void markReady() throws IOException {
    file.lock(READY, 1, false);
  }

  /** Shows the refill's progress. Returns when it is done, or the node has stopped. */
  public void follow(Refill refill, CompletableFuture<?> stopped) throws IOException {
    Transport.await(CompletableFuture.anyOf(refill.done(), refill.stalled(), stopped));
    if (!refill.done().isDone()) {
      file.lock(STALLED, 1, false);
      Transport.await(CompletableFuture.anyOf(refill.done(), stopped));
    }
    if (refill.done().isDone()) {
      refilling.orElseThrow().release();
    }
  }

  @Override
  public void close() throws IOException {
    file.close();
  }

  /** The node's process, if it runs on this machine. */
  public static Optional<ProcessHandle> holder(ClusterDirectory directory, NodeDescription node)
      throws IOException {
    return isHeld(directory.lockFile(node), RUNNING)
        ? ProcessHandle.of(Long.parseLong(Files.readString(directory.lockFile(node))))
        : Optional.empty();
  }

  public static boolean isReady(ClusterDirectory directory, NodeDescription node)
      throws IOException {
    return isHeld(directory.lockFile(node), READY);
  }

  public static boolean isRefilling(ClusterDirectory directory, NodeDescription node)
      throws IOException {
    return isHeld(directory.lockFile(node), REFILLING);
  }

  /** Whether it is refilling, and waiting for that is of use. */
  static boolean isCopying(ClusterDirectory directory, NodeDescription node) throws IOException {
    return isRefilling(directory, node) && !isHeld(directory.lockFile(node), STALLED);
  }

  private static synchronized boolean isHeld(Path path, int which) throws IOException {
    if (!Files.exists(path)) {
      return false;
    }
    try (FileChannel file = FileChannel.open(path);
        FileLock free = file.tryLock(which, 1, true)) {
      return free == null;
    }
  }
}
