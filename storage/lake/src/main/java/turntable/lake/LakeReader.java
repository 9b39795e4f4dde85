package turntable.lake;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collection;
import java.util.Iterator;
import java.util.List;
import org.jspecify.annotations.Nullable;
import turntable.blob.ForeignStore;
import turntable.kernel.vector.Batch;
import turntable.kernel.vector.BatchStream;
import turntable.kernel.vector.Vectors;
import turntable.parquet.Field;
import turntable.parquet.Holding;
import turntable.parquet.Host;
import turntable.parquet.Output;
import turntable.parquet.Selection;
import turntable.parquet.Span;
import turntable.sql.SqlException;
import turntable.sql.SqlState;

/** Scans a snapshot for one thread, in the order of its rows' ids. Closing it frees its memory. */
public final class LakeReader implements AutoCloseable {
  public interface Scan extends BatchStream {
    /** How many rows so far no statistics have ruled out. */
    long rowsExamined();
  }

  private final LakeCache cache;
  private final ForeignStore store;
  private final Host host;
  private final Holding keyMemory;
  private final DeletedRows deletedRows;
  private final boolean hasNames;

  /** {@code columns} are all those of the snapshot. */
  public LakeReader(
      Collection<LakeColumn> columns, ForeignStore store, LakeCache cache, Host host) {
    this.cache = cache;
    this.store = store;
    this.host = host;
    keyMemory = new Holding(host);
    deletedRows = new DeletedRows(store, cache, keyMemory);
    hasNames = columns.stream().anyMatch(each -> !each.field().storedNames().isEmpty());
  }

  /** Opens only the files that may match, one at a time. */
  public BatchStream scan(LakeScan wanted, LakeSnapshot snapshot) {
    Iterator<LakeFile> files = snapshot.files().stream().filter(wanted::mayMatch).iterator();
    return new BatchStream() {
      private BatchStream current = () -> null;

      @Override
      public @Nullable Batch next() {
        Batch batch = current.next();
        while (batch == null && files.hasNext()) {
          current.close();
          current = scan(wanted, files.next(), Span.ALL);
          batch = current.next();
        }
        return batch;
      }

      @Override
      public void close() {
        current.close();
      }
    };
  }

  /** Some positions of one file, for a query that divides a snapshot among threads. */
  public BatchStream scan(LakeScan wanted, LakeFile file, Span rows) {
    return scan(wanted, file, rows, new BitSet(0));
  }

  /** One column at every one of some positions, those of deleted rows included. */
  public BatchStream scanAll(LakeColumn column, LakeFile file, Span rows) {
    return scan(
        new LakeScan(List.of(column), List.of()),
        new LakeFile(file.entry(), file.rows(), file.idBase(), file.facts(), List.of()),
        rows);
  }

  /** A scan without the positions in {@code skipped}, which it may change. */
  public Scan scan(LakeScan wanted, LakeFile file, Span rows, BitSet skipped) {
    host.checkCancelled();
    Holding memory = new Holding(host);
    NamedScan scan;
    try {
      memory.reserve(file.deletes().isEmpty() ? 0 : file.rows() / Byte.SIZE);
      BitSet unwanted = deleted(file);
      if (!skipped.isEmpty()) {
        skipped.or(unwanted);
        unwanted = skipped;
      }
      Selection selection =
          new Selection(wanted.narrow(file, rows), unwanted, wanted.restrictions());
      scan =
          open(
              file,
              wanted.columns().stream().map(each -> outputOf(each, file)).toList(),
              selection);
    } catch (RuntimeException e) {
      memory.resize(0);
      throw e;
    }
    return new Scan() {
      @Override
      public long rowsExamined() {
        return scan.rowsExamined();
      }

      @Override
      public @Nullable Batch next() {
        Batch batch = scan.next();
        if (batch != null) {
          requireValues(batch, wanted.columns(), file);
        }
        return batch;
      }

      @Override
      public void close() {
        scan.close();
        memory.resize(0);
      }
    };
  }

  /** The positions that the file's deletes take away. They depend on nothing but {@code file}. */
  public BitSet deleted(LakeFile file) {
    return file.deletes().isEmpty()
        ? new BitSet()
        : cache.deleted(file, () -> deletedRows.of(file, key -> keysOf(file, key)));
  }

  private NamedScan keysOf(LakeFile file, List<Field> key) {
    List<Output> outputs = new ArrayList<>();
    key.forEach(field -> outputs.add(outputOf(field.id(), field, file)));
    outputs.add(new Output.Position(0));
    return open(file, outputs, Selection.all());
  }

  private NamedScan open(LakeFile file, List<Output> outputs, Selection selection) {
    return new NamedScan(
        new StoredFile(store, file.entry()),
        file.rows(),
        footer -> {
          if (!footer.hasFieldIds() && !hasNames) {
            throw SqlException.unsupported(
                "a file without field ids, in a table without a name mapping,");
          }
          return outputs;
        },
        selection,
        cache,
        host);
  }

  private static Output outputOf(LakeColumn column, LakeFile file) {
    return column.equals(LakeColumn.ROW_ID)
        ? new Output.Position(file.idBase())
        : outputOf(column.id(), column.field(), file);
  }

  private static Output outputOf(int columnId, Field field, LakeFile file) {
    Fact.Constant constant = file.constantOf(columnId);
    return constant != null
        ? new Output.Constant(field.type(), constant.value())
        : new Output.Stored(field);
  }

  /** A plan may rely on a required column having no NULL. */
  private static void requireValues(Batch batch, List<LakeColumn> columns, LakeFile file) {
    for (int i = 0; i < columns.size(); i++) {
      boolean[] nulls = columns.get(i).required() ? Vectors.nulls(batch.columns()[i]) : null;
      for (int row = 0; nulls != null && row < batch.size(); row++) {
        if (nulls[row]) {
          throw FileErrors.named(
              file.location(),
              new SqlException(
                  SqlState.DATA_CORRUPTED,
                  "it has a NULL in the required column \"" + columns.get(i).name() + "\""));
        }
      }
    }
  }

  @Override
  public void close() {
    keyMemory.resize(0);
  }
}
