package turntable.engine.write.bulk;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalLong;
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

  /** PostgreSQL's COPY tests the checks of so many rows before it looks at their keys. */
  private static final int COPY_BUFFER_ROWS = 1_000;

  private static final int KEYS_PER_PROBE = 16_384;

  /** An error, and the number of rows before the one that has it. */
  private record Fault(long row, SqlException error) {}

  private final WriteRun run;
  private final Layout layout;
  private final NewestRows newest;
  private final ChangeWriter writer;
  private final boolean targetEmpty;

  /** The rows met so far, if a join can meet one twice. */
  private final @Nullable MetRows met;

  /** For an insert: how many rows came before each run of consecutive ids. */
  private final NavigableMap<Long, Long> rowsBefore = new TreeMap<>();

  private boolean sortsStoredValues;

  /** Whether primary keys are left to be looked up at the end, when the new rows are sorted. */
  private boolean probesInOrder;

  private long rows;
  private OptionalLong badRow = OptionalLong.empty();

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

  /** Once an insert has failed at a row, how many come before that. */
  public OptionalLong badRow() {
    return badRow;
  }

  /** How many rows PostgreSQL's COPY has read when it finds that this one's key is taken. */
  public static long endOfCopyBuffer(long row) {
    return (row / COPY_BUFFER_ROWS + 1) * COPY_BUFFER_ROWS;
  }

  public Change writeAll(List<Batch> first, BatchStream rest) {
    first.forEach(this::add);
    for (Batch batch; (batch = next(rest)) != null; ) {
      add(batch);
    }
    return finish();
  }

  private @Nullable Batch next(BatchStream changes) {
    try {
      return changes.next();
    } catch (SqlException error) {
      throw inserts() && error.code().matches("2[123]...")
          ? firstOf(new Fault(rows, error), null)
          : error;
    }
  }

  private void add(Batch proposals) {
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
    if (inserts()) {
      insert(changedOf(batch, layout), fields);
      return;
    }
    boolean deletes = run.program().command() == Program.Command.DELETE;
    if (!deletes) {
      // A changed key may be taken, which would come before a later row's check.
      requireSameKeys(batch, fields);
      Constraints.check(run, changedOf(batch, layout), rows);
    }
    writer.add(fields, deletes);
    rows += batch.size();
  }

  private void insert(Batch changed, Batch fields) {
    sortsStoredValues |= rows > MAX_ROWS_LOOKED_UP && outgrowsCache() && !isBehind();
    try {
      Constraints.check(run, changed, rows);
      requireVacant(fields);
    } catch (SqlException error) {
      throw error.code().matches("2[123]...") ? firstAmong(changed, fields, error) : error;
    }
    UniqueKeys.addDespiteDuplicates(writer, fields);
    rows += fields.size();
    if (writer.firstDuplicate() != null) {
      throw firstOf(null, null);
    }
  }

  /** Takes the rows of a batch that has failed one by one, up to the first that fails a check. */
  private SqlException firstAmong(Batch changed, Batch fields, SqlException ofBatch) {
    Fault taken = null;
    for (int i = 0; i < fields.size(); i++, rows++) {
      try {
        Constraints.check(run, Batches.slice(changed, i, 1), rows);
      } catch (SqlException error) {
        return firstOf(new Fault(rows, error), taken);
      }
      if (taken == null) {
        try {
          requireVacant(Batches.slice(fields, i, 1));
          UniqueKeys.addDespiteDuplicates(writer, Batches.slice(fields, i, 1));
        } catch (SqlException error) {
          taken = new Fault(rows, error);
        }
      }
    }
    return taken == null ? ofBatch : firstOf(null, taken);
  }

  /**
   * The error of the first row that fails. The rows that were written before a failed check, or
   * before one with a stored row's key, may have a duplicate among themselves.
   */
  private SqlException firstOf(@Nullable Fault check, @Nullable Fault taken) {
    boolean hasKeys = layout.hasPrimaryKey() || layout.constraints() > 1;
    Fault own = hasKeys ? firstDuplicateIn(writer.finishWithoutDuplicates()) : null;
    Fault key = own != null ? own : taken;
    boolean keyFirst =
        key != null
            && (check == null || !run.isSupplied() || endOfCopyBuffer(key.row()) <= check.row());
    return blame(requireNonNull(keyFirst ? key : check));
  }

  private SqlException blame(Fault fault) {
    badRow = OptionalLong.of(fault.row());
    return run.blame(fault.error(), fault.row());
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
    if (rowsBefore.isEmpty() || numberOf(first) != rows) {
      rowsBefore.put(first, rows);
    }
    return new Vector.Longs(LongStream.range(first, first + count).toArray(), null, count);
  }

  private long numberOf(long id) {
    var start = requireNonNull(rowsBefore.floorEntry(id));
    return start.getValue() + id - start.getKey();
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
        if (key.primary() && layout.hasPrimaryKey()) {
          probesInOrder = probesInOrder || run.view().own().isDearToFind(key.values());
        }
        if ((key.primary() ? layout.hasPrimaryKey() && !probesInOrder : !sortsStoredValues)
            && isTaken(key)) {
          RowKey primary = layout.primaryKey(row);
          RowKey first = probesInOrder && isTaken(primary) ? primary : key;
          throw run.blame(Constraints.duplicate(run, first), numberOf(row.id()));
        }
      }
    }
  }

  private boolean isTaken(RowKey key) {
    if (key.findIn(run.view().own()) == null) {
      return false;
    }
    if (newest.isTaken(key, true)) {
      return true;
    }
    run.noteFreedKey();
    return false;
  }

  /** The first of the new rows whose primary key a stored row has. */
  private Optional<UniqueKeys.Clash> firstTakenIn(Change change) {
    List<ChangeWriter.Duplicate> waiting = new ArrayList<>();
    // By id, which is the order of the rows.
    NavigableMap<Long, ChangeWriter.Duplicate> taken = new TreeMap<>();
    forEachBatch(
        change,
        fields -> {
          for (int i = 0; i < fields.size(); i++) {
            Row row = layout.row(fields, i, false);
            if (taken.isEmpty() || row.id() < taken.firstKey()) {
              waiting.add(new ChangeWriter.Duplicate(row.id(), layout.primaryKey(row).values()));
            }
          }
          if (waiting.size() >= KEYS_PER_PROBE) {
            firstTakenAmong(waiting).ifPresent(row -> taken.put(row.id(), row));
            waiting.clear();
          }
        });
    firstTakenAmong(waiting).ifPresent(row -> taken.put(row.id(), row));
    return taken.values().stream()
        .findFirst()
        .map(row -> new UniqueKeys.Clash(RowKey.PRIMARY, row));
  }

  private Optional<ChangeWriter.Duplicate> firstTakenAmong(List<ChangeWriter.Duplicate> rows) {
    return run.view()
        .own()
        .withKeysAtHand(
            rows.stream().map(ChangeWriter.Duplicate::key).toList(),
            () ->
                rows.stream()
                    .sorted(Comparator.comparingLong(ChangeWriter.Duplicate::id))
                    .filter(row -> isTaken(layout.key(RowKey.PRIMARY, row.key())))
                    .findFirst());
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

  private Change finish() {
    if (!inserts()) {
      return writer.finish();
    }
    Change change = writer.finishWithoutDuplicates();
    Fault duplicate = firstDuplicateIn(change);
    if (duplicate != null) {
      throw blame(duplicate);
    }
    return change;
  }

  private @Nullable Fault firstDuplicateIn(Change change) {
    List<UniqueKeys.Clash> clashes = new ArrayList<>();
    if (probesInOrder) {
      firstTakenIn(change).ifPresent(clashes::add);
    }
    ChangeWriter.Duplicate primary = writer.firstDuplicate();
    if (primary != null) {
      clashes.add(new UniqueKeys.Clash(RowKey.PRIMARY, primary));
    }
    if (layout.constraints() > 1 && (sortsStoredValues || !writer.isSurelyDistinct())) {
      List<UniqueKeys.Clash> unique = clashesIn(change);
      if (sortsStoredValues && !unique.isEmpty()) {
        // The stored row may have lost the value since the snapshot. Only a look-up can tell.
        sortsStoredValues = false;
        forEachBatch(change, this::requireVacant);
        unique = clashesIn(change);
      }
      clashes.addAll(unique);
    }
    return clashes.stream()
        .map(clash ->
            new Fault(
                numberOf(clash.row().id()),
                Constraints.duplicate(run, layout.key(clash.constraint(), clash.row().key()))))
        .min(Comparator.comparingLong(Fault::row))
        .orElse(null);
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
  private List<UniqueKeys.Clash> clashesIn(Change change) {
    try (UniqueKeys keys = new UniqueKeys(run)) {
      if (sortsStoredValues) {
        keys.addStored(run.view().own(), run.job());
      }
      forEachBatch(change, keys::add);
      return keys.finish();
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
