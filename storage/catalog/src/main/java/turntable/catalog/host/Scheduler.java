package turntable.catalog.host;

import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import turntable.net.Deadline;

/** One thread that runs tasks in order, its clock, and somewhere else to run slow work. */
public interface Scheduler {
  void execute(Runnable task);

  /** Like execute, but the caller may run the task itself if no other is running or waiting. */
  default void executeHere(Runnable task) {
    execute(task);
  }

  void schedule(Runnable task, Duration delay);

  /** Runs a short task if the future takes longer, on whichever thread is cheapest to wake. */
  default void unlessDoneWithin(Duration wait, CompletableFuture<?> future, Runnable task) {
    schedule(
        () -> {
          if (!future.isDone()) {
            task.run();
          }
        },
        wait);
  }

  /** The share of the machine's processors that has lately been busy. It never blocks. */
  default double machineLoad() {
    return 0;
  }

  /** Runs a sync of the log beside the ordered tasks, without waiting behind background work. */
  void sync(Runnable task);

  /** Runs a task beside the ordered ones. */
  void background(Runnable task);

  /** Lets a background task leave the disk and the processor to others for a while. */
  default void rest(Duration time) {}

  long nanoTime();

  long wallClockMillis();

  default Deadline after(Duration wait) {
    return new Deadline(nanoTime() + wait.toNanos());
  }

  default boolean passed(Deadline deadline) {
    return deadline.nanoTime() - nanoTime() <= 0;
  }
}
