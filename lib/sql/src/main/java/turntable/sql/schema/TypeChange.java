package turntable.sql.schema;

import java.util.List;
import turntable.sql.schema.Definition.TableColumn;
import turntable.sql.type.NamedType;
import turntable.sql.type.SqlType;
import turntable.sql.type.Types;

/**
 * Puts the newer form of an enum or a domain into the definitions that have copies of it. Trees
 * need no change.
 */
public record TypeChange(NamedType.Declared older, NamedType.Declared newer) {
  /** For the type itself, or a user of it. */
  public StoredObject.Rel of(StoredObject.Rel rel) {
    return rel.with(
        switch (rel.definition()) {
          case Definition.Table table -> of(table);
          case Definition.View view -> view.withColumns(of(view.columns()));
          case Definition.Type(SqlType type) -> new Definition.Type(type.with(newer));
          case Definition.Composite type -> new Definition.Composite(of(type.columns()));
          case Definition other -> other;
        });
  }

  /** An index that is still being checked does not outlast a change to the columns. */
  private Definition.Table of(Definition.Table table) {
    List<TableColumn> columns = of(table.columns());
    return columns.equals(table.columns())
        ? table
        : new Definition.Table(
            columns,
            table.primaryKey(),
            table.uniqueKeys(),
            table.checks(),
            table.nextColumnId(),
            table.indexes().stream().filter(index -> index.candidate() == null).toList());
  }

  private List<TableColumn> of(List<TableColumn> columns) {
    return columns.stream().map(this::of).toList();
  }

  private TableColumn of(TableColumn column) {
    SqlType type = column.type().with(newer);
    byte[] missing = column.missingValue();
    return column.withType(
        type,
        missing == null
            ? null
            : Types.codec(type).toBinary(Types.codec(column.type()).fromBinary(missing)));
  }
}
