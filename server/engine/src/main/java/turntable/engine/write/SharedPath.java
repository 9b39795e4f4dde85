package turntable.engine.write;

import java.util.Iterator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import turntable.catalog.api.CommitId;
import turntable.engine.write.apply.LockedRows;
import turntable.engine.write.apply.WriteRun;
import turntable.engine.write.bulk.BulkDraft;
import turntable.engine.write.bulk.CatchUp;
import turntable.engine.write.bulk.ChunkedWrite;
import turntable.engine.write.rows.Changes;
import turntable.engine.write.seal.Sealing;
import turntable.engine.write.table.Locking;
import turntable.engineapi.BulkWrite;
import turntable.engineapi.Draft;
import turntable.engineapi.Ending;
import turntable.engineapi.Reply;
import turntable.engineapi.SnapshotWrite;
import turntable.engineapi.StagedPart;
import turntable.engineapi.Values;
import turntable.kernel.vector.Batch;
import turntable.kernel.vector.BatchStream;
import turntable.kernel.vector.Batches;
import turntable.table.Change;

/**
 * Writes to a table that others may be writing. Rows that were dear to compute go back to the proxy
 * as a draft before any is locked, so that a flip does not lose them.
 */
final class SharedPath extends SnapshotPath {
  private static final int MAX_ROW_LOCKS = 65_536;
  private static final int MAX_DRAFT_BYTES = 32 << 20;

  private final Locking locking;

  SharedPath(WriteRun run, SnapshotWrite request, Locking locking) {
    super(run, request);
    this.locking = locking;
  }

  @Override
  @SuppressWarnings("BadInstanceof") // A pattern names a value that may be null.
  CompletableFuture<Reply> start() {
    CompletableFuture<Reply> reply = super.start();
    return (request instanceof BulkWrite bulk
                ? bulk.alone()
                : request.ending() instanceof Ending.Commit)
            && reply.getNow(null) instanceof Reply.Written written
            && written.staged() instanceof StagedPart part
            && part.kind() == StagedPart.Kind.BULK
            && !written.returned().more()
        ? now(
            new Reply.Written(
                written.count(), written.returned(), part, Sealing.alone(run, locking, part)))
        : reply;
  }

  @Override
  int maxHeldRows() {
    return request.overtaken() ? ChunkedWrite.FIRST_RESUMED_ROWS : MAX_ROW_LOCKS;
  }

  @Override
  CompletableFuture<Reply> whenHeld(List<Batch> batches, boolean dear) {
    List<@Nullable Object[]> rows = Batches.rows(Batches.stream(batches));
    if (dear && !rows.isEmpty()) {
      Iterator<@Nullable Object[]> each = rows.iterator();
      byte[] encoded = Values.encodeRows(each, MAX_DRAFT_BYTES);
      if (!each.hasNext()) {
        return now(
            new Reply.Drafted(
                new Draft.Proposals(run.epoch(), run.execution().exportSaved(), encoded)));
      }
      if (isSuppliedOnce() && ChunkedWrite.suits(run.program())) {
        return now(spool(batches, () -> null));
      }
    }
    return apply(rows);
  }

  @Override
  Reply whenTooMany(List<Batch> first, BatchStream rest, boolean dear) {
    return dear ? spool(first, rest) : inChunks(first, rest);
  }

  @Override
  Reply whenInFiles(Change change, long rows) {
    return new Reply.Drafted(
        new Draft.Bulk(
            run.epoch(), run.execution().exportSaved(), run.changes().encode(change), rows));
  }

  @Override
  Reply catchUp(Draft.Bulk draft) {
    return new CatchUp(run, locking, run.changes().decode(draft.change()), draft.rows()).finish();
  }

  @Override
  CompletableFuture<Reply> end(Applied applied) {
    LockedChange change = new LockedChange(run, locking, applied);
    if (!(request.ending() instanceof Ending.Commit(CommitId offered))) {
      return now(change.sealedAhead(change.stage()));
    }
    CommitId id = Changes.isSmall(applied.effect().rows()) ? change.startCommit(offered) : null;
    if (id != null) {
      return change.commit(id, request.target().position(), List.of());
    }
    if (applied.effect().rows().isEmpty()) {
      applied.rows().sight().awaitCommitted();
      return now(change.answer(null));
    }
    return now(change.answer(change.stage()));
  }

  @Override
  LockedRows lockedRows() {
    return new LockedRows(run, locking);
  }

  @Override
  ChunkedWrite chunks() {
    return new ChunkedWrite(run, locking, memory);
  }

  @Override
  BulkDraft bulkDraft() {
    return new BulkDraft(run, locking);
  }
}
