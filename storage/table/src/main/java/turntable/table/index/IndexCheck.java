package turntable.table.index;

import it.unimi.dsi.fastutil.HashCommon;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;
import turntable.table.cache.FileStore;
import turntable.table.format.Schema;
import turntable.table.layer.Run;

/** Reads a run's stored index whole, and compares it with what the run's rows give. */
public record IndexCheck(FileStore store, Run run) {
  /** A count and a sum of hashes, which no order changes. */
  private static final class Tally {
    private long count;
    private long sum;

    void add(byte[] entry, int length) {
      count++;
      sum += HashCommon.murmurHash3((long) KeyFilter.hash(entry, length));
    }
  }

  /** What is wrong, or null. An index that the schema lacks is only checked for its order. */
  public @Nullable String problem(Run.Index stored, @Nullable Schema schema) {
    Tally held = new Tally();
    StoredEntries entries = new StoredEntries(store, stored.root(), false);
    EntryCursor cursor = entries.read(EntryRange.ALL, false);
    byte[] last = {};
    for (byte[] entry = cursor.next(); entry != null; last = entry, entry = cursor.next()) {
      if (Arrays.compareUnsigned(last, entry) >= 0) {
        return "its entries are out of order";
      }
      held.add(entry, entry.length);
    }
    if (held.count != (stored.root() == null ? 0 : stored.root().rows())) {
      return "its entries do not add up to its count";
    }
    TableIndex index = schema == null ? null : schema.indexes().find(stored.fingerprint());
    if (schema == null || index == null) {
      return null;
    }
    Tally due = new Tally();
    index.entries(
        run, schema, store, false, (_, entry, _) -> due.add(entry.array(), entry.size()), _ -> {});
    return due.count == held.count && due.sum == held.sum ? null : "it does not match the rows";
  }
}
