package turntable.engine.write.piece;

import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import turntable.engine.write.lock.Holder;
import turntable.sql.memory.Futures;

/**
 * The row that a batch counts on as it asks its partner ahead. It keeps the partner's locks only
 * while the row changes hands. No deadlock is seen through that wait, so only this ends one.
 *
 * @param waits those whose places the batch has, if any
 */
record NearTurn(List<SharedWait> waits) {
  /** With so many round trips, longer than a brief holder keeps a row. */
  private static final Duration STANDSTILL = Duration.ofMillis(10);

  private static final int STANDSTILL_TRIPS = 3;

  /** The partner's rows may be busy too. */
  private static final int MAX_LOOKS = 6;

  /** False if the row has not come in time. */
  boolean await(long roundTripNanos) {
    if (waits.isEmpty()) {
      return true;
    }
    CompletableFuture<?> come =
        CompletableFuture.anyOf(
            waits.stream().map(wait -> wait.turn).toArray(CompletableFuture[]::new));
    List<Holder> before = List.of();
    for (int looks = 0; looks < MAX_LOOKS; looks++) {
      List<Holder> holders = waits.getFirst().holders();
      if (looks > 0 && holders.equals(before)) {
        break;
      }
      if (Futures.awaitFor(come, STANDSTILL.toNanos() + STANDSTILL_TRIPS * roundTripNanos)) {
        return true;
      }
      before = holders;
    }
    return come.isDone();
  }
}
