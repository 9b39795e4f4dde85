package turntable.engine.write.piece;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import turntable.catalog.api.Commit;
import turntable.catalog.api.CommitId;
import turntable.catalog.api.EntryChange;
import turntable.catalog.api.LockTrace;
import turntable.catalog.api.Outcome;
import turntable.engine.run.AgainException;
import turntable.engine.run.Job;
import turntable.engine.run.Services;
import turntable.engine.write.chain.Head;
import turntable.engineapi.Piece;
import turntable.engineapi.Reply;
import turntable.net.Address;
import turntable.net.Deadline;
import turntable.net.EagerThreads;
import turntable.net.TimeLimits;

/** Takes one batch of pieces from its first run until its commits are on their way. */
final class Round {
  /** A piece that has its answers, if those before it in the batch commit. */
  private record Ready(PieceRun run, Reply.Ran answers) {
    Arrival arrival() {
      return run.arrival();
    }
  }

  private final Services services;
  private final Loan loan;
  private final Serials serials;
  private final List<Arrival> pieces;
  private final List<Ready> ready = new ArrayList<>();
  private final Map<Arrival, Verdict.Blocked> blocked = new LinkedHashMap<>(0);
  private final List<CompletableFuture<Outcome>> outcomes = new ArrayList<>();

  Round(Workshop shop, Loan loan, List<Arrival> pieces) {
    this.services = shop.services();
    this.loan = loan;
    this.serials = new Serials(shop);
    this.pieces = pieces;
  }

  /** Returns the pieces that must wait for a lock. All the others get their replies. */
  Map<Arrival, Verdict.Blocked> play() {
    try {
      boolean stands;
      do {
        runAll();
        BooleanSupplier guessedRight = serials.drawGuessed();
        boolean heard = foretell();
        stands = guessedRight.getAsBoolean() && heard;
      } while (!stands);
      commitAll();
    } catch (RuntimeException | Error failure) {
      pieces.forEach(piece -> piece.reply().completeExceptionally(failure));
      blocked.clear();
    } finally {
      giveBack();
    }
    return blocked;
  }

  private void runAll() {
    ready.clear();
    blocked.clear();
    serials.rewind();
    loan.tables().forEach(BorrowedTable::forgetWrites);
    for (Arrival piece : pieces) {
      if (!piece.reply().isDone()) {
        run(piece);
        EagerThreads.giveWayIfDue();
      }
    }
  }

  private void run(Arrival piece) {
    serials.mark();
    PieceRun run = runOnce(piece);
    if (run.metTakenKey() && serials.hasGuessedSinceMark()) {
      // Another node may have drawn the value. The run must still show how many the piece needs.
      PieceRun near = run;
      serials.guessFar();
      run = runOnce(piece);
      if (run.failure() != null && run.failure().equals(near.failure())) {
        serials.backToMark();
        run = runOnce(piece);
      }
    }
    switch (run.verdict()) {
      case Verdict.Done(Reply.Ran answers) -> {
        run.tables().forEach(PieceTable::publish);
        ready.add(new Ready(run, answers));
      }
      case Verdict.Blocked verdict -> {
        blocked.put(piece, verdict);
        serials.backToMark();
      }
      case Verdict.Refused(Throwable reason) -> {
        serials.backToMark();
        piece.reply().completeExceptionally(reason);
      }
    }
  }

  private PieceRun runOnce(Arrival piece) {
    piece.job().startSlice();
    return piece.job().memory().computing(() -> new PieceRun(services, piece, loan, serials));
  }

  /**
   * Gives the proxies their answers. False if one did not take them, whose pieces then drop out.
   */
  private boolean foretell() {
    Map<Address, Map<Long, Reply.Ran>> byProxy = new LinkedHashMap<>(0);
    for (Ready each : ready) {
      Job job = each.arrival().job();
      if (each.run().writes() && each.arrival().mustForetell(each.answers())) {
        byProxy.computeIfAbsent(job.caller(), _ -> new HashMap<>()).put(job.id(), each.answers());
      }
    }
    Map<Address, CompletableFuture<Boolean>> heard = new HashMap<>(0);
    byProxy.forEach((proxy, answers) ->
        heard.put(
            proxy,
            services
                .transport()
                .call(
                    proxy,
                    Piece.FORETELL,
                    new Piece.Foretold(answers),
                    Deadline.after(TimeLimits.SILENCE))
                .handle((_, failure) -> failure == null)));
    heard.values().removeIf(CompletableFuture::join);
    for (Arrival piece : pieces) {
      if (heard.containsKey(piece.job().caller())) {
        piece.sendBack(Reply.Why.WOULD_WAIT);
      }
    }
    return heard.isEmpty();
  }

