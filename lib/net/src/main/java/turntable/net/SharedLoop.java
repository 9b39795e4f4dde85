package turntable.net;

import io.netty.channel.IoEventLoopGroup;
import io.netty.channel.IoHandlerContext;
import io.netty.channel.IoHandlerFactory;
import io.netty.channel.SingleThreadIoEventLoop;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicReference;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;

/**
 * An event loop whose thread can lend it to the {@link Pollers}. One thread at a time holds it, and
 * is the loop's thread for that time.
 */
final class SharedLoop extends SingleThreadIoEventLoop {
  private static final long TASK_NANOS = 20_000_000;
  private static final long RETAKE_PAUSE_NANOS = 20_000;

  private static final IoHandlerContext WITHOUT_WAITING =
      new IoHandlerContext() {
        @Override
        public boolean canBlock() {
          return false;
        }

        @Override
        public long delayNanos(long now) {
          return 0;
        }

        @Override
        public long deadlineNanos() {
          return -1;
        }
      };

  private final Pollers pollers;
  private final Loop loop = new Loop(this);
  private final AtomicReference<@Nullable Thread> holder = new AtomicReference<>();

  /** A loop that is not lent may be held by no one, before its thread has started. */
  private volatile boolean lent;

  SharedLoop(IoEventLoopGroup group, Executor threads, IoHandlerFactory io, Pollers pollers) {
    super(group, threads, io);
    this.pollers = pollers;
  }

  Loop loop() {
    return loop;
  }

  @Override
  @SuppressWarnings("ReferenceEquality")
  public boolean inEventLoop(Thread thread) {
    return thread == holder.get();
  }

  @Override
  protected void run() {
    holder.set(Thread.currentThread());
    loop.runsOnThisThread();
    pollers.enlist(this);
    super.run();
  }

  @Override
  protected int runIo() {
    if (pollers.areWanted() && !isShuttingDown()) {
      lent = true;
      holder.set(null);
      pollers.serveWhileWanted();
      lent = false;
      while (!holder.compareAndSet(null, Thread.currentThread())) {
        LockSupport.parkNanos(RETAKE_PAUSE_NANOS);
      }
      loop.runsOnThisThread();
    }
    int events = super.runIo();
    pollers.noteEvent();
    return events;
  }

  /** Does what is due, unless another thread holds the loop. Returns whether anything was. */
  boolean poll() {
    if (!lent || holder.get() != null || !holder.compareAndSet(null, Thread.currentThread())) {
      return false;
    }
    try {
      loop.runsOnThisThread();
      boolean events = ioHandler().run(WITHOUT_WAITING) > 0;
      return runAllTasks(TASK_NANOS) || events;
    } finally {
      holder.set(null);
    }
  }
}
