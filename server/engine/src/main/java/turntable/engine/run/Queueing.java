package turntable.engine.run;

import java.time.Duration;
import turntable.engineapi.EngineProtocol;
import turntable.engineapi.Reply;

/** One request's time in queues for locks. Safe for several threads. */
public final class Queueing {
  /** The proxy need not hear of less. */
  private static final long WORTH_TELLING_NANOS = Duration.ofMillis(50).toNanos();

  private boolean waiting;
  private long since;
  private long endedNanos;
  private long excusedNanos;

  public synchronized void begin() {
    waiting = true;
    since = System.nanoTime();
  }

  public synchronized void end() {
    endedNanos = totalNanos();
    waiting = false;
  }

  /** For time behind a client that keeps its lock. */
  public synchronized void excuse(long nanos) {
    excusedNanos += nanos;
  }

  synchronized boolean isWaiting() {
    return waiting;
  }

  private long totalNanos() {
    return endedNanos + (waiting ? System.nanoTime() - since : 0);
  }

  synchronized long countedNanos() {
    return totalNanos() - excusedNanos;
  }

  synchronized EngineProtocol.Queued soFar() {
    return new EngineProtocol.Queued(totalNanos(), excusedNanos);
  }

  /** The reply, with what the proxy must know for the statement's deadline. */
  public synchronized Reply tell(Reply reply) {
    return excusedNanos == 0 && endedNanos < WORTH_TELLING_NANOS
        ? reply
        : new Reply.Waited(soFar(), reply);
  }
}
