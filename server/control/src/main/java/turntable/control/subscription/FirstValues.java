package turntable.control.subscription;

import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** What the source gave to the rows that a table had when a column was added. It sends none. */
record FirstValues(Sql source, Table theirs, Progress.Copy copy) {
  /** For the rows of an insert that is older than these columns. Those not known are left out. */
  Map<String, @Nullable String> of(List<String> columns) throws SQLException {
    Map<String, @Nullable String> values = new LinkedHashMap<>();
    for (String column : columns) {
      String stored = stored(column);
      // Without a copy, the outline may be newer than the insert.
      if (stored != null || (copy.position() > 0 && hasSameFiles() && mayBeNull(column))) {
        values.put(column, stored);
      }
    }
    return values;
  }

  /** The one value, or two if it cannot be told. {@code horizon} is from before the column. */
  List<@Nullable String> candidates(String column, long horizon) throws SQLException {
    String stored = stored(column);
    if (stored != null || hasSameFiles()) {
      return Collections.singletonList(stored);
    }
    String values = "%s::text FROM %s".formatted(Sql.quote(column), theirs.ownRows());
    List<String> found =
        source.texts(
            "SELECT %s WHERE NOT %s LIMIT 1".formatted(values, RowOrigins.since(source, horizon)));
    if (found.isEmpty()) {
      found = source.texts("SELECT DISTINCT " + values + " LIMIT 2");
    }
    return found.isEmpty() ? Collections.singletonList(null) : new ArrayList<>(found);
  }

  private @Nullable String stored(String column) throws SQLException {
    List<String> values =
        source.texts(
            """
            SELECT (attmissingval::text::text[])[1] FROM pg_attribute
            WHERE attrelid IN (SELECT ?::oid UNION SELECT relid::oid FROM pg_partition_tree(?::oid))
              AND attname = ? AND atthasmissing LIMIT 1
            """,
            theirs.id(),
            theirs.id(),
            column);
    return values.isEmpty() ? null : values.getFirst();
  }

  /** A rewrite moves the stored value into the rows, so this must be asked after that. */
  private boolean hasSameFiles() throws SQLException {
    Map<Long, Outline.Storage> before = copy.outline().storage();
    List<Map.Entry<Long, Long>> now =
        source.query(
            row -> Map.entry(row.getLong(1), row.getLong(2)),
            "SELECT oid::int8, relfilenode::int8 FROM pg_class WHERE oid = ANY (?::oid[])",
            (Object) before.keySet().toArray(Long[]::new));
    return now.stream().anyMatch(each -> each.getValue() != 0)
        && before.entrySet().stream()
            .allMatch(each -> now.contains(Map.entry(each.getKey(), each.getValue().file())));
  }

  /** If not, an update has filled it since. */
  private boolean mayBeNull(String column) throws SQLException {
    return source
        .texts(
            "SELECT 1 FROM pg_attribute WHERE attrelid = ?::oid AND attname = ? AND attnotnull",
            theirs.id(),
            column)
        .isEmpty();
  }
}
