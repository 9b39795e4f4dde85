package turntable.table.read;

import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import turntable.kernel.IndexOffer;
import turntable.kernel.OrderedRows;
import turntable.kernel.Restriction;
import turntable.kernel.vector.BatchStream;
import turntable.sql.SqlException;
import turntable.sql.memory.Effort;
import turntable.sql.schema.Definition;
import turntable.table.Change;
import turntable.table.Row;
import turntable.table.Snapshot;
import turntable.table.cache.FileStore;
import turntable.table.format.Edits;
import turntable.table.format.Schema;
import turntable.table.index.AccessPaths;
import turntable.table.index.IndexGuides;
import turntable.table.index.OrderedRead;
import turntable.table.index.TableIndex;
import turntable.table.layer.Chunk;
import turntable.table.layer.Contents;
import turntable.table.layer.Layer;
import turntable.table.layer.MemoryLayer;
import turntable.table.layer.Run;

/**
 * A committed version with staged changes on top. The two stay apart because upkeep may replace the
 * committed files at any time: a read that finds one gone carries on in the same version's newer
 * files.
 */
public final class LayeredSnapshot implements Snapshot {

  /** A run up to this size is soon all in the cache. */
  private static final long SMALL_RUN_ROWS = 1 << 17;

  private final FileStore store;
  private final Base base;
  private final Schema schema;
  private final Contents staged;

  /** Made when first needed, as each row lock on the table may ask. */
  private volatile @Nullable Staged stagedKeys;

  private record Staged(KeyRange[] runs, MemoryLayer[] inMemory) {}

  public LayeredSnapshot(FileStore store, Base base, Schema schema, Contents staged) {
    this.store = store;
    this.base = base;
    this.schema = schema;
    this.staged = staged;
  }

  @Override
  public long tableId() {
    return base.tableId();
  }

  @Override
  public long version() {
    return base.version();
  }

  @Override
  public Definition.Table definition() {
    return schema.definition();
  }

  @Override
  public Snapshot with(Change change) {
    return new LayeredSnapshot(store, base, schema, staged.with(Edits.of(change, schema)));
  }

  @Override
  public boolean mayHaveStaged(List<Object> key) {
    Object[] values = key.toArray();
    Staged known = stagedKeys;
    if (known == null) {
      stagedKeys = known = findStagedKeys();
    }
    for (KeyRange run : known.runs()) {
      if (!run.isBelow(values) && !run.isAbove(values)) {
        return true;
      }
    }
    for (MemoryLayer memory : known.inMemory()) {
      if (memory.find(values, Projection.all(schema)) != null) {
        return true;
      }
    }
    return staged.truncated();
  }

  @Override
  public boolean hasStaged(List<Object> key) {
    return staged.truncated()
        || new LayerReader(store, Projection.all(schema), true).find(staged.layers(), key.toArray())
            != null;
  }

  @Override
  public Snapshot onlyStaged() {
    return new LayeredSnapshot(
        store, base, schema, new Contents(staged.layers(), true, staged.tailBytes()));
  }

  private Staged findStagedKeys() {
    List<KeyRange> runs = new ArrayList<>();
    List<MemoryLayer> inMemory = new ArrayList<>();
    for (Layer layer : staged.layers()) {
      switch (LayerReader.requireKey(layer, schema)) {
        case Run run -> runs.add(KeyRange.of(schema.order(), run.root()));
        case MemoryLayer memory when memory.rows() > 0 -> inMemory.add(memory);
        case MemoryLayer _ -> {}
      }
    }
    return new Staged(runs.toArray(KeyRange[]::new), inMemory.toArray(MemoryLayer[]::new));
  }

  @Override
  public Snapshot as(Definition.Table definition) {
    return new LayeredSnapshot(store, base, new Schema(definition), staged);
  }

  @Override
  public long estimatedRows() {
    long rows = 0;
    for (Layer layer : staged.over(base.contents())) {
      rows += layer.rows() - (layer instanceof Run run ? 2 * run.root().deletes() : 0);
    }
    return Math.max(rows, 0);
  }

