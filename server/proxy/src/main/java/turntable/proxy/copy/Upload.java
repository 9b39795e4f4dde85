package turntable.proxy.copy;

import java.io.EOFException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.util.zip.CRC32C;
import turntable.kernel.ScratchDisk;
import turntable.parquet.RangedFile;
import turntable.sql.SqlException;
import turntable.sql.SqlState;

/**
 * A client's Parquet file on the proxy's disk. Each call is refused if that disk hangs or fails.
 */
final class Upload implements RangedFile, AutoCloseable {
  /** An upload leaves this much of the disk to others. */
  private static final long RESERVE_BYTES = 256 << 20;

  private static final long BYTES_PER_SPACE_CHECK = 16 << 20;
  private static final int BYTES_CHECKED_AT_ONCE = 256 << 10;

  private final ScratchDisk disk;
  private final FileChannel file;
  private final CRC32C received = new CRC32C();
  private long size;
  private long unchecked;

  Upload(ScratchDisk disk) {
    this.disk = disk;
    file = disk.open(".parquet");
  }

  void append(byte[] part) {
    received.update(part);
    unchecked += part.length;
    if (unchecked > BYTES_PER_SPACE_CHECK) {
      unchecked = 0;
      if (disk.freeBytes() < RESERVE_BYTES) {
        throw new SqlException(
            SqlState.DISK_FULL,
            "the proxy cannot hold the Parquet file: its temporary directory is nearly full");
      }
    }
    for (ByteBuffer rest = ByteBuffer.wrap(part); rest.hasRemaining(); ) {
      size += disk.use(() -> file.write(rest));
    }
  }

  @Override
  public long size() {
    return size;
  }

  @Override
  public void read(long position, byte[] into, int start, int length) {
    for (ByteBuffer rest = ByteBuffer.wrap(into, start, length); rest.hasRemaining(); ) {
      int _ =
          disk.use(() -> {
            int count = file.read(rest, position + rest.position() - start);
            if (count < 0) {
              throw new EOFException("a file has become shorter");
            }
            return count;
          });
    }
  }

  /** Most Parquet files have no checksums, so the disk could have changed any row unnoticed. */
  void requireAsReceived(Runnable checkCancelled) {
    CRC32C found = new CRC32C();
    byte[] part = new byte[(int) Math.min(size, BYTES_CHECKED_AT_ONCE)];
    for (long at = 0; at < size; at += part.length) {
      checkCancelled.run();
      int length = (int) Math.min(part.length, size - at);
      read(at, part, 0, length);
      found.update(part, 0, length);
    }
    if (found.getValue() != received.getValue()) {
      throw new SqlException(
              SqlState.SERIALIZATION_FAILURE,
              "the proxy cannot read back its copy of the Parquet file: it is damaged")
          .with('H', "Nothing was changed. Send it again.");
    }
  }

  @Override
  public void close() {
    disk.close(file);
  }
}
