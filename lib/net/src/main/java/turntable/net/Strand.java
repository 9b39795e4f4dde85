package turntable.net;

import java.time.Duration;
import java.util.concurrent.Executor;
import org.slf4j.LoggerFactory;

/** Runs tasks one after another, so that they share state without locks. They must not block. */
public interface Strand extends Executor {
  Duration TICK = Duration.ofMillis(10);

  /** For its own tasks. Without rounds, the task runs once all that has arrived has been read. */
  void atNextRound(Runnable task);

  /** Runs a task in one or two ticks. */
  void afterTick(Runnable task);

  /** Whether it has so much to do that saving work matters more than saving a round trip. */
  boolean isBusy();

  /** Runs one of several tasks, so that a bug in it does not keep the others from their turns. */
  static void runApart(Runnable task) {
    try {
      task.run();
    } catch (RuntimeException | StackOverflowError failure) {
      LoggerFactory.getLogger(Strand.class).error("A task of a network thread failed", failure);
    }
  }
}
