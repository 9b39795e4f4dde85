package turntable.engine.run;

import static java.util.Objects.requireNonNull;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Deque;
import java.util.Iterator;
import java.util.List;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import turntable.engineapi.Draft;
import turntable.engineapi.Values;
import turntable.kernel.DataSource;
import turntable.kernel.MemorySource;
import turntable.kernel.Restriction;
import turntable.kernel.vector.Batch;
import turntable.kernel.vector.BatchStream;
import turntable.kernel.vector.Batches;
import turntable.sql.SqlException;
import turntable.sql.schema.Definition;
import turntable.sql.type.SqlType;
import turntable.sql.type.TypeKind;
import turntable.table.Change;
import turntable.table.ChangeWriter;
import turntable.table.Snapshot;
import turntable.table.Tables;
import turntable.table.read.Split;

/**
 * The rows of a SAVED slot. They are computed when first read, and never again. Many rows go to the
 * blob store, where any node can read them, as a table of encoded lots that nothing commits.
 */
public final class SavedRows implements DataSource {
  private static final int MAX_BYTES_IN_MEMORY = 8 << 20;
  private static final int LOT_BYTES = 32 << 10;
  private static final int LOTS_PER_SPLIT = 1_024;

  /** For a reader that may start at any lot. */
  private static final long ANY_LOT = -1;

  /** Until they are computed. Few, so that the planner seeks the target's rows by them. */
  private static final long GUESSED_ROWS = 100;

  /** The field of a lot's row id, which counts from one. */
  private static final int LOT_NUMBER = 1;

  private static final List<SqlType> LOT_FIELDS =
      List.of(SqlType.of(TypeKind.BYTEA), SqlType.INT8, SqlType.INT8);
  private static final Definition.Table LOTS =
      new Definition.Table(
          List.of(
              new Definition.TableColumn(
                  1,
                  "lot",
                  SqlType.of(TypeKind.BYTEA),
                  true,
                  null,
                  Definition.Identity.NONE,
                  null)),
          null,
          List.of(),
          List.of(),
          2);

  /** Where files go: among those of the table being written, so that its clean-up takes them. */
  record Folder(Tables tables, long tableId, long position) {}

  private final List<SqlType> types;
  private final Folder place;

  private Supplier<BatchStream> query;

  // At most one is set. Both are guarded by this.
  private @Nullable List<Batch> kept;
  private @Nullable Change stored;

  SavedRows(Supplier<BatchStream> query, List<SqlType> types, Folder place) {
    this.query = query;
    this.types = types;
    this.place = place;
  }

  @Override
  public long estimatedRows() {
    return GUESSED_ROWS;
  }

  @Override
  public synchronized List<BatchStream> scan(
      int[] fields, List<Restriction> restrictions, int maxStreams) {
    if (kept == null && stored == null) {
      compute();
    }
    return kept != null
        ? new MemorySource(kept).scan(fields, restrictions, 1)
        : List.of(read(fields, 0));
  }

  synchronized void lose(Supplier<SqlException> error) {
    query =
        () -> {
          throw error.get();
        };
  }

  private void compute() {
    try (BatchStream rows = query.get()) {
      List<Batch> first = new ArrayList<>();
      for (long bytes = 0; bytes <= MAX_BYTES_IN_MEMORY; ) {
        Batch batch = rows.next();
        if (batch == null) {
          kept = first;
          return;
        }
        first.add(batch);
        bytes += Batches.bytes(batch);
      }
      store(first, rows);
    }
  }

  /** Makes these its rows, and puts them in files. */
  synchronized void store(List<Batch> first, BatchStream rest) {
    BatchStream held = Batches.stream(first);
    stored =
        store(() -> {
          Batch batch = held.next();
          return batch != null ? batch : rest.next();
        });
  }

  private Change store(BatchStream rows) {
    try (ChangeWriter writer = place.tables().writer(place.tableId(), place.position(), LOTS)) {
      long lots = 0;
      for (Batch batch = rows.next(); batch != null; batch = rows.next()) {
        Iterator<@Nullable Object[]> each = Batches.rows(Batches.stream(List.of(batch))).iterator();
        while (each.hasNext()) {
          @Nullable Object[] lot = {Values.encodeRows(each, LOT_BYTES), ++lots, 1L};
          writer.add(Batches.of(LOT_FIELDS, Collections.singletonList(lot)), false);
        }
      }
      return writer.finish();
    }
  }

  /** Rows that are in files, a lot to a batch, after the first so many lots. */
  synchronized BatchStream read(int[] fields, long skippedLots) {
    List<Restriction> later =
        List.of(new Restriction.Range(LOT_NUMBER, skippedLots, false, null, false));
    List<BatchStream> streams = lots().scan(new int[] {0, LOT_NUMBER}, later, 1);
    return unpack(streams.isEmpty() ? () -> null : streams.getFirst(), types, fields, skippedLots);
  }

  private Snapshot lots() {
    return place.tables().empty(place.tableId(), LOTS).with(requireNonNull(stored));
  }

  /** Computes the rows. If they went to files, it gives splits that {@link #unpack} can read. */
  public synchronized List<Split> splitIfInFiles() {
    if (kept == null && stored == null) {
      compute();
    }
    return stored == null
        ? List.of()
        : lots()
            .split(
                new int[] {0, LOT_NUMBER},
                List.of(),
                (int) Math.ceilDiv(lots().estimatedRows() + 1, LOTS_PER_SPLIT));
  }

  public static BatchStream unpack(BatchStream split, List<SqlType> types, int[] fields) {
    return unpack(split, types, fields, ANY_LOT);
  }

  private static BatchStream unpack(
      BatchStream pages, List<SqlType> types, int[] fields, long skippedLots) {
    Deque<byte[]> lots = new ArrayDeque<>();
    return new BatchStream() {
      private long lastNumber = skippedLots;

      @Override
      public @Nullable Batch next() {
        while (lots.isEmpty()) {
          Batch page = pages.next();
          if (page == null) {
            return null;
          }
          for (int i = 0; i < page.size(); i++) {
            long number = (Long) requireNonNull(page.columns()[1].get(i));
            if (number > skippedLots) {
              if (lastNumber != ANY_LOT && number != lastNumber + 1) {
                throw new IllegalStateException("lot " + number + " is out of order");
              }
              lastNumber = number;
              lots.add((byte[]) requireNonNull(page.columns()[0].get(i)));
            }
          }
        }
        return Batches.select(Batches.of(types, Values.decodeRows(lots.remove())), fields);
      }

      @Override
      public void close() {
        pages.close();
      }
    };
  }

  /** Null if they have not been computed. */
  synchronized Draft.@Nullable Saved export() {
    if (stored != null) {
      return new Draft.Saved(true, place.tables().encode(stored, LOTS));
    }
    return kept == null
        ? null
        : new Draft.Saved(
            false,
            Values.encodeRows(Batches.rows(Batches.stream(kept)).iterator(), Integer.MAX_VALUE));
  }

  synchronized void restore(Draft.Saved saved) {
    if (saved.inFiles()) {
      stored = place.tables().decode(saved.bytes(), LOTS);
      return;
    }
    int[] fields = IntStream.range(0, types.size()).toArray();
    kept =
        MemorySource.ofRows(types, Values.decodeRows(saved.bytes()))
            .scan(fields, List.of(), 1)
            .stream()
            .flatMap(stream -> Batches.drain(stream).stream())
            .toList();
  }
}
