package turntable.proxy.execution;

import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import turntable.sql.SqlException;

/** The row at which a lot fails. A writer refuses a lot as a whole, so it is found by halving. */
record FailingRow<T>(T row, SqlException error) {
  /** Whether one row can be to blame, so that PostgreSQL would have finished those before it. */
  static boolean mayCause(SqlException error) {
    return error.origin() == SqlException.Origin.POSTGRES
        && error.state().code().matches("(2[123]|44)...|55P03|40001");
  }

  /**
   * Tries the parts of a lot that has failed, and hands on those that pass. Null if all do.
   *
   * @param attempt has no effect if it throws
   */
  static <T, R> @Nullable FailingRow<T> among(
      List<T> lot, Function<List<T>, R> attempt, BiConsumer<List<T>, R> passed) {
    int size = lot.size();
    for (List<T> rest = lot; !rest.isEmpty(); ) {
      List<T> part = rest.subList(0, Math.clamp(size / 2, 1, rest.size()));
      R outcome;
      try {
        outcome = attempt.apply(part);
      } catch (SqlException error) {
        if (!mayCause(error)) {
          throw error;
        }
        if (part.size() == 1) {
          return new FailingRow<>(part.getFirst(), error);
        }
        size = part.size();
        continue;
      }
      passed.accept(part, outcome);
      rest = rest.subList(part.size(), rest.size());
      size = size > part.size() ? size - part.size() : rest.size();
    }
    return null;
  }
}
