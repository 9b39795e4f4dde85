package turntable.control.subscription;

import java.sql.SQLException;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Function;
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
  private final Function<Subscription, Servers> opener;
  private final CompletableFuture<Boolean> ended = new CompletableFuture<>();
  private final Thread thread;
  private volatile Servers servers;
  private volatile boolean closed;

  Worker(Subscription subscription, Function<Subscription, Servers> opener) {
    this.subscription = subscription;
    this.opener = opener;
    follower = new Follower(subscription);
    servers = opener.apply(subscription);
    thread = Thread.ofPlatform().daemon().name("subscription").start(this::run);
  }

  private void run() {
    String lastState = "";
    try {
      for (; !closed; servers = opener.apply(subscription)) {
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
