package turntable.catalog.host;

import java.io.IOException;
import java.io.RandomAccessFile;
import java.util.concurrent.ThreadLocalRandom;

/**
 * A file that is kept ahead of its small appends with zeros. A sync then has only to overwrite a
 * page, and not also to record a new length, which takes the file system twice as long. Closing
 * cuts the zeros off; after a crash they look like a torn write.
 */
final class PaddedOutput implements Disk.Output {
  private static final byte[] PADDING = new byte[512 << 10];
  private static final int LEAST_PADDING = 128 << 10;
  private static final int LEAST_APPENDS = 16;

  /** For larger appends, writing every byte twice would cost more than it saves. */
  private static final int SMALL_BYTES = PADDING.length / LEAST_APPENDS;

  private final RandomAccessFile file;
  private long end;
  private long paddedEnd;
  private boolean syncedBefore;

  PaddedOutput(RandomAccessFile file) {
    this.file = file;
  }

  @Override
  public void append(byte[] bytes) throws IOException {
    long after = end + bytes.length;
    try {
      file.write(bytes);
      if (syncedBefore && after > paddedEnd && bytes.length <= SMALL_BYTES) {
        // Members' logs are alike, and a commit would wait if a majority padded at once.
        int most = Math.max(LEAST_PADDING, LEAST_APPENDS * bytes.length);
        int length = ThreadLocalRandom.current().nextInt(most / 2, most);
        paddedEnd = after + length;
        file.write(PADDING, 0, length);
        file.seek(after);
      }
    } catch (IOException failure) {
      file.seek(end);
      throw failure;
    }
    end = after;
  }

  @Override
  public void sync() throws IOException {
    file.getChannel().force(false);
    syncedBefore = true;
  }

  @Override
  public void close() throws IOException {
    try (file) {
      if (paddedEnd > end) {
        paddedEnd = end;
        file.setLength(end);
        file.getChannel().force(true);
      }
    }
  }
}
