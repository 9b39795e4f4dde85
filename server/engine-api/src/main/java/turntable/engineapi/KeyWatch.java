package turntable.engineapi;

import java.util.List;
import org.jspecify.annotations.Nullable;
import turntable.sql.SqlException;
import turntable.sql.SqlState;
import turntable.sql.schema.PartitionBounds;

/**
 * Asks a write to report how it changed some columns, for a foreign key, in a {@link KeyReport}.
 *
 * @param columns their places in the table
 * @param referenced if so, a row is a key without NULLs that went away, followed by what it was
 *     changed to unless it was deleted. Otherwise it is a key that came, and is not all NULL.
 * @param partlyNull whether such a key also comes with each update of its row
 * @param deferred whether the checks will wait beyond the statement
 * @param partitions for those that will, if the table is divided
 * @param copyStamp that of rows which the transaction has only copied, and not changed; or zero
 * @param causes the places of the columns by whose old values a key's action finds its rows
 */
public record KeyWatch(
    List<Integer> columns,
    boolean referenced,
    boolean partlyNull,
    boolean deferred,
    @Nullable PartitionBounds partitions,
    long copyStamp,
    @Nullable List<Integer> causes) {
  /** For one statement, and for all that a transaction leaves to its commit. */
  public static final int MAX_BYTES = 32 << 20;

  public KeyWatch withCauses(List<Integer> places) {
    return places.isEmpty()
        ? this
        : new KeyWatch(columns, referenced, partlyNull, deferred, partitions, copyStamp, places);
  }

  public static SqlException tooMany() {
    return new SqlException(
            SqlState.PROGRAM_LIMIT_EXCEEDED,
            "more than " + (MAX_BYTES >> 20) + " MB of distinct keys await a foreign key check")
        .with('H', "Write fewer rows at once, or add the foreign key after loading.");
  }
}
