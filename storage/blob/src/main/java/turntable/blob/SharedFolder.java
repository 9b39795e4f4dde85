package turntable.blob;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.ClosedByInterruptException;
import java.nio.channels.FileChannel;
import java.nio.file.FileVisitOption;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import turntable.blob.BlobException.Reason;

/**
 * Others' files under a path that every node has. A table's metadata can name any path, so one
 * outside {@code root} is refused. Writers do not escape the paths in their URLs.
 */
public record SharedFolder(Path root) implements ForeignStore {
  private static final Pattern SCHEME = Pattern.compile("^file:(//(?=/))?");

  public SharedFolder {
    root = root.toAbsolutePath().normalize();
  }

  /** The folder at a path or a URL, which may be one of another kind of store. */
  public static SharedFolder at(String location) {
    String name = SCHEME.matcher(location).replaceFirst("");
    if (!name.startsWith("/") || name.startsWith("//") || name.indexOf(0) >= 0) {
      throw new BlobException(Reason.DENIED, '"' + location + "\" is not at s3:// or file:///");
    }
    return new SharedFolder(Path.of(name));
  }

  private Path pathOf(String location) {
    String name = SCHEME.matcher(location).replaceFirst("");
    if (name.startsWith("//")
        || name.indexOf(0) >= 0
        || !Path.of(name).normalize().startsWith(root)) {
      throw new BlobException(Reason.DENIED, "it is not under " + root);
    }
    return Path.of(name).normalize();
  }

  @Override
  public Entry stat(String location) {
    try {
      BasicFileAttributes about = Files.readAttributes(pathOf(location), BasicFileAttributes.class);
      if (!about.isRegularFile()) {
        throw new BlobException(Reason.MISSING, "it is not a file");
      }
      return new Entry(location, about.size(), about.lastModifiedTime().toString());
    } catch (IOException e) {
      throw failure(e);
    }
  }

  @Override
  public List<Entry> list(String folder) {
    Path top = pathOf(folder);
    try (Stream<Path> all = Files.walk(top, FileVisitOption.FOLLOW_LINKS)) {
      return all.filter(path -> !Files.isDirectory(path))
          .map(path -> stat(folder + top.relativize(path)))
          .toList();
    } catch (IOException e) {
      throw failure(e);
    } catch (UncheckedIOException e) {
      throw failure(requireNonNull(e.getCause()));
    }
  }

  /** A write changes the time before the bytes, so the time is checked after the read. */
  @Override
  public void read(Entry file, long position, byte[] into, int start, int length) {
    try (FileChannel channel = FileChannel.open(pathOf(file.location()))) {
      for (ByteBuffer rest = ByteBuffer.wrap(into, start, length); rest.hasRemaining(); ) {
        if (channel.read(rest, position + rest.position() - start) < 0) {
          throw ForeignStore.changed();
        }
      }
    } catch (IOException e) {
      throw failure(e);
    }
    if (!stat(file.location()).equals(file)) {
      throw ForeignStore.changed();
    }
  }

  @Override
  public boolean isRemote() {
    return false;
  }

  private static BlobException failure(Throwable cause) {
    return switch (cause) {
      case NoSuchFileException _ -> new BlobException(Reason.MISSING, "it does not exist");
      case ClosedByInterruptException _ ->
          new BlobException(Reason.UNAVAILABLE, "the read was interrupted");
      default -> new BlobException(Reason.DENIED, cause.toString());
    };
  }
}
