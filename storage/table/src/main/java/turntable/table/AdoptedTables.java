package turntable.table;

import java.util.List;
import org.jspecify.annotations.Nullable;
import turntable.blob.BlobStore;
import turntable.blob.ForeignStore;
import turntable.catalog.api.TableLog;
import turntable.lake.LakeSnapshot;
import turntable.table.cache.FileStore;
import turntable.table.cache.SharedCache;
import turntable.table.format.Checkpoint;
import turntable.table.format.Edit;
import turntable.table.format.Edits;
import turntable.table.format.FileName;
import turntable.table.format.ForeignColumn;
import turntable.table.format.ForeignTable;
import turntable.table.layer.Layer;
import turntable.table.layer.Run;
import turntable.table.write.ForeignRunWriter;

/** Stores the snapshots of adopted tables, and reads them back. Any thread may use it. */
public final class AdoptedTables {
  /** What comes before a table's first snapshot. */
  public static final LakeSnapshot NO_SNAPSHOT =
      new LakeSnapshot(0, List.of(), List.of(), ForeignTable.FIRST_ROW_ID);

  private static final long CACHE_BYTES = 32 << 20;

  /**
   * The foreign files at the bottom of a table's head.
   *
   * @param root names just this snapshot of them
   * @param covered whether the table has rows or deletes of its own on top
   */
  public record Shown(FileName root, ForeignTable table, boolean covered) {}

  /** A change that replaces all of a table's rows. */
  public record Replacement(long rows, byte[] change) {}

  private final FileStore store;

  public AdoptedTables(BlobStore blobs) {
    store = new FileStore(blobs, new SharedCache(CACHE_BYTES));
  }

  /** Null if the table has no foreign files, as after a take-over and a TRUNCATE. */
  public @Nullable Shown shownBy(TableLog log) {
    List<Layer> layers = Checkpoint.of(log).contents().with(log.tail()).layers();
    return !layers.isEmpty() && layers.getLast() instanceof Run run && run.isForeign()
        ? new Shown(
            run.root().file(), store.foreign().table(run.root()).stored(), layers.size() > 1)
        : null;
  }

  public LakeSnapshot snapshotOf(ForeignTable table, boolean withFacts) {
    return new LakeSnapshot(
        table.origin().snapshotId(),
        table.columns().stream().map(ForeignColumn::toColumn).toList(),
        store
            .foreign()
            .manifests(table)
            .flatMap(each -> each.files().stream().map(file -> each.decode(file, withFacts)))
            .toList(),
        table.nextRowId());
  }

  public ForeignStore.@Nullable Entry anyFileOf(ForeignTable table) {
    return store
        .foreign()
        .manifests(table)
        .flatMap(each -> each.files().stream())
        .findFirst()
        .map(data -> data.file().entry())
        .orElse(null);
  }

  /** New files are named by {@code position}. */
  public ForeignRunWriter writer(long tableId, long position) {
    return new ForeignRunWriter(store, tableId, position);
  }

  /** For a run of the {@link #writer} with this position. */
  public static Replacement replacingBy(Run run, long position) {
    return new Replacement(
        run.rows(), new Edits(List.of(new Edit.Clear(), new Edit.Add(run, position))).toBytes());
  }
}