  @Override
  public double distinctValues(int field) {
    try {
      return ValueSample.distinctValues(this, field);
    } catch (SqlException unread) {
      // The query may not need the file.
      Effort.rethrowIfStopped(unread);
      return (double) estimatedRows();
    }
  }

  @Override
  public @Nullable Row find(List<Object> key) {
    LayerReader reader = new LayerReader(store, Projection.all(schema), true);
    Chunk row = base.read(contents -> reader.find(staged.over(contents), key.toArray()));
    return row == null || row.isDelete(0) ? null : reader.projection().row(row, 0);
  }

  @Override
  public boolean isDearToFind(List<Object> key) {
    Object[] values = key.toArray();
    KeyRange point = new KeyRange(schema.order(), values, true, values, true);
    for (Layer layer : staged.over(base.contents())) {
      if (layer.rows() > SMALL_RUN_ROWS
          && LayerReader.requireKey(layer, schema) instanceof Run run
          && point.overlaps(run.root())) {
        return true;
      }
    }
    return false;
  }

  @Override
  public <T extends @Nullable Object> T withKeysAtHand(List<List<Object>> keys, Supplier<T> work) {
    if (keys.stream().noneMatch(this::isDearToFind)) {
      return work.get();
    }
    List<Object[]> values = keys.stream().map(List::toArray).toList();
    return new ProbedKeys(store, Projection.all(schema), tableId(), values).during(work);
  }

  @Override
  public @Nullable Row findUnique(Definition.Key constraint, List<Object> values) {
    if (constraint.computed() == null && constraint.columnIds().equals(schema.layout().keyIds())) {
      return find(values);
    }
    List<Row> rows = findAll(constraint, values);
    return rows.isEmpty() ? null : rows.getFirst();
  }

  @Override
  public List<Row> findAll(Definition.Key constraint, List<Object> values) {
    List<Row> rows = new ArrayList<>(1);
    for (Object[] key :
        base.read(contents -> candidates(staged.over(contents), constraint, values))) {
      Row row = find(List.of(key));
      if (row != null && schema.indexes().of(constraint).hasKey(row, values)) {
        rows.add(row);
      }
    }
    return rows;
  }

  /** The primary keys of the rows, live or not, that may have the values. */
  private Set<Object[]> candidates(
      List<Layer> layers, Definition.Key constraint, List<Object> values) {
    TableIndex index = schema.indexes().of(constraint);
    byte[] key = AccessPaths.keyOf(index, values);
    IndexGuides.load(store, index, layers);
    Set<Object[]> keys = new TreeSet<>(schema.order()::compare);
    for (Layer layer : layers) {
      TableIndex form = index.formIn(layer);
      List<Object[]> indexed =
          AccessPaths.byUniqueKey(
              store,
              schema,
              layer,
              form,
              form.equals(index) ? key : AccessPaths.keyOf(form, values));
      keys.addAll(
          indexed != null
              ? indexed
              : new UniqueProbe(store, schema, constraint, values).candidates((Run) layer));
    }
    return keys;
  }

  @Override
  public IndexOffer indexes() {
    return schema.indexes().isEmpty()
        ? IndexOffer.NONE
        : schema.indexes().offer(staged.over(base.contents()));
  }

  @Override
  public @Nullable OrderedRead scanInOrder(
      int[] fields, List<Restriction> restrictions, OrderedRows.Wanted wanted) {
    return base.<@Nullable OrderedRead>read(contents ->
        OrderedRead.start(
            new KeyFetcher(store, base, staged),
            new AccessPaths(store, schema, staged.over(contents), fields, restrictions),
            schema,
            fields,
            restrictions,
            wanted));
  }

  @Override
  public Definition.@Nullable Index indexFor(
      int[] fields, List<Restriction> restrictions, OrderedRows.@Nullable Wanted wanted) {
    if (wanted != null) {
      OrderedRead read = scanInOrder(fields, restrictions, wanted);
      return read == null ? null : read.index().declared();
    }
    AccessPaths.Found found =
        byIndex(fields, restrictions, KeyRanges.of(KeyRange.covering(schema, restrictions)));
    return found == null ? null : found.index().declared();
  }

