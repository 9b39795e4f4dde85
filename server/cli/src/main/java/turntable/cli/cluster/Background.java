package turntable.cli.cluster;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.locks.LockSupport;
import turntable.net.Deadline;

/**
 * Gives this process a small share of busy processors until it is closed. Linux divides them
 * between sessions first, so a thread's own priority counts only against the other threads of its
 * node.
 */
final class Background implements AutoCloseable {
  private static final Path SESSION_NICENESS = Path.of("/proc/self/autogroup");

  /** A third of another node's share. With a sixth, a full machine left it hardly warmer. */
  private static final int NICENESS = 5;

  /** The kernel takes ten changes a second from the whole machine. */
  private static final Duration BETWEEN_TRIES = Duration.ofMillis(100);

  private final boolean lowered =
      LocalCluster.givesSessions()
          && Files.exists(SESSION_NICENESS)
          && set(NICENESS, Duration.ofSeconds(1));

  @Override
  public void close() {
    if (lowered && !set(0, Duration.ofSeconds(30))) {
      throw new IllegalStateException("cannot write 0 to " + SESSION_NICENESS);
    }
  }

  private static boolean set(int niceness, Duration patience) {
    for (Deadline end = Deadline.after(patience); !end.passed(); ) {
      try {
        Files.writeString(SESSION_NICENESS, String.valueOf(niceness));
        return true;
      } catch (IOException _) {
        LockSupport.parkNanos(BETWEEN_TRIES.toNanos());
      }
    }
    return false;
  }
}
