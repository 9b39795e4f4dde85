package turntable.engine.write;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import turntable.catalog.api.CommitId;
import turntable.catalog.api.EntryChange;
import turntable.catalog.api.LockTrace;
import turntable.catalog.api.Outcome;
import turntable.catalog.api.Part;
import turntable.catalog.api.TableHead;
import turntable.engine.run.Job;
import turntable.engine.write.apply.LockedRows;
import turntable.engine.write.apply.RowWrite;
import turntable.engine.write.apply.WriteRun;
import turntable.engine.write.chain.Head;
import turntable.engine.write.rows.Changes;
import turntable.engine.write.rows.Expectations;
import turntable.engine.write.rows.RowKey;
import turntable.engine.write.rows.Version;
import turntable.engine.write.seal.Sealing;
import turntable.engine.write.table.Locking;
import turntable.engine.write.table.StagedRegion;
import turntable.engineapi.CatalogFull;
import turntable.engineapi.Ending;
import turntable.engineapi.GeneralWrite;
import turntable.engineapi.LockMode;
import turntable.engineapi.Reply;
import turntable.engineapi.SequenceProtocol;
import turntable.engineapi.StagedPart;
import turntable.net.Deadline;
import turntable.net.Loop;
import turntable.net.TimeLimits;
import turntable.table.Change;

/** Stages or commits a change whose rows are locked. */
final class LockedChange {
  private final WriteRun run;
  private final Locking held;
  private final WritePath.Applied applied;
  private final LockedRows.Effect effect;
  private final Change change;

  LockedChange(WriteRun run, Locking held, WritePath.Applied applied) {
    this.run = run;
    this.held = held;
    this.applied = applied;
    this.effect = applied.effect();
    this.change = run.changes().of(effect.rows(), run.position());
  }

  Reply.Written answer(@Nullable StagedPart part) {
    return new Reply.Written(applied.write().count(), applied.returned(), part);
  }

  /** The answer in a transaction, which may then commit without asking for a seal. */
  Reply.Written sealedAhead(@Nullable StagedPart part) {
    Reply.Sealed sealed =
        part == null
            ? null
            : Sealing.ahead(run, held, part, change, effect.expectations().hashes());
    return new Reply.Written(applied.write().count(), applied.returned(), part, sealed);
  }

  /** Null if the statement leaves the transaction as it was. */
  @Nullable StagedPart stage() {
    // A count that was the same at the read point tells nothing of later commits.
    boolean telling =
        !applied.asProposed()
            || run.program().lateTies() != null
            || run.program().returning() != null
            || run.program().onConflict() != null;
    boolean sawNewer = telling && applied.rows().sawNewer();
    held.keepOnly(effect.locks());
    Version base = applied.rows().confirm();
    Map<RowKey, LockMode> listed = effect.locks();
    StagedPart part;
    if (effect.rows().isEmpty()) {
      if (listed.isEmpty() && !sawNewer && held.hadTable()) {
        return null;
      }
      part = StagedPart.ofLocks(run.stamp(), run.epoch(), base.number(), base.position());
    } else if (Changes.isSmall(effect.rows())) {
      part =
          run.stage(StagedPart.Kind.ROWS, base, change, effect.expectations(), effect.rowDelta());
    } else {
      part = run.stage(StagedPart.Kind.BULK, base, change, new Expectations(), effect.rowDelta());
      listed = new LinkedHashMap<>(listed);
      // Written rows show the lock of an update, but not a subquery's or a conflict's stronger one.
      if ((run.program().subqueryLock() == null && run.program().onConflict() == null)
          || run.strength() != LockMode.FOR_UPDATE) {
        listed.keySet().removeAll(effect.byKey().keySet());
      }
      if (effect.byKey().size() > SnapshotPath.MAX_SHORT_ROWS
          && !(run.request().ending() instanceof Ending.Commit)) {
        // The transaction may stay open, and only listed keys are charged for their locks.
        held.trade(held.step(), new StagedRegion(held.writer(), change, base, false), listed, null);
      }
    }
    return held.keep(part, listed, effect.beyondRows(), sawNewer);
  }

