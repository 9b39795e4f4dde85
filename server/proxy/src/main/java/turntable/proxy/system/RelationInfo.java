package turntable.proxy.system;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import turntable.metadata.Item;
import turntable.sql.parse.Identifiers;
import turntable.sql.schema.Definition;
import turntable.sql.schema.Definition.TableColumn;
import turntable.sql.schema.StoredObject;
import turntable.sql.type.SqlType;

/**
 * A row of pg_class.
 *
 * @param kind PostgreSQL's relkind: r, v, S or i
 * @param definition for an index, that of its table
 * @param item null for a system relation
 */
@SuppressWarnings("BadInstanceof") // A pattern names a value that may be null.
record RelationInfo(
    long id,
    SchemaInfo schema,
    String name,
    char kind,
    Definition definition,
    @Nullable Item item) {
  StoredObject.@Nullable Index index() {
    return item != null && item.object() instanceof StoredObject.Index index ? index : null;
  }

  private StoredObject.@Nullable Rel stored() {
    return item != null && item.object() instanceof StoredObject.Rel rel ? rel : null;
  }

  boolean isStoredTable() {
    return kind == 'r' && item != null;
  }

  /** An index's columns are its keys, numbered afresh. */
  List<TableColumn> columns() {
    StoredObject.Index index = index();
    if (index == null) {
      return ownColumns();
    }
    List<TableColumn> keys = new ArrayList<>();
    for (int columnId : index.columnIds()) {
      TableColumn key = column(columnId);
      keys.add(
          new TableColumn(
              keys.size() + 1,
              key == null ? "expr" : key.name(),
              key == null ? SqlType.TEXT : key.type(),
              false,
              null,
              Definition.Identity.NONE,
              null));
    }
    return keys;
  }

  private List<TableColumn> ownColumns() {
    return switch (definition) {
      case Definition.Table table -> table.columns();
      case Definition.View view -> view.columns();
      case Definition.SystemView view -> view.columns();
      case Definition.Sequence _ -> List.of();
    };
  }

  /** The column of this relation, or of this index's table, with an id. */
  @Nullable TableColumn column(long columnId) {
    return ownColumns().stream().filter(column -> column.id() == columnId).findFirst().orElse(null);
  }

  List<Definition.Check> checks() {
    return kind == 'r' && definition instanceof Definition.Table table ? table.checks() : List.of();
  }

  /** By column id; 0 is the relation's own. */
  Map<Integer, String> comments() {
    return stored() instanceof StoredObject.Rel rel ? rel.comments() : Map.of();
  }

  List<String> options() {
    return stored() instanceof StoredObject.Rel rel ? rel.storageOptions() : List.of();
  }

  boolean hasRowSecurity() {
    return stored() instanceof StoredObject.Rel rel
        && rel.options().contains(StoredObject.Rel.ROW_SECURITY);
  }

  boolean forcesRowSecurity() {
    return stored() instanceof StoredObject.Rel rel
        && rel.options().contains(StoredObject.Rel.FORCED_ROW_SECURITY);
  }

  String qualifiedName() {
    return Identifiers.quote(schema.name(), name);
  }
}
