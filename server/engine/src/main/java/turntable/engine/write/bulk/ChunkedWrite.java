package turntable.engine.write.bulk;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import turntable.engine.run.PlannedQuery;
import turntable.engine.write.Proposal;
import turntable.engine.write.RowMemory;
import turntable.engine.write.RowWrite;
import turntable.engine.write.WriteRun;
import turntable.engine.write.lock.LockedRows;
import turntable.engine.write.lock.RowKey;
import turntable.engineapi.Reply;
import turntable.kernel.vector.Batch;
import turntable.kernel.vector.Batches;
import turntable.sql.plan.Program;
import turntable.table.Change;
import turntable.table.Snapshot;

/**
 * A write whose rows bear on each other, as in an upsert, and are too many to hold. Its transaction
 * has the table to itself, so it is applied in chunks, each on top of the files of those before.
 */
public final class ChunkedWrite {
  public static final int CHUNK_ROWS = 32_768;

  private final WriteRun run;
  private final RowMemory.Share memory;
  private final List<@Nullable Object[]> waiting = new ArrayList<>();
  private final List<Change> changes = new ArrayList<>();
  private final List<Batch> returned = new ArrayList<>();
  private Snapshot table;
  private long count;
  private long rowDelta;

  public ChunkedWrite(WriteRun run, RowMemory.Share memory) {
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
    if (waiting.size() >= CHUNK_ROWS) {
      applyWaiting();
    }
  }

  private void applyWaiting() {
    WriteRun chunk = run.against(table);
    LockedRows rows = new LockedRows(chunk, null);
    List<@Nullable Object[]> changed =
        new RowWrite(chunk, rows)
            .apply(run.toProposals(waiting).stream().filter(this::isFirstForItsRow).toList());
    waiting.clear();
    count += changed.size();
    for (Batch batch : run.returned(changed)) {
      memory.require(0, Batches.bytes(batch));
      returned.add(batch);
    }
    LockedRows.Effect effect = rows.effect();
    rowDelta += effect.rowDelta();
    changes.add(run.changes().of(effect.rows(), run.position()));
    table = table.with(changes.getLast());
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
    return new Reply.Written(
        count,
        run.answer(returned),
        run.stageAlone(run.changes().combine(changes, run.position()), rowDelta));
  }
}
