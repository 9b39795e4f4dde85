package turntable.engine.write;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import turntable.catalog.api.CommitId;
import turntable.catalog.api.LockTrace;
import turntable.engine.run.AgainException;
import turntable.engine.run.RecentRuns;
import turntable.engine.write.apply.LockedRows;
import turntable.engine.write.apply.WriteRun;
import turntable.engine.write.bulk.ChunkedWrite;
import turntable.engine.write.rows.Changes;
import turntable.engine.write.table.Locking;
import turntable.engineapi.Ending;
import turntable.engineapi.KeyedWrite;
import turntable.engineapi.Reply;
import turntable.engineapi.StagedPart;
import turntable.engineapi.Tenures;
import turntable.kernel.vector.Batch;
import turntable.kernel.vector.BatchStream;
import turntable.kernel.vector.Batches;

/**
 * Runs a keyed write on its writer's newest state. Whatever is in doubt, it sends the write back.
 */
final class KeyedPath extends WritePath {
  private final KeyedWrite request;
  private final Locking locking;
  private final long scannedAt;

  KeyedPath(WriteRun run, KeyedWrite request, Locking locking) {
    super(run);
    this.request = request;
    this.locking = locking;
    this.scannedAt = locking.writer().head().version().position();
  }

  @Override
  CompletableFuture<Reply> start() {
    // Its files would be named after an old position, which clean-up may have passed.
    if (run.services().tables().filesOnly()) {
      throw AgainException.overtaken();
    }
    if (run.program().changes().isReadSingly()) {
      return applySingly();
    }
    run.job().spare().openForAnyReply();
    return apply(compute());
  }

  private List<@Nullable Object[]> compute() {
    List<Batch> batches = new ArrayList<>();
    try (BatchStream stream = run.open()) {
      long rows = 0;
      for (Batch batch = stream.next(); batch != null; batch = stream.next()) {
        batches.add(batch);
        rows += batch.size();
        if (!memory.addOrSpill(batch.size(), Batches.bytes(batch))
            || rows > Changes.MAX_LISTED_ROWS) {
          throw AgainException.overtaken();
        }
      }
    }
    return Batches.rows(Batches.stream(batches));
  }

  @Override
  CompletableFuture<Reply> end(Applied applied) {
    // Only a lock or the commit's check shows that the writer's state of a row is the newest.
    if (applied.write().count() == 0
        || !applied.asProposed()
        || !Changes.isSmall(applied.effect().rows())) {
      throw AgainException.overtaken();
    }
    keepForSample(applied.rows());
    LockedChange change = new LockedChange(run, locking, applied);
    return switch (request.ending()) {
      case Ending.Commit(CommitId offered) -> {
        CommitId id = change.startCommit(offered);
        if (id == null) {
          throw AgainException.overtaken();
        }
        yield change.commit(id, LockTrace.UNCHECKED, request.premises());
      }
      case Ending.Stage _ -> {
        StagedPart part = change.stage();
        Reply.Written answer = change.sealedAhead(part == null ? null : afterScan(part));
        Tenures shown = locking.writer().tenures();
        yield now(shown != null && shown.position() >= scannedAt ? answer.after(shown) : answer);
      }
    };
  }

  private void keepForSample(LockedRows rows) {
    RecentRuns.Notes notes = run.services().recentRuns().start(run.execution());
    if (notes != null) {
      rows.found().forEach(row -> notes.noteRead(locking.writer().tableId(), row));
      notes.keep();
    }
  }

  private StagedPart afterScan(StagedPart part) {
    return scannedAt == 0 ? part : part.with(requireNonNull(part.grant()).afterScanAt(scannedAt));
  }

  @Override
  LockedRows lockedRows() {
    return new LockedRows(run, locking);
  }

  @Override
  ChunkedWrite chunks() {
    return new ChunkedWrite(run, locking, memory);
  }
}
