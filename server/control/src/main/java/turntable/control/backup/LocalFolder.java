package turntable.control.backup;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.channels.FileChannel;
import java.nio.file.DirectoryNotEmptyException;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;
import turntable.blob.BlobException;

/** A directory. It takes files only beside the marker, since it may have been unmounted. */
public final class LocalFolder implements Folder {
  static final String DRAFTS = "unfinished/";

  private final Path root;
  private final FileCalls calls = new FileCalls();

  public LocalFolder(Path root) {
    this.root = root;
  }

  @Override
  public void put(String name, byte[] contents) {
    if (!name.equals(Archive.MARKER) && !has(Archive.MARKER)) {
      throw new BlobException(BlobException.Reason.UNAVAILABLE, Archive.absenceFrom(this));
    }
    run(() -> store(name, contents));
  }

  private void run(Runnable call) {
    var _ =
        calls.make(() -> {
          call.run();
          return root;
        });
  }

  private void store(String name, byte[] contents) {
    try {
      Path file = root.resolve(name);
      makeDirectory(requireNonNull(file.getParent()));
      makeDirectory(root.resolve(DRAFTS));
      Path draft = Files.createTempFile(root.resolve(DRAFTS), "", "");
      try {
        Files.write(draft, contents, StandardOpenOption.WRITE, StandardOpenOption.DSYNC);
        publish(draft, file);
      } finally {
        Files.deleteIfExists(draft);
      }
    } catch (IOException e) {
      throw failure("store " + name, e);
    }
  }

  /** Under the lock, so that nobody counts on a directory whose name is not synced yet. */
  private synchronized void makeDirectory(Path directory) throws IOException {
    if (!directory.equals(root) && !Files.isDirectory(directory)) {
      Path parent = requireNonNull(directory.getParent());
      makeDirectory(parent);
      try {
        Files.createDirectory(directory);
      } catch (FileAlreadyExistsException _) {
        // Another controller was quicker.
      }
      sync(parent);
    }
  }

  public static void publish(Path draft, Path target) throws IOException {
    Files.move(draft, target, StandardCopyOption.ATOMIC_MOVE);
    sync(requireNonNull(target.toAbsolutePath().getParent()));
  }

  public static void sync(Path directory) throws IOException {
    try (FileChannel channel = FileChannel.open(directory)) {
      channel.force(true);
    }
  }

  @Override
  public byte[] get(String name) {
    return calls.make(() -> read(name));
  }

  private byte[] read(String name) {
    try {
      return Files.readAllBytes(root.resolve(name));
    } catch (NoSuchFileException _) {
      throw new BlobException(BlobException.Reason.MISSING, name + " is missing");
    } catch (IOException e) {
      throw failure("read " + name, e);
    }
  }

  @Override
  public boolean has(String name) {
    return calls.make(() -> Files.isRegularFile(root.resolve(name)));
  }

  @Override
  public Stream<String> list(String prefix, String after) {
    return calls.make(() -> children(prefix, after)).stream()
        .flatMap(name -> name.endsWith("/") ? list(name, after) : Stream.of(name))
        .filter(name -> name.compareTo(after) > 0);
  }

  private List<String> children(String prefix, String after) {
    try (Stream<Path> children = Files.list(root.resolve(prefix))) {
      return children
          .map(child -> prefix + child.getFileName() + (Files.isDirectory(child) ? "/" : ""))
          .filter(name -> name.compareTo(after) > 0 || after.startsWith(name))
          .sorted()
          .toList();
    } catch (NoSuchFileException _) {
      return List.of();
    } catch (IOException e) {
      throw failure("list " + prefix, e);
    } catch (UncheckedIOException e) {
      throw failure("list " + prefix, requireNonNull(e.getCause()));
    }
  }

  /** Takes the file's directory too, if that is left empty. A put that meets this is repeated. */
  @Override
  public void delete(String name) {
    run(() -> remove(name));
  }

  private void remove(String name) {
    try {
      Path file = root.resolve(name);
      Files.deleteIfExists(file);
      if (name.indexOf('/') != name.lastIndexOf('/')) {
        Files.deleteIfExists(requireNonNull(file.getParent()));
      }
    } catch (DirectoryNotEmptyException _) {
      // The usual case.
    } catch (IOException e) {
      throw failure("delete " + name, e);
    }
  }

  @Override
  public Duration silence() {
    return calls.silence();
  }

  private BlobException failure(String what, IOException cause) {
    return new BlobException(
        BlobException.Reason.UNAVAILABLE, "could not " + what + " in " + root + ": " + cause);
  }

  @Override
  public String toString() {
    return root.toString();
  }
}
