package turntable.control;

import java.time.Duration;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import turntable.blob.BlobStore;
import turntable.catalog.api.Catalog;
import turntable.catalog.api.Member;
import turntable.control.entries.EntryCache;
import turntable.control.traffic.TrafficHistory;
import turntable.controlapi.Adoption;
import turntable.controlapi.ControlProtocol;
import turntable.controlapi.Subscription;
import turntable.net.Deadline;
import turntable.net.Transport;
import turntable.sql.memory.Charge;
import turntable.sql.memory.MemoryAccount;

/**
 * While no controller runs, an engine node answers the questions that statements put to one. It
 * does none of a controller's chores, and holds nothing until it is first asked. What it learns
 * reaches the next controller through the blob store. See journal/decisions/deputy.md.
 */
public final class Deputy implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(Deputy.class);
  private static final Duration TICK = Duration.ofMillis(250);

  /** By then every proxy has heard that another node answers. */
  private static final Duration LINGER = Duration.ofSeconds(10);

  private final Catalog catalog;
  private final Member self;
  private final Supplier<Term> newTerm;
  private @Nullable Term term;
  private Deadline wanted = Deadline.after(Duration.ZERO);
  private volatile boolean closed;

  /** All that it holds while it is in use. */
  private record Term(Adviser adviser, Function<long[], Adoption.Statuses> adoptions) {}

  /** Each time that it is first asked, {@code adoptions} makes what knows the adopted tables. */
  public Deputy(
      Transport transport,
      Catalog catalog,
      BlobStore store,
      Member self,
      String firstDatabase,
      Supplier<Function<long[], Adoption.Statuses>> adoptions) {
    this.catalog = catalog;
    this.self = self;
    newTerm =
        () -> new Term(new Adviser(transport, catalog, store, firstDatabase), adoptions.get());
    Adviser.serve(transport, () -> take().adviser(), this::informed);
    transport.serveBlocking(Adoption.STATUS, ids -> take().adoptions().apply(ids));
    transport.serveBlocking(Subscription.STATUS, _ -> subscriptions(take().adviser().entries));
  }

  private static Subscription.Statuses subscriptions(EntryCache entries) {
    String why = "no controller is running, so nothing is applied";
    entries.refresh();
    return new Subscription.Statuses(
        Subscription.TYPE.readAll(entries.records()).stream()
            .map(each -> new Subscription.Status(each.id(), "waiting", 0, 0, "", null, why))
            .toList());
  }

  private Adviser informed() {
    Adviser adviser = take().adviser();
    adviser.rollCall.enlistProxies();
    return adviser;
  }

  private synchronized Term take() {
    wanted = Deadline.after(LINGER);
    if (term == null) {
      term = newTerm.get();
      Adviser adviser = term.adviser();
      Thread.ofPlatform().daemon().name("deputy").start(() -> tend(adviser));
      LOG.info("No controller runs, so this node answers in its place");
    }
    return term;
  }

  private boolean isInCharge() {
    return ControlProtocol.adviserIn(catalog).filter(self::equals).isPresent();
  }

  private void tend(Adviser adviser) {
    Deadline save = Deadline.after(Adviser.SAVE_EVERY);
    Deadline reading = Deadline.after(TrafficHistory.STEP);
    try (Charge memory = MemoryAccount.ofHeap().open("a controller's answers")) {
      while (!closed) {
        Thread.sleep(TICK);
        long growth = adviser.entries.weight() + adviser.shapes.weight() - memory.bytes();
        memory.overdraw(Math.max(0, growth));
        if (reading.passed()) {
          reading = Deadline.after(TrafficHistory.STEP);
          adviser.noteTraffic();
        }
        boolean relieved = !isInCharge();
        if (!closed && (relieved || save.passed())) {
          save = Deadline.after(Adviser.SAVE_EVERY);
          if (trySaving(adviser) && relieved && retire()) {
            return;
          }
        }
      }
    } catch (InterruptedException _) {
      // The process is ending.
    }
  }

  private static boolean trySaving(Adviser adviser) {
    try {
      adviser.shapes.save();
      return true;
    } catch (RuntimeException e) {
      LOG.info("saving shapes will be tried again: {}", e.getMessage());
      return false;
    }
  }

  private synchronized boolean retire() {
    if (wanted.passed()) {
      term = null;
    }
    return term == null;
  }

  /** Saves what only this node knows, for the next. */
  public void leave() {
    Term last;
    synchronized (this) {
      last = term;
    }
    if (last != null) {
      last.adviser().saveBeforeLeaving();
    }
  }

  @Override
  public void close() {
    closed = true;
  }
}
