package turntable.engine.write.bulk;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.BiFunction;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import turntable.engine.run.PlannedQuery;
import turntable.engine.write.rows.Layout;
import turntable.engine.write.rows.Proposal;
import turntable.engine.write.rows.RowKey;
import turntable.kernel.DataSource;
import turntable.kernel.MemorySource;
import turntable.kernel.vector.Batch;
import turntable.kernel.vector.BatchStream;
import turntable.kernel.vector.Batches;
import turntable.kernel.vector.Vector;
import turntable.sql.SqlException;
import turntable.sql.SqlState;
import turntable.sql.plan.Program;
import turntable.table.Change;
import turntable.table.ChangeWriter;

/**
 * A {@link BulkDraft} of one range of keys, made outside the table's writer. Rows with equal keys
 * arrive together, and the table has no other unique key. It only notices rows that may be at
 * fault; {@link ClusterDraft} has the writer judge them.
 */
public final class SortedDraft implements AutoCloseable {
  /** New rows take up to {@code ids} ids, from {@code firstId} on. */
  public record Numbers(long stamp, long firstId, long ids) {}

  private final Program.Write<PlannedQuery> write;
  private final Layout layout;
  private final ChangeWriter writer;
  private final Numbers numbers;
  private final BiFunction<PlannedQuery, DataSource, BatchStream> overChanged;
  private final Predicate<List<Object[]>> anyStored;
  private final boolean inserts;
  private @Nullable Object @Nullable [] last;
  private @Nullable RowKey lastKey;
  private long rows;

  /** {@code anyStored} says whether the snapshot has one of some keys. */
  public SortedDraft(
      Program.Write<PlannedQuery> write,
      Layout layout,
      ChangeWriter writer,
      Numbers numbers,
      BiFunction<PlannedQuery, DataSource, BatchStream> overChanged,
      Predicate<List<Object[]>> anyStored) {
    this.write = write;
    this.layout = layout;
    this.writer = writer;
    this.numbers = numbers;
    this.overChanged = overChanged;
    this.anyStored = anyStored;
    inserts = write.command() == Program.Command.INSERT;
  }

  /** Takes rows of the {@code changes} query. If it returns some, the draft is of no more use. */
  public List<@Nullable Object[]> add(List<@Nullable Object[]> proposals) {
    @Nullable Object[] before = last;
    List<@Nullable Object[]> kept = new ArrayList<>(proposals.size());
    for (@Nullable Object[] row : proposals) {
      // A join may meet a stored row twice.
      if (inserts || last == null || !Objects.equals(last[Proposal.ID], row[Proposal.ID])) {
        kept.add(row);
      }
      last = row;
    }
    if (kept.isEmpty()) {
      return List.of();
    }
    Batch batch = Batches.of(write.changes().types(), kept);
    Batch fields =
        BulkDraft.fieldsOf(
            batch,
            layout,
            inserts ? newIds(batch.size()) : batch.columns()[Proposal.ID],
            numbers.stamp());
    boolean deletes = write.command() == Program.Command.DELETE;
    if (!deletes
        && !(passesChecks(batch)
            && (inserts ? areVacant(fields) : BulkDraft.keepPrimaryKeys(batch, layout)))) {
      if (before != null) {
        kept.addFirst(before);
      }
      return kept;
    }
    writer.add(fields, deletes);
    rows += batch.size();
    return List.of();
  }

  private Vector newIds(int count) {
    if (rows + count > numbers.ids()) {
      throw new SqlException(
          SqlState.BEYOND_ENGINE, "one task would insert over " + numbers.ids() + " rows");
    }
    long first = numbers.firstId() + rows;
    return new Vector.Longs(LongStream.range(first, first + count).toArray(), null, count);
  }

  private boolean passesChecks(Batch proposals) {
    Batch changed = BulkDraft.changedOf(proposals, layout);
    for (int column = 0; column < layout.columns(); column++) {
      if (layout.definition().columns().get(column).notNull()
          && IntStream.range(0, changed.size()).anyMatch(changed.columns()[column]::isNull)) {
        return false;
      }
    }
    PlannedQuery violations = write.violations();
    if (violations == null) {
      return true;
    }
    try (BatchStream found = overChanged.apply(violations, new MemorySource(List.of(changed)))) {
      return found.next() == null;
    }
  }

  private boolean areVacant(Batch fields) {
    if (!layout.hasPrimaryKey()) {
      return true;
    }
    List<Object[]> keys = new ArrayList<>(fields.size());
    for (int row = 0; row < fields.size(); row++) {
      RowKey key = layout.primaryKey(layout.row(fields, row, false));
      if (key.equals(lastKey)) {
        return false;
      }
      lastKey = key;
      keys.add(key.values().toArray());
    }
    return !anyStored.test(keys);
  }

  /** The run, as the table format describes it. There must have been a row. */
  public byte[] finish() {
    return ((Change.Files) writer.finish()).run();
  }

  @Override
  public void close() {
    writer.close();
  }
}
