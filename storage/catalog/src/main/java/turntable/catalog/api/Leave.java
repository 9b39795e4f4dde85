package turntable.catalog.api;

import java.time.Duration;
import java.util.concurrent.locks.LockSupport;
import turntable.net.Deadline;

/**
 * The steps by which a node leaves the fleet on purpose. Each returns once the others are likely to
 * have heard of it, or after a short while if the catalog does not answer.
 */
public record Leave(Catalog catalog, Member self) {
  private static final Duration MAX_WAIT = Duration.ofSeconds(2);
  private static final Duration LOOK_EVERY = Duration.ofMillis(10);

  /** The slowest heartbeat, and a relay's. */
  private static final Duration SPREADING = Duration.ofMillis(500);

  public void keepOnly(int sixteenths) {
    catalog.askForShare(sixteenths);
    Deadline patience = Deadline.after(MAX_WAIT);
    while (catalog.fleet().members().contains(self)
        && catalog.fleet().shareOf(self) != sixteenths
        && !patience.passed()) {
      LockSupport.parkNanos(LOOK_EVERY.toNanos());
    }
  }

  /** Moves no table, but has its peers ask for the locks of any that they are sent from now on. */
  public void giveNotice() {
    announce(Fleet.WHOLE_SHARE);
  }

  /** From now on it gets work only if no other node can do it. */
  public void standAside() {
    announce(0);
  }

  public void go() {
    announce(Fleet.GONE);
  }

  private void announce(int share) {
    keepOnly(share);
    for (Deadline heard = Deadline.after(SPREADING); !heard.passed(); ) {
      LockSupport.parkNanos(heard.remainingNanos());
    }
  }
}
