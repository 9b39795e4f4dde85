package turntable.sql.plan;

import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import turntable.sql.function.ScalarFunction;
import turntable.sql.schema.Definition;

/** Relates the columns of a scan to the indexes of its table. */
record ScannedTable(Plan.Scan scan, Definition.Table table) {
  /** Null unless it reads a stored table. */
  static @Nullable ScannedTable of(Plan.Scan scan, BoundStatement statement) {
    return scan.slot() < statement.relations().size()
            && statement.relations().get(scan.slot()).definition() instanceof Definition.Table table
        ? new ScannedTable(scan, table)
        : null;
  }

  static boolean hasIndexWith(BoundStatement statement, int slot, int field) {
    return slot < statement.relations().size()
        && statement.relations().get(slot).definition() instanceof Definition.Table table
        && field < table.columns().size()
        && indexesOf(table).anyMatch(index -> index.contains(table.columns().get(field).id()));
  }

  /** The column ids of each, keys included. */
  Stream<List<Integer>> indexes() {
    return indexesOf(table);
  }

  private static Stream<List<Integer>> indexesOf(Definition.Table table) {
    return Stream.concat(
            table.indexes().stream(),
            Stream.concat(Stream.ofNullable(table.primaryKey()), table.uniqueKeys().stream())
                .map(Definition.Key::index))
        .map(index -> index.parts().stream().map(Definition.IndexPart::columnId).toList());
  }

  /** Zero, as in an index, for anything but a plain column. */
  int columnIdOf(Expr value) {
    if (value instanceof Expr.Call(var function, var arguments)
        && arguments.size() == 1
        && (function.intrinsic() == ScalarFunction.Intrinsic.IDENTITY
            || function.intrinsic() == ScalarFunction.Intrinsic.CONVERT)) {
      return columnIdOf(arguments.getFirst());
    }
    int place = value instanceof Expr.Reference(Column column) ? scan.output().indexOf(column) : -1;
    return place >= 0 && scan.fields().get(place) < table.columns().size()
        ? table.columns().get(scan.fields().get(place)).id()
        : 0;
  }
}
