package turntable.table.read;

import java.util.ArrayList;
import java.util.List;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;
import turntable.kernel.Restriction;
import turntable.parquet.Bounds;
import turntable.sql.type.Types;
import turntable.table.format.FileIndex;
import turntable.table.format.Schema;
import turntable.table.format.Segment;
import turntable.table.format.StoredBounds;

/** Tells from stored bounds which files and pages hold no row that a scan wants. */
public record Pruner(Schema schema, List<Restriction> restrictions) {
  public static Pruner none(Schema schema) {
    return new Pruner(schema, List.of());
  }

  /** For a scan that seeks by the first key column, which needs no pruning then. */
  static Pruner besideKeyRanges(Schema schema, List<Restriction> restrictions) {
    List<Restriction> others = new ArrayList<>();
    for (Restriction restriction : restrictions) {
      if (restriction.field() != schema.keyFields()[0]) {
        others.add(restriction);
      }
    }
    return new Pruner(schema, others);
  }

  boolean mayMatch(Segment segment) {
    return mayMatch(columnId -> StoredBounds.of(segment, columnId));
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
