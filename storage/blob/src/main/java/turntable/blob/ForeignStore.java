package turntable.blob;

import java.util.List;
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

  Entry stat(String location);

  /** Every file in and below a folder, whose location ends with a slash. */
  List<Entry> list(String folder);

  /** Reads a range of just this state of the file. Any other counts as missing. */
  void read(Entry file, long position, byte[] into, int start, int length);

  /** Whether a request takes so long that reads should be large, and made side by side. */
  boolean isRemote();

  @Override
  default void close() {}

  static BlobException changed() {
    return new BlobException(Reason.MISSING, "it has changed since it was first seen");
  }
}
