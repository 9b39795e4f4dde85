package turntable.table.cache;

import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import java.util.stream.Stream;
import turntable.blob.ForeignStore;
import turntable.lake.DeleteFile;
import turntable.lake.LakeCache;
import turntable.lake.LakeColumn;
import turntable.lake.LakeFile;
import turntable.lake.StoredFile;
import turntable.parquet.Holding;
import turntable.parquet.Host;
import turntable.parquet.ParquetFile;
import turntable.table.format.ForeignManifest;
import turntable.table.format.ForeignTable;
import turntable.table.format.Segment;

/**
 * The descriptions of adopted tables, and the footers, bytes and deleted rows of their files,
 * behind the cache. A file is known by its version, so no entry is ever stale.
 */
public final class ForeignFiles implements LakeCache {
  /** Decoded, a description takes about this many times its stored size. */
  private static final int GROWTH = 3;

  private static final int COLUMN_BYTES = 400;

  /** {@code columns} go by their ids in the table's definition. */
  public record Described(ForeignTable stored, Map<Integer, LakeColumn> columns, long weight)
      implements Weighed {}

  private record Listed(ForeignManifest manifest, long weight) implements Weighed {}

  private record Footer(ParquetFile file, long weight) implements Weighed {}

  private record DeletedKey(ForeignStore.Entry file, List<ForeignStore.Entry> deletes) {}

  private record ColumnKey(ForeignStore.Entry file, LakeColumn column, long firstRow) {}

  private record Deleted(BitSet rows, long weight) implements Weighed {}

  private final FileStore store;
  private final ForeignStores lakes;

  ForeignFiles(FileStore store, ForeignStores lakes) {
    this.store = store;
    this.lakes = lakes;
  }

  public Described table(Segment root) {
    return store.cache().get(root.file(), Described.class, () -> read(root));
  }

  private Described read(Segment root) {
    ForeignTable table = ForeignTable.STORED.unwrap(store.get(root.file(), 0, root.bytes()));
    Map<Integer, LakeColumn> columns = new LinkedHashMap<>();
    table.columns().forEach(column -> columns.put(column.id(), column.toColumn()));
    return new Described(
        table, columns, (long) GROWTH * root.bytes() + (long) COLUMN_BYTES * columns.size());
  }

  public ForeignManifest manifest(Segment manifest) {
    Supplier<Listed> read =
        () ->
            new Listed(
                ForeignManifest.STORED.unwrap(store.get(manifest.file(), 0, manifest.bytes())),
                (long) GROWTH * manifest.bytes());
    return store.cache().get(manifest.file(), Listed.class, read).manifest();
  }

  /** All of a table's, in order, each read as it is reached. */
  public Stream<ForeignManifest> manifests(ForeignTable table) {
    return Stream.concat(table.manifests().stream().map(this::manifest), Stream.of(table.last()));
  }

  public ForeignStore storeOf(ForeignTable table) {
    ForeignStore lake = lakes.open(table.origin().lake(), table.origin().root());
    return lake.isRemote() ? new CachedStore(lake, store.cache()) : lake;
  }

  @Override
  public ParquetFile footer(StoredFile file, Host host) {
    Supplier<Footer> read =
        () -> {
          Holding memory = new Holding(host);
          try {
            return new Footer(ParquetFile.open(file, memory), memory.bytes());
          } finally {
            memory.resize(0);
          }
        };
    return store.cache().get(file.entry(), Footer.class, read).file();
  }

  public DecodedColumn decoded(LakeFile file, LakeColumn column, long firstRow) {
    return store
        .cache()
        .get(
            new ColumnKey(file.entry(), column, firstRow),
            DecodedColumn.class,
            () -> new DecodedColumn(store.cache()));
  }

  @Override
  public BitSet deleted(LakeFile file, Supplier<BitSet> read) {
    DeletedKey key =
        new DeletedKey(file.entry(), file.deletes().stream().map(DeleteFile::entry).toList());
    long weight = file.rows() / Byte.SIZE + (long) COLUMN_BYTES * key.deletes().size();
    return store.cache().get(key, Deleted.class, () -> new Deleted(read.get(), weight)).rows();
  }
}
