package turntable.engine.write.piece;

import java.util.Collection;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import turntable.catalog.api.EntryChange;
import turntable.engine.run.Services;
import turntable.engineapi.Partnership;
import turntable.engineapi.Piece;
import turntable.engineapi.Reply;
import turntable.net.EagerThreads;

/** Runs the pieces of one batch on this node, each on the rows that the one before left. */
record BatchRuns(Services services, Loan loan, Serials serials) {
  BatchRuns(PieceContext context, Loan loan) {
    this(context.services(), loan, new Serials(context));
  }

  /** Throws away all runs so far. The locks and the drawn values stay. */
  void startOver() {
    serials.rewind();
    loan.tables().forEach(BorrowedTable::forgetWrites);
  }

  /** Throws away the rows of all runs but these, which were the first. */
  void goBackTo(List<PieceRun> standing) {
    loan.tables().forEach(BorrowedTable::forgetWrites);
    standing.forEach(run -> run.tables().forEach(PieceTable::publish));
  }

  PieceRun next(Arrival piece, Partnership.Account theirs) {
    serials.mark();
    PieceRun run = keptOrNew(piece, theirs);
    if (run.metTakenKey() && serials.hasGuessedSinceMark()) {
      // Another node may have drawn the value. The run must still show how many the piece needs.
      Reply.Failed near = run.failure();
      serials.guessFar();
      run = runOnce(piece, theirs);
      if (run.failure() != null) {
        if (!run.failure().equals(near)) {
          // The far value may itself be the cause, as by an overflow.
          serials.catchUp();
        }
        serials.backToMark();
        run = runOnce(piece, theirs);
      }
    }
    piece.lastRun = run.hasAnswers() ? run : null;
    if (run.hasAnswers()) {
      run.tables().forEach(PieceTable::publish);
      run.noteMarks(serials.marksOf(piece.piece()));
    } else {
      serials.backToMark();
    }
    EagerThreads.giveWayIfDue();
    return run;
  }

  private PieceRun keptOrNew(Arrival piece, Partnership.Account theirs) {
    PieceRun last = piece.lastRun;
    if (last != null) {
      piece.job().startSlice();
      if (piece.job().memory().computing(() -> last.stillHolds(loan, serials, theirs))) {
        return last;
      }
      serials.backToMark();
    }
    return runOnce(piece, theirs);
  }

  private PieceRun runOnce(Arrival piece, Partnership.Account theirs) {
    piece.job().startSlice();
    return piece
        .job()
        .memory()
        .computing(() -> new PieceRun(services, piece, loan, serials, theirs));
  }

  /** Best done while the batch waits for something else. */
  static void encode(List<PieceRun> runs) {
    for (PieceRun run : runs) {
      for (PieceTable table : run.tables()) {
        if (table.isWritten()) {
          var _ = table.sealer();
        }
      }
    }
  }

  /** Call it before the commits of these runs are sent. */
  void prepareToCommit(List<PieceRun> runs) {
    runs.forEach(run -> run.tables().forEach(PieceTable::keepUnwrittenLocks));
    loan.tables().forEach(table -> table.prepareToCommit(services.ids()::next));
  }

  /** A piece whose plan, rights or routes are out of date must draw nothing for good. */
  List<EntryChange> premisesOfDraws(Collection<PieceRun> runs) {
    Set<EntryChange> all = new LinkedHashSet<>();
    for (PieceRun run : runs) {
      if (run.hasAnswers() && !run.marks().isEmpty()) {
        all.addAll(run.arrival().piece().premises());
        for (Piece.Table table : run.arrival().piece().tables()) {
          all.add(new EntryChange.RequireEpoch(table.id(), table.target().head().route().epoch()));
        }
      }
    }
    return List.copyOf(all);
  }
}