  private AccessPaths.@Nullable Found byIndex(
      int[] fields, List<Restriction> restrictions, @Nullable KeyRanges ranges) {
    return schema.indexes().isEmpty()
            || ranges == null
            || (ranges.isOneRange() && ranges.first().isOneKey())
        ? null
        : base.<AccessPaths.@Nullable Found>read(contents ->
            new AccessPaths(store, schema, staged.over(contents), fields, restrictions).find());
  }

  @Override
  public List<BatchStream> scan(int[] fields, List<Restriction> restrictions, int maxStreams) {
    Projection projection = new Projection(schema, fields);
    KeyRanges ranges = KeyRanges.of(KeyRange.covering(schema, restrictions));
    if (ranges == null) {
      return List.of(() -> null);
    }
    AccessPaths.Found found = byIndex(fields, restrictions, ranges);
    if (found != null) {
      return found.fetch(new KeyFetcher(store, base, staged), projection, maxStreams);
    }
    LayerReader reader = new LayerReader(store, projection, true);
    Pruner pruner = Pruner.besideKeyRanges(schema, schema.stored(restrictions));
    // With other restrictions, the first files may be ones that the scan skips.
    if (store.isSlow() && pruner.restrictions().isEmpty()) {
      base.read(contents -> {
        reader.openAhead(staged.over(contents), ranges.first());
        return true;
      });
    }
    if (maxStreams < 2 || !ranges.isOneRange() || ranges.first().isOneKey()) {
      return List.of(new SnapshotScan(base, staged, reader, ranges, pruner));
    }
    List<BatchStream> streams = new ArrayList<>();
    int withRoom = ScanMemory.streamsWithRoom(store.cache(), tableId(), projection, maxStreams);
    List<KeyRange> parts = cut(ranges.first(), pruner, withRoom);
    for (KeyRange part : parts) {
      streams.add(new SnapshotScan(base, staged, reader, KeyRanges.of(part), pruner, parts.size()));
    }
    return streams;
  }

  private List<KeyRange> cut(KeyRange range, Pruner pruner, int maxParts) {
    return base.read(
        contents -> new Splitter(store, pruner).split(staged.over(contents), range, maxParts));
  }

  @Override
  public List<Split> split(int[] fields, List<Restriction> restrictions, int maxSplits) {
    staged.over(base.contents()).forEach(layer -> LayerReader.requireKey(layer, schema));
    List<KeyRange> covering = KeyRange.covering(schema, restrictions);
    AccessPaths.Found found = byIndex(fields, restrictions, KeyRanges.of(covering));
    List<KeyRange> ranges =
        found == null ? covering : KeyFetcher.points(found.keys(), schema.order());
    Pruner pruner = Pruner.besideKeyRanges(schema, schema.stored(restrictions));
    List<List<KeyRange>> parts =
        maxSplits > 1 && ranges.size() == 1 && !ranges.getFirst().isOneKey()
            ? cut(ranges.getFirst(), pruner, maxSplits).stream().map(List::of).toList()
            : KeyFetcher.shares(ranges, maxSplits);
    Split.Wanted wanted = Split.Wanted.of(definition(), fields, pruner);
    return parts.stream().map(keys -> Split.of(base, staged, wanted, keys)).toList();
  }

  @Override
  public long rowsToScan(List<Restriction> restrictions, long enough) {
    AccessPaths.Found found =
        byIndex(new int[0], restrictions, KeyRanges.of(KeyRange.covering(schema, restrictions)));
    return found != null
        ? found.keys().size()
        : base.read(contents ->
            new ScanSize(store, schema, restrictions).upTo(staged.over(contents), enough));
  }

  @Override
  public SplitReader splitReader() {
    return new SplitReader(store, split -> split.in(base.reloaded()));
  }
}
