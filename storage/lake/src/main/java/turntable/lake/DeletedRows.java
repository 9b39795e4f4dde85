package turntable.lake;

import static java.util.stream.Collectors.groupingBy;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import turntable.blob.ForeignStore;
import turntable.kernel.Restriction;
import turntable.kernel.vector.Batch;
import turntable.kernel.vector.Batches;
import turntable.kernel.vector.Vector;
import turntable.parquet.Field;
import turntable.parquet.Host;
import turntable.parquet.Output;
import turntable.parquet.ParquetFile;
import turntable.parquet.Selection;
import turntable.parquet.page.Damage;
import turntable.sql.type.SqlType;

/**
 * Turns both kinds of delete into the positions that a file has lost. It keeps the keys of equality
 * deletes, since one such file applies to many data files.
 */
final class DeletedRows {
  /** The columns of a file of positions, with the ids that Iceberg reserves for them. */
  private static final List<Field> POSITIONS =
      List.of(
          new Field(
              2_147_483_546, "file_path", List.of("file_path"), new Field.Scalar(SqlType.TEXT)),
          new Field(2_147_483_545, "pos", List.of("pos"), new Field.Scalar(SqlType.INT8)));

  /** What a key takes in a map, besides its values. */
  private static final int KEY_BYTES = 160;

  /** Scans these fields of a data file's rows, and then their positions. */
  interface KeyReader extends Function<List<Field>, NamedScan> {}

  /** A delete file that has some key, and the others that do. */
  private record Holder(int file, @Nullable Holder next) {}

  private final ForeignStore store;
  private final LakeCache cache;
  private final Host memory;
  private final Map<DeleteFile, Integer> loaded = new HashMap<>();
  private final Map<List<Field>, Map<List<?>, Holder>> keys = new HashMap<>();
  private int nextNumber;

  /** What it reserves is the caller's to give back. */
  DeletedRows(ForeignStore store, LakeCache cache, Host memory) {
    this.cache = cache;
    this.store = store;
    this.memory = memory;
  }

  BitSet of(LakeFile file, KeyReader reader) {
    BitSet deleted = new BitSet(Math.toIntExact(file.rows()));
    file.deletes().stream()
        .collect(groupingBy(DeleteFile::key))
        .forEach((key, deletes) -> {
          if (key.isEmpty()) {
            deletes.forEach(each -> addPositions(each, file, deleted));
          } else {
            addMatches(deletes, reader.apply(key), deleted);
          }
        });
    return deleted;
  }

  private NamedScan scan(DeleteFile file, List<Field> fields, Selection selection) {
    return new NamedScan(
        new StoredFile(store, file.entry()),
        file.rows(),
        footer -> fields.stream().map(field -> required(field, footer)).toList(),
        selection,
        cache,
        memory);
  }

  private static Output required(Field field, ParquetFile footer) {
    if (!footer.has(field)) {
      throw Damage.of("it deletes by \"" + field.name() + "\", and has no such column");
    }
    return new Output.Stored(field);
  }

  private void addPositions(DeleteFile deletes, LakeFile file, BitSet deleted) {
    Selection ofFile = Selection.where(List.of(new Restriction.OneOf(0, List.of(file.location()))));
    scan(deletes, POSITIONS, ofFile)
        .forEach(batch -> {
          for (int row = 0; row < batch.size(); row++) {
            if (file.location().equals(batch.columns()[0].get(row))
                && batch.columns()[1].get(row) instanceof Long position
                && position >= 0
                && position < file.rows()) {
              deleted.set(position.intValue());
            }
          }
        });
  }

  private void addMatches(List<DeleteFile> deletes, NamedScan rows, BitSet deleted) {
    List<Field> key = deletes.getFirst().key();
    Map<List<?>, Holder> holders = keys.computeIfAbsent(key, _ -> new HashMap<>());
    BitSet applying = new BitSet();
    deletes.forEach(each -> applying.set(loaded.computeIfAbsent(each, _ -> load(each, holders))));
    rows.forEach(batch -> {
      long[] positions = ((Vector.Longs) batch.columns()[key.size()]).values();
      for (int row = 0; row < batch.size(); row++) {
        Holder holder = holders.get(keyOf(batch, row, key.size()));
        while (holder != null && !applying.get(holder.file())) {
          holder = holder.next();
        }
        if (holder != null) {
          deleted.set((int) positions[row]);
        }
      }
    });
  }

  /** Returns the file's number. That of a load which failed halfway is never used again. */
  private int load(DeleteFile file, Map<List<?>, Holder> holders) {
    int number = nextNumber++;
    scan(file, file.key(), Selection.all())
        .forEach(batch -> {
          memory.reserve(Batches.bytes(batch) + (long) KEY_BYTES * batch.size());
          for (int row = 0; row < batch.size(); row++) {
            holders.compute(
                keyOf(batch, row, file.key().size()), (_, old) -> new Holder(number, old));
          }
        });
    return number;
  }

  /** A NULL equals a NULL here. */
  private static List<?> keyOf(Batch batch, int row, int width) {
    @Nullable Object[] key = new Object[width];
    for (int i = 0; i < width; i++) {
      Object value = batch.columns()[i].get(row);
      key[i] = value instanceof byte[] bytes ? ByteBuffer.wrap(bytes) : value;
    }
    return Arrays.asList(key);
  }
}
