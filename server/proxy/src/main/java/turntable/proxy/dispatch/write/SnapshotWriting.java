package turntable.proxy.dispatch.write;

import java.util.List;
import org.jspecify.annotations.Nullable;
import turntable.catalog.api.Engine;
import turntable.catalog.api.Member;
import turntable.catalog.api.TableHead;
import turntable.engineapi.BulkWrite;
import turntable.engineapi.Draft;
import turntable.engineapi.GeneralWrite;
import turntable.engineapi.Input;
import turntable.engineapi.Reply;
import turntable.engineapi.Request;
import turntable.engineapi.SnapshotWrite;
import turntable.engineapi.StagedPart;
import turntable.engineapi.witness.Answer;
import turntable.proxy.dispatch.fleet.Exchange;
import turntable.proxy.dispatch.fleet.Supplies;
import turntable.proxy.dispatch.result.HeldResult;
import turntable.proxy.dispatch.retry.RerunException;
import turntable.proxy.dispatch.retry.RetryBudget;
import turntable.proxy.dispatch.staged.StagedTable;
import turntable.proxy.dispatch.staged.StagedWork;
import turntable.sql.SqlException;
import turntable.sql.memory.WorkMemory;
import turntable.sql.schema.Definition;
import turntable.sql.type.ChanceLog;

/**
 * Sends a write that has a snapshot, following its table through flips and failures. Every attempt
 * has the same snapshot, and starts from what the earlier ones computed.
 */
final class SnapshotWriting {
  /** A flip costs one attempt, and a lost race another. */
  private static final int USUAL_OVERTAKINGS = 2;

  private final Writing write;
  private final Request.Mode mode;

  /** The latest draft, once there is one. */
  private Input input;

  /** Null until an attempt has been overtaken. */
  private @Nullable WrittenSoFar soFar;

  private int overtaken;

  /** The step that made the draft. Later ones lock its rows. */
  private int draftStep;

  /** The sequence values that attempts without effect have drawn, or else those of the draft. */
  private List<Reply.Spare> spare;

  private List<ChanceLog.Entry> chances = List.of();

  SnapshotWriting(Writing write, Request.Mode mode, Input input) {
    this.write = write;
    this.mode = mode;
    this.input = input;
    StagedWork work = write.scope().work();
    this.spare = work == null ? List.of() : work.takeSpare(write.statement);
  }

  /** Null if there is to be another. */
  Writing.@Nullable Done attempt() {
    Request.Target target = write.target();
    if (input instanceof Draft draft && draft.epoch() < target.head().route().trustedSince()) {
      throw StagedTable.distrusted();
    }
    Engine engine = engineFor(target.head());
    Member node = engine == null ? null : write.links.nodes().writer(engine, write.table.id());
    if (engine == null || node == null) {
      String trouble = write.noWriter();
      if (engine != null && write.links.nodes().outageIsLong(engine)) {
        throw RetryBudget.refusal(trouble);
      }
      write.budget.requireTimeForColdStart(trouble);
      retry(trouble);
      return null;
    }
    WriteAttempt attempt = new WriteAttempt(write, engine, node);
    SnapshotWrite request = requestFor(attempt, target);
    if (input instanceof Draft.Picked) {
      attempt.whileWaiting(write::renewLeases);
    }
    Supplies supplies = write.invocation.supplied();
    if (supplies != null) {
      write.links.open().startSupplying(attempt.id(), supplies);
    }
    if (foretells()) {
      write.links.open().expectDraws(attempt.id(), attempt::noteForetold);
    }
    Exchange exchange;
    Reply reply;
    try {
      exchange = attempt.send(request);
      if (supplies != null && !(input instanceof Draft)) {
        exchange.bearSilenceWhile(supplies::isPastFirst);
      }
      reply = attempt.await(request, exchange);
    } finally {
      write.links.open().stopExpectingDraws(attempt.id());
      if (supplies != null) {
        write.links.open().stopSupplying(attempt.id());
        supplies.stop();
      }
    }
    if (!(input instanceof Draft)) {
      spare =
          reply instanceof Reply.Again || reply instanceof Reply.Drafted
              ? attempt.spareAfter(spare)
              : List.of();
      chances = attempt.chances();
    }
    switch (reply) {
      case Reply.Written written -> {
        write
            .invocation
            .watched()
            .report(soFar == null ? written.keyReports() : soFar.keyReportsWith(written));
        attempt.noteCached();
        noteWritten(target);
        HeldResult last = attempt.collect(exchange, written);
        write.requireAgreement(exchange);
        HeldResult rows = soFar == null ? last : soFar.answerWith(last);
        return finish(
            new Writing.Done(
                rows, target, write.definition(), node, written.staged(), written.sealed()));
      }
      case Reply.PartlyWritten partly -> {
        soFar = soFar == null ? new WrittenSoFar() : soFar;
        soFar.add(partly, attempt.collect(exchange, partly.done()));
        write.requireAgreement(exchange);
        write.budget.noteProgress();
        refresh();
      }
      case Reply.Drafted(Draft draft) -> keep(draft, request.step());
      case Reply.TableWasLocked(StagedPart lock) ->
          throw write.granted(lock, node, input instanceof Draft);
      case Reply.Again(Reply.Why why) -> prepareToRepeat(why, target);
      default -> {
        RuntimeException failure = Exchange.errorOf(reply, write.invocation.cancellation());
        if (failure instanceof SqlException error && !Answer.isFault(error)) {
          write.requireAgreement(exchange);
        }
        throw failure;
      }
    }
    return null;
  }

