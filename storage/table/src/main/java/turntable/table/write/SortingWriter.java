package turntable.table.write;

import static java.util.Objects.requireNonNull;

import it.unimi.dsi.fastutil.ints.IntArrays;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.StringJoiner;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import turntable.kernel.vector.Batch;
import turntable.kernel.vector.Batches;
import turntable.kernel.vector.Vector;
import turntable.kernel.vector.Vectors;
import turntable.sql.SqlException;
import turntable.sql.SqlState;
import turntable.sql.memory.Charge;
import turntable.sql.memory.MemoryAccount;
import turntable.sql.parse.Identifiers;
import turntable.sql.schema.Definition;
import turntable.sql.type.Environment;
import turntable.sql.type.Types;
import turntable.table.Change;
import turntable.table.ChangeWriter;
import turntable.table.Failures;
import turntable.table.StoredTables;
import turntable.table.cache.FileStore;
import turntable.table.format.KeyLimit;
import turntable.table.format.KeyOrder;
import turntable.table.format.Schema;
import turntable.table.index.IndexBuilder;
import turntable.table.layer.Chunk;
import turntable.table.layer.ChunkBuilder;
import turntable.table.layer.Cursor;
import turntable.table.layer.Run;
import turntable.table.read.KeyRange;
import turntable.table.read.LayerReader;
import turntable.table.read.Projection;
import turntable.table.read.ScanHost;

/**
 * Sorts a file's worth of rows at a time. While each lot follows the last, they go straight into
 * one run; otherwise the runs are merged at the end, and clean-up takes the leftovers. When the
 * node is short of memory, lots and files are smaller.
 */
public final class SortingWriter implements ChangeWriter {
  private static final int MAX_MERGE_WIDTH = 32;
  private static final int MIN_MERGE_WIDTH = 4;
  private static final long BYTES_PER_MERGED_RUN = 2 << 20;

  private final FileStore store;
  private final long tableId;
  private final long position;
  private final Projection projection;
  private final KeyOrder order;
  private final StoredTables.Settings settings;
  private final Deque<Run> finished = new ArrayDeque<>();
  private final LotMemory lots = new LotMemory();
  private ChunkBuilder buffer;
  private long bufferBytes;
  private @Nullable Duplicate firstDuplicate;
  private volatile boolean distinct;
  private RunWriter run;
  private Object @Nullable [] lastKey;

  public SortingWriter(
      FileStore store, long tableId, long position, Schema schema, StoredTables.Settings settings) {
    this.store = store;
    this.tableId = tableId;
    this.position = position;
    this.settings = settings;
    projection = Projection.all(schema);
    order = schema.order();
    buffer = new ChunkBuilder(projection, 0);
    run = new RunWriter(store, tableId, position, projection);
  }

  @Override
  public void add(Batch rows, boolean deleted) {
    if (!deleted) {
      KeyLimit.check(rows, projection.schema());
    }
    Failures.run(() -> collect(deleted ? asDeletes(rows) : rows, deleted));
    requireNoDuplicate();
  }

  private void requireNoDuplicate() {
    if (firstDuplicate != null) {
      throw duplicate(firstDuplicate.key().toArray());
    }
  }

  /** A delete is only ever asked which keys it freed, so its other values would be dead weight. */
  private Batch asDeletes(Batch rows) {
    Schema schema = projection.schema();
    if (!schema.definition().uniqueKeys().isEmpty()) {
      return rows;
    }
    Vector[] fields = rows.columns().clone();
    for (int i = 0; i < schema.definition().columns().size(); i++) {
      fields[i] = Vectors.constant(schema.field(i).type(), null, rows.size());
    }
    for (int key : schema.keyFields()) {
      fields[key] = rows.columns()[key];
    }
    return new Batch(fields, rows.size());
  }

  private void collect(Batch rows, boolean deleted) {
    for (int start = 0; start < rows.size(); start += Batches.ROWS) {
      collectPart(
          projection.input(Batches.slice(rows, start, Math.min(Batches.ROWS, rows.size() - start))),
          deleted);
    }
  }

  private void collectPart(Batch part, boolean deleted) {
    long bytes = Batches.bytes(part);
    if (bytes > LotMemory.MAX_PART_BYTES && part.size() > 1) {
      int half = part.size() / 2;
      collectPart(Batches.slice(part, 0, half), deleted);
      collectPart(Batches.slice(part, half, part.size() - half), deleted);
      return;
    }
    if (buffer.size() > 0
        && (buffer.size() + part.size() > RunWriter.FILE_ROWS
            || bufferBytes + bytes > RunWriter.FILE_BYTES)) {
      int expectedRows = buffer.size();
      spill();
      buffer = new ChunkBuilder(projection, expectedRows);
    }
    for (int i = 0; i < part.columns().length; i++) {
      buffer.column(i).append(part.columns()[i], 0, part.size());
    }
    buffer.endRows(part.size(), deleted);
    bufferBytes += bytes;
    if (!lots.hasRoomFor(bufferBytes)) {
      spill();
      buffer = new ChunkBuilder(projection, 0);
      lots.giveUp(run);
    }
  }

