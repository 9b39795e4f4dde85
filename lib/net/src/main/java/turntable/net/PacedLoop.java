package turntable.net;

import io.netty.channel.IoEventLoopGroup;
import io.netty.channel.IoHandlerContext;
import io.netty.channel.IoHandlerFactory;
import io.netty.channel.SingleThreadIoEventLoop;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.concurrent.locks.LockSupport;

/**
 * An event loop that can work in rounds. It then sleeps between two looks at its sockets, and
 * begins new work only once a round. All of that shares one wake-up, warm caches and one packet to
 * each peer.
 */
final class PacedLoop extends SingleThreadIoEventLoop {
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

  /** Work that is under way also goes on in the middle of a round, if that is so far off. */
  private static final long LEAST_HALF_NANOS = 1_000_000;

  private final Loop loop = new Loop(this);
  private final List<Thread> awaitingRound = new ArrayList<>();
  private long roundBegan;
  private boolean inRounds;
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
    super.run();
  }

  /** Only for this loop's thread. */
  void wakeInNextRound(Thread thread) {
    if (inRounds) {
      awaitingRound.add(thread);
    } else {
      LockSupport.unpark(thread);
    }
  }

  private void beginRound() {
    roundBegan = lookedAt;
    awaitingRound.forEach(LockSupport::unpark);
    awaitingRound.clear();
  }

  @Override
  protected int runIo() {
    long round = loop.roundNanos();
    boolean followsRound = inRounds;
    inRounds = round > 0 && !isShuttingDown();
    if (!inRounds) {
      if (followsRound) {
        beginRound();
      }
      return super.runIo();
    }
    if (followsRound) {
      long worked = System.nanoTime() - lookedAt;
      loop.noteRound(worked);
      LockSupport.parkNanos((round / 2 < LEAST_HALF_NANOS ? round : round / 2) - worked);
    }
    lookedAt = System.nanoTime();
    int events = ioHandler().run(WITHOUT_WAITING);
    if (!followsRound || lookedAt - roundBegan >= round) {
      beginRound();
    }
    return events;
  }
}
