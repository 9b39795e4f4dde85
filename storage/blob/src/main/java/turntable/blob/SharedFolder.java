package turntable.blob;

import static java.nio.file.LinkOption.NOFOLLOW_LINKS;
import static java.nio.file.StandardOpenOption.READ;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.ClosedByInterruptException;
import java.nio.channels.SeekableByteChannel;
import java.nio.file.DirectoryStream;
import java.nio.file.FileVisitOption;
import java.nio.file.FileVisitResult;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.SecureDirectoryStream;
import java.nio.file.SimpleFileVisitor;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import turntable.blob.BlobException.Reason;

/**
 * Others' files under a path that every node has. A table's metadata can name any path, and its
 * writer can make links, so a file outside {@code root} is refused. Writers do not escape the paths
 * in their URLs.
 */
public record SharedFolder(Path root, Links links) implements ForeignStore {
  private static final Pattern SCHEME = Pattern.compile("^file:(//(?=/))?");

  /** Where symbolic links may lead. */
  public enum Links {
    /** To below the root, which may not become a link itself. */
    WITHIN,
    /** To below wherever the root leads. */
    WITHIN_TARGET,
    ANYWHERE
  }

  public SharedFolder {
    root = root.toAbsolutePath().normalize();
  }

  public SharedFolder(Path root) {
    this(root, Links.WITHIN);
  }

  /** The folder at a path or a URL, which may be one of another kind of store. */
  public static SharedFolder at(String location) {
    String name = SCHEME.matcher(location).replaceFirst("");
    if (!name.startsWith("/") || name.startsWith("//") || name.indexOf(0) >= 0) {
      throw new BlobException(Reason.DENIED, '"' + location + "\" is not at s3:// or file:///");
    }
    return new SharedFolder(Path.of(name));
  }

  /** Where a location leads, once its links are followed. */
  private Path pathOf(String location) throws IOException {
    String name = SCHEME.matcher(location).replaceFirst("");
    if (name.startsWith("//")
        || name.indexOf(0) >= 0
        || !Path.of(name).normalize().startsWith(root)) {
      throw ForeignStore.outside(root.toString());
    }
    Path real = Path.of(name).normalize().toRealPath();
    if (!admits(real)) {
      throw ForeignStore.outside(root + " once its links are followed");
    }
    return real;
  }

  private boolean admits(Path real) throws IOException {
    return links == Links.ANYWHERE || real.startsWith(realRoot());
  }

  private Path realRoot() throws IOException {
    Path parent = root.getParent();
    return links == Links.WITHIN && parent != null
        ? parent.toRealPath().resolve(root.getFileName())
        : root.toRealPath();
  }

  @Override
  public boolean allows(String location) {
    try {
      pathOf(location);
      return true;
    } catch (NoSuchFileException _) {
      return true;
    } catch (IOException | BlobException _) {
      return false;
    }
  }

  @Override
  public Entry stat(String location) {
    try {
      BasicFileAttributes about = Files.readAttributes(pathOf(location), BasicFileAttributes.class);
      if (!about.isRegularFile()) {
        throw new BlobException(Reason.MISSING, "it is not a file");
      }
      return entryOf(location, about);
    } catch (IOException e) {
      throw failure(e);
    }
  }

  private static Entry entryOf(String location, BasicFileAttributes about) {
    return new Entry(location, about.size(), about.lastModifiedTime().toString());
  }

  /** A link that leads out is listed as a file, which then cannot be read. */
  @Override
  public List<Dated> list(String folder, Predicate<Dated> wanted) {
    try {
      Listing listing = new Listing(folder, pathOf(folder), wanted);
      Files.walkFileTree(
          listing.top, Set.of(FileVisitOption.FOLLOW_LINKS), Integer.MAX_VALUE, listing);
      return listing.found;
    } catch (IOException e) {
      throw failure(e);
    }
  }

  private final class Listing extends SimpleFileVisitor<Path> {
    private final String folder;
    private final Path top;
    private final Predicate<Dated> wanted;
    private final List<Dated> found = new ArrayList<>();

    Listing(String folder, Path top, Predicate<Dated> wanted) {
      this.folder = folder;
      this.top = top;
      this.wanted = wanted;
    }

    @Override
    public FileVisitResult preVisitDirectory(Path path, BasicFileAttributes about)
        throws IOException {
      if (!Files.isSymbolicLink(path) || admits(path.toRealPath())) {
        return FileVisitResult.CONTINUE;
      }
      visitFile(path, Files.readAttributes(path, BasicFileAttributes.class, NOFOLLOW_LINKS));
      return FileVisitResult.SKIP_SUBTREE;
    }

    @Override
    public FileVisitResult visitFile(Path path, BasicFileAttributes about) {
      Dated file =
          new Dated(
              entryOf(folder + top.relativize(path), about), about.lastModifiedTime().toInstant());
      if (wanted.test(file)) {
        found.add(file);
      }
      return FileVisitResult.CONTINUE;
    }
  }

  /** A write changes the time before the bytes, so the time is checked after the read. */
  @Override
  public void read(Entry file, long position, byte[] into, int start, int length) {
    try (SeekableByteChannel channel = open(pathOf(file.location()))) {
      channel.position(position);
      for (ByteBuffer rest = ByteBuffer.wrap(into, start, length); rest.hasRemaining(); ) {
        if (channel.read(rest) < 0) {
          throw ForeignStore.changed(file);
        }
      }
    } catch (IOException e) {
      throw failure(e);
    }
    requireUnchanged(file);
  }

  /** A part of the path may have become a link since it was checked, so no link is followed. */
  private SeekableByteChannel open(Path real) throws IOException {
    if (links != Links.ANYWHERE) {
      Path top = realRoot();
      try (DirectoryStream<Path> folder = Files.newDirectoryStream(top)) {
        if (folder instanceof SecureDirectoryStream<Path> secure && real.startsWith(top)) {
          return openBelow(secure, top.relativize(real));
        }
      }
    }
    return Files.newByteChannel(real, READ, NOFOLLOW_LINKS);
  }

  private static SeekableByteChannel openBelow(SecureDirectoryStream<Path> folder, Path path)
      throws IOException {
    if (path.getNameCount() == 1) {
      return folder.newByteChannel(path, Set.of(READ, NOFOLLOW_LINKS));
    }
    try (SecureDirectoryStream<Path> inner =
        folder.newDirectoryStream(path.getName(0), NOFOLLOW_LINKS)) {
      return openBelow(inner, path.subpath(1, path.getNameCount()));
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
