package turntable.engine.write;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import turntable.engine.run.SpareValues;
import turntable.engine.write.apply.LockedRows;
import turntable.engine.write.apply.RowWrite;
import turntable.engine.write.apply.WriteRun;
import turntable.engine.write.bulk.BulkDraft;
import turntable.engine.write.bulk.ChunkedWrite;
import turntable.engine.write.bulk.ClusterDraft;
import turntable.engine.write.bulk.Reordering;
import turntable.engine.write.rows.Changes;
import turntable.engineapi.BulkWrite;
import turntable.engineapi.Draft;
import turntable.engineapi.EngineProtocol;
import turntable.engineapi.GeneralWrite;
import turntable.engineapi.Input;
import turntable.engineapi.Reply;
import turntable.engineapi.SnapshotWrite;
import turntable.engineapi.Values;
import turntable.kernel.vector.Batch;
import turntable.kernel.vector.BatchStream;
import turntable.kernel.vector.Batches;
import turntable.sql.SqlException;
import turntable.sql.SqlState;
import turntable.sql.plan.Program;
import turntable.table.Change;

/** Runs a general or a bulk write, by the way that suits its size. */
abstract sealed class SnapshotPath extends WritePath permits SharedPath, AlonePath {
  /** A write of more rows goes to files, and takes no row locks if it can do without. */
  static final int MAX_SHORT_ROWS = Changes.MAX_LISTED_ROWS;

  /**
   * Work that took longer is worth saving at the proxy, and the route that it came with may be out
   * of date.
   */
  private static final Duration SLOW = Duration.ofMillis(200);

  final SnapshotWrite request;

  SnapshotPath(WriteRun run, SnapshotWrite request) {
    super(run);
    this.request = request;
  }

  /** A write that cannot go to files, and has more rows than this, goes on in chunks. */
  abstract int maxHeldRows();

  /**
   * Goes on with all the rows in memory. They are {@code dear} if slow or impossible to get again.
   */
  abstract CompletableFuture<Reply> whenHeld(List<Batch> batches, boolean dear);

  /** Goes on with more rows than may be held at once. */
  abstract Reply whenTooMany(List<Batch> first, BatchStream rest, boolean dear);

  /** Goes on with a change that it has just written to files. */
  abstract Reply whenInFiles(Change change, long rows);

  abstract BulkDraft bulkDraft();

  abstract Reply catchUp(Draft.Bulk draft);

  @Override
  CompletableFuture<Reply> start() {
    if (request.input() instanceof Draft draft) {
      run.execution().restoreSaved(draft.saved());
      run.job().chances().inherit(request.chances());
      if (!SpareValues.mayBeCut(request.spare())) {
        request.spare().forEach(values -> run.job().draws().add(values.asRun()));
      }
    } else {
      run.job().spare().open(request.spare());
    }
    try {
      return switch (request) {
        case GeneralWrite general -> startFrom(general.input());
        case BulkWrite bulk -> resume(bulk);
      };
    } catch (SqlException error) {
      memory.close();
      throw UnusedDraws.find(run, error, badRow);
    }
  }

  private CompletableFuture<Reply> startFrom(Input.InMessage input) {
    return switch (input) {
      case Input.Computed _, EngineProtocol.Supply _ ->
          run.program().changes().isReadSingly()
              ? applySingly()
              : compute(BulkDraft.suits(run.program()) && !run.keyLog().watches());
      case Draft.Proposals proposals -> applyDraft(proposals);
      case Draft.Picked picked -> {
        run.noteBeyondSnapshot();
        yield applyDraft(picked.rows());
      }
    };
  }

  private CompletableFuture<Reply> applyDraft(Draft.Proposals proposals) {
    List<@Nullable Object[]> rows = Values.decodeRows(proposals.rows());
    memory.require(rows.size(), proposals.rows().length);
    return request.overtaken() && ChunkedWrite.suits(run.program()) && rows.size() > maxHeldRows()
        ? now(spool(List.of(Batches.of(run.program().changes().types(), rows)), () -> null))
        : apply(rows);
  }

  private CompletableFuture<Reply> resume(BulkWrite bulk) {
    run.execution().restoreSaved(bulk.progress().saved());
    return switch (bulk.input()) {
      case Draft.Spooled spooled -> {
        try (BatchStream rows =
            run.execution().openSpooled(run.program(), spooled.rows(), bulk.progress().lots())) {
          yield now(inChunks(List.of(), rows));
        }
      }
      case Draft.Bulk draft -> {
        try {
          yield now(catchUp(draft));
        } catch (BulkDraft.KeysChange _) {
          yield compute(false);
        }
      }
    };
  }

