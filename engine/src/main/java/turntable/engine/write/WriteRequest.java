package turntable.engine.write;

import static java.util.Objects.requireNonNull;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import turntable.catalog.api.CommitId;
import turntable.catalog.api.Outcome;
import turntable.catalog.api.Part;
import turntable.catalog.api.TableHead;
import turntable.engine.run.AgainException;
import turntable.engine.run.PlannedQuery;
import turntable.engineapi.Draft;
import turntable.engineapi.EngineProtocol;
import turntable.engineapi.Reply;
import turntable.engineapi.StagedPart;
import turntable.engineapi.Values;
import turntable.kernel.vector.Batch;
import turntable.kernel.vector.BatchStream;
import turntable.kernel.vector.Batches;
import turntable.sql.SqlException;
import turntable.sql.plan.Source;
import turntable.table.Change;

/** Takes one write from its request to its reply, by the way that suits its size. */
final class WriteRequest {
  /** A write of more rows takes no row locks, if it can do without. */
  private static final int MAX_LOCKED_ROWS = 4_096;

  /**
   * Work that took longer is worth saving at the proxy, and the route that it came with may be out
   * of date.
   */
  private static final Duration SLOW = Duration.ofMillis(200);

  private static final int MAX_DRAFT_BYTES = 32 << 20;

  private final WriteRun run;
  private final @Nullable Locking locking;

  private final RowMemory.Share memory;

  WriteRequest(WriteRun run, @Nullable Locking locking, RowMemory memory) {
    this.memory = memory.new Share();
    this.run = run;
    this.locking = locking;
  }

  CompletableFuture<Reply> reply() {
    try (memory) {
      return startOrResume();
    }
  }

  private CompletableFuture<Reply> startOrResume() {
    Draft draft = run.request().draft();
    if (draft != null) {
      run.execution().restoreSaved(draft.saved());
    }
    return switch (draft) {
      case null -> compute(BulkDraft.suits(run.program()));
      case Draft.Proposals proposals -> {
        List<@Nullable Object[]> rows = Values.decodeRows(proposals.rows());
        memory.add(rows.size(), proposals.rows().length);
        yield apply(rows);
      }
      case Draft.Bulk bulk ->
          now(
              new CatchUp(run, requireNonNull(locking), run.changes().decode(bulk.change()))
                  .finish(bulk.rows()));
    };
  }

  private CompletableFuture<Reply> compute(boolean mayStream) {
    List<Batch> batches = new ArrayList<>();
    try (BatchStream stream = run.open()) {
      long rows = 0;
      for (Batch batch = stream.next(); batch != null; batch = stream.next()) {
        batches.add(batch);
        rows += batch.size();
        if (mayStream && rows > MAX_LOCKED_ROWS) {
          return now(stream(batches, stream));
        }
        memory.add(batch.size(), Batches.bytes(batch));
      }
    } catch (BulkDraft.KeysChange _) {
      return compute(false);
    }
    List<@Nullable Object[]> rows = Batches.rows(Batches.stream(batches));
    EngineProtocol.Supply supply = run.request().supply();
    if (locking != null
        && !rows.isEmpty()
        && (run.job().olderThan(SLOW) || (supply != null && supply.more()))) {
      Iterator<@Nullable Object[]> each = rows.iterator();
      byte[] encoded = Values.encodeRows(each, MAX_DRAFT_BYTES);
      if (!each.hasNext()) {
        return now(
            new Reply.Drafted(
                new Draft.Proposals(run.epoch(), run.execution().exportSaved(), encoded)));
      }
    }
    return apply(rows);
  }

  private Reply stream(List<Batch> first, BatchStream rest) {
    try (BulkDraft draft = new BulkDraft(run)) {
      first.forEach(draft::add);
      for (Batch batch = rest.next(); batch != null; batch = rest.next()) {
        draft.add(batch);
      }
      Change change = draft.finish();
      return locking == null
          ? new Reply.Written(
              draft.rows(),
              Reply.Rows.NONE,
              run.stageAlone(change, CatchUp.rowDelta(run.program(), draft.rows())))
          : new Reply.Drafted(
              new Draft.Bulk(
                  run.epoch(),
                  run.execution().exportSaved(),
                  run.changes().encode(change),
                  draft.rows()));
    }
  }

