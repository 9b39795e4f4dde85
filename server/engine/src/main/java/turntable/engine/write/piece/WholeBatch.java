package turntable.engine.write.piece;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.Iterator;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;
import java.util.stream.Stream;
import turntable.engine.run.AgainException;
import turntable.engine.run.Services;
import turntable.engineapi.Reply;
import turntable.net.EagerThreads;

/** Takes one batch of pieces from its first run until its commits are on their way. */
final class WholeBatch {
  /**
   * A row, an error or a drawn value that crosses between two writers takes a turn. A random value
   * that does would take turns for ever.
   */
  private static final int MAX_TURNS = 8;

  /** A wrong guess or a silent proxy takes one more. No batch may keep its lane for ever. */
  private static final int MAX_DRAWS = 8;

  /** Many times the work of a piece whose rows are in memory. */
  static final long STORAGE_NANOS = 1_000_000;

  /** Enough work for the partner to be worth a message that repeats the earlier pieces. */
  private static final int EARLY_LOT = 16;

  private final PieceContext context;
  private final Services services;
  private final BatchRuns batch;
  private final Partner partner;
  private final List<Arrival> pieces;

  /** The latest run of each piece that has no reply yet. */
  private final List<PieceRun> runs = new ArrayList<>();

  /** The runs that ended at a lock here before the partner had heard of them. */
  private final List<PieceRun> keptFromPartner = new ArrayList<>(0);

  private long waitedNanos;

  /** Whether the partner starts on the first runs while this writer makes the others. */
  private boolean tellsEarly;

  /** The pieces must have the loan's partner. */
  WholeBatch(PieceContext context, Loan loan, List<Arrival> pieces) {
    this.context = context;
    this.services = context.services();
    this.batch = new BatchRuns(context, loan);
    this.partner = loan.partner();
    this.pieces = new ArrayList<>(pieces);
  }

  /**
   * Returns the runs of the pieces that must wait for a lock. All the others get their replies. In
   * a {@code crowded} lane, one more run of each piece would cost more than a trip under the locks.
   */
  List<PieceRun> play(boolean crowded, NearTurn turn) {
    Commits commits = new Commits(services, batch.loan(), batch.serials());
    try {
      if (partner.exists() && !crowded && !pieces.isEmpty()) {
        askPartnerFirst();
        if (!turn.await(services.catalog().roundTripNanos())) {
          pieces.forEach(piece -> piece.askedInVain = true);
        }
      }
      if (partner.exists()) {
        batch.serials().claimPrecedence(pieces.size());
      }
      runFirst(crowded);
      if (partner.exists() && crowded) {
        keepBlockedFromPartner();
      }
      int draws = 0;
      do {
        if (++draws > MAX_DRAWS) {
          throw new AgainException(Reply.Why.WOULD_WAIT);
        }
        settle();
      } while (!drawAndForetell());
      List<PieceRun> answered = runs.stream().filter(PieceRun::hasAnswers).toList();
      batch.prepareToCommit(answered);
      commits.send(answered);
      return Stream.concat(keptFromPartner.stream(), runs.stream().filter(run -> !run.hasAnswers()))
          .sorted(Comparator.comparingLong(run -> run.arrival().number))
          .toList();
    } catch (RuntimeException | Error failure) {
      pieces.forEach(piece -> piece.reply().completeExceptionally(failure));
      return keptFromPartner;
    } finally {
      commits.giveBack();
    }
  }

  private void runFirst(boolean crowded) {
    tellsEarly = partner.exists() && crowded;
    try {
      runTimed(batch);
    } finally {
      tellsEarly = false;
      // The batch's end must not overtake a turn.
      partner.finishTurn();
    }
  }

  boolean waitedForStorage() {
    return waitedNanos > STORAGE_NANOS * (pieces.size() + keptFromPartner.size());
  }

  /**
   * Most runs tell the partner the same with or without their locks. This writer's rows, which are
   * the busier ones, are then not held during any trip.
   */
  private void askPartnerFirst() {
    Loan none = Loan.ofNoLocks(context);
    try {
      runTimed(new BatchRuns(context, none));
    } finally {
      none.end();
    }
    partner.takeTurn(runs, false, batch.loan());
  }

