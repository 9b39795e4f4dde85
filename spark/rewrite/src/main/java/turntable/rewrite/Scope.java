package turntable.rewrite;

import java.util.Map;
import org.jspecify.annotations.Nullable;
import turntable.sql.plan.Column;

/** The text of each column that an expression can see, by id. */
record Scope(Map<Integer, Sql> columns, @Nullable Scope outer) {
  static final Scope EMPTY = new Scope(Map.of(), null);

  Scope with(Map<Integer, Sql> inner) {
    return new Scope(inner, this);
  }

  Sql find(Column column) {
    for (Scope scope = this; scope != null; scope = scope.outer) {
      Sql found = scope.columns.get(column.id());
      if (found != null) {
        return found;
      }
    }
    throw new IllegalStateException("no node makes " + column);
  }
}