  private CompletableFuture<Reply> apply(List<@Nullable Object[]> proposals) {
    LockedRows rows = new LockedRows(run, locking);
    List<@Nullable Object[]> changed;
    Reply.Rows returned;
    try {
      changed = new RowWrite(run, rows).apply(run.toProposals(proposals));
      returned = returning(changed);
    } catch (SqlException error) {
      // Even an error may tell of a change that is not committed.
      if (locking != null) {
        locking.releaseStep();
        rows.sight().awaitCommitted();
      }
      throw error;
    }
    LockedRows.Effect effect = rows.effect();
    boolean small = Changes.isSmall(effect.rows());
    Change change = run.changes().of(effect.rows(), run.position());
    if (locking == null) {
      return now(
          new Reply.Written(changed.size(), returned, run.stageAlone(change, effect.rowDelta())));
    }
    Reply.Written answer = new Reply.Written(changed.size(), returned, null);
    CommitId commitId = run.request().commitId();
    if (small && !effect.rows().isEmpty() && commitId != null && run.job().startCommit()) {
      return commit(locking, commitId, rows.sight(), change, effect, answer);
    }
    locking
        .writer()
        .locks()
        .releaseExcept(locking.holder(), run.request().step(), effect.byKey().keySet());
    rows.sight().awaitCommitted();
    return now(
        effect.rows().isEmpty()
            ? answer
            : new Reply.Written(
                changed.size(), returned, stage(locking.writer(), change, effect, small)));
  }

  /** Every row is computed now, so that an error in any of them fails the write. */
  private Reply.Rows returning(List<@Nullable Object[]> changed) {
    PlannedQuery query = run.program().returning();
    if (query == null || (changed.isEmpty() && !run.program().enclosed())) {
      return Reply.Rows.NONE;
    }
    try (BatchStream rows = run.over(query, Source.Role.CHANGED, changed)) {
      return run.execution().answer(Batches.stream(Batches.drain(rows)), query.types());
    }
  }

  private StagedPart stage(
      TableWriter writer, Change change, LockedRows.Effect effect, boolean small) {
    if (small) {
      return run.stage(
          StagedPart.Kind.ROWS,
          Version.of(run.request().target()),
          change,
          effect.expectations(),
          effect.rowDelta());
    }
    Version base = writer.confirm(effect.expectations());
    if (base == null) {
      throw AgainException.overtaken();
    }
    return run.stage(StagedPart.Kind.BULK, base, change, new Expectations(), effect.rowDelta());
  }

  private CompletableFuture<Reply> commit(
      Locking held,
      CommitId id,
      Head.Sight sight,
      Change change,
      LockedRows.Effect effect,
      Reply.Written answer) {
    TableHead table = run.request().target().head();
    byte[] encoded = run.changes().encode(change);
    long[] keys = effect.expectations().hashes();
    String operation = run.operation();
    Head head = held.writer().head();
    held.writer().gate().enter(run.job().owner());
    CompletableFuture<Outcome> outcome =
        head.append(
            new Head.Append(
                id,
                run.stamp(),
                change,
                effect.byKey(),
                effect.expectations(),
                sight,
                (base, chain, link) ->
                    new Part(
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
                        encoded)));
    return outcome.thenApply(ended -> {
      head.settleSoon();
      return switch (ended) {
        case Outcome.Committed _ -> answer;
        case Outcome.Rejected _ -> new Reply.Again(Reply.Why.OVERTAKEN);
        case Outcome.Unknown _ -> new Reply.InDoubt(answer);
      };
    });
  }

  private static CompletableFuture<Reply> now(Reply reply) {
    return CompletableFuture.completedFuture(reply);
  }
}
