package turntable.engine.write.piece;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import turntable.engine.write.rows.Layout;
import turntable.engine.write.rows.RowKey;
import turntable.kernel.DataSource;
import turntable.kernel.IndexOffer;
import turntable.kernel.Restriction;
import turntable.kernel.vector.BatchStream;
import turntable.kernel.vector.Batches;
import turntable.sql.schema.Definition;
import turntable.table.Row;

/** A table as a piece's queries read it. A scan that names no keys gets {@code all} its rows. */
record RowsByKey(
    Layout layout,
    IndexOffer indexes,
    Function<RowKey, @Nullable Row> finder,
    Supplier<List<Row>> all)
    implements DataSource {
  /** So many that a join always looks its rows up. */
  private static final long CLAIMED_ROWS = 1L << 30;

  private static final int MAX_KEYS = 256;

  @Override
  public long estimatedRows() {
    return CLAIMED_ROWS;
  }

  @Override
  public boolean onlySeeks() {
    return true;
  }

  @Override
  public List<BatchStream> scan(int[] fields, List<Restriction> restrictions, int maxStreams) {
    List<RowKey> keys = keysNamedBy(restrictions, layout);
    List<Row> rows = keys == null ? new ArrayList<>(all.get()) : rowsAt(keys);
    if (rows.isEmpty()) {
      return List.of(() -> null);
    }
    rows.sort(Comparator.comparing(layout::primaryKey));
    return List.of(Batches.stream(List.of(layout.batchOf(rows, fields))));
  }

  private List<Row> rowsAt(List<RowKey> keys) {
    List<Row> rows = new ArrayList<>(1);
    for (RowKey key : keys) {
      Row row = finder.apply(key);
      if (row != null) {
        rows.add(row);
      }
    }
    return rows;
  }

  private static @Nullable List<RowKey> keysNamedBy(List<Restriction> restrictions, Layout layout) {
    for (int constraint = 0; constraint < layout.constraints(); constraint++) {
      Definition.Key key = layout.constraint(constraint);
      List<List<Object>> named =
          key == null || key.computed() != null
              ? null
              : combinations(layout.keyColumns(constraint), restrictions);
      if (named != null) {
        List<RowKey> keys = new ArrayList<>(named.size());
        for (List<Object> values : named) {
          keys.add(layout.key(constraint, values));
        }
        return keys;
      }
    }
    return null;
  }

  /** Null unless the restrictions leave each of the columns a few values. */
  private static @Nullable List<List<Object>> combinations(
      int[] columns, List<Restriction> restrictions) {
    List<List<Object>> prefixes = List.of(List.of());
    for (int column : columns) {
      List<Object> values = valuesOf(column, restrictions);
      if (values == null || (long) prefixes.size() * values.size() > MAX_KEYS) {
        return null;
      }
      List<List<Object>> longer = new ArrayList<>();
      for (List<Object> prefix : prefixes) {
        for (Object value : values) {
          longer.add(new ArrayList<>(prefix));
          longer.getLast().add(value);
        }
      }
      prefixes = longer;
    }
    return prefixes;
  }

  private static @Nullable List<Object> valuesOf(int column, List<Restriction> restrictions) {
    for (Restriction restriction : restrictions) {
      if (restriction instanceof Restriction.OneOf(int field, List<Object> values)
          && field == column) {
        return values;
      }
    }
    return null;
  }
}
