package turntable.lake;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.List;
import turntable.sql.SqlException;
import turntable.sql.parse.Identifiers;

/**
 * One state of a table in a lake.
 *
 * @param id the source's own, or 0 if it has none
 * @param files in the order of their rows' ids
 * @param nextRowId is above every id of this snapshot and of those before it
 */
public record LakeSnapshot(
    long id, List<LakeColumn> columns, List<LakeFile> files, long nextRowId) {
  /** What comes before a table's first snapshot. */
  public static final LakeSnapshot NONE = new LakeSnapshot(0, List.of(), List.of(), 0);

  /** PostgreSQL's limit. */
  private static final int MAX_COLUMNS = 1_600;

  public LakeSnapshot {
    columns = List.copyOf(columns);
    files = List.copyOf(files);
    if (columns.size() > MAX_COLUMNS) {
      throw SqlException.unsupported("a table with over " + MAX_COLUMNS + " columns");
    }
    for (LakeColumn column : columns) {
      String name = column.name();
      if (name.isEmpty()
          || name.indexOf(0) >= 0
          || name.getBytes(UTF_8).length > Identifiers.MAX_BYTES) {
        throw SqlException.unsupported(
            "the column name \"%s\", which is empty, has a NUL or is over %d bytes long,"
                .formatted(name.replace('\0', ' '), Identifiers.MAX_BYTES));
      }
    }
  }
}
