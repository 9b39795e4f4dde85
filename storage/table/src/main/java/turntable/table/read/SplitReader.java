package turntable.table.read;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import turntable.blob.BlobStore;
import turntable.kernel.vector.BatchStream;
import turntable.sql.schema.StoredObject;
import turntable.table.cache.FileStore;
import turntable.table.cache.SharedCache;
import turntable.table.format.Edit;
import turntable.table.format.Edits;
import turntable.table.format.KeyOrder;
import turntable.table.format.Schema;
import turntable.table.layer.Contents;

/** Reads splits from the blob store, with no catalog. Safe for several threads. */
public final class SplitReader {
  private final FileStore store;
  private final UnaryOperator<Split> renewal;

  /**
   * Clean-up may delete a split's files once a compaction has replaced them. The reader then calls
   * {@code renewal}, which asks any node to {@code Tables.renew} the split, and goes on after the
   * last key that it gave.
   */
  public SplitReader(BlobStore blobs, long cacheBytes, UnaryOperator<Split> renewal) {
    this(new FileStore(blobs, new SharedCache(cacheBytes)), renewal);
  }

  public SplitReader(FileStore store, UnaryOperator<Split> renewal) {
    this.store = store;
    this.renewal = renewal;
  }

  /** The split's live rows in key order. It may be opened any number of times. */
  public BatchStream open(Split split) {
    Opened opened = new Opened(split);
    return opened.scan(
        split.keys().stream().map(keys -> keys.toRange(opened.schema.order())).toList());
  }

  /** For a split of a whole table: tells whether it has a live row with one of some keys. */
  public Predicate<List<Object[]>> keyTest(Split split) {
    Opened opened = new Opened(split);
    KeyOrder order = opened.schema.order();
    return keys -> {
      try (BatchStream rows = opened.scan(KeyFetcher.points(new ArrayList<>(keys), order))) {
        return rows.next() != null;
      }
    };
  }

  private final class Opened {
    private final Split.Wanted wanted;
    private final Schema schema;
    private final Base base;
    private final Contents staged;

    Opened(Split split) {
      wanted = split.wanted();
      schema = new Schema(StoredObject.tableDefinition(wanted.table()));
      base =
          new Base(
              split.tableId(),
              split.version(),
              layers(split.committed()),
              () -> layers(renewal.apply(split).committed()));
      staged = layers(split.staged());
    }

    BatchStream scan(List<KeyRange> keys) {
      KeyRanges ranges = KeyRanges.of(keys);
      if (ranges == null) {
        return () -> null;
      }
      return new SnapshotScan(
          base,
          staged,
          new LayerReader(store, new Projection(schema, wanted.fields()), true),
          ranges,
          new Pruner(schema, wanted.filters().stream().map(Split.Filter::toRestriction).toList()));
    }
  }

  private static Contents layers(List<Edit> steps) {
    return Contents.EMPTY.with(new Edits(steps));
  }
}
