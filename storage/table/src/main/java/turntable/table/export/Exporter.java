package turntable.table.export;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Semaphore;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.Gatherers;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import turntable.blob.BlobStore;
import turntable.catalog.api.Catalog;
import turntable.catalog.api.TableLog;
import turntable.kernel.vector.Batch;
import turntable.kernel.vector.Vector;
import turntable.kernel.vector.Vectors;
import turntable.sql.SqlException;
import turntable.sql.SqlState;
import turntable.sql.schema.Definition;
import turntable.sql.schema.StoredObject;
import turntable.sql.type.SqlType;
import turntable.table.Failures;
import turntable.table.TableHistory;
import turntable.table.cache.FileStore;
import turntable.table.cache.SharedCache;
import turntable.table.cache.Weighed;
import turntable.table.format.Checkpoint;
import turntable.table.format.FileName;
import turntable.table.format.ParquetWriter;
import turntable.table.format.Schema;
import turntable.table.format.Segment;
import turntable.table.layer.Chunk;
import turntable.table.layer.Layer;
import turntable.table.layer.MemoryLayer;
import turntable.table.layer.Run;
import turntable.table.read.KeyRange;
import turntable.table.read.KeyRanges;
import turntable.table.read.LayerReader;
import turntable.table.read.Projection;
import turntable.table.read.Pruner;
import turntable.table.upkeep.Lease;
import turntable.table.upkeep.Reachable;
import turntable.table.write.RunWriter;

/**
 * Makes exports. Stored data files are used where they lie, so the work grows with what has changed
 * since the last export. Its files stay until the horizon passes its position. Any thread may use
 * it.
 *
 * <p>The caller must first have refused the types that no plain Parquet column holds: arrays,
 * intervals, and numerics without a scale.
 */
public final class Exporter {
  /** An attempt fails only if upkeep or clean-up has just changed the table's files. */
  private static final int MAX_ATTEMPTS = 10;

  private static final int FILES_AT_ONCE = 8;

  /**
   * About what one file, and each of its columns, takes in an export and in the metadata made from
   * it.
   */
  private static final int FILE_BYTES = 1_000;

  private static final int COLUMN_BYTES = 300;

  private static final Projection POSITIONS =
      Projection.all(
          new Schema(
              new Definition.Table(
                  List.of(
                      column(Export.PATH_FIELD, "file_path", SqlType.TEXT),
                      column(Export.POSITION_FIELD, "pos", SqlType.INT8)),
                  null,
                  List.of(),
                  List.of(),
                  0)));

  private record CopyKey(FileName file, List<Definition.TableColumn> columns) {}

  private record DeletesKey(FileName file) {}

  private record Deletes(BitSet rows, Segment segment) implements Weighed {
    @Override
    public long weight() {
      return 400L + rows.size() / Byte.SIZE;
    }
  }

  private final BlobStore blobs;
  private final FileStore store;
  private final TableHistory history;
  private final String root;
  private final long maxBytes;

  /** A copy holds a whole file's rows in memory. */
  private final Semaphore copying = new Semaphore(1);

  /**
   * Readers know a file as {@code root} followed by its name. {@code cacheBytes} also bounds the
   * description of one export.
   */
  public Exporter(Catalog catalog, BlobStore blobs, String root, long cacheBytes) {
    this.blobs = blobs;
    this.root = root;
    maxBytes = cacheBytes;
    store = new FileStore(blobs, new SharedCache(cacheBytes));
    history = new TableHistory(catalog, store);
  }

  private static Definition.TableColumn column(int id, String name, SqlType type) {
    return new Definition.TableColumn(id, name, type, true, null, Definition.Identity.NONE, null);
  }

  /**
   * The table's head at {@code position} or later. {@code check} may refuse its definition by
   * throwing.
   */
  public Export export(long tableId, long position, Consumer<StoredObject.Rel> check) {
    return Failures.translate(() -> {
      long horizon = 0;
      for (int attempt = 0; attempt < MAX_ATTEMPTS; attempt++) {
        TableLog log = history.log(tableId, 0, attempt == 0 ? position : history.position());
        StoredObject.Rel table = (StoredObject.Rel) StoredObject.fromBytes(log.definition());
        check.accept(table);
        Definition.Table definition = (Definition.Table) table.definition();
        List<Layer> layers = layersOf(log);
        if (!lease(log, runsAmong(layers))) {
          continue;
        }
        Attempt work = new Attempt(log, new Schema(definition), horizon);
        Export export = work.export(layers);
        if (work.older.isEmpty()) {
          return export;
        }
        new Lease(List.of(), List.copyOf(work.older))
            .store(blobs, newName(log, FileName.Kind.LEASE));
        horizon = history.horizon();
        if (work.older.stream().mapToLong(FileName::position).min().orElseThrow() >= horizon) {
          return export;
        }
      }
      throw new SqlException(
          SqlState.SERIALIZATION_FAILURE, "the table's files keep changing; try again");
    });
  }

  private static List<Layer> layersOf(TableLog log) {
    return Checkpoint.of(log).contents().with(log.tail()).layers();
  }

  private static List<Run> runsAmong(List<Layer> layers) {
    return layers.stream().filter(Run.class::isInstance).map(Run.class::cast).toList();
  }

