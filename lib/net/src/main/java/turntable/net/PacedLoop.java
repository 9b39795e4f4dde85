package turntable.net;

import io.netty.channel.IoEventLoopGroup;
import io.netty.channel.IoHandlerContext;
import io.netty.channel.IoHandlerFactory;
import io.netty.channel.SingleThreadIoEventLoop;
import java.util.concurrent.Executor;
import java.util.concurrent.locks.LockSupport;

/**
 * An event loop that can work in rounds. It then sleeps between two looks at its sockets, so that
 * all that arrives meanwhile shares one wake-up, and one packet to each peer.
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

  private final Loop loop = new Loop(this);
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

  @Override
  protected int runIo() {
    long round = loop.roundNanos();
    boolean followsRound = inRounds;
    inRounds = round > 0 && !isShuttingDown();
    if (!inRounds) {
      return super.runIo();
    }
    if (followsRound) {
      long worked = System.nanoTime() - lookedAt;
      loop.noteRound(worked);
      LockSupport.parkNanos(round - worked);
    }
    lookedAt = System.nanoTime();
    return ioHandler().run(WITHOUT_WAITING);
  }
}
