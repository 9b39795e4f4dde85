package turntable.engine.write.lock;

import java.util.Comparator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import turntable.engine.run.AgainException;
import turntable.engine.run.Queueing;
import turntable.net.TimeLimits;
import turntable.net.Transport;

/** How one request waits for other transactions. */
public interface Waiting {
  /** For work that no client waits for, and that must not wait itself. */
  Waiting NEVER =
      (event, _) -> {
        AgainException refusal = AgainException.overtaken();
        // A wait would wrap it, with a stack trace that costs more than the rest of the attempt.
        if (event.completeExceptionally(refusal)) {
          throw refusal;
        }
        Transport.await(event);
      };

  /**
   * Whom a request waits for.
   *
   * @param holders those whose locks are in its way
   * @param ahead those that it stands behind in the queue, and may pass to end a deadlock
   */
  record Blockers(List<Holder> holders, List<Holder> ahead) {
    boolean areBorrowers() {
      return Stream.concat(holders.stream(), ahead.stream()).allMatch(holder -> holder.borrowed)
          && chief() != null;
    }

    /** The one that has had its lock longest, or null if the wait is just ending. */
    @Nullable Holder chief() {
      return (holders.isEmpty() ? ahead : holders)
          .stream().max(Comparator.comparingLong(Holder::keptNanos)).orElse(null);
    }
  }

  interface Cause {
    Blockers blockers();

    /** The steps in which a blocker took what is in the way. */
    default List<Integer> stepsOf(Holder blocker) {
      return List.of();
    }

    /**
     * Whether the waiter may be asking for a lock that it has lost. It has {@code strayed} if it
     * took the table's earlier locks at another writer.
     */
    default boolean followsLoss(boolean strayed) {
      return false;
    }

    default void passQueue() {}

    default boolean isTableLock() {
      return false;
    }
  }

  /** Waits for the event, or fails it and throws if the wait must end. */
  void until(CompletableFuture<Void> event, Cause cause);

  /** False for a request that is sent back instead. */
  default boolean mayWait() {
    return true;
  }

  /** The client's session, or zero. */
  default int session() {
    return 0;
  }

  /** When its client sent it, which all attempts at a write share. Zero for any other request. */
  default long statementTime() {
    return 0;
  }

  /** Runs the action if the request ends by asking its proxy to send it again. */
  default void ifSentBack(Queueing.PlaceKeeper action) {}

  /** How much longer the request may stand in queues that are moving. */
  default long patienceNanos() {
    return 0;
  }

  /** Whether it is for a piece that was sent back after a long wait, and may pass later ones. */
  default boolean hasLostItsTurn() {
    return false;
  }

  /** Requests that came together may differ a little in the time that they have been excused. */
  static boolean isSurelyOlder(long patienceNanos, long othersPatienceNanos) {
    return othersPatienceNanos - patienceNanos > TimeLimits.LOCK_KEPT.toNanos();
  }

  /** For long work between waits. It throws if the request is cancelled. */
  default void giveWay() {}

  /** Refuses a request that would have to stand in a moving queue for longer than it may. */
  default void requirePatienceFor(long nanos) {}

  /** Whether a row's queue that is full refuses it. */
  default boolean mayBeTurnedAway() {
    return false;
  }
}
