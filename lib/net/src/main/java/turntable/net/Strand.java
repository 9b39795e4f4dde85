package turntable.net;

import java.time.Duration;
import java.util.concurrent.Executor;

/** Runs tasks one after another, so that they share state without locks. They must not block. */
public interface Strand extends Executor {
  Duration TICK = Duration.ofMillis(10);

  /** For its own tasks. Without rounds, the task runs once all that has arrived has been read. */
  void atNextRound(Runnable task);

  /** Runs a task in one or two ticks. */
  void afterTick(Runnable task);

  /** Whether it has so much to do that saving work matters more than saving a round trip. */
  boolean isBusy();
}
