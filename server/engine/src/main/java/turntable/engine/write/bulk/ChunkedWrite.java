package turntable.engine.write.bulk;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import turntable.engine.run.AgainException;
import turntable.engine.run.PlannedQuery;
import turntable.engine.write.Proposal;
import turntable.engine.write.RowMemory;
import turntable.engine.write.RowWrite;
import turntable.engine.write.TableWriter;
import turntable.engine.write.WriteRun;
import turntable.engine.write.chain.Version;
import turntable.engine.write.lock.LockedRows;
import turntable.engine.write.lock.Locking;
import turntable.engine.write.lock.RowKey;
import turntable.engine.write.lock.StagedRegion;
import turntable.engine.write.seal.Expectations;
import turntable.engineapi.LockMode;
import turntable.engineapi.Reply;
import turntable.engineapi.StagedPart;
import turntable.kernel.vector.Batch;
import turntable.kernel.vector.Batches;
import turntable.sql.SqlException;
import turntable.sql.memory.WorkMemory;
import turntable.sql.plan.Program;
import turntable.table.Change;
import turntable.table.Snapshot;

/**
 * A write whose rows bear on each other, as in an upsert, and are too many to hold. It is applied
 * in chunks, each on top of the files of those before. A chunk locks its rows one by one, and then
 * trades those locks for a claim.
 */
public final class ChunkedWrite {
  public static final int CHUNK_ROWS = 16_384;
  private static final long CHUNK_BYTES = 8 << 20;

  private final WriteRun run;
  private final RowMemory memory;
  private final List<@Nullable Object[]> waiting = new ArrayList<>();
  private final @Nullable Locking locking;
  private final List<Batch> returned = new ArrayList<>();
  private long waitingBytes;
  private Change change = new Change.Rows(List.of());
  private Map<RowKey, LockMode> listed = Map.of();

  /** A version at which all that it has written was locked. */
  private Version base;

  private @Nullable StagedRegion written;
  private boolean sawNewer;
  private boolean beyondRows;
  private Snapshot table;
  private long count;
  private long rowDelta;

  /** Without {@code locking}, the transaction has the table to itself. */
  public ChunkedWrite(WriteRun run, @Nullable Locking locking, RowMemory memory) {
    this.locking = locking;
    this.base = Version.of(run.request().target());
    this.run = run;
    this.memory = memory;
    this.table = run.view().own();
  }

  /** Whether no query of the write needs all its rows at once. */
  public static boolean suits(Program.Write<PlannedQuery> program) {
    return !program.command().locksOnly() && program.claim() == null && !program.enclosed();
  }

  public void add(Batch proposals) {
    for (int row = 0; row < proposals.size(); row++) {
      waiting.add(Batches.row(proposals, row));
    }
    waitingBytes += Batches.bytes(proposals);
    if (waiting.size() >= CHUNK_ROWS || waitingBytes >= CHUNK_BYTES) {
      applyWaiting();
    }
  }

  private void applyWaiting() {
    WorkMemory.expect(waitingBytes + (long) RowMemory.ROW_OVERHEAD_BYTES * waiting.size());
    WriteRun chunk = run.against(table);
    LockedRows rows = new LockedRows(chunk, locking, this::ownViewAt);
    List<Proposal> proposals =
        run.toProposals(waiting).stream().filter(this::isFirstForItsRow).toList();
    waiting.clear();
    waitingBytes = 0;
    List<@Nullable Object[]> changed;
    try {
      if (run.program().command() == Program.Command.MERGE) {
        requireAsRead(proposals, rows);
      }
      changed = new RowWrite(chunk, rows).apply(proposals);
    } catch (SqlException error) {
      // Even an error may tell of a change that is not committed.
      if (locking != null) {
        locking.releaseStep();
        rows.sight().awaitCommitted();
      }
      throw error;
    }
    count += changed.size();
    for (Batch batch : run.returned(changed)) {
      memory.require(0, Batches.bytes(batch));
      returned.add(batch);
    }
    LockedRows.Effect effect = rows.effect();
    rowDelta += effect.rowDelta();
    List<Change> changes = List.of(change, new Change.Rows(effect.rows()));
    change =
        locking == null
            ? run.changes().merge(changes, run.position())
            : fold(changes, rows, effect, locking);
    table = run.view().own().with(change);
  }

  /**
   * Earlier chunks changed the newest rows, which may have had other keys at the read point. So
   * only a version at which they were locked tells which keys they took and freed.
   */
  private @Nullable Snapshot ownViewAt(RowKey key) {
    if (LockedRows.ownViewAt(key, run.view()) != null) {
      return table;
    }
    return written != null && written.covers(key) ? written.after() : null;
  }

  /** A changed row makes a MERGE run again as a whole, which only a lock on the table can end. */
  private void requireAsRead(List<Proposal> proposals, LockedRows rows) {
    for (Proposal proposal : proposals) {
      if (!proposal.inserts()
          && RowKey.stampOf(rows.take(proposal.oldKey(), LockMode.FOR_NO_KEY_UPDATE).row())
              != proposal.stamp()) {
        run.noteConcurrentChange();
        throw new AgainException(Reply.Why.TOO_MANY_LOCKS);
      }
    }
  }

  private Change fold(
      List<Change> changes, LockedRows rows, LockedRows.Effect effect, Locking held) {
    TableWriter writer = held.writer();
    sawNewer = sawNewer || rows.sawNewer();
    beyondRows |= effect.beyondRows();
    Version confirmed = rows.confirm();
    if (isWrittenByOthers(writer, confirmed)) {
      throw AgainException.overtaken();
    }
    base = confirmed;
    Map<RowKey, LockMode> locks = new LinkedHashMap<>(listed);
    effect.locks().forEach((key, mode) -> locks.merge(key, mode, LockMode::and));
    // Under the statement's own stamp, a row would count as changed by it.
    long stamp = run.services().ids().next();
    Fold fold =
        Fold.of(
            writer,
            changes,
            locks,
            base,
            run.position(),
            key -> Fold.restamped(rows.peek(key), stamp));
    memory.require(Math.max(0, fold.listed().size() - listed.size()), 0);
    listed = fold.listed();
    written = fold.region();
    held.trade(held.step(), fold.region(), listed, null, run.job());
    return fold.change();
  }

  /** Only another writer's commit can have got past the locks of the earlier chunks. */
  private boolean isWrittenByOthers(TableWriter writer, Version through) {
    if (listed.isEmpty() && change.equals(new Change.Rows(List.of()))) {
      return false;
    }
    return new StagedRegion(writer, change, base).writtenBetween(base.number(), through)
        || (!listed.isEmpty()
            && run.changes()
                .anyBetween(
                    base.number(),
                    through,
                    row -> run.layout().keys(row).stream().anyMatch(listed::containsKey)));
  }

  /** A join may meet a row again that an earlier chunk has changed. */
  private boolean isFirstForItsRow(Proposal proposal) {
    boolean first =
        proposal.inserts()
            || !run.program().changes().joins()
            || RowKey.stampOf(proposal.oldKey().findIn(table)) == proposal.stamp();
    if (!first && run.program().command() == Program.Command.MERGE) {
      throw RowWrite.mergedTwice();
    }
    return first;
  }

  public Reply.Written finish() {
    applyWaiting();
    StagedPart part =
        locking == null
            ? run.stageAlone(change, rowDelta)
            : locking.keep(
                run.stage(StagedPart.Kind.BULK, base, change, new Expectations(), rowDelta),
                listed,
                beyondRows || !listed.isEmpty(),
                sawNewer);
    return new Reply.Written(count, run.answer(returned), part);
  }
}
