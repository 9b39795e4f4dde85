package turntable.table;

import java.util.List;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;
import turntable.kernel.Restriction;
import turntable.sql.type.Types;

/** Tells from stored bounds which files and pages hold no row that a scan wants. */
record Pruner(Schema schema, List<Restriction> restrictions) {
  static Pruner none(Schema schema) {
    return new Pruner(schema, List.of());
  }

  boolean mayMatch(Segment segment) {
    return mayMatch(columnId -> Bounds.of(segment, columnId));
  }

  boolean mayMatch(FileIndex index, int page) {
    return mayMatch(columnId -> index.bounds(columnId, page));
  }

  private boolean mayMatch(IntFunction<@Nullable Bounds> boundsOfColumn) {
    for (Restriction restriction : restrictions) {
      Schema.Field field = schema.field(restriction.field());
      Bounds bounds = boundsOfColumn.apply(field.id());
      if (bounds != null && !bounds.mayHold(restriction, Types.codec(field.type()))) {
        return false;
      }
    }
    return true;
  }
}
