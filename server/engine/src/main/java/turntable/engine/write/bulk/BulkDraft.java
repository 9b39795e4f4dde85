package turntable.engine.write.bulk;

import static java.util.Objects.requireNonNull;

import java.util.Arrays;
import java.util.List;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import turntable.engine.run.PlannedQuery;
import turntable.engine.write.apply.Constraints;
import turntable.engine.write.apply.NewestRows;
import turntable.engine.write.apply.WriteRun;
import turntable.engine.write.rows.Layout;
import turntable.engine.write.rows.Proposal;
import turntable.engine.write.rows.RowKey;
import turntable.engine.write.table.Locking;
import turntable.engineapi.Request;
import turntable.kernel.vector.Batch;
import turntable.kernel.vector.BatchStream;
import turntable.kernel.vector.Batches;
import turntable.kernel.vector.Vector;
import turntable.kernel.vector.Vectors;
import turntable.sql.SqlException;
import turntable.sql.SqlState;
import turntable.sql.plan.Program;
import turntable.sql.type.SqlType;
import turntable.table.Change;
import turntable.table.ChangeWriter;
import turntable.table.Row;
import turntable.table.Snapshot;

/**
 * The first phase of a large write: streams its rows into a change, at its snapshot and with no
 * locks.
 */
public final class BulkDraft implements AutoCloseable {
  /** Says that a write needs row locks: it changes a key, or others have changed too many. */
  public static final class KeysChange extends RuntimeException {
    KeysChange() {
      super(null, null, false, false);
    }
  }

  /**
   * Unique values are looked up in the indexes' filters. If those cannot stay in the cache, a
   * longer load sorts the table's values with its own.
   */
  private static final long MAX_ROWS_LOOKED_UP = 250_000;

  /** A filter takes two bytes for each key, and the filters may have a tenth of the heap. */
  private static final int HEAP_BYTES_PER_KEY = 20;

  private final WriteRun run;
  private final Layout layout;
  private final NewestRows newest;
  private final ChangeWriter writer;
  private final boolean targetEmpty;

  /** The rows met so far, if a join can meet one twice. */
  private final @Nullable MetRows met;

  /** For supplied rows: how many came before each run of consecutive ids. */
  private final NavigableMap<Long, Long> rowsBefore = new TreeMap<>();

  private boolean sortsStoredValues;
  private long rows;

  /** Without {@code locking}, the transaction has the table to itself. */
  public BulkDraft(WriteRun run, @Nullable Locking locking) {
    this.run = run;
    this.layout = run.layout();
    this.newest = new NewestRows(run, locking);
    this.met = MetRows.ifJoined(run);
    this.targetEmpty = inserts() && isEmpty(run.view().own());
    this.writer = run.changes().writer(run.position());
  }

  /** Whether each row's fate is its own affair, and the client wants only the count. */
  public static boolean suits(Program.Write<PlannedQuery> program) {
    return program.onConflict() == null
        && program.returning() == null
        && program.subqueryLock() == null
        && switch (program.command()) {
          case INSERT -> true;
          // Their drafts may be given up, or computed again for the rows that others have changed.
          case UPDATE, DELETE -> !program.changes().draws();
          case MERGE, LOCK, LOCK_NOWAIT, LOCK_SKIP_LOCKED -> false;
        };
  }

  private static boolean isEmpty(Snapshot table) {
    for (BatchStream stream :
        table.scan(new int[] {table.definition().columns().size()}, List.of(), 1)) {
      try (stream) {
        if (stream.next() != null) {
          return false;
        }
      }
    }
    return true;
  }

  private boolean inserts() {
    return run.program().command() == Program.Command.INSERT;
  }

  public long rows() {
    return rows;
  }

  public void add(Batch proposals) {
    run.job().checkCancelled();
    Batch batch = met == null ? proposals : firstMeetings(proposals, met);
    if (batch.size() == 0) {
      return;
    }
    Batch fields =
        fieldsOf(
            batch,
            layout,
            inserts() ? newIds(batch.size()) : batch.columns()[Proposal.ID],
            run.stamp());
    boolean deletes = run.program().command() == Program.Command.DELETE;
    if (!deletes) {
      Constraints.check(run, changedOf(batch, layout), rows);
      if (inserts()) {
        sortsStoredValues |= rows > MAX_ROWS_LOOKED_UP && outgrowsCache() && !isBehind();
        requireVacant(fields);
      } else {
        requireSameKeys(batch, fields);
      }
    }
    try {
      writer.add(fields, deletes);
    } catch (SqlException error) {
      throw blameDuplicate(error, writer, RowKey.PRIMARY);
    }
    rows += batch.size();
  }

  /** The new rows, laid out as a snapshot's fields. */
  static Batch fieldsOf(Batch proposals, Layout layout, Vector ids, long stamp) {
    Vector[] columns = Arrays.copyOf(changedOf(proposals, layout).columns(), layout.columns() + 2);
    columns[layout.columns()] = ids;
    columns[layout.columns() + 1] = Vectors.constant(SqlType.INT8, stamp, proposals.size());
    return new Batch(columns, proposals.size());
  }

