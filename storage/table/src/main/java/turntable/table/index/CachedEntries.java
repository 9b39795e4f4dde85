package turntable.table.index;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.Supplier;
import turntable.table.cache.FileStore;
import turntable.table.cache.Weighed;
import turntable.table.format.FileName;
import turntable.table.format.Schema;
import turntable.table.layer.Run;

/** The entries of a run too small to store them. They are sorted into the cache at first use. */
record CachedEntries(List<byte[]> sorted, long weight) implements Entries, Weighed {
  private static final int ARRAY_BYTES = 24;

  private record Key(FileName run, long fingerprint) {}

  static CachedEntries of(Run run, TableIndex index, Schema schema, FileStore store) {
    return of(
        run.root().file(),
        index,
        store,
        () -> {
          List<byte[]> entries = new ArrayList<>();
          index.entries(
              run, schema, store, true, (_, entry, _) -> entries.add(entry.copy()), _ -> {});
          entries.sort(EntryBytes.ORDER);
          return entries;
        });
  }

  static CachedEntries of(
      FileName run, TableIndex index, FileStore store, Supplier<List<byte[]>> sorted) {
    return store
        .cache()
        .get(
            new Key(run, index.fingerprint()),
            CachedEntries.class,
            () -> {
              List<byte[]> entries = sorted.get();
              return new CachedEntries(
                  entries, entries.stream().mapToLong(entry -> ARRAY_BYTES + entry.length).sum());
            });
  }

  @Override
  public EntryCursor read(EntryRange range, boolean backward) {
    List<byte[]> part = within(range);
    return EntryCursor.of((backward ? part.reversed() : part).iterator());
  }

  @Override
  public long count(EntryRange range) {
    return within(range).size();
  }

  private List<byte[]> within(EntryRange range) {
    return sorted.subList(rank(range.low()), rank(range.high()));
  }

  private int rank(byte[] key) {
    int found = Collections.binarySearch(sorted, key, EntryBytes.ORDER);
    return found < 0 ? ~found : found;
  }
}
