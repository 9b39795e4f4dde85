package turntable.table.layer;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import turntable.table.format.KeyOrder;
import turntable.table.format.RowLayout;
import turntable.table.index.TailIndexes;
import turntable.table.index.TailKeys;
import turntable.table.read.KeyRange;
import turntable.table.read.KeyRanges;
import turntable.table.read.Projection;

/** Rows from the log's tail, or staged ones, that share a layout. */
public record MemoryLayer(
    RowLayout layout, KeyOrder order, RowTree tree, TailIndexes indexes, TailKeys keys)
    implements Layer {
  MemoryLayer(RowLayout layout) {
    this(layout, new KeyOrder(layout.keyTypes()), new RowTree(), new TailIndexes(), new TailKeys());
  }

  public static MemoryLayer of(RowLayout layout, List<byte[]> rows) {
    return new MemoryLayer(layout).with(rows);
  }

  @Override
  public long rows() {
    return tree.size();
  }

  @Override
  public List<Integer> keyIds() {
    return layout.keyIds();
  }

  MemoryLayer with(List<byte[]> rows) {
    RowTree grown = tree;
    for (byte[] row : rows) {
      grown = grown.put(order, layout.key(row), row);
    }
    return new MemoryLayer(layout, order, grown, indexes, keys.with(rows, this));
  }

  public @Nullable Chunk find(Object[] key, Projection projection) {
    byte[] row = tree.get(order, key);
    return row == null ? null : decode(List.of(row), projection);
  }

  /** The stored rows and deletes in a range. */
  public List<byte[]> rowsIn(KeyRange range) {
    List<byte[]> rows = new ArrayList<>();
    tree.collect(range, Integer.MAX_VALUE, rows);
    return rows;
  }

  public Cursor scan(KeyRanges ranges, Projection projection) {
    return new MemoryCursor(this, ranges, projection);
  }

  /** Jumps over the ranges before the next row, as there may be far more ranges than rows. */
  @Nullable KeyRanges skipToRows(@Nullable KeyRanges ranges) {
    if (ranges == null) {
      return null;
    }
    Object[] next = firstKeyIn(ranges.hull());
    return next == null ? null : ranges.from(next, true);
  }

  public Object @Nullable [] firstKeyIn(KeyRange range) {
    List<byte[]> first = new ArrayList<>(1);
    tree.collect(range, 1, first);
    return first.isEmpty() ? null : layout.key(first.getFirst());
  }

  public Chunk decode(List<byte[]> rows, Projection projection) {
    RowDecoder out = new RowDecoder(layout, projection, rows.size());
    for (byte[] row : rows) {
      out.add(row);
    }
    return out.build();
  }
}
