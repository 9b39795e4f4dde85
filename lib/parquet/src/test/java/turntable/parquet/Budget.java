package turntable.parquet;

import turntable.sql.SqlException;
import turntable.sql.SqlState;

/** A statement with 32 MB. */
public final class Budget implements Host {
  private static final long MEMORY_BYTES = 32 << 20;

  public long reserved;
  public volatile boolean cancelled;

  @Override
  public synchronized void reserve(long bytes) {
    if (reserved + bytes > MEMORY_BYTES) {
      throw new SqlException(SqlState.OUT_OF_MEMORY, "no memory");
    }
    reserved += bytes;
  }

  @Override
  public void checkCancelled() {
    if (cancelled) {
      throw new SqlException(SqlState.QUERY_CANCELED, "cancelled");
    }
  }
}