  private CompletableFuture<Reply> compute(boolean mayStream) {
    long busyBefore = run.job().busyNanos();
    ClusterDraft draft;
    try {
      draft = ClusterDraft.of(run, mayStream ? this::bulkDraft : null);
    } catch (BulkDraft.KeysChange _) {
      return compute(false);
    }
    return switch (draft) {
      case ClusterDraft.InFiles(Change.Files files) -> now(whenInFiles(files, files.rows()));
      case ClusterDraft.InRows(BatchStream rows) -> take(rows, mayStream, busyBefore);
    };
  }

  private CompletableFuture<Reply> take(BatchStream changes, boolean mayStream, long busyBefore) {
    boolean mayChunk = ChunkedWrite.suits(run.program());
    int maxHeld = maxHeldRows();
    List<Batch> batches = new ArrayList<>();
    try (BatchStream stream = changes) {
      long rows = 0;
      for (Batch batch; (batch = nextAfter(batches, stream)) != null; ) {
        batches.add(batch);
        rows += batch.size();
        boolean fits = memory.addOrSpill(batch.size(), Batches.bytes(batch));
        if (mayStream && (!fits || rows > MAX_SHORT_ROWS)) {
          return now(stream(batches, stream));
        }
        if (mayChunk && (!fits || rows > maxHeld)) {
          boolean dear = rows > maxHeld || request.overtaken() || isDear(busyBefore);
          return now(whenTooMany(batches, stream, dear));
        }
        if (!fits) {
          memory.require(0, 0);
        }
      }
    } catch (BulkDraft.KeysChange _) {
      memory.close();
      return compute(false);
    }
    return whenHeld(batches, isDear(busyBefore));
  }

  /** If an inserted row cannot be computed, the error of an earlier one goes first. */
  private @Nullable Batch nextAfter(List<Batch> earlier, BatchStream changes) {
    try {
      return changes.next();
    } catch (SqlException error) {
      if (run.program().command() == Program.Command.INSERT
          && UnusedDraws.isOfOneRow(error)
          && !earlier.isEmpty()) {
        LockedRows rows = lockedRows();
        rows.unlessFailing(() -> {
          new RowWrite(run, rows).apply(run.proposals(Batches.stream(earlier)));
          throw error;
        });
      }
      throw error;
    }
  }

  private boolean isDear(long busyBefore) {
    return isSuppliedOnce() || run.job().busyNanos() - busyBefore > SLOW.toNanos();
  }

  final boolean isSuppliedOnce() {
    return request.input() instanceof EngineProtocol.Supply supply && supply.more();
  }

  private Reply stream(List<Batch> first, BatchStream rest) {
    memory.close();
    try (BulkDraft draft = bulkDraft()) {
      Change change;
      try {
        change = draft.writeAll(first, rest);
      } finally {
        badRow = draft.badRow();
      }
      return whenInFiles(change, draft.rows());
    }
  }

  /** All the rows are computed before any is locked, so that a flip does not compute them again. */
  final Reply spool(List<Batch> first, BatchStream rest) {
    Draft.Saved rows = run.execution().spool(run.program(), first, rest);
    return new Reply.Drafted(new Draft.Spooled(run.epoch(), run.execution().exportSaved(), rows));
  }

  final Reply inChunks(List<Batch> first, BatchStream rest) {
    memory.close();
    run.job().spare().close();
    beforeManyLocks();
    try {
      return chunks().apply(first, rest);
    } catch (SqlException error) {
      if (error.state() != SqlState.UNIQUE_VIOLATION
          || run.program().command() != Program.Command.UPDATE) {
        throw error;
      }
      rest.close();
      return inWrittenOrder(error);
    }
  }

  /** A new draft for an update that has met a taken key. See {@code WrittenOrder}. */
  private Reply inWrittenOrder(SqlException duplicate) {
    memory.close();
    try (BatchStream rows =
            request.input() instanceof Draft.Spooled spooled
                ? run.execution().openSpooled(run.program(), spooled.rows(), 0)
                : run.open();
        BatchStream sorted = Reordering.asWritten(run, rows)) {
      if (sorted == null) {
        throw duplicate;
      }
      return spool(List.of(), sorted);
    }
  }
}
