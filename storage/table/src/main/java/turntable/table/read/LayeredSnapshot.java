package turntable.table.read;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import turntable.kernel.Restriction;
import turntable.kernel.vector.BatchStream;
import turntable.sql.schema.Definition;
import turntable.table.Change;
import turntable.table.Row;
import turntable.table.Snapshot;
import turntable.table.cache.FileStore;
import turntable.table.format.Edits;
import turntable.table.format.Schema;
import turntable.table.layer.Chunk;
import turntable.table.layer.Contents;
import turntable.table.layer.Layer;
import turntable.table.layer.Run;

/**
 * A committed version with staged changes on top. The two stay apart because upkeep may replace the
 * committed files at any time: a read that finds one gone carries on in the same version's newer
 * files.
 */
public final class LayeredSnapshot implements Snapshot {

  private final FileStore store;
  private final Base base;
  private final Schema schema;
  private final Contents staged;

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
    Pruner pruner = Pruner.besideKeyRanges(schema, restrictions);
    KeyRanges ranges = KeyRanges.of(KeyRange.covering(schema, restrictions));
    if (ranges == null) {
      return List.of(() -> null);
    }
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
    for (KeyRange part :
        base.read(contents ->
            new Splitter(store, pruner).split(staged.over(contents), ranges.first(), maxStreams))) {
      streams.add(new SnapshotScan(base, staged, reader, KeyRanges.of(part), pruner));
    }
    return streams;
  }
}
