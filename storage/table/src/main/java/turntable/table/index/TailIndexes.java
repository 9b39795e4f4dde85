package turntable.table.index;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import turntable.kernel.vector.Batches;
import turntable.table.format.RowLayout;
import turntable.table.format.Schema;
import turntable.table.layer.Chunk;
import turntable.table.layer.MemoryLayer;
import turntable.table.layer.RowTree;
import turntable.table.read.Projection;

/**
 * The entries of a layer in memory, for all the versions that grew from it. A reader makes its
 * version's from the last reader's, by the rows in which the two differ. So a write costs an index
 * nothing, and a queue's finished rows leave nothing behind.
 */
public final class TailIndexes {
  /** Readers at a few versions take turns, and should not undo each other's work. */
  private static final int KEPT_VERSIONS = 4;

  /** About what an entry and its node take. */
  private static final int ENTRY_BYTES = 96;

  private record Version(RowTree rows, EntryTree entries) {}

  /** By fingerprint, the versions last made, newest first. Replaced whole, under the monitor. */
  private volatile Map<Long, List<Version>> known = Map.of();

  @SuppressWarnings("ReferenceEquality") // Trees never change.
  Entries entries(MemoryLayer layer, TableIndex index, Schema schema) {
    List<Version> versions = known.getOrDefault(index.fingerprint(), List.of());
    for (Version version : versions) {
      if (version.rows == layer.tree()) {
        return version.entries;
      }
    }
    Version from =
        versions.isEmpty() ? new Version(new RowTree(), EntryTree.EMPTY) : versions.getFirst();
    RowTree.Difference difference = layer.tree().from(from.rows);
    EntryTree entries = from.entries;
    for (byte[] entry : entriesOf(difference.theirs(), layer, index, schema)) {
      entries = entries.without(entry);
    }
    for (byte[] entry : entriesOf(difference.ours(), layer, index, schema)) {
      entries = entries.with(entry);
    }
    keep(index.fingerprint(), new Version(layer.tree(), entries));
    return entries;
  }

  static List<byte[]> entriesOf(
      List<byte[]> written, MemoryLayer layer, TableIndex index, Schema schema) {
    List<byte[]> rows = written.stream().filter(row -> !RowLayout.isDelete(row)).toList();
    List<byte[]> entries = new ArrayList<>(rows.size());
    for (int start = 0; start < rows.size(); start += Batches.ROWS) {
      Projection projection = new Projection(schema, index.fieldsHeld());
      Chunk chunk =
          layer.decode(
              rows.subList(start, Math.min(rows.size(), start + Batches.ROWS)), projection);
      index.entries(projection.output(chunk), (_, entry, _) -> entries.add(entry.copy()));
    }
    return entries;
  }

  private synchronized void keep(long fingerprint, Version version) {
    List<Version> versions = new ArrayList<>(known.getOrDefault(fingerprint, List.of()));
    versions.addFirst(version);
    if (versions.size() > KEPT_VERSIONS) {
      versions.removeLast();
    }
    Map<Long, List<Version>> all = new HashMap<>(known);
    all.put(fingerprint, versions);
    known = all;
  }

  public long weight() {
    long entries = 0;
    for (List<Version> versions : known.values()) {
      entries += versions.getFirst().entries.count(EntryRange.ALL);
    }
    return ENTRY_BYTES * entries;
  }
}
