package turntable.table;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;
import turntable.kernel.Restriction;
import turntable.kernel.vector.BatchStream;
import turntable.sql.schema.Definition;

/**
 * A committed version with staged changes on top. The two stay apart because upkeep may replace the
 * committed files at any time: a read that finds one gone carries on in the same version's newer
 * files.
 */
final class LayeredSnapshot implements Snapshot {
  /** Splitting a scan finer than this costs more in hand-offs than it saves. */
  private static final int MIN_STREAM_ROWS = RunWriter.FILE_ROWS;

  private final FileStore store;
  private final Base base;
  private final Schema schema;
  private final Contents staged;

  LayeredSnapshot(FileStore store, Base base, Schema schema, Contents staged) {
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
  public @Nullable Row find(List<Object> key) {
    LayerReader reader = new LayerReader(store, Projection.all(schema), true);
    Chunk row = base.read(contents -> reader.find(staged.over(contents), key.toArray()));
    return row == null || row.isDelete(0) ? null : reader.projection().row(row, 0);
  }

  @Override
  public @Nullable Row findUnique(Definition.Key constraint, List<Object> values) {
    if (constraint.columnIds().equals(schema.layout().keyIds())) {
      return find(values);
    }
    UniqueProbe probe = new UniqueProbe(store, schema, constraint, values);
    for (Object[] key : base.read(contents -> probe.candidates(staged.over(contents)))) {
      Row row = find(List.of(key));
      if (row != null && probe.matches(row)) {
        return row;
      }
    }
    return null;
  }

  @Override
  public List<BatchStream> scan(int[] fields, List<Restriction> restrictions, int maxStreams) {
    LayerReader reader = new LayerReader(store, new Projection(schema, fields), true);
    Pruner pruner = new Pruner(schema, restrictions);
    List<KeyRange> ranges = KeyRange.covering(schema, restrictions);
    if (maxStreams < 2 || ranges.size() != 1 || ranges.getFirst().isOneKey()) {
      return List.of(new SnapshotScan(base, staged, reader, ranges, pruner));
    }
    List<BatchStream> streams = new ArrayList<>();
    KeyRange rest = ranges.getFirst();
    for (Object[] cut :
        base.read(contents -> cuts(staged.over(contents), ranges.getFirst(), pruner, maxStreams))) {
      streams.add(new SnapshotScan(base, staged, reader, List.of(rest.to(cut, false)), pruner));
      rest = rest.from(cut, true);
    }
    streams.add(new SnapshotScan(base, staged, reader, List.of(rest), pruner));
    return streams;
  }

  /** Keys that divide a range about evenly, at the starts of the largest run's files. */
  private List<Object[]> cuts(List<Layer> layers, KeyRange range, Pruner pruner, int maxStreams) {
    if (!(layers.stream().max(Comparator.comparingLong(Layer::rows)).orElse(null)
            instanceof Run largest)
        || largest.rows() < 2 * MIN_STREAM_ROWS) {
      return List.of();
    }
    LayerReader.requireKey(largest, schema);
    List<Segment> level = List.of(largest.root());
    while (!level.isEmpty() && !level.getFirst().isData() && level.size() < 4L * maxStreams) {
      level =
          level.stream()
              .flatMap(manifest -> range.overlapping(store.entries(manifest)).stream())
              .filter(pruner::mayMatch)
              .toList();
    }
    // The two ends may lie mostly outside the range, so together they count as one.
    int streams = Math.min(maxStreams, level.size() - 1);
    List<Object[]> cuts = new ArrayList<>();
    for (int i = 1; i < streams; i++) {
      cuts.add(schema.order().key(level.get((int) ((long) i * level.size() / streams)).firstKey()));
    }
    return cuts;
  }
}
