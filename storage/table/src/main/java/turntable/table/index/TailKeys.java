package turntable.table.index;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import turntable.table.format.Schema;
import turntable.table.layer.MemoryLayer;
import turntable.table.layer.RowTree;

/**
 * The entries by unique key of one version of a layer in memory, for the checks that each write
 * makes. Once a version has been asked, those that grow from it add their rows to the same map, and
 * nothing is ever taken out. That is right since entries only suggest rows, and it spares a busy
 * writer the exact tree of each version that {@link TailIndexes} would make.
 */
public final class TailKeys {
  /** A key that has passed through more rows is better sought in the exact tree. */
  private static final int MAX_ROWS_PER_KEY = 4;

  /** About what an entry and its place in the map take. */
  private static final int ENTRY_BYTES = 200;

  /** What the versions of one line share for one index. */
  private static final class Keys {
    private final Map<ByteBuffer, List<byte[]>> entries = new ConcurrentHashMap<>();
    private final TableIndex index;
    private final Schema schema;

    /** Whether the rows of the first version have been added. */
    private volatile boolean filled;

    Keys(TableIndex index, Schema schema) {
      this.index = index;
      this.schema = schema;
    }

    void add(List<byte[]> rows, MemoryLayer layer) {
      for (byte[] entry : TailIndexes.entriesOf(rows, layer, index, schema)) {
        byte[] bare = index.covers() ? EntryBytes.bare(entry, schema.order().width()) : entry;
        entries.merge(
            ByteBuffer.wrap(bare, 0, EntryBytes.keyLength(bare)), List.of(bare), Keys::joined);
      }
    }

    private static List<byte[]> joined(List<byte[]> known, List<byte[]> one) {
      return known.size() > MAX_ROWS_PER_KEY
              || known.stream().anyMatch(entry -> Arrays.equals(entry, one.getFirst()))
          ? known
          : Stream.concat(known.stream(), one.stream()).toList();
    }
  }

  /** Replaced whole, under the monitor. */
  private volatile List<Keys> known;

  public TailKeys() {
    this(List.of());
  }

  private TailKeys(List<Keys> known) {
    this.known = known;
  }

  /** Those of the version that has these rows on top of {@code layer}. */
  public TailKeys with(List<byte[]> rows, MemoryLayer layer) {
    List<Keys> inherited = known;
    for (Keys keys : inherited) {
      keys.add(rows, layer);
    }
    return new TailKeys(inherited);
  }

  /** The entries that may have this key; null if the exact tree must say. */
  @Nullable List<byte[]> find(byte[] key, MemoryLayer layer, TableIndex index, Schema schema) {
    // Rows are added as commits are taken in, where nothing may be slow or fail.
    if (index.computes()) {
      return null;
    }
    Keys keys = of(index);
    if (keys == null && (keys = start(index, schema)) != null) {
      keys.add(layer.tree().from(new RowTree()).ours(), layer);
      keys.filled = true;
    }
    if (keys == null || !keys.filled) {
      return null;
    }
    List<byte[]> found = keys.entries.getOrDefault(ByteBuffer.wrap(key), List.of());
    return found.size() > MAX_ROWS_PER_KEY ? null : found;
  }

  private @Nullable Keys of(TableIndex index) {
    for (Keys keys : known) {
      if (keys.index.fingerprint() == index.fingerprint()) {
        return keys;
      }
    }
    return null;
  }

  /** Null if another thread has. The next versions inherit it while it is being filled. */
  private synchronized @Nullable Keys start(TableIndex index, Schema schema) {
    if (of(index) != null) {
      return null;
    }
    List<Keys> all = new ArrayList<>(known);
    all.add(new Keys(index, schema));
    known = all;
    return all.getLast();
  }

  public long weight() {
    long entries = 0;
    for (Keys keys : known) {
      entries += keys.entries.size();
    }
    return ENTRY_BYTES * entries;
  }
}
