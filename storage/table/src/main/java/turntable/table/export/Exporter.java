package turntable.table.export;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.Gatherers;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import turntable.blob.BlobStore;
import turntable.catalog.api.Catalog;
import turntable.catalog.api.TableLog;
import turntable.sql.SqlException;
import turntable.sql.SqlState;
import turntable.sql.schema.Definition;
import turntable.sql.schema.StoredObject;
import turntable.table.Failures;
import turntable.table.TableHistory;
import turntable.table.cache.FileStore;
import turntable.table.cache.SharedCache;
import turntable.table.format.Checkpoint;
import turntable.table.format.FileName;
import turntable.table.format.Schema;
import turntable.table.format.Segment;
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
 * Makes exports. A stored data file is used where it lies, unless it needs a {@link PlainCopy}. An
 * export can be read until the horizon passes its position. Any thread may use this.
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

  private final BlobStore blobs;
  private final FileStore store;
  private final TableHistory history;
  private final Copies copies;
  private final long maxBytes;

  /** {@code cacheBytes} also bounds the description of one export. */
  public Exporter(Catalog catalog, BlobStore blobs, long cacheBytes) {
    this.blobs = blobs;
    maxBytes = cacheBytes;
    store = new FileStore(blobs, new SharedCache(cacheBytes));
    history = new TableHistory(catalog, store);
    copies = new Copies(store);
  }

  /** The bytes of a listed file that has a recipe. */
  public byte[] copy(Listing listing, Listing.Entry entry) {
    return copies.contents(listing, entry);
  }

  /**
   * The table's head at {@code position} or later. {@code check} may refuse its definition by
   * throwing.
   */
  public Export export(long tableId, long position, Consumer<StoredObject.Rel> check) {
    return Failures.translate(() -> {
      for (int attempt = 0; attempt < MAX_ATTEMPTS; attempt++) {
        TableLog log = history.log(tableId, 0, attempt == 0 ? position : history.position());
        StoredObject.Rel table = (StoredObject.Rel) StoredObject.fromBytes(log.definition());
        check.accept(table);
        Definition.Table definition = (Definition.Table) table.definition();
        List<Layer> layers = layersOf(log);
        if (layers.stream().anyMatch(Layer::isForeign)) {
          throw SqlException.unsupported("reading an adopted table through the Iceberg port");
        }
        if (lease(log, runsAmong(layers))) {
          return new Attempt(log, new Schema(definition)).export(layers);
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
    private final HiddenRows hiddenRows;
    private long describedBytes;

    Attempt(TableLog log, Schema schema) {
      this.log = log;
      this.schema = schema;
      hiddenRows = new HiddenRows(store, schema);
    }

    Export export(List<Layer> layers) {
      List<Export.File> files = new ArrayList<>();
      List<Run> newer = new ArrayList<>();
      for (Layer layer : layers) {
        Run run = asRun(LayerReader.requireKey(layer, schema));
        if (run != null) {
          Stream.generate(
                  store.dataFiles(run.root(), KeyRange.all(schema.order()), Pruner.none(schema)))
              .takeWhile(Objects::nonNull)
              .gather(
                  Gatherers.mapConcurrent(FILES_AT_ONCE, file -> show(requireNonNull(file), newer)))
              .flatMap(List::stream)
              .forEachOrdered(file -> {
                files.add(file);
                takeRoomFor(file);
              });
          newer.add(run);
        }
      }
      return new Export(
          log.head().id(),
          log.head().version(),
          log.head().definedAt(),
          log.position(),
          schema.definition(),
          log.definition(),
          files);
    }

    private void takeRoomFor(Export.File file) {
      Recipe recipe = file.entry().recipe();
      describedBytes +=
          FILE_BYTES
              + (long) COLUMN_BYTES * schema.fieldCount()
              + (recipe == null ? 0 : recipe.packedHidden().length);
      if (describedBytes > maxBytes) {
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

    private List<Export.File> show(Segment file, List<Run> newer) {
      BitSet hidden = hiddenRows.in(file, newer);
      return hidden.cardinality() == file.rows() ? List.of() : copies.show(file, schema, hidden);
    }
  }
}
