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
  private final List<Thread> awaitingRound = new ArrayList<>();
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
    long round = loop.roundNanos();
    if (round == 0 || isShuttingDown()) {
      LockSupport.unpark(thread);
      return;
    }
    if (awaitingRound.isEmpty()) {
      var _ =
          schedule(this::beginRound, roundBegan + round - System.nanoTime(), TimeUnit.NANOSECONDS);
    }
    awaitingRound.add(thread);
  }

  private void beginRound() {
    roundBegan = System.nanoTime();
    awaitingRound.forEach(LockSupport::unpark);
    awaitingRound.clear();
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
