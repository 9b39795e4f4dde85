package turntable.engine.write.piece;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import turntable.catalog.api.Commit;
import turntable.catalog.api.CommitId;
import turntable.catalog.api.EntryChange;
import turntable.catalog.api.LockTrace;
import turntable.catalog.api.Outcome;
import turntable.catalog.api.Part;
import turntable.engine.run.AgainException;
import turntable.engine.run.Services;
import turntable.engine.write.chain.Head;
import turntable.engineapi.CatalogFull;
import turntable.engineapi.Partnership;
import turntable.engineapi.Reply;
import turntable.net.TimeLimits;
import turntable.sql.memory.Futures;

/** Sends the commits of one batch, replies to its pieces, and gives its locks back. */
final class Commits {
  private final Services services;
  private final Loan loan;
  private final Serials serials;

  /** Of all that it has sent. */
  private final List<CompletableFuture<Outcome>> outcomes = new ArrayList<>();

  private final SequencedMap<Arrival, CompletableFuture<Outcome>> byPiece = new LinkedHashMap<>();

  /** Whether another waits for the batch's locks, and so will wait for its outcomes. */
  private boolean awaited;

  Commits(Services services, Loan loan, Serials serials) {
    this.serials = serials;
    this.services = services;
    this.loan = loan;
  }

  /**
   * It never throws, as a piece whose commit is on its way must get no other reply than its
   * outcome. False unless it has sent them all.
   */
  boolean send(List<PieceRun> runs) {
    awaited = awaited || loan.tables().stream().anyMatch(BorrowedTable::isAwaited);
    for (int i = 0; i < runs.size(); i++) {
      try {
        PieceRun run = runs.get(i);
        outcomes.add(
            commit(run)
                .whenComplete((outcome, _) -> {
                  if (!(outcome instanceof Outcome.Rejected)) {
                    serials.keep(run);
                  }
                }));
      } catch (RuntimeException | Error failure) {
        if (!(failure instanceof AgainException)) {
          serials.keep(runs.get(i));
          runs.get(i).arrival().reply().complete(replyTo(new Outcome.Unknown()));
          outcomes.add(CompletableFuture.completedFuture(new Outcome.Unknown()));
        }
        loan.partner().line().noteBroken();
        // The later ones ran on this one's rows.
        runs.subList(i, runs.size())
            .forEach(run -> run.arrival().reply().completeExceptionally(failure));
        return false;
      }
    }
    if (!runs.isEmpty()) {
      loan.partner().line().noteSent(loan.id());
    }
    return true;
  }

  /**
   * A piece that has changed nothing commits too. That shows that its tables had no other writer,
   * and that the rows which it has read are saved.
   */
  private CompletableFuture<Outcome> commit(PieceRun run) {
    Arrival arrival = run.arrival();
    if (loan.partner().sealOf(arrival).restsOnBatch()
        && !byPiece.values().stream().allMatch(each -> each.join() instanceof Outcome.Committed)) {
      throw AgainException.overtaken();
    }
    Reply.Ran unsaved = run.writes() ? null : run.answers();
    // Its proxy takes any commit under the piece's own id for a success.
    CommitId own = arrival.id();
    CommitId id =
        arrival
            .job()
            .startCommit(
                unsaved == null ? own : new CommitId(own.position(), services.ids().next()));
    if (id == null) {
      throw AgainException.overtaken();
    }
    List<Head.Share> shares = new ArrayList<>();
    for (PieceTable table : run.tables()) {
      // Only as a link, if an empty one, does it fall with the links whose rows it has read.
      if (table.isWritten() || table.restsOnChain()) {
        shares.add(table.share(run.stamps()));
      } else {
        table.requireCurrent();
      }
    }
    CompletableFuture<Outcome> outcome = Head.appendAll(shares, sender(run, id));
    byPiece.put(arrival, outcome);
    var _ =
        outcome.thenAccept(ended ->
            arrival.reply().complete(unsaved == null ? replyTo(ended) : replyTo(ended, unsaved)));
    return outcome;
  }

  private Function<List<Part>, CompletableFuture<Outcome>> sender(PieceRun run, CommitId id) {
    Partnership.Seal theirs = loan.partner().sealOf(run.arrival());
    List<LockTrace> traces = new ArrayList<>(theirs.traces());
    run.tables().forEach(table -> traces.add(table.trace()));
    List<EntryChange> conditions = new ArrayList<>(run.arrival().piece().premises());
    conditions.addAll(run.requirements());
    conditions.addAll(theirs.conditions());
    return own -> {
      List<Part> parts = new ArrayList<>(own);
      parts.addAll(theirs.parts());
      Commit commit = new Commit(id, parts, conditions);
      return awaited
          ? services.catalog().commitAwaited(commit, traces, Services.catalogDeadline())
          : services.catalog().commit(commit, traces, Services.catalogDeadline());
    };
  }

  static Reply replyTo(Outcome outcome) {
    Reply.Written done = new Reply.Written(0, Reply.Rows.NONE, null);
    return switch (outcome) {
      case Outcome.Committed _ -> done;
      case Outcome.Unknown _ -> new Reply.InDoubt(done);
      case Outcome.Rejected(var reason, var _) ->
          new Reply.Again(
              CatalogFull.explains(reason) ? Reply.Why.STEP_BY_STEP : Reply.Why.OVERTAKEN);
    };
  }

  private static Reply replyTo(Outcome outcome, Reply.Ran unsaved) {
    return outcome instanceof Outcome.Committed ? unsaved : new Reply.Again(Reply.Why.OVERTAKEN);
  }

  void giveBack() {
    loan.tables().forEach(BorrowedTable::giveBack);
    loan.dismissLenders();
    CompletableFuture<Void> ended =
        CompletableFuture.allOf(outcomes.toArray(CompletableFuture[]::new));
    CompletableFuture<?> freed = ended.thenCompose(_ -> endAtPartner());
    var _ = ended.thenRun(this::endLoan);
    // Pieces that queued for their rows any sooner would use up their turns, and form a convoy.
    if (loan.partner().mustPause() || (outcomes.isEmpty() && loan.partner().exists())) {
      ended.join();
      Futures.awaitFor(freed, TimeLimits.RELEASE.toNanos());
    }
  }

  private CompletableFuture<?> endAtPartner() {
    if (!loan.partner().exists()) {
      return CompletableFuture.completedFuture(null);
    }
    if (!outcomes.stream().allMatch(outcome -> outcome.join() instanceof Outcome.Committed)) {
      loan.partner().line().noteBroken();
    }
    return loan.partner().end(byPiece, isInDoubt());
  }

  private boolean isInDoubt() {
    return outcomes.stream().anyMatch(outcome -> outcome.join() instanceof Outcome.Unknown);
  }

  private void endLoan() {
    serials.end();
    loan.tables().forEach(table -> table.writer().head().settleSoon());
    if (isInDoubt() && loan.tables().stream().anyMatch(BorrowedTable::keepsLocks)) {
      loan.endInDoubt();
    } else {
      loan.end();
    }
  }
}