  private void commitAll() {
    ready.forEach(each -> each.run().tables().forEach(PieceTable::keepUnwrittenLocks));
    loan.tables().forEach(table -> table.prepareToCommit(services.ids()::next));
    for (int i = 0; i < ready.size(); i++) {
      try {
        Ready piece = ready.get(i);
        outcomes.add(piece.run().writes() ? commit(piece) : confirm(piece));
      } catch (RuntimeException | Error failure) {
        // The later ones ran on this one's rows.
        ready
            .subList(i, ready.size())
            .forEach(each -> each.arrival().reply().completeExceptionally(failure));
        return;
      }
    }
  }

  private CompletableFuture<Outcome> commit(Ready piece) {
    Arrival arrival = piece.arrival();
    CommitId id = arrival.job().startCommit(arrival.request().id());
    if (id == null) {
      throw AgainException.overtaken();
    }
    List<Head.Share> shares = new ArrayList<>();
    for (PieceTable table : piece.run().tables()) {
      // Only as a link, if an empty one, does it fall with the links whose rows it has read.
      if (table.isWritten() || table.restsOnChain()) {
        shares.add(table.share(piece.run().stamps()));
      } else {
        table.requireCurrent();
      }
    }
    List<LockTrace> traces = tracesOf(piece);
    List<EntryChange> conditions = conditionsOf(piece);
    CompletableFuture<Outcome> outcome =
        Head.appendAll(
            shares,
            parts ->
                services
                    .catalog()
                    .commit(new Commit(id, parts, conditions), traces, Services.catalogDeadline()));
    var _ = outcome.thenAccept(ended -> arrival.reply().complete(replyTo(ended)));
    return outcome;
  }

  private static Reply replyTo(Outcome outcome) {
    Reply.Written done = new Reply.Written(0, Reply.Rows.NONE, null);
    return switch (outcome) {
      case Outcome.Committed _ -> done;
      case Outcome.Unknown _ -> new Reply.InDoubt(done);
      case Outcome.Rejected(var reason, var _) ->
          new Reply.Again(
              reason == Outcome.Reason.NO_ROOM ? Reply.Why.STEP_BY_STEP : Reply.Why.OVERTAKEN);
    };
  }

  /**
   * For a piece that failed or changed nothing. Its answers are true once the links before it have
   * committed, and an empty commit has shown that this was the tables' only writer.
   */
  private CompletableFuture<Outcome> confirm(Ready piece) {
    List<CompletableFuture<Boolean>> before = new ArrayList<>();
    for (PieceTable table : piece.run().tables()) {
      before.add(table.writer().head().allCommit());
      table.requireCurrent();
    }
    Arrival arrival = piece.arrival();
    // Under the piece's own id, its proxy could take this for the piece's commit.
    CommitId id = new CommitId(arrival.request().id().position(), services.ids().next());
    CompletableFuture<Outcome> outcome =
        services
            .catalog()
            .commit(
                new Commit(id, List.of(), conditionsOf(piece)),
                tracesOf(piece),
                Services.catalogDeadline());
    var _ =
        before.stream()
            .reduce(
                outcome.thenApply(Outcome.Committed.class::isInstance),
                (one, other) -> one.thenCombine(other, Boolean::logicalAnd))
            .thenAccept(stands ->
                arrival
                    .reply()
                    .complete(stands ? piece.answers() : new Reply.Again(Reply.Why.OVERTAKEN)));
    return outcome;
  }

  private static List<LockTrace> tracesOf(Ready piece) {
    return piece.run().tables().stream().map(PieceTable::trace).toList();
  }

  private List<EntryChange> conditionsOf(Ready piece) {
    List<EntryChange> conditions = new ArrayList<>(piece.arrival().piece().premises());
    piece
        .answers()
        .drawn()
        .forEach(last -> conditions.add(serials.requirementOf(last.sequenceId())));
    return conditions;
  }

  private void giveBack() {
    loan.tables().forEach(BorrowedTable::giveBack);
    var _ = CompletableFuture.allOf(outcomes.toArray(CompletableFuture[]::new)).thenRun(this::end);
  }

  private void end() {
    loan.tables().forEach(table -> table.writer().head().settleSoon());
    if (loan.tables().stream().anyMatch(BorrowedTable::keepsLocks)
        && outcomes.stream().anyMatch(outcome -> outcome.join() instanceof Outcome.Unknown)) {
      loan.endInDoubt();
    } else {
      loan.end();
    }
  }
}
