package turntable.parquet;

import java.io.EOFException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.util.List;
import turntable.sql.SqlException;
import turntable.sql.SqlState;

/** A file that does not change, read in ranges. Any failure is a {@link SqlException}. */
public interface RangedFile {
  long size();

  /** Fills part of an array, from a range that lies within the file. */
  void read(long position, byte[] into, int start, int length);

  /** How much is worth reading at once, given what a request costs. */
  default int requestBytes() {
    return 32 << 10;
  }

  /** Does some reads, side by side if each is a long wait. */
  default void runAll(List<Runnable> reads) {
    reads.forEach(Runnable::run);
  }

  static RangedFile of(FileChannel channel, long size) {
    return new RangedFile() {
      @Override
      public long size() {
        return size;
      }

      @Override
      public void read(long position, byte[] into, int start, int length) {
        try {
          for (ByteBuffer rest = ByteBuffer.wrap(into, start, length); rest.hasRemaining(); ) {
            if (channel.read(rest, position + rest.position() - start) < 0) {
              throw new EOFException("it has become shorter");
            }
          }
        } catch (IOException e) {
          throw new SqlException(SqlState.IO_ERROR, "the file cannot be read: " + e);
        }
      }
    };
  }
}
