package turntable.table.read;

import static java.util.Objects.requireNonNull;

import it.unimi.dsi.fastutil.HashCommon;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import turntable.kernel.Restriction;
import turntable.kernel.vector.Batches;
import turntable.sql.schema.Definition;
import turntable.sql.type.TypeCodec;
import turntable.sql.type.Types;
import turntable.table.cache.DataFile;
import turntable.table.cache.FileStore;
import turntable.table.cache.Weighed;
import turntable.table.format.FileName;
import turntable.table.format.KeyOrder;
import turntable.table.format.Schema;
import turntable.table.format.Segment;
import turntable.table.index.TableIndex;
import turntable.table.layer.Chunk;
import turntable.table.layer.Run;
import turntable.table.write.RunWriter;

/**
 * Finds rows by a unique key in a run whose index is still being built, as writes cannot wait for
 * that. Each data file's hashes are put in the cache at first use.
 */
final class UniqueProbe {
  private static final long ROW_MASK = RunWriter.FILE_ROWS - 1;

  private record IndexKey(FileName file, long fingerprint) {}

  /** Sorted. Each entry is a hash whose low bits are replaced by the number of its row. */
  private record Hashes(long[] entries) implements Weighed {
    @Override
    public long weight() {
      return (long) Long.BYTES * entries.length;
    }
  }

  private final FileStore store;
  private final TableIndex index;

  private final TypeCodec[] codecs;
  private final Projection projection;
  private final Pruner pruner;
  private final List<Object> values;

  UniqueProbe(FileStore store, Schema schema, Definition.Key constraint, List<Object> values) {
    this.store = store;
    this.values = values;
    index = schema.indexes().of(constraint);
    codecs = index.keyTypes().stream().map(Types::codec).toArray(TypeCodec[]::new);
    projection = new Projection(schema, index.fieldsRead());
    int[] fields =
        schema.indexesOf(constraint.computed() == null ? constraint.columnIds() : List.of());
    pruner =
        new Pruner(
            schema,
            IntStream.range(0, fields.length)
                .<Restriction>mapToObj(
                    i -> new Restriction.OneOf(fields[i], List.of(values.get(i))))
                .toList());
  }

  /** The primary keys of the rows that may have the values. */
  List<Object[]> candidates(Run run) {
    List<Object[]> keys = new ArrayList<>();
    if (run.isForeign()) {
      new LayerReader(store, projection, true)
          .merge(List.of(run), KeyRanges.of(KeyRange.all(projection.order())), pruner)
          .forEach(chunk -> probe(chunk, keys));
      return keys;
    }
    Supplier<@Nullable Segment> files =
        store.dataFiles(run.root(), KeyRange.all(projection.order()), pruner);
    for (Segment file = files.get(); file != null; file = files.get()) {
      probe(store.open(file), keys);
    }
    return keys;
  }

  private void probe(Chunk chunk, List<Object[]> keys) {
    long wanted = hash(values.toArray());
    index.keys(
        projection.output(chunk),
        (first, found) ->
            IntStream.range(0, found.size())
                .filter(row -> hash(Batches.row(found, row)) == wanted)
                .forEach(row -> keys.add(projection.order().key(chunk, first + row))));
  }

  private void probe(DataFile file, List<Object[]> keys) {
    long[] entries =
        store
            .cache()
            .get(new IndexKey(file.name(), index.fingerprint()), Hashes.class, () -> index(file))
            .entries();
    long wanted = hash(values.toArray());
    int pageRows = file.index().pageRows();
    for (int i = KeyOrder.countWhile(0, entries.length, at -> entries[at] < wanted);
        i < entries.length && (entries[i] & ~ROW_MASK) == wanted;
        i++) {
      int row = (int) (entries[i] & ROW_MASK);
      Chunk page =
          requireNonNull(new PageReader(file, projection, true).read(row / pageRows, null, 0));
      keys.add(projection.order().key(page, row % pageRows));
    }
  }

  private Hashes index(DataFile file) {
    PageReader reader = new PageReader(file, projection, false);
    long[] entries = new long[file.index().rows()];
    int pages = file.index().pages();
    for (int page = 0; page < pages; page++) {
      int before = page * file.index().pageRows();
      index.keys(
          projection.output(requireNonNull(reader.read(page, null, pages))),
          (first, keys) -> {
            for (int row = 0, number = before + first; row < keys.size(); row++, number++) {
              entries[number] = hash(Batches.row(keys, row)) | number;
            }
          });
    }
    Arrays.sort(entries);
    return new Hashes(entries);
  }

  private long hash(@Nullable Object[] key) {
    long hash = 0;
    for (int i = 0; i < key.length; i++) {
      Object value = key[i];
      hash = HashCommon.murmurHash3(31 * hash + (value == null ? 1 : codecs[i].hash(value)));
    }
    return hash & ~ROW_MASK;
  }
}
