package turntable.table.index;

import org.jspecify.annotations.Nullable;
import turntable.table.cache.FileStore;
import turntable.table.format.Schema;
import turntable.table.layer.Layer;
import turntable.table.layer.MemoryLayer;
import turntable.table.layer.Run;
import turntable.table.read.LayerReader;

/** One layer's entries in one index. Every row of the layer that belongs there has one. */
interface Entries {
  EntryCursor read(EntryRange range, boolean backward);

  /** About how many entries a range has. */
  long count(EntryRange range);

  /** Null if the layer is a large run whose part of the index has not been built. */
  static @Nullable Entries of(Layer layer, TableIndex index, Schema schema, FileStore store) {
    return switch (LayerReader.requireKey(layer, schema)) {
      case MemoryLayer memory -> memory.indexes().entries(memory, index, schema);
      case Run run when !run.needsStoredIndexes() -> CachedEntries.of(run, index, schema, store);
      case Run run -> {
        Run.Index stored = run.index(index.fingerprint());
        yield stored == null ? null : new StoredEntries(store, stored.root(), true);
      }
    };
  }
}
