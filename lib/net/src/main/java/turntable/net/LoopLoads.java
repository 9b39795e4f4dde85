package turntable.net;

import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;

/**
 * Measures how busy each of a node's loops is. Its callers do the work, so an idle node does none.
 */
final class LoopLoads {
  /** {@code busy} is the share of the time for which each loop was at work. */
  @SuppressWarnings("ArrayRecordComponent")
  record Window(double seconds, double[] busy) {}

  private final List<Loop> loops;
  private final long windowNanos;
  private final Consumer<Window> listener;
  private final AtomicBoolean measuring = new AtomicBoolean();
  private final long[] cpuBefore;
  private final long[] tasksBefore;
  private volatile long began = System.nanoTime();

  /** {@code listener} is called by one thread at a time. */
  LoopLoads(List<Loop> loops, long windowNanos, Consumer<Window> listener) {
    this.loops = loops;
    this.windowNanos = windowNanos;
    this.listener = listener;
    this.tasksBefore = new long[loops.size()];
    this.cpuBefore = loops.stream().mapToLong(Loop::cpuNanos).toArray();
  }

  void measureIfDue() {
    if (System.nanoTime() - began < windowNanos || !measuring.compareAndSet(false, true)) {
      return;
    }
    try {
      long now = System.nanoTime();
      double nanos = now - began;
      if (nanos >= windowNanos) {
        began = now;
        double[] busy = new double[loops.size()];
        for (int i = 0; i < busy.length; i++) {
          long cpu = loops.get(i).cpuNanos();
          long tasks = loops.get(i).nanosInTasks();
          busy[i] = Math.max(cpu - cpuBefore[i], tasks - tasksBefore[i]) / nanos;
          cpuBefore[i] = cpu;
          tasksBefore[i] = tasks;
        }
        listener.accept(new Window(nanos / 1e9, busy));
      }
    } finally {
      measuring.set(false);
    }
  }
}
