package turntable.control.subscription;

import java.sql.SQLException;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.locks.LockSupport;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import turntable.controlapi.Subscription;

/** Keeps one subscription following, on a thread of its own. */
final class Worker implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(Worker.class);
  static final Duration AFTER_FAULT = Duration.ofMillis(200);

  /** As in PostgreSQL, it goes on by itself once someone has removed the cause. */
  private static final Duration AFTER_ERROR = Duration.ofSeconds(5);

  final Subscription subscription;
  final Follower follower;
  private final Subscriptions.Cluster cluster;
  private final CompletableFuture<Boolean> ended = new CompletableFuture<>();
  private final Thread thread;
  private volatile Servers servers;
  private volatile boolean closed;

  Worker(Subscription subscription, Subscriptions.Cluster cluster) {
    this.subscription = subscription;
    this.cluster = cluster;
    follower = new Follower(subscription);
    servers = new Servers(subscription, cluster);
    thread = Thread.ofPlatform().daemon().name("subscription").start(this::run);
  }

  private void run() {
    String lastState = "";
    try {
      for (; !closed; servers = new Servers(subscription, cluster)) {
        try (Servers attempt = servers) {
          follower.attempt(attempt, Follower.FOR_EVER);
        } catch (StartOver _) {
          LockSupport.parkNanos(AFTER_FAULT.toNanos());
        } catch (SQLException e) {
          String state = String.valueOf(e.getSQLState());
          if (!closed && !state.equals(lastState)) {
            LOG.warn("subscription {} got {}; see turntable.subscriptions", subscription, state);
          }
          lastState = state;
          if (!closed) {
            LockSupport.parkNanos((Follower.isPassing(e) ? AFTER_FAULT : AFTER_ERROR).toNanos());
          }
        }
      }
    } finally {
      ended.complete(true);
    }
  }

  @Override
  public void close() {
    closed = true;
    servers.close();
    thread.interrupt();
    ended.join();
  }
}
