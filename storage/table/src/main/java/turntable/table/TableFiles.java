package turntable.table;

import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Stream;
import turntable.blob.BlobStore;
import turntable.catalog.api.Catalog;
import turntable.catalog.api.TableLog;
import turntable.table.cache.FileStore;
import turntable.table.cache.SharedCache;
import turntable.table.format.Checkpoint;
import turntable.table.format.Edits;
import turntable.table.format.FileName;
import turntable.table.format.History;
import turntable.table.layer.Run;
import turntable.table.upkeep.Reachable;

/** Names the files that a table needs. Any thread may use it. */
public final class TableFiles {
  /** The files that the catalog names for a table. All others are under these. */
  public record Roots(long tableId, List<Run> runs, List<History> histories) {
    public static Roots of(TableLog log) {
      Roots flushed = ofCheckpoint(log.head().id(), log.checkpoint());
      return new Roots(
          flushed.tableId,
          Stream.concat(Edits.runsAddedBy(log.tail()).stream(), flushed.runs.stream()).toList(),
          flushed.histories);
    }

    public static Roots ofCheckpoint(long tableId, byte[] stored) {
      Checkpoint checkpoint = Checkpoint.fromBytes(stored);
      History history = checkpoint.history();
      return new Roots(tableId, checkpoint.runs(), history == null ? List.of() : List.of(history));
    }

    public static Roots ofChange(long tableId, byte[] stored) {
      return new Roots(tableId, Edits.fromBytes(stored).addedRuns(), List.of());
    }

    public boolean isEmpty() {
      return runs.isEmpty() && histories.isEmpty();
    }
  }

  public interface Visitor {
    /** Whether to go on to the files that this one lists, which are of a lower {@code height}. */
    boolean visit(FileName file, int bytes, int height);
  }

  private static final long CACHE_BYTES = 16 << 20;

  private final FileStore store;

  public TableFiles(BlobStore blobs) {
    store = new FileStore(blobs, new SharedCache(CACHE_BYTES));
  }

  /** What clean-up would keep with its horizon at the log's own position. */
  public List<String> of(TableLog log) {
    Set<String> names = new TreeSet<>();
    walk(Roots.of(log), (file, _, _) -> names.add(file.toString()));
    return List.copyOf(names);
  }

  public void walk(Roots roots, Visitor visitor) {
    for (History history : roots.histories()) {
      var _ = visitor.visit(history.file(), history.linkBytes() + history.commitBytes(), 0);
    }
    for (Run run : roots.runs()) {
      store.walk(run, segment -> visitor.visit(segment.file(), segment.bytes(), segment.height()));
    }
  }

  /** Those of all the versions that can still be read. None if there is no such table. */
  public List<String> retained(Catalog catalog, long tableId, long horizon) {
    TableHistory history = new TableHistory(catalog, store);
    return history
        .findLog(tableId, 0, history.position())
        .map(log -> since(Math.max(horizon, log.horizon()), log))
        .orElse(List.of());
  }

  private List<String> since(long horizon, TableLog log) {
    return new Reachable(store, log, horizon)
        .files(store).stream().map(FileName::toString).sorted().toList();
  }
}
