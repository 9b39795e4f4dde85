package turntable.blob;

import java.time.Instant;
import java.util.List;
import java.util.function.Predicate;
import turntable.blob.BlobException.Reason;

/**
 * Files that others wrote, named by URL. It can neither change nor delete them. Any thread may use
 * it. Its failures are {@link BlobException}s, to which the caller adds the file's name.
 */
public interface ForeignStore extends AutoCloseable {
  /**
   * One state of a file.
   *
   * @param version changes whenever the file does: an ETag, or a time
   */
  record Entry(String location, long size, String version) {}

  /** {@code writtenAt} is by the store's clock, and the end of time if the store does not say. */
  record Dated(Entry entry, Instant writtenAt) {}

  /** False for a location outside the folder that this store is confined to. */
  default boolean allows(String location) {
    return true;
  }

  Entry stat(String location);

  /** Throws unless {@link #read} would find this state of the file. */
  default void requireUnchanged(Entry file) {
    if (!stat(file.location()).equals(file)) {
      throw changed(file);
    }
  }

  /** The wanted files in and below a folder, whose location ends with a slash. */
  List<Dated> list(String folder, Predicate<Dated> wanted);

  /** Reads a range of just this state of the file. Any other counts as missing. */
  void read(Entry file, long position, byte[] into, int start, int length);

  /** Whether a request takes so long that reads should be large, and made side by side. */
  boolean isRemote();

  @Override
  default void close() {}

  static BlobException outside(String folder) {
    return new BlobException(
        Reason.DENIED, "it is not under " + folder + "; adopt's --root names a wider folder");
  }

  static BlobException changed(Entry file) {
    return new BlobException(
        Reason.MISSING,
        "it has changed since it was first seen, with %d bytes at the version %s"
            .formatted(file.size(), file.version()));
  }
}
