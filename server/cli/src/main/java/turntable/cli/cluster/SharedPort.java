package turntable.cli.cluster;

import java.time.Duration;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** A server that several nodes on one machine could run. Each takes its port once that is free. */
final class SharedPort implements AutoCloseable {
  private static final Duration TRY_EVERY = Duration.ofSeconds(1);

  private final Supplier<AutoCloseable> opener;
  private @Nullable AutoCloseable server;
  private boolean closed;

  /** {@code opener} throws IllegalArgumentException while the port is taken. */
  SharedPort(Supplier<AutoCloseable> opener) {
    this.opener = opener;
    if (!tryOpen()) {
      Thread.ofPlatform()
          .name("shared-port")
          .daemon()
          .start(() -> {
            do {
              LockSupport.parkNanos(TRY_EVERY.toNanos());
            } while (!tryOpen());
          });
    }
  }

  private synchronized boolean tryOpen() {
    try {
      server = closed ? null : opener.get();
      return true;
    } catch (IllegalArgumentException _) {
      return false;
    }
  }

  @Override
  public synchronized void close() throws Exception {
    closed = true;
    if (server != null) {
      server.close();
    }
  }
}
