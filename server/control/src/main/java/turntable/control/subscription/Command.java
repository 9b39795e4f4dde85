package turntable.control.subscription;

import java.sql.SQLException;
import java.time.Duration;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import turntable.controlapi.Subscription;
import turntable.net.Deadline;
import turntable.sql.SqlState;

/** An administrator's command while it runs. It goes on only as long as someone waits for it. */
final class Command implements AutoCloseable {
  /** A proxy that waits says so twice a second. */
  private static final Duration LEASE = Duration.ofSeconds(10);

  interface Step {
    void run(Servers servers) throws SQLException;
  }

  final Servers servers;
  private final Function<Subscription, Servers> opener;

  /** Null for a proxy of an earlier release, which never says that it waits. */
  private @Nullable Deadline lease;

  private boolean finishes;

  Command(Subscription subscription, Function<Subscription, Servers> opener) {
    this.opener = opener;
    servers = opener.apply(subscription);
  }

  synchronized void renew() {
    abandonIfUnwanted();
    lease = Deadline.after(LEASE);
  }

  synchronized void abandonIfUnwanted() {
    if (lease != null && lease.passed()) {
      abandon();
    }
  }

  synchronized void abandon() {
    if (!finishes) {
      servers.close();
    }
  }

  /** From here on, a cancel comes too late. */
  synchronized void resolveToFinish() throws SQLException {
    requireWanted();
    finishes = true;
  }

  boolean isWanted() {
    abandonIfUnwanted();
    return servers.isOpen();
  }

  void requireWanted() throws SQLException {
    abandonIfUnwanted();
    servers.requireOpen();
  }

  /**
   * Runs a step without which a failed command would leave something behind. It has connections of
   * its own and outlasts short faults. If it fails, the outcome is 08007.
   */
  void insist(String leftBehind, Step step) throws SQLException {
    for (Deadline end = Deadline.after(Subscription.LONGEST_UNDO); ; ) {
      try (Servers fresh = opener.apply(servers.subscription)) {
        step.run(fresh);
        return;
      } catch (SQLException e) {
        if (end.passed()) {
          throw Sql.refusal(
              SqlState.TRANSACTION_RESOLUTION_UNKNOWN,
              "%s: %s",
              leftBehind,
              String.valueOf(e.getMessage()));
        }
        LockSupport.parkNanos(Worker.AFTER_FAULT.toNanos());
      }
    }
  }

  @Override
  public void close() {
    servers.close();
  }
}
