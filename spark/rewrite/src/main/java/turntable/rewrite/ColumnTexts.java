package turntable.rewrite;

import java.util.Map;
import org.jspecify.annotations.Nullable;
import turntable.sql.plan.Column;

/** The text of each column that an expression can see, by id. */
record ColumnTexts(Map<Integer, Sql> columns, @Nullable ColumnTexts outer) {
  static final ColumnTexts EMPTY = new ColumnTexts(Map.of(), null);

  ColumnTexts with(Map<Integer, Sql> inner) {
    return new ColumnTexts(inner, this);
  }

  Sql find(Column column) {
    for (ColumnTexts scope = this; scope != null; scope = scope.outer) {
      Sql found = scope.columns.get(column.id());
      if (found != null) {
        return found;
      }
    }
    throw new IllegalStateException("no node makes " + column);
  }
}
