package turntable.cli.cluster;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.ClosedChannelException;
import java.nio.channels.FileChannel;
import java.nio.channels.FileLock;
import java.nio.charset.StandardCharsets;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;

/**
 * What one process of a node says of itself, in a file that it keeps locked. A node has several
 * processes while it is being replaced, and only the one that serves has its {@link NodeLock}.
 */
public final class ProcessNote implements AutoCloseable {
  public enum Stage {
    STARTING,
    /** Ready to replace the process that serves, once it is told to. */
    STANDING_BY,
    SERVING,
    /** Replaced or stopped, and finishing its work. */
    LEAVING,
    /** Out of the cluster, and only decrypting for clients whose sessions have moved on. */
    RELAYING
  }

  /** {@code port} is 0 until it listens, and {@code waitsFor} is empty unless it waits to end. */
  public record Run(long pid, Stage stage, int port, String waitsFor) {
    public boolean isOnItsWayOut() {
      return stage == Stage.LEAVING || stage == Stage.RELAYING;
    }

    /** The first time, it hands its work over. A process that is on its way out is cut short. */
    public void stop() {
      ProcessHandle.of(pid).ifPresent(ProcessHandle::destroy);
    }

    boolean startedBefore(Run other) {
      return start().isBefore(other.start());
    }

    private Instant start() {
      return ProcessHandle.of(pid).flatMap(each -> each.info().startInstant()).orElse(Instant.MIN);
    }

    void kill() {
      ProcessHandle.of(pid).ifPresent(ProcessHandle::destroyForcibly);
    }
  }

  /** Every note is padded to this, so that one write replaces the last. */
  private static final int BYTES = 512;

  private static final long OWN_PID = ProcessHandle.current().pid();

  private final FileChannel file;
  private int port;

  ProcessNote(ClusterDirectory directory, NodeDescription node) throws IOException {
    file =
        FileChannel.open(
            directory.processNotes(node).resolve(String.valueOf(OWN_PID)),
            StandardOpenOption.CREATE,
            StandardOpenOption.WRITE);
    say(Stage.STARTING, "");
    file.lock();
  }

  synchronized void listensOn(int chosen) {
    port = chosen;
    say(Stage.STARTING, "");
  }

  synchronized void say(Stage stage, String waitsFor) {
    try {
      file.write(
          ByteBuffer.wrap(
              Arrays.copyOf(
                  (stage + " " + port + " " + waitsFor).getBytes(StandardCharsets.UTF_8), BYTES)),
          0);
    } catch (ClosedChannelException _) {
      // The process is ending.
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  @Override
  public void close() throws IOException {
    file.close();
  }

  /** The node's processes, other than this one. */
  public static synchronized List<Run> runsOf(ClusterDirectory directory, NodeDescription node) {
    List<Run> runs = new ArrayList<>();
    try (DirectoryStream<Path> notes = Files.newDirectoryStream(directory.processNotes(node))) {
      for (Path note : notes) {
        long pid = Long.parseLong(note.getFileName().toString());
        // Closing its own file again would cost a process its lock.
        if (pid != OWN_PID) {
          read(note, pid).ifPresent(runs::add);
        }
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return runs;
  }

  private static Optional<Run> read(Path note, long pid) throws IOException {
    try (FileChannel file = FileChannel.open(note);
        FileLock free = file.tryLock(0, 1, true)) {
      if (free == null) {
        String[] words = steadyText(note).split(" ", 3);
        return Optional.of(
            new Run(pid, Stage.valueOf(words[0]), Integer.parseInt(words[1]), words[2].trim()));
      }
      if (ProcessHandle.of(pid).isEmpty()) {
        Files.delete(note);
      }
    } catch (NoSuchFileException _) {
      // Another reader has found it to be of a dead process.
    }
    return Optional.empty();
  }

  /** A read that meets a write may get some of both. */
  private static String steadyText(Path note) throws IOException {
    while (true) {
      byte[] bytes = Files.readAllBytes(note);
      if (Arrays.equals(bytes, Files.readAllBytes(note))) {
        return new String(bytes, StandardCharsets.UTF_8);
      }
    }
  }
}
