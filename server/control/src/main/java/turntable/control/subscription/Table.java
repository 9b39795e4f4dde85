package turntable.control.subscription;

import java.sql.SQLException;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import turntable.sql.SqlState;
import turntable.sql.parse.Identifiers;

/**
 * A table's definition on one of the servers.
 *
 * @param name with its schema, as a statement would write it
 */
record Table(String name, boolean partitioned, Map<String, Column> columns) {
  /** A cast to {@code bareType}, which has no length, cuts nothing off. */
  record Column(
      String name,
      String type,
      String bareType,
      long typeId,
      int modifier,
      boolean generated,
      boolean alwaysIdentity) {}

  private record Found(long id, boolean partitioned) {}

  static Table read(Sql server, String name) throws SQLException {
    Found found =
        server
            .query(
                row -> new Found(row.getLong(1), row.getBoolean(2)),
                "SELECT oid::int8, relkind = 'p' FROM pg_class WHERE oid = to_regclass(?) AND relkind IN ('r', 'p')",
                name)
            .stream()
            .findFirst()
            .orElseThrow(() ->
                Sql.refusal(SqlState.UNDEFINED_TABLE, "relation \"%s\" does not exist", name));
    Map<String, Column> columns = new LinkedHashMap<>();
    server
        .query(
            row ->
                new Column(
                    row.getString(1),
                    row.getString(2),
                    row.getString(3),
                    row.getLong(4),
                    row.getInt(5),
                    row.getBoolean(6),
                    row.getBoolean(7)),
            """
            SELECT attname, format_type(atttypid, atttypmod), format_type(atttypid, -1),
              atttypid::int8, atttypmod, attgenerated <> '', attidentity = 'a'
            FROM pg_attribute WHERE attrelid = ?::oid AND attnum > 0 AND NOT attisdropped ORDER BY attnum
            """,
            found.id())
        .forEach(column -> columns.put(column.name(), column));
    return new Table(name, found.partitioned(), columns);
  }

  static String nameOf(String schema, String table) {
    return Identifiers.quote(schema, table);
  }

  List<String> primaryKey(Sql server) throws SQLException {
    return server.texts(
        """
        SELECT attname FROM pg_index JOIN pg_attribute ON attrelid = indrelid AND attnum = ANY (indkey)
        WHERE indrelid = to_regclass(?) AND indisprimary
        """,
        name);
  }

  /** PostgreSQL shows a table as empty to a snapshot from before it was rewritten or truncated. */
  void requireSameFiles(Sql snapshot) throws SQLException {
    snapshot.run("LOCK " + ownRows() + " IN ACCESS SHARE MODE");
    // pg_class is read at the snapshot, while the functions tell of the present.
    String changed =
        """
        SELECT id FROM (SELECT ?::regclass UNION SELECT relid FROM pg_partition_tree(?::regclass)) t (id)
        WHERE NOT EXISTS (SELECT FROM pg_class WHERE oid = id AND relfilenode = coalesce(pg_relation_filenode(id), 0))
        """;
    if (!snapshot.texts(changed, name, name).isEmpty()) {
      throw Sql.refusal(
          SqlState.SERIALIZATION_FAILURE,
          "%s was rewritten on the source before it could be read",
          name);
    }
  }

  Column column(String wanted) throws SQLException {
    Column column = columns.get(wanted);
    if (column == null) {
      throw Sql.refusal(
          SqlState.UNDEFINED_COLUMN, "table %s lacks the source's column \"%s\"", name, wanted);
    }
    return column;
  }

  List<String> storedColumns() {
    return columns.values().stream().filter(each -> !each.generated()).map(Column::name).toList();
  }

  /** For FROM: a parent by inheritance without its children, which are published by themselves. */
  String ownRows() {
    return (partitioned ? "" : "ONLY ") + name;
  }
}
