package turntable.catalog.host;

import java.time.Duration;
import turntable.net.Deadline;

/** One thread that runs tasks in order, its clock, and somewhere else to run slow work. */
public interface Scheduler {
  void execute(Runnable task);

  void schedule(Runnable task, Duration delay);

  /** Runs a task beside the ordered ones. */
  void background(Runnable task);

  long nanoTime();

  long wallClockMillis();

  default Deadline after(Duration wait) {
    return new Deadline(nanoTime() + wait.toNanos());
  }

  default boolean passed(Deadline deadline) {
    return deadline.nanoTime() - nanoTime() <= 0;
  }
}
