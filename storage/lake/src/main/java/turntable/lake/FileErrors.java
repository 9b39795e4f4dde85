package turntable.lake;

import java.util.List;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import turntable.blob.BlobException;
import turntable.blob.ForeignStore;
import turntable.blob.ForeignStore.Dated;
import turntable.sql.SqlException;
import turntable.sql.SqlState;

/** Makes every error about a file name it. */
public final class FileErrors {
  private FileErrors() {}

  /** The work must be about this file alone. */
  public static <T extends @Nullable Object> T naming(String location, Supplier<T> work) {
    try {
      return work.get();
    } catch (BlobException e) {
      throw named(location, of(e));
    } catch (SqlException e) {
      throw named(location, e);
    }
  }

  public static List<Dated> list(String folder, ForeignStore store, Predicate<Dated> wanted) {
    return naming(folder, () -> store.list(folder, wanted));
  }

  /** A cancel has nothing to do with the file, and clients know its words. */
  public static SqlException named(String location, SqlException error) {
    return error.state().code().startsWith("57")
        ? error
        : new SqlException(
                error.state(),
                "could not read \"" + location + "\": " + error.getMessage(),
                error.fields())
            .from(error.origin());
  }

  /**
   * Whether it is about a file that is missing, changed, damaged, or has a value that is refused.
   */
  public static boolean isLasting(SqlException error) {
    return error.state().code().matches("58030|XX001|0A000|22...|42...");
  }

  /** Only an outage asks for a retry. */
  static SqlException of(BlobException failure) {
    boolean passing = failure.reason() == BlobException.Reason.UNAVAILABLE;
    return new SqlException(
        passing ? SqlState.SERIALIZATION_FAILURE : SqlState.IO_ERROR,
        String.valueOf(failure.getMessage()));
  }
}
