package turntable.net;

import io.netty.channel.IoEventLoopGroup;
import io.netty.channel.IoHandlerFactory;
import io.netty.channel.SingleThreadIoEventLoop;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;

/**
 * An event loop that can work in rounds. It then begins new work only once a round, so that all of
 * it shares warm caches and one packet to each peer. Work that is under way never waits for a
 * round.
 */
final class PacedLoop extends SingleThreadIoEventLoop {
  private final Loop loop = new Loop(this);
  private final List<Runnable> awaitingRound = new ArrayList<>();
  private long roundBegan = System.nanoTime();
  private long lookedAt;

  PacedLoop(IoEventLoopGroup group, Executor threads, IoHandlerFactory io) {
    super(group, threads, io);
  }

  Loop loop() {
    return loop;
  }

  @Override
  protected void run() {
    loop.runsOnThisThread();
    lookedAt = System.nanoTime();
    super.run();
    loop.stopped();
  }

  /** Only for this loop's thread. */
  void wakeInNextRound(Thread thread) {
    if (loop.roundNanos() == 0) {
      LockSupport.unpark(thread);
    } else {
      atNextRound(() -> LockSupport.unpark(thread));
    }
  }

  /** Only for this loop's thread. */
  void atNextRound(Runnable task) {
    long round = loop.roundNanos();
    if (round == 0 || isShuttingDown()) {
      loop.execute(task);
      return;
    }
    if (awaitingRound.isEmpty()) {
      var _ =
          schedule(this::beginRound, roundBegan + round - System.nanoTime(), TimeUnit.NANOSECONDS);
    }
    awaitingRound.add(task);
  }

  private void beginRound() {
    roundBegan = System.nanoTime();
    List<Runnable> due = List.copyOf(awaitingRound);
    awaitingRound.clear();
    due.forEach(Strand::runApart);
  }

  @Override
  protected int runIo() {
    loop.noteTasks(System.nanoTime() - lookedAt);
    // With a task waiting, the look does not block.
    loop.postTurns();
    int events = super.runIo();
    lookedAt = System.nanoTime();
    return events;
  }
}
