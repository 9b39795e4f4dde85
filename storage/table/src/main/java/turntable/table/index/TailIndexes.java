package turntable.table.index;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.concurrent.ConcurrentSkipListSet;
import turntable.kernel.vector.Batches;
import turntable.table.format.RowLayout;
import turntable.table.format.Schema;
import turntable.table.layer.Chunk;
import turntable.table.layer.MemoryLayer;
import turntable.table.layer.RowTree;
import turntable.table.read.Projection;

/**
 * The entries of a layer in memory. All the versions that grew from one layer share them, and a
 * reader first adds the rows that its version has and the last reader's lacked. So a write costs an
 * index nothing, and a version may see entries of others, which its rows then fail to match.
 */
public final class TailIndexes {
  /** Counting is a walk, so a range with more entries than this is taken to have them all. */
  private static final int MAX_COUNTED = 2048;

  /** About what an entry takes besides its bytes. */
  private static final int ENTRY_BYTES = 64;

  private volatile Map<Long, Sorted> byFingerprint = Map.of();

  Entries entries(MemoryLayer layer, TableIndex index, Schema schema) {
    Sorted sorted = byFingerprint.get(index.fingerprint());
    if (sorted == null) {
      sorted = start(index.fingerprint());
    }
    sorted.catchUp(layer, index, schema);
    return sorted;
  }

  private synchronized Sorted start(long fingerprint) {
    Map<Long, Sorted> more = new HashMap<>(byFingerprint);
    Sorted sorted = more.computeIfAbsent(fingerprint, _ -> new Sorted());
    byFingerprint = more;
    return sorted;
  }

  public long weight() {
    long bytes = 0;
    for (Sorted sorted : byFingerprint.values()) {
      bytes += sorted.bytes;
    }
    return bytes;
  }

  private static final class Sorted implements Entries {
    private final NavigableSet<byte[]> entries = new ConcurrentSkipListSet<>(EntryBytes.ORDER);

    // Written under the monitor. Every row of the tree has its entry.
    private volatile RowTree covered = new RowTree();
    private volatile long bytes;

    @SuppressWarnings("ReferenceEquality") // Trees never change.
    void catchUp(MemoryLayer layer, TableIndex index, Schema schema) {
      RowTree known = covered;
      if (known == layer.tree()) {
        return;
      }
      List<byte[]> rows = layer.tree().rowsNotIn(known);
      rows.removeIf(RowLayout::isDelete);
      Projection projection = new Projection(schema, index.fieldsRead());
      long[] added = {0};
      for (int start = 0; start < rows.size(); start += Batches.ROWS) {
        Chunk chunk =
            layer.decode(
                rows.subList(start, Math.min(rows.size(), start + Batches.ROWS)), projection);
        index.entries(
            projection.output(chunk),
            (_, entry, _) ->
                added[0] += entries.add(entry.copy()) ? ENTRY_BYTES + entry.size() : 0);
      }
      synchronized (this) {
        covered = layer.tree();
        bytes += added[0];
      }
    }

    @Override
    public EntryCursor read(EntryRange range, boolean backward) {
      NavigableSet<byte[]> part = entries.subSet(range.low(), true, range.high(), false);
      return EntryCursor.of(backward ? part.descendingIterator() : part.iterator());
    }

    @Override
    public long count(EntryRange range) {
      EntryCursor cursor = read(range, false);
      int count = 0;
      while (count < MAX_COUNTED && cursor.next() != null) {
        count++;
      }
      return count < MAX_COUNTED ? count : entries.size();
    }
  }
}
