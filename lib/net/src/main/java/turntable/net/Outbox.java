package turntable.net;

import io.netty.channel.EventLoop;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;

/**
 * Passes items from any thread to an event loop in order, with one wake-up and one flush for each
 * burst.
 */
final class Outbox<T> {
  private final Queue<T> items = new ConcurrentLinkedQueue<>();
  private final AtomicBoolean scheduled = new AtomicBoolean();
  private volatile EventLoop loop;
  private final Consumer<T> write;
  private final Runnable flush;

  Outbox(EventLoop loop, Consumer<T> write, Runnable flush) {
    this.loop = loop;
    this.write = write;
    this.flush = flush;
  }

  void add(T item) {
    items.add(item);
    if (!scheduled.get() && scheduled.compareAndSet(false, true)) {
      loop.execute(this::drain);
    }
  }

  /** Keeps items back until {@link #resumeOn}. False if some are already on their way. */
  boolean hold() {
    return scheduled.compareAndSet(false, true);
  }

  void resumeOn(EventLoop next) {
    loop = next;
    next.execute(this::drain);
  }

  private void drain() {
    scheduled.set(false);
    for (T item = items.poll(); item != null; item = items.poll()) {
      write.accept(item);
    }
    flush.run();
  }
}
