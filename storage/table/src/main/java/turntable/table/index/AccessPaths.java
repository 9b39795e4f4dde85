package turntable.table.index;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Gatherers;
import org.jspecify.annotations.Nullable;
import turntable.kernel.Restriction;
import turntable.kernel.vector.BatchStream;
import turntable.table.cache.FileStore;
import turntable.table.format.Schema;
import turntable.table.layer.Layer;
import turntable.table.layer.MemoryLayer;
import turntable.table.read.KeyFetcher;
import turntable.table.read.LayerReader;
import turntable.table.read.Projection;
import turntable.table.read.ScanSize;

/**
 * Chooses between a scan and the indexes, for one read of some layers. It does so as the read runs,
 * from counts of entries, because one plan serves all values and all tables of the same columns.
 */
public final class AccessPaths {
  /** Fetching a row by its key costs about as much as scanning this many. */
  public static final int FETCH_COST = 16;

  /** An index with no more entries than this is taken without asking what a scan would cost. */
  private static final int FEW = 64;

  /** The keys are held in memory, at about a hundred bytes each. */
  static final int MAX_KEYS = 100_000;

  /** The entries of more ranges than this are counted in a sample of them. */
  private static final int COUNTED_RANGES = 32;

  /** The primary keys among which an index has found all the wanted rows. */
  public static final class Found {
    private final TableIndex index;
    private final List<Object[]> keys = new ArrayList<>();
    private final @Nullable HeldRows held;

    private Found(TableIndex index, @Nullable HeldRows held) {
      this.index = index;
      this.held = held;
    }

    public TableIndex index() {
      return index;
    }

    /** In no order, and some may come twice. */
    public List<Object[]> keys() {
      return keys;
    }

    public List<BatchStream> fetch(KeyFetcher table, Projection projection, int maxStreams) {
      return (held == null ? table : held.inPlaceOf(table, keys))
          .fetch(keys, projection, maxStreams);
    }
  }

  /** The cheapest way, as a number of rows fetched by key. A scan has no path. */
  record Choice(@Nullable IndexPath path, long cost) {}

  private final FileStore store;
  private final Schema schema;
  private final List<Layer> layers;
  private final List<Restriction> restrictions;
  private final int[] fields;
  private final List<IndexPath> paths = new ArrayList<>();

  /** {@code fields} are those that the read wants. */
  public AccessPaths(
      FileStore store,
      Schema schema,
      List<Layer> layers,
      int[] fields,
      List<Restriction> restrictions) {
    this.fields = fields;
    this.store = store;
    this.schema = schema;
    this.layers = layers;
    this.restrictions = restrictions;
    for (TableIndex index : schema.indexes().serving()) {
      IndexPath path =
          TableIndexes.isBuilt(index, layers) ? IndexPath.of(index, restrictions) : null;
      if (path != null) {
        paths.add(path);
      }
    }
    paths.sort(
        Comparator.<IndexPath>comparingInt(path -> -path.promise())
            .thenComparing(path -> !path.index().covers(fields)));
  }

  /** The most promising first. */
  List<IndexPath> all() {
    return paths;
  }

  /** Null if a scan is cheaper. */
  public @Nullable Found find() {
    if (paths.isEmpty() || paths.getFirst().fields().isEmpty()) {
      return null;
    }
    Found few = paths.getFirst().ranges().size() <= FEW ? collect(paths.getFirst(), FEW) : null;
    IndexPath cheapest = few != null ? null : choose().path();
    return cheapest == null ? few : collect(cheapest, MAX_KEYS);
  }

  Choice choose() {
    Choice best = new Choice(null, Long.MAX_VALUE / FETCH_COST);
    for (IndexPath path : paths) {
      long count = path.fields().isEmpty() || best.cost <= FEW ? Long.MAX_VALUE : count(path);
      if (count < best.cost && count < MAX_KEYS) {
        best = new Choice(path, count);
      }
    }
    long scan =
        new ScanSize(store, schema, restrictions)
                .upTo(layers, Math.min(best.cost, MAX_KEYS * 10L) * FETCH_COST)
            / FETCH_COST;
    return best.cost <= Math.max(scan, FEW) ? best : new Choice(null, scan);
  }

