package turntable.parquet.page;

import java.nio.BufferUnderflowException;
import java.util.NoSuchElementException;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import turntable.sql.SqlException;
import turntable.sql.SqlState;

/** The error for a file whose bytes make no sense. */
public final class Damage {
  private Damage() {}

  public static SqlException of(String how) {
    return new SqlException(SqlState.DATA_CORRUPTED, "the Parquet file is damaged: " + how);
  }

  /** Runs code that trusts lengths and indexes from the file to the bounds checks. */
  public static <T extends @Nullable Object> T guarding(Supplier<T> work) {
    try {
      return work.get();
    } catch (IndexOutOfBoundsException
        | BufferUnderflowException
        | IllegalArgumentException
        | NoSuchElementException
        | ArithmeticException _) {
      throw of("a length or an index is out of bounds");
    }
  }
}
