package turntable.engine.write.piece;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;
import turntable.engine.run.AgainException;
import turntable.net.EagerThreads;

/**
 * Takes a long batch of one writer in slices. While the lane runs a slice, other threads give the
 * proxies the answers of the earlier ones, and send their commits in order. It stops at whatever
 * would need a trip and a second run, and leaves that to a {@link WholeBatch}.
 */
final class SlicedBatch {
  /** Enough work to be worth a change of threads. */
  static final int SLICE = 8;

  /** Each draw of another's spoils the guesses of one slice. */
  private static final int MAX_GUESSES = 3;

  private final BatchRuns batch;
  private final Commits commits;

  /** Whether all the slices so far have sent all their commits. */
  private CompletableFuture<Boolean> sent = CompletableFuture.completedFuture(true);

  /** The runs of those slices that have answers. */
  private final List<PieceRun> standing = new ArrayList<>();

  private boolean waitedForStorage;

  SlicedBatch(PieceContext context, Loan loan) {
    this.batch = new BatchRuns(context, loan);
    this.commits = new Commits(context.services(), batch.loan(), batch.serials());
  }

  /**
   * Removes the pieces that it has dealt with from the start of the list. If that is none, it
   * returns false and leaves the loan its locks, for which the pieces may have waited.
   */
  boolean play(List<Arrival> pieces, Consumer<PieceRun> setAside) {
    int all = pieces.size();
    boolean spent = true;
    try {
      while (!pieces.isEmpty() && sent.getNow(true)) {
        List<Arrival> slice = pieces.subList(0, Math.min(SLICE, pieces.size()));
        LongSupplier work = EagerThreads.workWatch();
        long start = System.nanoTime() - work.getAsLong();
        List<PieceRun> runs = run(slice);
        waitedForStorage =
            System.nanoTime() - work.getAsLong() - start > WholeBatch.STORAGE_NANOS * slice.size();
        if (runs == null) {
          spent = pieces.size() < all;
          break;
        }
        slice.clear();
        List<PieceRun> answered = runs.stream().filter(PieceRun::hasAnswers).toList();
        standing.addAll(answered);
        CompletableFuture<Boolean> earlier = sent;
        sent =
            CompletableFuture.supplyAsync(
                () -> finish(answered, earlier), Thread::startVirtualThread);
        for (PieceRun run : runs) {
          if (run.refused() != null) {
            run.arrival().reply().completeExceptionally(run.refused());
          } else if (!run.hasAnswers()) {
            setAside.accept(run);
          }
        }
      }
    } finally {
      sent.join();
      if (spent) {
        commits.giveBack();
      }
    }
    return spent;
  }

  boolean waitedForStorage() {
    return waitedForStorage;
  }

  /** Null if the runs cannot be committed as they are. */
  private @Nullable List<PieceRun> run(List<Arrival> slice) {
    for (int tries = 1; ; tries++) {
      List<PieceRun> runs = runOnce(slice);
      if (runs == null) {
        return null;
      }
      if (!batch.serials().guessAnew()) {
        return batch.serials().drawIfInHand() ? runs : null;
      }
      if (tries == MAX_GUESSES) {
        return null;
      }
      batch.goBackTo(standing);
    }
  }

  private @Nullable List<PieceRun> runOnce(List<Arrival> slice) {
    List<PieceRun> runs = new ArrayList<>(slice.size());
    for (Arrival piece : slice) {
      PieceRun run = batch.next(piece, Counterpart.UNHEARD);
      if (run.hasAnswers() && run.isInDoubt()) {
        return null;
      }
      runs.add(run);
    }
    return runs;
  }

  private boolean finish(List<PieceRun> runs, CompletableFuture<Boolean> earlier) {
    try {
      BooleanSupplier heard = Foretelling.start(batch.services().transport(), runs);
      BatchRuns.encode(runs);
      if (!earlier.join() || !heard.getAsBoolean()) {
        throw AgainException.overtaken();
      }
      batch.prepareToCommit(runs);
      return commits.send(runs);
    } catch (RuntimeException | Error failure) {
      earlier.join();
      runs.forEach(run -> run.arrival().reply().completeExceptionally(failure));
      return false;
    }
  }
}