  /** The new rows, laid out as the CHANGED slot. */
  static Batch changedOf(Batch proposals, Layout layout) {
    Vector[] all = proposals.columns();
    return new Batch(
        Arrays.copyOfRange(all, Proposal.firstColumn(layout), all.length), proposals.size());
  }

  static boolean keepPrimaryKeys(Batch proposals, Layout layout) {
    int[] key = layout.keyColumns(RowKey.PRIMARY);
    for (int i = 0; i < key.length; i++) {
      Vector before = proposals.columns()[Proposal.OLD_KEY + i];
      Vector after = proposals.columns()[Proposal.firstColumn(layout) + key[i]];
      for (int row = 0; row < proposals.size(); row++) {
        if (!Objects.deepEquals(before.get(row), after.get(row))) {
          return false;
        }
      }
    }
    return true;
  }

  private static Batch firstMeetings(Batch batch, MetRows met) {
    int[] kept =
        IntStream.range(0, batch.size())
            .filter(
                row -> met.add((long) (Long) requireNonNull(batch.columns()[Proposal.ID].get(row))))
            .toArray();
    return Batches.gather(batch, kept, kept.length);
  }

  private Vector newIds(int count) {
    long first = run.services().ids().range(count);
    if (run.isSupplied() && (rowsBefore.isEmpty() || numberOf(first) != rows)) {
      rowsBefore.put(first, rows);
    }
    return new Vector.Longs(LongStream.range(first, first + count).toArray(), null, count);
  }

  private long numberOf(long id) {
    var start = requireNonNull(rowsBefore.floorEntry(id));
    return start.getValue() + id - start.getKey();
  }

  private SqlException blame(SqlException error, long id) {
    return rowsBefore.isEmpty() ? error : run.blame(error, numberOf(id));
  }

  private SqlException blameDuplicate(SqlException error, ChangeWriter sorter, int constraint) {
    return error.state() == SqlState.UNIQUE_VIOLATION
        ? blame(
            Constraints.duplicate(run, layout.key(constraint, List.of(sorter.duplicateKey()))),
            sorter.duplicateId())
        : error;
  }

  private boolean outgrowsCache() {
    return run.view().own().estimatedRows() * (layout.constraints() - 1)
        > Runtime.getRuntime().maxMemory() / HEAP_BYTES_PER_KEY;
  }

  /** Whether its snapshot may show keys that were freed before the statement began. */
  private boolean isBehind() {
    return run.request().mode() == Request.Mode.REPEATABLE_READ
        && run.view().committed().version() < run.request().target().head().version();
  }

  private void requireVacant(Batch fields) {
    boolean mayCollide = !targetEmpty && (layout.constraints() > 1 || layout.hasPrimaryKey());
    for (int i = 0; mayCollide && i < fields.size(); i++) {
      Row row = layout.row(fields, i, false);
      for (RowKey key : layout.keys(row)) {
        if ((key.primary() ? layout.hasPrimaryKey() : !sortsStoredValues)
            && key.findIn(run.view().own()) != null) {
          if (newest.isTaken(key, true)) {
            throw blame(Constraints.duplicate(run, key), row.id());
          }
          run.noteFreedKey();
        }
      }
    }
  }

  private void requireSameKeys(Batch proposals, Batch fields) {
    if (!keepPrimaryKeys(proposals, layout)) {
      throw new KeysChange();
    }
    for (int row = 0; layout.constraints() > 1 && row < fields.size(); row++) {
      Row updated = layout.row(fields, row, false);
      if (!layout
          .keys(updated)
          .equals(
              layout.keys(requireNonNull(layout.primaryKey(updated).findIn(run.view().own()))))) {
        throw new KeysChange();
      }
    }
  }

  public Change finish() {
    Change change;
    try {
      change = writer.finish();
    } catch (SqlException error) {
      throw blameDuplicate(error, writer, RowKey.PRIMARY);
    }
    if (inserts()
        && layout.constraints() > 1
        && (sortsStoredValues || !writer.isSurelyDistinct())) {
      try {
        requireDistinct(change);
      } catch (SqlException error) {
        if (!sortsStoredValues || error.state() != SqlState.UNIQUE_VIOLATION) {
          throw error;
        }
        // The stored row may have lost the value since the snapshot. Only a look-up can tell.
        sortsStoredValues = false;
        forEachBatch(change, this::requireVacant);
        requireDistinct(change);
      }
    }
    return change;
  }

  private void forEachBatch(Change change, Consumer<Batch> visitor) {
    try (BatchStream written =
        run.services().tables().read(change, run.view().own().definition())) {
      for (Batch batch = written.next(); batch != null; batch = written.next()) {
        run.job().checkCancelled();
        visitor.accept(batch);
      }
    }
  }

  /** The ChangeWriter checks only the primary key exactly. */
  private void requireDistinct(Change change) {
    try (UniqueKeys keys = new UniqueKeys(run, this::blameDuplicate)) {
      if (sortsStoredValues) {
        keys.addStored(run.view().own(), run.job());
      }
      forEachBatch(change, keys::add);
      keys.requireDistinct();
    }
  }

  @Override
  public void close() {
    writer.close();
    if (met != null) {
      met.release();
    }
  }
}
