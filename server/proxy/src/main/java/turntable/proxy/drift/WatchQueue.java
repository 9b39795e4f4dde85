package turntable.proxy.drift;

import java.lang.ref.WeakReference;
import java.util.Collection;
import java.util.Queue;
import java.util.concurrent.LinkedBlockingQueue;
import org.jspecify.annotations.Nullable;

/**
 * Shapes that await a chore. It keeps none of them alive, so a backlog cannot fill the heap with
 * statements that the caches have let go. Safe for several threads.
 */
final class WatchQueue {
  private final Queue<WeakReference<Watch>> waiting;

  WatchQueue(int capacity) {
    waiting = new LinkedBlockingQueue<>(capacity);
  }

  /** Does nothing if the queue is full. */
  void offer(Watch watch) {
    waiting.offer(new WeakReference<>(watch));
  }

  @Nullable Watch poll() {
    for (WeakReference<Watch> next = waiting.poll(); next != null; next = waiting.poll()) {
      Watch watch = next.get();
      if (watch != null) {
        return watch;
      }
    }
    return null;
  }

  void drainTo(Collection<Watch> taken, int most) {
    for (int count = 0; count < most; count++) {
      Watch next = poll();
      if (next == null) {
        return;
      }
      taken.add(next);
    }
  }
}
