package turntable.engine.run;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import turntable.engineapi.EngineProtocol;
import turntable.engineapi.Reply;

/** One request's time in queues for locks and memory. Safe for several threads. */
public final class Queueing {
  /** Keeps a place in a queue for the request's next attempt. */
  public interface PlaceKeeper {
    /** With {@code reserves}, those behind it wait until that has come. */
    void keep(boolean reserves);
  }

  /** The proxy need not hear of less. */
  private static final long WORTH_TELLING_NANOS = Duration.ofMillis(2).toNanos();

  /** A helper thread may wait for memory while the request's own waits for a lock. */
  private int waiters;

  private long since;
  private long endedNanos;
  private long excusedNanos;
  private long statementTime;
  private final List<PlaceKeeper> ifSentBack = new ArrayList<>(0);

  public synchronized void setStatementTime(long time) {
    statementTime = time;
  }

  public synchronized long statementTime() {
    return statementTime;
  }

  public synchronized void ifSentBack(PlaceKeeper action) {
    ifSentBack.add(action);
  }

  public void noteSentBack() {
    keepPlaces(false);
  }

  /** For one that has had its turn, but built on another's commit that was then rejected. */
  public void noteTurnSpoilt() {
    keepPlaces(true);
  }

  private void keepPlaces(boolean reserves) {
    List<PlaceKeeper> actions;
    synchronized (this) {
      actions = List.copyOf(ifSentBack);
      ifSentBack.clear();
    }
    actions.forEach(action -> action.keep(reserves));
  }

  public synchronized void begin() {
    if (waiters++ == 0) {
      since = System.nanoTime();
    }
  }

  public synchronized void end() {
    if (--waiters == 0) {
      endedNanos += System.nanoTime() - since;
    }
  }

  /** For time behind a client that keeps its lock. */
  public synchronized void excuse(long nanos) {
    excusedNanos += nanos;
  }

  public synchronized boolean isWaiting() {
    return waiters > 0;
  }

  private long totalNanos() {
    return endedNanos + (waiters > 0 ? System.nanoTime() - since : 0);
  }

  public synchronized long countedNanos() {
    return totalNanos() - excusedNanos;
  }

  synchronized EngineProtocol.Queued soFar() {
    return new EngineProtocol.Queued(totalNanos(), excusedNanos);
  }

  synchronized Reply tell(Reply reply, long computedNanos) {
    return excusedNanos == 0 && endedNanos + computedNanos < WORTH_TELLING_NANOS
        ? reply
        : new Reply.Waited(soFar(), computedNanos, reply);
  }
}
