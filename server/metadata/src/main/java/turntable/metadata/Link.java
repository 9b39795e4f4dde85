package turntable.metadata;

import static java.util.Objects.requireNonNull;

import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import turntable.sql.SqlException;
import turntable.sql.SqlState;
import turntable.sql.parse.Identifiers;
import turntable.sql.schema.Definition.TableColumn;
import turntable.sql.schema.StoredObject;

/** A foreign key with its two tables, under one view of the entries. */
public record Link(Item item, End child, End parent) {
  /** A table, and the key's columns in it. */
  public record End(Item table, String sqlName, List<TableColumn> columns) {
    static End of(StoredObject.KeyEnd end, Entries entries) {
      Item table = requireNonNull(entries.byId(end.tableId()));
      return new End(table, entries.sqlName(table), end.columnsIn(table.table()));
    }

    /** The columns as a statement writes them, each after the prefix. */
    public List<String> quoted(String prefix) {
      return columns.stream().map(column -> prefix + Identifiers.quote(column.name())).toList();
    }

    public String list() {
      return String.join(", ", quoted(""));
    }
  }

  public static Link of(Item item, Entries entries) {
    End child = End.of(item.foreignKey().child(), entries);
    // Statements reach the children through the key's partition, if it has one.
    return new Link(
        item,
        new End(child.table(), entries.sqlName(holder(item, entries)), child.columns()),
        End.of(item.foreignKey().parent(), entries));
  }

  /** The table or the partition that was given the key. */
  public static Item holder(Item key, Entries entries) {
    return requireNonNull(entries.byId(key.foreignKey().holderId()));
  }

  /** For errors, which name a row's partition. */
  public Link fromPartition(Item partition) {
    return new Link(item, new End(partition, child.sqlName(), child.columns()), parent);
  }

  public StoredObject.ForeignKey key() {
    return item.foreignKey();
  }

  /** The condition that the child row {@code c} refers to the parent row {@code p}. */
  public String join() {
    List<String> from = child.quoted("c.");
    List<String> to = parent.quoted("p.");
    return IntStream.range(0, from.size())
        .mapToObj(i -> to.get(i) + " = " + from.get(i) + collation(i))
        .collect(Collectors.joining(" AND "));
  }

  /** Two columns' collations may conflict, though all compare alike. */
  private String collation(int column) {
    return child.columns().get(column).effectiveCollation() == null ? "" : " COLLATE \"C\"";
  }

  /** The columns that ON DELETE SET NULL or SET DEFAULT sets. */
  public List<TableColumn> cleared() {
    return key().clearedIds().isEmpty()
        ? child.columns()
        : key().clearedIds().stream().map(child.table().table()::column).toList();
  }

  /** For a child row. {@code values} is null if they may not be shown. */
  public SqlException notPresent(@Nullable String values, Entries entries) {
    return ofChild(
        shown(child, values) + " is not present in table \"" + parent.table().name() + "\".",
        entries);
  }

  public SqlException partlyNull(Entries entries) {
    return ofChild("MATCH FULL does not allow mixing of null and nonnull key values.", entries);
  }

  /**
   * For a parent row in {@code holder}, to which the key refers under this name. {@code values} is
   * null if they may not be shown.
   */
  public SqlException stillReferenced(
      @Nullable String values, Item holder, String name, Entries entries) {
    String table = '"' + holder(item, entries).name() + '"';
    return violation(
            "update or delete on table \""
                + holder.name()
                + "\" violates foreign key constraint \""
                + name
                + "\" on table "
                + table,
            shown(parent, values) + " is still referenced from table " + table + ".",
            entries)
        .with('n', name);
  }

  private static String shown(End end, @Nullable String values) {
    return values == null
        ? "Key"
        : end.columns().stream()
            .map(TableColumn::name)
            .collect(Collectors.joining(", ", "Key (", ")=(" + values + ")"));
  }

  private SqlException ofChild(String detail, Entries entries) {
    return violation(
        "insert or update on table \""
            + child.table().name()
            + "\" violates foreign key constraint \""
            + item.name()
            + '"',
        detail,
        entries);
  }

  private SqlException violation(String message, String detail, Entries entries) {
    return new SqlException(SqlState.FOREIGN_KEY_VIOLATION, message)
        .with('D', detail)
        .with('s', entries.schemaName(child.table()))
        .with('t', child.table().name())
        .with('n', item.name());
  }
}
