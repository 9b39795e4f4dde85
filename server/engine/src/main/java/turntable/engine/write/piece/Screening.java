package turntable.engine.write.piece;

import java.util.ArrayList;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;

/**
 * Sorts out the pieces of a long batch that would only meet a lock, by runs that take none. A real
 * run keeps its earlier locks until the batch ends, such as the keys of the next serial values, and
 * the busy row's holder often needs those. See journal/decisions/fee-row-budget.md.
 */
final class Screening {
  /** It stops once so many more have got through than not. One alone may just have failed early. */
  private static final int LEAD = 2;

  private final BatchRuns trials;
  private final Consumer<PieceRun> setAside;

  Screening(PieceContext context, Loan loan, Consumer<PieceRun> setAside) {
    this.trials = new BatchRuns(context, loan.forTrials());
    this.setAside = setAside;
  }

  /**
   * Removes the pieces that it has set aside. Once a better batch {@code isReady}, it also removes
   * and returns those that can join that one, since this loan has no lock that they waited for.
   */
  List<Arrival> sort(List<Arrival> pieces, BooleanSupplier isReady) {
    List<Arrival> left = new ArrayList<>();
    List<Arrival> deferred = new ArrayList<>(0);
    int lead = 0;
    for (Arrival piece : pieces) {
      if (lead == LEAD || piece.mustBeHeard || piece.reply().isDone()) {
        left.add(piece);
      } else if (lead < 0 && piece.waits() == 0 && isReady.getAsBoolean()) {
        deferred.add(piece);
      } else if (isSetAside(piece)) {
        lead = Math.max(lead - 1, -LEAD);
      } else {
        left.add(piece);
        lead++;
      }
    }
    pieces.clear();
    pieces.addAll(left);
    return deferred;
  }

  private boolean isSetAside(Arrival piece) {
    if (trials.serials().guessAnew()) {
      trials.startOver();
    }
    PieceRun run;
    try {
      run = trials.next(piece, Counterpart.UNHEARD);
    } catch (RuntimeException _) {
      // The real batch deals with it, and also frees the loan's locks.
      return false;
    }
    if (run.waitsHere()) {
      piece.unheard = piece.piece().partner() != null;
      setAside.accept(run);
    }
    return run.waitsHere();
  }
}
