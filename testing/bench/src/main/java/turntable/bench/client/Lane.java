package turntable.bench.client;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.reflect.Constructor;
import java.nio.ByteBuffer;
import java.nio.channels.SelectionKey;
import java.nio.channels.Selector;
import java.nio.channels.SocketChannel;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executor;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;

/**
 * One thread that serves many clients at high rates. It looks at all their sockets a few thousand
 * times a second, and runs their virtual threads itself. So a statement costs two system calls and
 * wakes nobody.
 */
public final class Lane implements AutoCloseable {
  /** A statement may be sent this late, and its answer seen this late. Both count in its wait. */
  private static final long TICK_NANOS = 250_000;

  private static final long LONGEST_BLIND_NANOS = 1_000_000;

  /** It holds any query, and nearly any answer. */
  static final int SCRATCH_BYTES = 32 << 10;

  private final ByteBuffer scratch = ByteBuffer.allocate(SCRATCH_BYTES);
  private final Selector selector;
  private final Queue<Runnable> turns = new ConcurrentLinkedQueue<>();
  private final Queue<Runnable> pressing = new ConcurrentLinkedQueue<>();

  /**
   * For the clerk, a virtual thread. A lock may be passed to a virtual thread that waits for its
   * turn, so the lane's own thread would wait for ever if it took one.
   */
  private final Queue<Runnable> chores = new ArrayDeque<>();

  private final Thread clerk;
  private final ThreadFactory threads;
  private final ThreadFactory pressingThreads;
  private long looked = System.nanoTime();
  private boolean tickIsDue;
  private volatile Runnable eachTick = () -> {};
  private volatile boolean closed;

  public Lane() {
    try {
      selector = Selector.open();
      // The JDK has no public way yet to choose a virtual thread's carrier.
      Constructor<?> builder =
          Class.forName("java.lang.ThreadBuilders$VirtualThreadBuilder")
              .getDeclaredConstructor(Executor.class);
      builder.setAccessible(true);
      threads = ((Thread.Builder) builder.newInstance((Executor) turns::add)).factory();
      pressingThreads = ((Thread.Builder) builder.newInstance((Executor) pressing::add)).factory();
    } catch (IOException | ReflectiveOperationException e) {
      throw new IllegalStateException(e);
    }
    clerk = threads.newThread(this::doChores);
    clerk.start();
    Thread.ofPlatform().daemon().name("lane").start(this::run);
  }

  /** Work that holds locks between its statements goes first. */
  public void start(Runnable work, boolean holdsLocks) {
    (holdsLocks ? pressingThreads : threads).newThread(work).start();
  }

  /** The task may wait for nothing but a short lock. */
  public void atEachTick(Runnable task) {
    eachTick = task;
  }

  /** For a task of the lane, until it ends. */
  ByteBuffer scratch() {
    return scratch.clear();
  }

  /** The task may wait for nothing but a short lock. */
  void runSoon(Runnable task) {
    chores.add(task);
    LockSupport.unpark(clerk);
  }

  private void doChores() {
    while (!closed) {
      if (tickIsDue) {
        tickIsDue = false;
        eachTick.run();
      }
      for (Runnable chore = chores.poll(); chore != null; chore = chores.poll()) {
        chore.run();
      }
      LockSupport.park();
    }
  }

  void watch(SocketChannel channel, LaneSocket socket) throws IOException {
    channel.register(selector, SelectionKey.OP_READ, socket);
  }

  private void run() {
    try (selector) {
      while (!closed) {
        LockSupport.parkNanos(looked + TICK_NANOS - System.nanoTime());
        look();
        tickIsDue = true;
        LockSupport.unpark(clerk);
        for (Runnable turn = nextTurn(); turn != null; turn = nextTurn()) {
          turn.run();
          if (System.nanoTime() - looked > LONGEST_BLIND_NANOS) {
            look();
          }
        }
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  @Override
  public void close() {
    closed = true;
  }

  private void look() throws IOException {
    long before = looked;
    looked = System.nanoTime();
    selector.selectNow(key -> ((LaneSocket) key.attachment()).readableSince(before));
  }

  private @Nullable Runnable nextTurn() {
    return pressing.isEmpty() ? turns.poll() : pressing.poll();
  }
}
