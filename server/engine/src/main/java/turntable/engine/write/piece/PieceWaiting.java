package turntable.engine.write.piece;

import java.util.concurrent.CompletableFuture;
import java.util.function.LongSupplier;
import turntable.engine.write.lock.Waiting;
import turntable.engineapi.Request;
import turntable.net.TimeLimits;

/** A stand-in's wait, with the standing of the piece that it keeps a place for. */
record PieceWaiting(Request piece, LongSupplier patience, Waiting standIn) implements Waiting {
  /** How much of its time the piece had used when it was sent. */
  static long spentNanos(Request piece) {
    return TimeLimits.STATEMENT.toNanos() - piece.patienceNanos();
  }

  @Override
  public void until(CompletableFuture<Void> event, Cause cause) {
    standIn.until(event, cause);
  }

  @Override
  public boolean mayBeTurnedAway() {
    return !hasLostItsTurn();
  }

  @Override
  public long patienceNanos() {
    return patience.getAsLong();
  }

  @Override
  public boolean hasLostItsTurn() {
    return ((Request.RunPiece) piece.work()).lostItsTurn();
  }
}