  private SnapshotWrite requestFor(WriteAttempt attempt, Request.Target target) {
    Request.Attempt begun = attempt.begin(target);
    Definition.Table committed = write.committed();
    SnapshotWrite.Indexes indexes =
        committed.equals(write.table.definition())
            ? new SnapshotWrite.AsPlanned()
            : new SnapshotWrite.AsIn(committed);
    boolean overtaken = soFar != null;
    Supplies supplies = write.invocation.supplied();
    return switch (supplies == null || input instanceof Draft ? input : supplies.first()) {
      case Input.InMessage rows ->
          new GeneralWrite(
              begun,
              mode,
              indexes,
              overtaken,
              rows,
              attempt.commitIfLone(),
              spare,
              foretells(),
              chances);
      case Draft.Large draft ->
          new BulkWrite(
              begun,
              mode,
              indexes,
              overtaken,
              draft,
              soFar == null ? BulkWrite.Progress.NONE : soFar.progress(),
              spare,
              chances,
              write.isLone());
    };
  }

  private boolean foretells() {
    return write.isLone() && write.statement.namesSequence();
  }

  private void noteWritten(Request.Target target) {
    StagedWork work = write.scope().work();
    if (work != null) {
      work.noteWritePoint(write.planned);
    }
    if (target.head().definedAt() != 0) {
      write.links.written().note(target);
    }
  }

  private Writing.@Nullable Done finish(Writing.Done done) {
    if (write.commitIfLone(done, List.of())) {
      return done;
    }
    soFar = new WrittenSoFar();
    retry("the table kept changing writers");
    return null;
  }

  private void keep(Draft draft, int step) {
    if (input instanceof Draft.Spooled) {
      // Its rows go in another order, from the first.
      write.owner.releaseAfter(draftStep);
      soFar = null;
    }
    input = draft;
    draftStep = step;
    if (draft instanceof Draft.Proposals proposals) {
      WorkMemory.expect(2L * proposals.rows().length);
    }
    write.budget.renew();
    refresh();
  }

  private void prepareToRepeat(Reply.Why why, Request.Target tried) {
    if (why == Reply.Why.NOT_CACHED && write.startResending()) {
      return;
    }
    if (why == Reply.Why.ROWS_TAKEN) {
      write.budget.backOff("other transactions kept taking the rows");
      throw new RerunException.RowsTaken();
    }
    prepareToResume(why);
    if (why == Reply.Why.OVERTAKEN && ++overtaken > USUAL_OVERTAKINGS) {
      write.links.nodes().refreshFleet();
    }
    retry("the table's writer could not commit in time");
    if (why == Reply.Why.OVERTAKEN
        && write.target().head().route().epoch() > tried.head().route().epoch()
        && input instanceof Draft.Large) {
      write.budget.noteProgress();
    }
  }

  /** Only an attempt that was overtaken is known to have left earlier chunks as they were. */
  private void prepareToResume(Reply.Why why) {
    if (why == Reply.Why.OVERTAKEN) {
      soFar = soFar == null ? new WrittenSoFar() : soFar;
    } else if (input instanceof Draft.Spooled) {
      write.owner.releaseAfter(draftStep);
      soFar = new WrittenSoFar();
    }
  }

  /**
   * The table's owner. If that is B and cannot run the write, the table is flipped back, and this
   * returns null.
   */
  private @Nullable Engine engineFor(TableHead head) {
    if (head.route().engine() == Engine.A) {
      return Engine.A;
    }
    if (write.mayRunOnB()) {
      return Engine.B;
    }
    SqlException blocker = write.blockerOnB();
    if (blocker != null
        && (write.invocation.forced() != null || !write.links.nodes().hasEngineA())) {
      throw blocker;
    }
    if (head.definedAt() == 0) {
      return Engine.A;
    }
    write.links.flip(new long[] {write.table.id()}, Engine.A, false, write.budget);
    return null;
  }

  /** Prepares for another attempt, after one that had no effect. */
  private void retry(String trouble) {
    write.budget.backOff(trouble);
    refresh();
  }

  private void refresh() {
    write.refresh(input instanceof Draft);
  }
}
