package turntable.proxy.dispatch;

import org.jspecify.annotations.Nullable;
import turntable.sql.schema.Relation;

/**
 * A table or a view, as a writer locks it. A view has no writer, so its lock is a key of another
 * table.
 *
 * @param definedAt of the table's committed definition
 */
public record Lockable(Relation table, long definedAt, @Nullable Relation view) {
  Relation relation() {
    return view != null ? view : table;
  }
}
