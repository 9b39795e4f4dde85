package turntable.control.subscription;

import java.sql.SQLException;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.postgresql.copy.CopyOut;
import turntable.sql.SqlState;
import turntable.sql.parse.Identifiers;

/**
 * A table's definition on one of the servers.
 *
 * @param name with its schema, as a statement here would write it
 * @param quoted the same for a server of any release, whatever its keywords
 */
record Table(
    long id,
    String name,
    String quoted,
    boolean partitioned,
    boolean partition,
    Map<String, Column> columns) {
  // Bits of pg_trigger.tgtype.
  private static final int FOR_EACH_ROW = 1;
  private static final int BEFORE_EACH_INSERT = 7;

  /** A cast to {@code bareType}, which has no length, cuts nothing off. */
  record Column(
      String name,
      int number,
      String type,
      String bareType,
      long typeId,
      int modifier,
      boolean generated,
      boolean alwaysIdentity,
      Values values) {
    private String describe() {
      return (generated ? "a generated " : "")
          + type
          + (values.base().equals(type) ? "" : " over " + values.base())
          + (values.labels().isEmpty() ? "" : " " + values.labels());
    }
  }

  /** What a type comes to without its domains, and the labels if that is an enum. */
  record Values(String base, List<String> labels) {
    private static Values of(Sql server, long type, int modifier) throws SQLException {
      return server
          .query(
              row -> {
                if (row.getLong(2) != 0) {
                  return of(server, row.getLong(2), row.getInt(3));
                } else if (row.getLong(4) != 0) {
                  Values element = of(server, row.getLong(4), modifier);
                  return new Values(element.base() + "[]", element.labels());
                }
                return new Values(
                    row.getString(1),
                    server.texts(
                        "SELECT enumlabel FROM pg_enum WHERE enumtypid = ?::oid ORDER BY enumsortorder",
                        type));
              },
              "SELECT format_type(oid, ?), typbasetype::int8, typtypmod, typelem::int8 FROM pg_type WHERE oid = ?::oid",
              modifier,
              type)
          .getFirst();
    }

    /** An enum gains its labels here first. */
    private boolean hold(Values theirs) {
      return base.equals(theirs.base)
          && labels.stream().filter(theirs.labels::contains).toList().equals(theirs.labels);
    }
  }

  static Table read(Sql server, String name) throws SQLException {
    Table table = find(server, name);
    if (table == null) {
      throw Sql.refusal(SqlState.UNDEFINED_TABLE, "relation \"%s\" does not exist", name);
    }
    return table;
  }

  static @Nullable Table find(Sql server, String name) throws SQLException {
    return find(server, "to_regclass(?) AND relkind IN ('r', 'p')", name);
  }

  /** A materialized one. */
  static @Nullable Table findView(Sql server, String name) throws SQLException {
    return find(server, "to_regclass(?) AND relkind = 'm'", name);
  }

  static @Nullable Table find(Sql server, long id) throws SQLException {
    return find(server, "?::oid AND relkind IN ('r', 'p')", id);
  }

  private static @Nullable Table find(Sql server, String id, Object parameter) throws SQLException {
    List<Table> found =
        server.query(
            row ->
                new Table(
                    row.getLong(1),
                    nameOf(row.getString(2), row.getString(3)),
                    Sql.quote(row.getString(2), row.getString(3)),
                    row.getBoolean(4),
                    row.getBoolean(5),
                    columnsOf(server, row.getLong(1))),
            """
            SELECT c.oid::int8, nspname, relname, relkind = 'p', relispartition
            FROM pg_class c JOIN pg_namespace n ON n.oid = relnamespace WHERE c.oid = %s
            """
                .formatted(id),
            parameter);
    return found.isEmpty() ? null : found.getFirst();
  }

  private static Map<String, Column> columnsOf(Sql server, long id) throws SQLException {
    Map<String, Column> columns = new LinkedHashMap<>();
    server
        .query(
            row ->
                new Column(
                    row.getString(1),
                    row.getInt(2),
                    row.getString(3),
                    row.getString(4),
                    row.getLong(5),
                    row.getInt(6),
                    row.getBoolean(7),
                    row.getBoolean(8),
                    row.getLong(5) < Source.FIRST_USER_ID
                        ? new Values(row.getString(3), List.of())
                        : Values.of(server, row.getLong(5), row.getInt(6))),
            """
            SELECT attname, attnum, format_type(atttypid, atttypmod), format_type(atttypid, -1),
              atttypid::int8, atttypmod, attgenerated <> '', attidentity = 'a'
            FROM pg_attribute WHERE attrelid = ?::oid AND attnum > 0 AND NOT attisdropped ORDER BY attnum
            """,
            id)
        .forEach(column -> columns.put(column.name(), column));
    return columns;
  }

  static String nameOf(String schema, String table) {
    return Identifiers.quote(schema, table);
  }

  /**
   * Locks the source's table, and gives it as the snapshot has it. Null if a query would not show
   * that: names mean what they mean now, and a table that was rewritten since looks empty.
   */
  static @Nullable Table atSnapshot(Sql snapshot, String name) throws SQLException {
    Table table = find(snapshot, name);
    if (table == null || !table.name.equals(name)) {
      return null;
    }
    snapshot.run("LOCK " + table.ownRows() + " IN ACCESS SHARE MODE");
    // The catalogs are read at the snapshot, while the functions tell of the present.
    String changed =
        """
        WITH RECURSIVE earlier (id) AS (SELECT ?::oid UNION
          SELECT inhrelid FROM earlier JOIN pg_inherits ON inhparent = id JOIN pg_class c ON c.oid = id AND relkind = 'p'),
        present (id) AS (SELECT to_regclass(?)::oid UNION SELECT relid::oid FROM pg_partition_tree(to_regclass(?)))
        SELECT 1 FROM earlier FULL JOIN present USING (id) WHERE earlier.id IS NULL OR present.id IS NULL
          OR NOT EXISTS (SELECT FROM pg_class WHERE oid = id AND relfilenode = coalesce(pg_relation_filenode(id), 0))
          OR EXISTS (SELECT FROM pg_attribute WHERE attrelid = id AND CASE WHEN attnum > 0 AND NOT attisdropped THEN attname::text
            IS DISTINCT FROM (pg_identify_object_as_address('pg_class'::regclass, id, attnum)).object_names[3] END)
        """;
    return snapshot.texts(changed, table.id, name, name).isEmpty() ? table : null;
  }

  static SQLException changedMeanwhile(String name) {
    return Sql.refusal(
        SqlState.SERIALIZATION_FAILURE,
        "%s was rewritten on the source before it could be read",
        name);
  }

  boolean hasSameColumnsOn(Sql server) throws SQLException {
    return server
        .texts(
            "SELECT concat_ws(' ', attname, atttypid::int8, atttypmod) FROM pg_attribute WHERE attrelid = to_regclass(?) AND attnum > 0 AND NOT attisdropped ORDER BY attnum",
            name)
        .equals(
            columns.values().stream()
                .map(each -> each.name() + " " + each.typeId() + " " + each.modifier())
                .toList());
  }

  List<String> primaryKey(Sql server) throws SQLException {
    return server.texts(
        """
        SELECT attname FROM pg_index JOIN pg_attribute
          ON attrelid = indrelid AND attnum = ANY ((indkey::int2[])[0:indnkeyatts - 1])
        WHERE indrelid = to_regclass(?) AND indisprimary
        """,
        name);
  }

  /** Whether a subscription's change to one of these tables here may fire a row trigger. */
  static boolean anyFiresTriggers(Sql target, List<Table> tables) throws SQLException {
    return anyHasTrigger(target, tables, FOR_EACH_ROW);
  }

  private static boolean anyHasTrigger(Sql target, List<Table> tables, int type)
      throws SQLException {
    String owners =
        "SELECT tgrelid::int8 FROM pg_trigger WHERE tgenabled IN ('R', 'A') AND tgtype & %1$d = %1$d"
            .formatted(type);
    // A partition's trigger fires for the rows of the tables above it.
    return target
        .query(
            row -> row.getLong(1),
            tables.stream().anyMatch(Table::partitioned)
                ? "WITH RECURSIVE up (id) AS ("
                    + owners
                    + " UNION SELECT inhparent::int8 FROM up JOIN pg_inherits ON inhrelid::int8 = id) SELECT id FROM up"
                : owners)
        .stream()
        .anyMatch(id -> tables.stream().anyMatch(table -> table.id == id));
  }

  static boolean firesTriggers(Sql target, String name) throws SQLException {
    Table table = find(target, name);
    return table != null && anyFiresTriggers(target, List.of(table));
  }

  /** Whether a trigger gets each new row before it is stored, and may change it or keep it out. */
  static boolean interceptsRows(Sql target, String name) throws SQLException {
    Table table = find(target, name);
    return table != null && anyHasTrigger(target, List.of(table), BEFORE_EACH_INSERT);
  }

  /** Refuses a column of the source that this table would store in another way. */
  void requireLike(Column theirs) throws SQLException {
    Column own = column(theirs.name());
    if (!own.type().equals(theirs.type())
        || own.generated() != theirs.generated()
        || !own.values().hold(theirs.values())) {
      throw Sql.refusal(
          SqlState.DATATYPE_MISMATCH,
          "column \"%s\" of %s is %.300s on the source, and %.300s here",
          own.name(),
          name,
          theirs.describe(),
          own.describe());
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

  CopyOut copyOut(Sql server, Collection<String> wanted) throws SQLException {
    return server
        .copy()
        .copyOut("COPY (SELECT %s FROM %s) TO STDOUT".formatted(Sql.list(wanted), ownRows()));
  }

  /** For FROM: a parent by inheritance without its children, which are published by themselves. */
  String ownRows() {
    return (partitioned ? "" : "ONLY ") + quoted;
  }
}
