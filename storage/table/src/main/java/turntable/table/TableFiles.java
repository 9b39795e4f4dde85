package turntable.table;

import java.util.List;
import turntable.blob.BlobStore;
import turntable.catalog.api.Catalog;
import turntable.catalog.api.TableLog;
import turntable.table.cache.FileStore;
import turntable.table.cache.SharedCache;
import turntable.table.format.FileName;
import turntable.table.upkeep.Reachable;

/** Names the files that a table needs. Any thread may use it. */
public final class TableFiles {
  private static final long CACHE_BYTES = 16 << 20;

  private final FileStore store;

  public TableFiles(BlobStore blobs) {
    store = new FileStore(blobs, new SharedCache(CACHE_BYTES));
  }

  /** What clean-up would keep with its horizon at the log's own position. */
  public List<String> of(TableLog log) {
    return since(log.position(), log);
  }

  /** Those of all the versions that can still be read. None if there is no such table. */
  public List<String> retained(Catalog catalog, long tableId, long horizon) {
    TableHistory history = new TableHistory(catalog, store);
    return history
        .findLog(tableId, 0, history.position())
        .map(log -> since(horizon, log))
        .orElse(List.of());
  }

  private List<String> since(long horizon, TableLog log) {
    return new Reachable(store, log, horizon)
        .files(store).stream().map(FileName::toString).sorted().toList();
  }
}