  private long count(IndexPath path) {
    List<EntryRange> ranges = path.ranges();
    int counted = Math.min(ranges.size(), COUNTED_RANGES);
    long entries = 0;
    List<Entries> all = entriesOf(path.index());
    for (int layer = 0; layer < all.size(); layer++) {
      List<EntryRange> own = rangesIn(layer, path);
      int sample = Math.min(own.size(), counted);
      for (int i = 0; i < sample; i++) {
        entries += all.get(layer).count(own.get((int) ((long) i * own.size() / sample)));
      }
    }
    // Seeking a range costs something even if it is empty.
    return counted == 0 ? 0 : Math.max(entries * ranges.size() / counted, ranges.size());
  }

  private List<EntryRange> rangesIn(int layer, IndexPath path) {
    TableIndex form = path.index().formIn(layers.get(layer));
    return (form.equals(path.index()) ? path : requireNonNull(IndexPath.of(form, restrictions)))
        .ranges();
  }

  /** Whether a row has the same entry in every layer, as merging them by order needs. */
  boolean hasOneForm(TableIndex index) {
    return !index.isOlderIn(layers);
  }

  @Nullable HeldRows heldBy(TableIndex index) {
    return HeldRows.of(index, schema, layers, fields);
  }

  List<Entries> entriesOf(TableIndex index) {
    IndexGuides.load(store, index, layers);
    List<Entries> entries = new ArrayList<>(layers.size());
    for (Layer layer : layers) {
      entries.add(requireNonNull(Entries.of(layer, index.formIn(layer), schema, store)));
    }
    return entries;
  }

  /** Null if there are more entries than {@code most}. */
  private @Nullable Found collect(IndexPath path, int most) {
    List<Entries> all = entriesOf(path.index());
    if (store.isSlow() && all.size() > 1 && !path.ranges().isEmpty()) {
      all.stream()
          .gather(
              Gatherers.mapConcurrent(
                  all.size(), layer -> layer.read(path.ranges().getFirst(), false).next() != null))
          .forEach(_ -> {});
    }
    Found found = new Found(path.index(), heldBy(path.index()));
    for (int i = 0; i < all.size(); i++) {
      for (EntryRange range : rangesIn(i, path)) {
        EntryCursor cursor = all.get(i).read(range, false);
        for (byte[] entry = cursor.next(); entry != null; entry = cursor.next()) {
          if (found.keys.size() == most) {
            return null;
          }
          found.keys.add(EntryBytes.primaryKey(entry, schema.order().width()));
          if (found.held != null && i == all.size() - 1) {
            found.held.note(entry);
          }
        }
      }
    }
    return found;
  }

  /** The bytes of a whole key. */
  public static byte[] keyOf(TableIndex index, List<Object> values) {
    EntryBytes key = new EntryBytes();
    for (int i = 0; i < values.size(); i++) {
      index.parts().get(i).write(values.get(i), key);
    }
    return key.copy();
  }

  /** The primary keys of a layer's rows that may have this key; null if it lacks the index. */
  public static @Nullable List<Object[]> byUniqueKey(
      FileStore store, Schema schema, Layer layer, TableIndex index, byte[] key) {
    List<byte[]> known =
        LayerReader.requireKey(layer, schema) instanceof MemoryLayer memory
            ? memory.keys().find(key, memory, index, schema)
            : null;
    Entries entries = known != null ? null : Entries.of(layer, index, schema, store);
    EntryCursor cursor =
        known != null
            ? EntryCursor.of(known.iterator())
            : entries == null ? null : entries.read(EntryRange.startingWith(key, true), false);
    if (cursor == null) {
      return null;
    }
    List<Object[]> keys = new ArrayList<>(0);
    for (byte[] entry = cursor.next(); entry != null; entry = cursor.next()) {
      keys.add(EntryBytes.primaryKey(entry, schema.order().width()));
    }
    return keys;
  }
}