  /** The id under which the writer must now commit a small change, or null if it may not. */
  @Nullable CommitId startCommit(CommitId offered) {
    return !effect.rows().isEmpty() && !run.awaitsComparison() && canBeReadBack() && hasForetold()
        ? run.job().startCommit(offered)
        : null;
  }

  /** The rows need not show what it drew. If the proxy does not hear that, the proxy commits. */
  private boolean hasForetold() {
    Job job = run.job();
    return !(run.request() instanceof GeneralWrite write && write.foretells())
        || run.services()
            .transport()
            .call(
                job.caller(),
                SequenceProtocol.FORETELL,
                new SequenceProtocol.Foretold(job.id(), job.lastValues()),
                Deadline.after(TimeLimits.RELEASE))
            .handle((_, failure) -> failure == null)
            .join();
  }

  /** Otherwise the proxy commits it, with the answer in hand. Files have their rows by key. */
  private boolean canBeReadBack() {
    RowWrite write = applied.write();
    return (run.program().returning() == null || write.count() == 1)
        ? effect.ids().size() == write.count()
        : change instanceof Change.Rows && effect.ids().equals(write.ids());
  }

  /**
   * Appends the change to the writer's chain.
   *
   * @param lockedSince the position from which the catalog checks its locks
   * @param premises what else must hold as it applies
   */
  CompletableFuture<Reply> commit(CommitId id, long lockedSince, List<EntryChange> premises) {
    Reply.Written answer = answer(null);
    Head.Sight sight = applied.rows().sight();
    TableHead table = run.request().target().head();
    byte[] encoded = run.changes().encode(change);
    long[] keys = effect.expectations().hashes();
    String operation = run.operation();
    Head head = held.writer().head();
    held.writer().gate().enter(run.job().owner());
    LockTrace trace =
        new LockTrace(
            table.id(),
            table.definedAt(),
            run.epoch(),
            held.writer().locks().tenureOf(held.holder()),
            lockedSince,
            effect.beyondRows());
    CompletableFuture<Outcome> outcome =
        head.append(
            new Head.Append(
                id,
                run.stamp(),
                change,
                effect.byKey(),
                effect.expectations(),
                sight,
                trace,
                Stream.of(
                        premises,
                        run.request().call().requirements(),
                        run.job().sequences().requirements())
                    .flatMap(List::stream)
                    .toList(),
                (base, chain, link) -> {
                  // A hand-over waits only for the links that were made before it.
                  held.writer().locks().tenureOf(held.holder());
                  return new Part(
                      table.id(),
                      run.services().engine(),
                      table.route().epoch(),
                      run.epoch(),
                      table.definedAt(),
                      base,
                      chain,
                      link,
                      keys,
                      Changes.oldestFilePosition(change),
                      effect.rowDelta(),
                      operation,
                      run.request().call().shape(),
                      encoded);
                }));
    // All outcomes arrive on one loop. The request's own must wake anyway, to send the reply.
    Executor own = Loop.currentOrCaller();
    return outcome.thenApplyAsync(
        ended -> {
          // As a task, so that the reply leaves first.
          own.execute(head::settleSoon);
          if (ended instanceof Outcome.Rejected lost && lost.reason() == Outcome.Reason.ORDER) {
            run.job().queueing().noteTurnSpoilt();
          }
          return switch (ended) {
            case Outcome.Committed _ -> answer;
            case Outcome.Rejected(var reason, var _) when CatalogFull.explains(reason) ->
                throw CatalogFull.error(reason);
            case Outcome.Rejected _ -> new Reply.Again(Reply.Why.OVERTAKEN);
            case Outcome.Unknown _ -> new Reply.InDoubt(answer);
          };
        },
        own);
  }
}
