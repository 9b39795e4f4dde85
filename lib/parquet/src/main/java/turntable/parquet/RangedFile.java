package turntable.parquet;

import java.util.List;
import turntable.sql.SqlException;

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
}
