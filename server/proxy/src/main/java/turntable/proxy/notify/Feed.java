package turntable.proxy.notify;

import java.time.Duration;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.locks.LockSupport;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import turntable.catalog.api.Announcements;
import turntable.catalog.api.Catalog;
import turntable.net.Deadline;
import turntable.net.RpcException;
import turntable.net.TimeLimits;
import turntable.net.Transport;

/** Fills a proxy's mailboxes from the catalog. It asks for nothing while no session listens. */
public final class Feed {
  private static final Logger LOG = LoggerFactory.getLogger(Feed.class);
  private static final Duration REST = Duration.ofMillis(20);

  private final Catalog catalog;

  // The monitor guards these two, and is never held while a mailbox is called.
  private final Set<Mailbox> mailboxes = new LinkedHashSet<>();
  private boolean running;

  public Feed(Catalog catalog) {
    this.catalog = catalog;
  }

  synchronized void add(Mailbox mailbox) {
    mailboxes.add(mailbox);
    if (!running) {
      running = true;
      Thread.startVirtualThread(this::run);
    }
  }

  synchronized void remove(Mailbox mailbox) {
    mailboxes.remove(mailbox);
  }

  private synchronized List<Mailbox> listening() {
    running = !mailboxes.isEmpty();
    return List.copyOf(mailboxes);
  }

  /** A newly confirmed position, or the greatest of all if none can be had. */
  CompletableFuture<Long> position() {
    return catalog
        .readPoint(new long[0], Deadline.after(TimeLimits.STATEMENT))
        .handle((point, failure) -> failure == null ? point.position() : Long.MAX_VALUE);
  }

  private void run() {
    for (List<Mailbox> all = listening(); !all.isEmpty(); all = listening()) {
      boolean found = false;
      try {
        found = fetch(all, Deadline.after(TimeLimits.STATEMENT));
      } catch (RuntimeException | OutOfMemoryError failure) {
        LOG.error("Notifications could not be read", failure);
        all.forEach(Mailbox::disconnect);
      }
      if (!found) {
        LockSupport.parkNanos(REST.toNanos());
      }
    }
  }

  /** Gets the next stretch of the log for the one that is furthest behind. True if it had any. */
  boolean fetch(List<Mailbox> some, Deadline deadline) {
    long after = some.stream().mapToLong(Mailbox::through).min().orElseThrow();
    Announcements stretch;
    try {
      stretch = Transport.await(catalog.announcementsAfter(after, deadline));
    } catch (RpcException _) {
      return false;
    }
    SortedMap<Long, Notification.Sent> sent = new TreeMap<>();
    for (Announcements.Made made : stretch.made()) {
      sent.put(made.position(), Notification.Sent.CODEC.fromBytes(made.message()));
    }
    some.forEach(mailbox -> mailbox.accept(stretch.after(), stretch.through(), sent));
    return !sent.isEmpty();
  }
}
