package turntable.engine.write.seal;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import turntable.catalog.api.TableHead;
import turntable.engine.run.DataRows;
import turntable.engine.run.Job;
import turntable.engine.write.rows.Changes;
import turntable.engine.write.rows.Layout;
import turntable.engine.write.rows.Version;
import turntable.engine.write.rows.WrittenRows;
import turntable.engineapi.Call;
import turntable.engineapi.ChangedRow;
import turntable.engineapi.RegionIndex;
import turntable.engineapi.Reply;
import turntable.engineapi.Request;
import turntable.engineapi.RowRegion;
import turntable.kernel.vector.Batch;
import turntable.kernel.vector.BatchStream;
import turntable.kernel.vector.Batches;
import turntable.sql.schema.Definition;
import turntable.table.Row;
import turntable.table.Snapshot;
import turntable.table.Tables;

/**
 * Looks through a stretch of a table's history for a change to what a transaction has read. It
 * fails at one, and yields those which only the proxy's conditions can judge.
 */
public final class ReadValidation implements BatchStream {
  private static final int BATCH_BYTES = 256 << 10;

  private final Job job;
  private final Layout layout;
  private final Changes changes;
  private final Version from;
  private final RegionIndex whole;
  private final RegionIndex conditional;

  /** Spares looking up the old state of a row that no read can have. */
  private final RegionIndex keys;

  private final int[] placesToSend;
  private final WrittenRows written;
  private @Nullable Snapshot old;

  private ReadValidation(Tables tables, Job job, Request.CheckReads request, Version from) {
    Definition.Table table = request.definition();
    this.job = job;
    this.layout = new Layout(table);
    this.changes = new Changes(tables, request.target().head().id(), layout);
    this.from = from;
    List<RowRegion> reads = RowRegion.decode(request.regions());
    List<RowRegion> first = reads.subList(0, request.conditional());
    this.conditional = new RegionIndex(table, first);
    this.whole = new RegionIndex(table, reads.subList(first.size(), reads.size()));
    this.keys = new RegionIndex(table, reads.stream().map(this::keysOf).distinct().toList());
    Set<Integer> ids = new HashSet<>();
    for (RowRegion read : first) {
      ids.addAll(read.columnIds());
      read.terms().forEach(term -> ids.add(term.columnId()));
    }
    this.placesToSend =
        IntStream.range(0, layout.columns())
            .filter(place -> ids.contains(table.columns().get(place).id()))
            .toArray();
    this.written = changes.between(from.number(), Version.of(request.target()));
  }

  public static Reply run(Tables tables, Job job, Request.CheckReads request) {
    TableHead head = request.target().head();
    long version =
        request.version() == Call.Table.AT_POSITION
            ? tables.atPosition(head.id(), request.position(), request.definition()).version()
            : request.version();
    ReadValidation doubtful =
        new ReadValidation(tables, job, request, new Version(version, request.position()));
    Reply.Rows rows =
        job.answer(DataRows.asValues(doubtful, ChangedRow.typesIn(request.definition())));
    return rows.count() == 0 ? new Reply.Done() : rows;
  }

  private RowRegion keysOf(RowRegion read) {
    Definition.Key key = layout.definition().primaryKey();
    return new RowRegion(
        read.terms().stream()
            .filter(term -> key != null && key.columnIds().contains(term.columnId()))
            .toList(),
        Set.of());
  }

  @Override
  public @Nullable Batch next() {
    List<@Nullable Object[]> doubtful = new ArrayList<>();
    for (long bytes = 0; bytes < BATCH_BYTES && doubtful.size() < Batches.ROWS; ) {
      job.checkCancelled();
      Row row = written.next();
      if (written.wasEmptied()) {
        throw Request.CheckReads.conflict();
      }
      if (row == null) {
        break;
      }
      if (!keys.has(row.values())) {
        continue;
      }
      ChangedRow change = changeBy(row);
      if (whole.tellApart(change.before(), change.after())) {
        throw Request.CheckReads.conflict();
      }
      if (conditional.tellApart(change.before(), change.after())) {
        doubtful.add(change.fields(layout.columns(), placesToSend));
        bytes += Changes.sizeOf(doubtful.getLast());
      }
    }
    return doubtful.isEmpty()
        ? null
        : Batches.of(ChangedRow.typesIn(layout.definition()), doubtful);
  }

  private ChangedRow changeBy(Row row) {
    if (old == null) {
      old = changes.at(from);
    }
    Row before = layout.primaryKey(row).findIn(old);
    return new ChangedRow(
        before == null ? null : before.values(), row.deleted() ? null : row.values());
  }

  @Override
  public void close() {
    written.close();
  }
}