  private void spill() {
    if (buffer.size() == 0) {
      return;
    }
    Chunk chunk = sorted(buffer.build());
    bufferBytes = 0;
    if (lastKey != null && order.compare(lastKey, order.key(chunk, 0)) >= 0) {
      endRun();
    }
    run.add(chunk);
    lastKey = order.key(chunk, chunk.size() - 1);
  }

  private void endRun() {
    finished.add(requireNonNull(run.finish()));
    run = new RunWriter(store, tableId, position, projection);
  }

  private Chunk sorted(Chunk chunk) {
    int inOrder = 1;
    while (inOrder < chunk.size() && order.compare(chunk, inOrder - 1, chunk, inOrder) < 0) {
      inOrder++;
    }
    if (inOrder >= chunk.size()) {
      return chunk;
    }
    int[] rows = IntStream.range(0, chunk.size()).toArray();
    IntArrays.quickSort(rows, (left, right) -> order.compare(chunk, left, chunk, right));
    int count = 1;
    for (int i = 1; i < rows.length; i++) {
      if (order.compare(chunk, rows[count - 1], chunk, rows[i]) != 0) {
        rows[count++] = rows[i];
      } else if (secondWins(chunk, rows[count - 1], chunk, rows[i])) {
        rows[count - 1] = rows[i];
      }
    }
    return chunk.gather(rows, count);
  }

  private boolean secondWins(Chunk first, int firstRow, Chunk second, int secondRow) {
    if (first.isDelete(firstRow) || second.isDelete(secondRow)) {
      return first.isDelete(firstRow);
    }
    long firstId = projection.row(first, firstRow).id();
    long secondId = projection.row(second, secondRow).id();
    long later = Math.max(firstId, secondId);
    if (firstDuplicate == null || later < firstDuplicate.id()) {
      firstDuplicate = new Duplicate(later, List.of(order.key(second, secondRow)));
    }
    return secondId < firstId;
  }

  @Override
  public @Nullable Duplicate firstDuplicate() {
    return firstDuplicate;
  }

  @Override
  public boolean isSurelyDistinct() {
    return distinct;
  }

  private RuntimeException duplicate(Object[] key) {
    Definition.Key primaryKey = projection.schema().definition().primaryKey();
    if (primaryKey == null) {
      return new IllegalStateException("two rows have the id " + key[0]);
    }
    StringJoiner names = new StringJoiner(", ");
    StringJoiner values = new StringJoiner(", ");
    for (int i = 0; i < key.length; i++) {
      Schema.Field field = projection.columns()[i];
      names.add(Identifiers.quote(field.name()));
      values.add(Types.codec(field.type()).toText(key[i], new InUtc(ZoneOffset.UTC, 0, 0)));
    }
    return new SqlException(
        SqlState.UNIQUE_VIOLATION,
        "duplicate key value violates unique constraint \"" + primaryKey.name() + "\"",
        Map.of(
            'n', primaryKey.name(), 'D', "Key (" + names + ")=(" + values + ") already exists."));
  }

  private record InUtc(ZoneId timeZone, long transactionTime, long statementTime)
      implements Environment {}

  @Override
  public Change finish() {
    Change change = finishWithoutDuplicates();
    requireNoDuplicate();
    return change;
  }

  @Override
  public Change finishWithoutDuplicates() {
    if (lastKey == null
        && buffer.size() <= settings.inlineRows()
        && bufferBytes <= settings.inlineBytes()) {
      Chunk chunk = sorted(buffer.build());
      return new Change.Rows(
          IntStream.range(0, chunk.size()).mapToObj(row -> projection.row(chunk, row)).toList());
    }
    return Failures.translate(this::finishFiles);
  }

  private Change finishFiles() {
    spill();
    endRun();
    buffer = new ChunkBuilder(projection, 0);
    while (finished.size() > 1) {
      mergeOldestRuns();
    }
    lots.close();
    distinct = finished.getFirst().needsStoredIndexes();
    Run whole =
        new IndexBuilder(store, tableId, position, projection.schema(), () -> distinct = false)
            .complete(finished.remove());
    return new Change.Files(Run.STORED.wrap(whole), position, whole.rows());
  }

  private void mergeOldestRuns() {
    LayerReader reader = new LayerReader(store, projection, false);
    try (Charge pages = MemoryAccount.ofHeap().open("the runs being merged")) {
      List<Cursor> cursors = new ArrayList<>();
      // The statement pays for what the pages take beyond this charge.
      ScanHost excess = new ScanHost();
      while (cursors.size() < MAX_MERGE_WIDTH
          && !finished.isEmpty()
          && (pages.addOrSpill(BYTES_PER_MERGED_RUN) || cursors.size() < MIN_MERGE_WIDTH)) {
        cursors.add(reader.merge(List.of(finished.remove()), KeyRange.all(order), excess));
      }
      excess.reserve(-pages.bytes());
      reader.overlay(cursors, this::secondWins).forEach(chunk -> lots.add(run, chunk));
      endRun();
    }
  }

  /** Writers never delete: what an unfinished change stored is left to clean-up. */
  @Override
  public void close() {
    lots.close();
    buffer = new ChunkBuilder(projection, 0);
  }
}
