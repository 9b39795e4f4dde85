package turntable.catalog.host;

import java.io.BufferedInputStream;
import java.io.Closeable;
import java.io.IOException;
import java.io.InputStream;
import java.io.RandomAccessFile;
import java.nio.channels.FileChannel;
import java.nio.channels.OverlappingFileLockException;
import java.nio.file.FileStore;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;

/** A real directory, locked against other users while it is open. */
public final class FileDisk implements Disk, Closeable {
  private final Path directory;
  private final FileStore store;
  private final FileChannel lock;

  public FileDisk(Path directory) throws IOException {
    this.directory = Files.createDirectories(directory).toAbsolutePath();
    syncDirectory(Objects.requireNonNullElse(this.directory.getParent(), this.directory));
    store = Files.getFileStore(this.directory);
    lock =
        FileChannel.open(
            directory.resolve("catalog.lock"), StandardOpenOption.CREATE, StandardOpenOption.WRITE);
    if (!tryLock(lock)) {
      lock.close();
      throw new IOException(directory + " is in use by another catalog member");
    }
  }

  private static boolean tryLock(FileChannel file) throws IOException {
    try {
      return file.tryLock() != null;
    } catch (OverlappingFileLockException _) {
      return false;
    }
  }

  @Override
  public List<String> list(String prefix) throws IOException {
    try (Stream<Path> files = Files.list(directory)) {
      return files
          .map(file -> String.valueOf(file.getFileName()))
          .filter(name -> name.startsWith(prefix))
          .sorted()
          .toList();
    }
  }

  @Override
  public InputStream open(String name) throws IOException {
    return new BufferedInputStream(Files.newInputStream(directory.resolve(name)), 1 << 16);
  }

  @Override
  public Output create(String name) throws IOException {
    RandomAccessFile file = new RandomAccessFile(directory.resolve(name).toFile(), "rw");
    file.setLength(0);
    syncDirectory(directory);
    return new PaddedOutput(file);
  }

  @Override
  public void rename(String from, String to) throws IOException {
    Files.move(directory.resolve(from), directory.resolve(to), StandardCopyOption.ATOMIC_MOVE);
    syncDirectory(directory);
  }

  @Override
  public void delete(String name) throws IOException {
    Files.deleteIfExists(directory.resolve(name));
    syncDirectory(directory);
  }

  @Override
  public long freeBytes() {
    try {
      return store.getUsableSpace();
    } catch (IOException _) {
      // A broken disk is not full, and the next write says what is wrong.
      return Long.MAX_VALUE;
    }
  }

  private static void syncDirectory(Path path) throws IOException {
    try (FileChannel entries = FileChannel.open(path)) {
      entries.force(true);
    }
  }

  @Override
  public void close() throws IOException {
    lock.close();
  }
}
