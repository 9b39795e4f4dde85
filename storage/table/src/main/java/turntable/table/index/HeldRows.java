package turntable.table.index;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import turntable.table.format.RowLayout;
import turntable.table.format.Schema;
import turntable.table.format.Values;
import turntable.table.layer.Layer;
import turntable.table.layer.MemoryLayer;
import turntable.table.layer.Run;
import turntable.table.read.KeyFetcher;

/**
 * For one read, the rows of the oldest run as its entries hold them. They stand in for that run
 * under the newer layers, which still hide what they have changed. A key that only a newer layer's
 * entry names is in that layer, and needs nothing from below.
 */
final class HeldRows {
  private static final long MAX_BYTES = 16 << 20;

  private final Run oldest;
  private final RowLayout layout;
  private final int width;

  /** By primary key, the values of the entries that have been read; empty where there are none. */
  private final NavigableMap<Object[], byte[]> values;

  private long bytes;

  private HeldRows(TableIndex index, Schema schema, Run oldest) {
    this.oldest = oldest;
    width = schema.order().width();
    values = new TreeMap<>(schema.order()::compare);
    List<Integer> ids = new ArrayList<>();
    Arrays.stream(index.fieldsHeld()).skip(width).forEach(at -> ids.add(schema.field(at).id()));
    // Without a primary key, the row id follows the columns unnamed.
    schema.layout().keyIds().stream().filter(id -> id != Schema.ROW_ID).forEach(ids::add);
    layout = new RowLayout(ids, schema.layout().keyIds(), schema.layout().keyTypes());
  }

  /** Null unless the index holds all these fields. */
  static @Nullable HeldRows of(TableIndex index, Schema schema, List<Layer> layers, int[] fields) {
    return index.covers(fields) && !layers.isEmpty() && layers.getLast() instanceof Run run
        ? new HeldRows(index, schema, run)
        : null;
  }

  /** Takes each entry of the oldest run that is read. */
  void note(byte[] entry) {
    byte[] held = bytes < MAX_BYTES ? EntryBytes.heldValues(entry, width) : new byte[0];
    bytes += held.length;
    values.put(EntryBytes.primaryKey(entry, width), held);
  }

  /** A fetcher that gives the same rows for these keys. Their values are then forgotten. */
  KeyFetcher inPlaceOf(KeyFetcher table, List<Object[]> keys) {
    List<byte[]> rows = new ArrayList<>(keys.size());
    boolean whole = true;
    for (Object[] key : keys) {
      byte[] held = values.remove(key);
      if (held != null) {
        bytes -= held.length;
        whole &= held.length > 0;
        EntryBytes row = new EntryBytes();
        row.add(0);
        row.add(held, 0, held.length);
        byte[] tagged = Values.toBytes(key);
        row.add(tagged, 0, tagged.length);
        rows.add(row.copy());
      }
    }
    return whole ? table.replacing(oldest, MemoryLayer.of(layout, rows)) : table;
  }
}
