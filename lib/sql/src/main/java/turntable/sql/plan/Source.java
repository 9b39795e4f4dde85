package turntable.sql.plan;

import java.util.List;
import turntable.sql.type.SqlType;

/**
 * What a slot holds. A stored table's columns are its own, in order, then {@code _row_id} and
 * {@code _stamp}, both bigint.
 *
 * @param key the columns that the rows are unique and sorted by, if any
 */
public record Source(Role role, List<String> names, List<SqlType> types, List<Integer> key) {
  /** The field of {@code _row_id}, or -1 unless it is a stored table. */
  int rowIdField() {
    int field = names.size() - 2;
    return (role == Role.TABLE || role == Role.TARGET)
            && field >= 0
            && names.subList(field, field + 2).equals(List.of("_row_id", "_stamp"))
        ? field
        : -1;
  }

  public enum Role {
    /** A stored table at the read point. */
    TABLE,
    /**
     * The table being written. To re-check rows, the writer runs the query again with only their
     * newest state here.
     */
    TARGET,
    /**
     * For ON CONFLICT DO UPDATE: the stored row with its id and stamp, then the proposed row's
     * columns.
     */
    CONFLICTS,
    /**
     * For testing changed rows again: the values that a row was joined to, the row's id, and a
     * number for the pair.
     */
    JOINED,
    /**
     * The rows written or locked (the old ones for a delete): the table's columns, then the write's
     * extra columns.
     */
    CHANGED,
    /** Rows that come with the request, as from COPY. */
    SUPPLIED,
    /** The rows of a subquery that a write computes only once. */
    SAVED,
    /** A system view, which only a proxy can read. */
    SYSTEM
  }
}