  /** False if clean-up may have taken the runs first. */
  private boolean lease(TableLog log, List<Run> runs) {
    if (runs.isEmpty()) {
      return true;
    }
    new Lease(runs, List.of()).store(blobs, newName(log, FileName.Kind.LEASE));
    // Only a position taken after the lease shows every swap that a sweep can have acted on.
    TableLog now = history.log(log.head().id(), 0, history.position());
    Set<FileName> needed =
        new Reachable(store, now, log.position())
            .runs().stream().map(run -> run.root().file()).collect(Collectors.toSet());
    return runs.stream().allMatch(run -> needed.contains(run.root().file()));
  }

  private FileName newName(TableLog log, FileName.Kind kind) {
    return store.newName(log.head().id(), log.position(), kind);
  }

  private final class Attempt {
    private final TableLog log;
    private final Schema schema;
    private final long horizon;
    private final HiddenRows hiddenRows;

    /** What it takes over from earlier exports, and would otherwise end with them. */
    private final Set<FileName> older = ConcurrentHashMap.newKeySet();

    Attempt(TableLog log, Schema schema, long horizon) {
      this.log = log;
      this.schema = schema;
      this.horizon = horizon;
      hiddenRows = new HiddenRows(store, schema);
    }

    Export export(List<Layer> layers) {
      List<Export.Part> parts = new ArrayList<>();
      List<Run> newer = new ArrayList<>();
      for (Layer layer : layers) {
        Run run = asRun(LayerReader.requireKey(layer, schema));
        if (run != null) {
          Stream.generate(
                  store.dataFiles(run.root(), KeyRange.all(schema.order()), Pruner.none(schema)))
              .takeWhile(Objects::nonNull)
              .gather(
                  Gatherers.mapConcurrent(FILES_AT_ONCE, file -> part(requireNonNull(file), newer)))
              .flatMap(Optional::stream)
              .forEachOrdered(part -> {
                parts.add(part);
                requireRoomFor(parts.size());
              });
          newer.add(run);
        }
      }
      return new Export(
          log.head().id(), log.head().version(), log.position(), schema.definition(), parts);
    }

    private void requireRoomFor(long files) {
      if (files * (FILE_BYTES + (long) COLUMN_BYTES * schema.fieldCount()) > maxBytes) {
        throw new SqlException(
            SqlState.PROGRAM_LIMIT_EXCEEDED,
            "the table has too many files for this node's heap; raise its memory_mb");
      }
    }

    /** Rows that are still in the log get files that no commit names. */
    private @Nullable Run asRun(Layer layer) {
      return switch (layer) {
        case Run run -> run;
        case MemoryLayer memory -> {
          Projection all = Projection.all(schema);
          RunWriter writer = new RunWriter(store, log.head().id(), log.position(), all);
          memory.scan(KeyRanges.of(KeyRange.all(schema.order())), all).forEach(writer::add);
          yield writer.finish();
        }
      };
    }

    private Optional<Export.Part> part(Segment file, List<Run> newer) {
      BitSet hidden = hiddenRows.in(file, newer);
      if (hidden.cardinality() == file.rows()) {
        return Optional.empty();
      }
      Segment data =
          PlainCopy.isNeeded(store.open(file).index(), schema.definition())
                  || PlainCopy.mayHavePadding(schema.definition())
              ? copy(file, hidden)
              : file;
      return Optional.of(
          new Export.Part(
              Export.File.of(data, schema.definition().columns()),
              hidden.isEmpty() ? null : Export.File.of(deletes(data.file(), hidden), List.of())));
    }

    private Segment copy(Segment file, BitSet hidden) {
      CopyKey key = new CopyKey(file.file(), schema.definition().columns());
      PlainCopy copy = store.cache().peek(key, PlainCopy.class);
      if (copy == null
          || !(copy.segment().file().equals(file.file()) || takeOver(copy.segment()))) {
        copying.acquireUninterruptibly();
        try {
          copy = PlainCopy.write(store, schema, file, newName(log, FileName.Kind.PARQUET));
        } finally {
          copying.release();
        }
        store.cache().put(key, copy);
      }
      copy.requireFitExcept(hidden);
      return copy.segment();
    }

    private Segment deletes(FileName data, BitSet hidden) {
      Deletes known = store.cache().peek(new DeletesKey(data), Deletes.class);
      if (known != null && known.rows().equals(hidden) && takeOver(known.segment())) {
        return known.segment();
      }
      int count = hidden.cardinality();
      Vector positions = new Vector.Longs(hidden.stream().asLongStream().toArray(), null, count);
      // The positions serve as the row ids and stamps too, which the writer wants and readers
      // ignore.
      Batch rows =
          new Batch(
              new Vector[] {
                Vectors.constant(SqlType.TEXT, root + data, count), positions, positions, positions
              },
              count);
      ParquetWriter.Written written =
          new ParquetWriter(POSITIONS, new Chunk(POSITIONS.input(rows), null))
              .write(newName(log, FileName.Kind.PARQUET));
      store.put(written.segment().file(), written.contents());
      store.cache().put(new DeletesKey(data), new Deletes(hidden, written.segment()));
      return written.segment();
    }

    private boolean takeOver(Segment made) {
      long position = made.file().position();
      if (position >= horizon && position < log.position()) {
        older.add(made.file());
      }
      return position >= horizon;
    }
  }
}