  /** They have left no rows, so the other runs stand. */
  private void keepBlockedFromPartner() {
    for (Iterator<PieceRun> each = runs.iterator(); each.hasNext(); ) {
      PieceRun run = each.next();
      if (run.waitsHere() && !run.arrival().mustBeHeard) {
        each.remove();
        pieces.remove(run.arrival());
        run.arrival().unheard = true;
        keptFromPartner.add(run);
      } else if (run.isOvertakenHere()) {
        each.remove();
        run.arrival().sendBack(Reply.Why.OVERTAKEN);
      }
    }
  }

  private void runTimed(BatchRuns on) {
    LongSupplier work = EagerThreads.workWatch();
    long start = System.nanoTime() - work.getAsLong();
    runAll(on);
    waitedNanos += System.nanoTime() - work.getAsLong() - start;
  }

  private void tellEarly() {
    List<PieceRun> known = runs.stream().filter(PieceRun::hasAnswers).toList();
    if (known.size() > SlicedBatch.SLICE) {
      partner.startTurnIfIdle(known, batch.loan());
    }
  }

  private void runAll() {
    runAll(batch);
  }

  private void runAll(BatchRuns on) {
    runs.clear();
    on.startOver();
    for (Arrival piece : pieces) {
      if (!piece.reply().isDone()) {
        runs.add(on.next(piece, partner.accountOf(piece)));
        if (tellsEarly
            && runs.size() % EARLY_LOT == 0
            && runs.size() + EARLY_LOT / 2 < pieces.size()) {
          tellEarly();
        }
      }
    }
  }

  /**
   * Goes on until both writers' runs agree, and each piece that is left has answers or must wait.
   */
  private void settle() {
    for (int turns = 0; ; runAll()) {
      if (runs.stream().allMatch(run -> run.waitsHere() && partner.hasHeardOf(run.arrival()))) {
        // Nothing will commit, so the partner need not hear of it.
        return;
      }
      PieceRun changed = runs.stream().filter(partner::hasNewsFrom).findFirst().orElse(null);
      if (changed != null && turns >= MAX_TURNS) {
        runs.stream()
            .filter(partner::hasNewsFrom)
            .forEach(run -> run.arrival().sendBack(Reply.Why.STEP_BY_STEP));
        turns = 0;
      } else if (changed != null || partner.hasOthersThan(runs)) {
        partner.takeTurn(runs, false, batch.loan());
        turns++;
      } else if (runs.stream().allMatch(partner::isKnownTo) && !sendBackRefused()) {
        return;
      }
    }
  }

  /** Returns whether that changes what the others have run on. */
  private boolean sendBackRefused() {
    boolean changes = false;
    for (Iterator<PieceRun> each = runs.iterator(); each.hasNext(); ) {
      PieceRun run = each.next();
      boolean doubted = run.hasAnswers() && (run.isInDoubt() || drawsAtBoth(run));
      Throwable reason = doubted ? new AgainException(Reply.Why.WOULD_WAIT) : run.refused();
      if (reason != null) {
        run.arrival().reply().completeExceptionally(reason);
        each.remove();
        changes |= doubted || partner.exists();
      }
    }
    return changes;
  }

  /** Two writers' values of one sequence would not follow the order of the statements. */
  private boolean drawsAtBoth(PieceRun run) {
    return partner.exists()
        && run.theirs().outputs().stream()
            .flatMap(output -> output.drawn().stream())
            .anyMatch(last -> batch.serials().uses(last.sequenceId()));
  }

  /** False if the batch has had to run again. */
  private boolean drawAndForetell() {
    boolean partnerDraws = partner.hasGuessed(runs);
    if (partnerDraws || batch.serials().hasGuessed()) {
      batch.loan().noteDraw();
    }
    BooleanSupplier guessedRight = batch.serials().drawGuessed(() -> batch.premisesOfDraws(runs));
    BooleanSupplier heard = Foretelling.start(services.transport(), runs);
    BatchRuns.encode(runs);
    boolean partnerRight = !partnerDraws || !partner.takeTurn(runs, true, batch.loan());
    boolean ownRight = guessedRight.getAsBoolean();
    if (heard.getAsBoolean() && ownRight && partnerRight) {
      return true;
    }
    runAll();
    return false;
  }
}
