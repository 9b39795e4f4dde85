package turntable.engine.write;

import static java.util.Objects.requireNonNull;

import java.util.List;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import turntable.engine.run.AgainException;
import turntable.engine.run.PlannedQuery;
import turntable.engine.write.apply.KeyLog;
import turntable.engine.write.apply.LockedRows;
import turntable.engine.write.apply.RowWrite;
import turntable.engine.write.apply.SubqueryLocks;
import turntable.engine.write.apply.WriteRun;
import turntable.engine.write.bulk.ChunkedWrite;
import turntable.engine.write.bulk.SingleRows;
import turntable.engine.write.rows.Proposal;
import turntable.engine.write.rows.RowMemory;
import turntable.engineapi.Reply;
import turntable.kernel.vector.Batch;
import turntable.kernel.vector.BatchStream;
import turntable.net.EagerThreads;
import turntable.sql.SqlException;
import turntable.sql.plan.Program;

/** Takes one write, which has its table, to its reply. This is what all kinds do alike. */
abstract sealed class WritePath permits KeyedPath, SnapshotPath {
  final WriteRun run;
  final RowMemory memory = new RowMemory();

  /** How many rows come before the one that has failed, if that tells how far it has drawn. */
  OptionalLong badRow = OptionalLong.empty();

  /**
   * A write whose rows are all locked and changed in memory.
   *
   * @param asProposed whether it changed as many rows as it would have at the read point
   */
  record Applied(
      LockedRows rows,
      RowWrite write,
      Reply.Rows returned,
      boolean asProposed,
      LockedRows.Effect effect) {}

  WritePath(WriteRun run) {
    this.run = run;
  }

  abstract CompletableFuture<Reply> start();

  abstract CompletableFuture<Reply> end(Applied applied);

  abstract LockedRows lockedRows();

  abstract ChunkedWrite chunks();

  /** Every large write to the table is tested against these locks for as long as they are held. */
  void beforeManyLocks() {
    EagerThreads.hurry();
  }

  final CompletableFuture<Reply> reply() {
    try (memory;
        KeyLog log = run.keyLog()) {
      return log.watches() ? start().thenApply(this::withKeyReports) : start();
    } catch (AgainException again) {
      if (again.isSpoilt()) {
        run.job().queueing().noteTurnSpoilt();
      }
      throw again;
    }
  }

  private Reply withKeyReports(Reply reply) {
    return switch (reply) {
      case Reply.Written written -> withKeyReports(written);
      case Reply.PartlyWritten(Reply.Written written, long lots, var saved) ->
          new Reply.PartlyWritten(withKeyReports(written), lots, saved);
      default -> reply;
    };
  }

  private Reply.Written withKeyReports(Reply.Written written) {
    return written.with(run.keyLog().reports());
  }

  final CompletableFuture<Reply> apply(List<@Nullable Object[]> proposals) {
    run.job().spare().close();
    if (proposals.size() > 1) {
      beforeManyLocks();
    }
    LockedRows rows = lockedRows();
    RowWrite write = new RowWrite(run, rows);
    Reply.Rows returned;
    try {
      returned = rows.unlessFailing(() -> run.answer(change(proposals, rows, write)));
    } catch (SqlException error) {
      // Only a second run makes the draws of RETURNING for the earlier rows.
      PlannedQuery returning = run.program().returning();
      badRow = returning != null && returning.draws() ? OptionalLong.empty() : write.badRow();
      throw error;
    }
    return end(
        new Applied(rows, write, returned, write.count() == proposals.size(), rows.effect()));
  }

  /** Returns what the client gets. */
  private List<Batch> change(List<@Nullable Object[]> computed, LockedRows rows, RowWrite write) {
    List<Proposal> proposals = run.toProposals(computed);
    if (run.program().lateTies() == null) {
      return run.returned(write.apply(proposals));
    }
    Predicate<Proposal> writes = each -> each.action() != Program.Action.LOCK;
    try (BatchStream picked = new SubqueryLocks(run, rows).pick(proposals)) {
      return requireNonNull(run.program().recheck()).isReadSingly()
          ? new SingleRows(run, picked, memory).applyTo(write, writes, false)
          : run.returned(write.apply(run.proposals(picked).stream().filter(writes).toList()));
    }
  }

  final CompletableFuture<Reply> applySingly() {
    run.job().spare().close();
    beforeManyLocks();
    LockedRows rows = lockedRows();
    RowWrite write = new RowWrite(run, rows);
    try (BatchStream changes = run.open()) {
      SingleRows each = new SingleRows(run, changes, memory);
      boolean mayChunk = ChunkedWrite.suits(run.program());
      List<Batch> returned = rows.unlessFailing(() -> each.applyTo(write, _ -> true, mayChunk));
      if (!each.hasEnded()) {
        return now(chunks().goOn(rows, write, returned, each));
      }
      Reply.Rows answer = rows.unlessFailing(() -> run.answer(returned));
      return end(new Applied(rows, write, answer, false, rows.effect()));
    }
  }

  static CompletableFuture<Reply> now(Reply reply) {
    return CompletableFuture.completedFuture(reply);
  }
}
