package turntable.proxy.ddl.edit;

import java.util.stream.Stream;
import turntable.metadata.Item;
import turntable.sql.SqlException;
import turntable.sql.schema.Definition;
import turntable.sql.schema.Definition.TableColumn;
import turntable.sql.schema.StoredObject;
import turntable.sql.type.NamedType;

/**
 * Where a composite type can be used. Each stored value holds its fields' names and types, so
 * nothing may be able to change those. And storage knows no composite type, so it can compute
 * nothing from such a column.
 */
public final class CompositeColumns {
  /** The first version of a cluster in which every node can read such values. */
  private static final int SINCE = 5;

  private CompositeColumns() {}

  static void requireFit(StoredObject.Rel rel, Editor editor) {
    if (rel.definition() instanceof Definition.View) {
      return;
    }
    for (TableColumn column : rel.definition().columns()) {
      if (column.type().named() instanceof NamedType.Row row) {
        Item type = editor.entries().byId(row.entryId());
        if (type == null || !type.isComposite()) {
          throw SqlException.unsupported("a column of a table's row type");
        }
        if (rel.definition() instanceof Definition.Table table) {
          editor.workspace().requireVersion(SINCE, "a column of a composite type");
          requireStorable(column, type, table);
          if (rel.partitioning() != null) {
            throw refusal("in a partitioned table");
          }
        }
      }
    }
  }

  private static void requireStorable(TableColumn column, Item type, Definition.Table table) {
    if (column.type().array()) {
      throw SqlException.unsupported("a column that is an array of a composite type");
    }
    if (type.rel().definition().columns().stream()
        .anyMatch(field -> field.type().named() != null)) {
      throw refusal("with a field that is an enum, a domain or a composite");
    }
    if (column.defaultExpression() != null) {
      throw refusal("that is generated, or has a default");
    }
    if (Stream.concat(Stream.ofNullable(table.primaryKey()), table.uniqueKeys().stream())
            .anyMatch(key -> key.columnIds().contains(column.id()))
        || Stream.concat(
                table.indexes().stream(),
                table.uniqueKeys().stream().flatMap(key -> Stream.ofNullable(key.computed())))
            .anyMatch(index -> reads(index, column))) {
      throw inIndex();
    }
  }

  private static boolean reads(Definition.Index index, TableColumn column) {
    return index.included().contains(column.name())
        || index.parts().stream().anyMatch(part -> part.columnId() == column.id())
        || Stream.concat(
                Stream.ofNullable(index.where()),
                index.parts().stream().flatMap(part -> Stream.ofNullable(part.expression())))
            .anyMatch(tree -> tree.names(column.id()));
  }

  public static SqlException inIndex() {
    return refusal("in a key or an index");
  }

  static SqlException refusal(String which) {
    return SqlException.unsupported("a column of a composite type " + which);
  }
}
