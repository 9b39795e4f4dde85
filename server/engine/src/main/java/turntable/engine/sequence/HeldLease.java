package turntable.engine.sequence;

import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import turntable.catalog.api.EntryChange;
import turntable.catalog.api.SequenceLease;
import turntable.catalog.api.SequenceReply;
import turntable.catalog.api.SequenceRequest;
import turntable.catalog.api.SequenceState;
import turntable.engine.sequence.Tickets.Ticket;
import turntable.net.Deadline;
import turntable.net.TimeLimits;
import turntable.sql.memory.Futures;

/** One lease, from when this node takes it up. The monitor guards it. */
final class HeldLease {
  /** As in PostgreSQL, a crash skips about so many values of a sequence that is not busy. */
  static final int LEAST_AHEAD = 32;

  /** Enough for a million values a second, with a few milliseconds to the catalog. */
  private static final int MOST_AHEAD = 8_192;

  /** Whoever waits for this node's answer must not take it for failed meanwhile. */
  private static final Duration FOR_OUTCOMES = TimeLimits.SILENCE.dividedBy(2);

  /** Forgetting a plan costs its next draw a request to the catalog. */
  private static final int MOST_PLANS = 256;

  private final SequenceReply.Leased grant;
  private final Set<List<EntryChange>> checkedPlans = new HashSet<>();
  private final Tickets tickets = new Tickets();
  private long reserved;
  private int ahead = LEAST_AHEAD;
  private boolean ranDry;
  private boolean extending;
  private boolean stopped;
  private Deadline recalledUntil = Deadline.after(Duration.ZERO);
  private @Nullable CompletableFuture<?> returned;

  /** Completes when a piece's draw is next decided. */
  private CompletableFuture<Void> decided = new CompletableFuture<>();

  HeldLease(SequenceReply.Leased grant) {
    this.grant = grant;
    reserved = grant.lease().reserved();
  }

  SequenceReply.Leased grant() {
    return grant;
  }

  long number() {
    return grant.lease().number();
  }

  long lineage() {
    return grant.lease().lineage();
  }

  synchronized boolean isStopped() {
    return stopped;
  }

  /** As it is if all the tentative draws stand. */
  synchronized SequenceReply.Done standing() {
    return after(tickets.drawn(), 0);
  }

  SequenceReply.Done replyFor(Ticket ticket) {
    return after(ticket.before, ticket.count);
  }

  private SequenceReply.Done after(long before, int count) {
    SequenceState state = grant.lease().start().after(before + count);
    return new SequenceReply.Done(state, count, grant.alterations(), grant.origin(), grant.turn());
  }

  /**
   * Whether the catalog has found these premises to hold under this lease. Otherwise the plan may
   * be from before an alteration, and its value would have to be given back.
   */
  synchronized boolean hasChecked(List<EntryChange> premises) {
    return premises.isEmpty() || checkedPlans.contains(premises);
  }

  synchronized void noteChecked(List<EntryChange> premises) {
    if (checkedPlans.size() == MOST_PLANS) {
      checkedPlans.clear();
    }
    checkedPlans.add(premises);
  }

  synchronized void noteReserved(long count) {
    if (count > reserved) {
      reserved = count;
      ahead = ranDry ? Math.min(2 * ahead, MOST_AHEAD) : ahead;
      ranDry = false;
    }
  }

  /**
   * Gives fewer values than are wanted only at the sequence's limit. Null if the lease has stopped,
   * too few are reserved, or values are about to be taken back.
   */
  synchronized @Nullable Ticket take(int wanted, boolean tentative) {
    long through = grant.lease().start().available(tickets.drawn() + wanted);
    if (stopped || tickets.awaitRewind()) {
      return null;
    }
    if (through > reserved) {
      ranDry = true;
      if (tentative) {
        // The next batch is likely to be as large.
        ahead = Math.clamp(wanted, ahead, MOST_AHEAD);
      }
      return null;
    }
    return tickets.take((int) (through - tickets.drawn()), tentative);
  }

  void decide(Ticket ticket, int kept) {
    CompletableFuture<Void> waited;
    synchronized (this) {
      tickets.decide(ticket, kept);
      waited = decided;
      decided = new CompletableFuture<>();
    }
    waited.complete(null);
  }

  /** Further draws wait for the outcomes of the pieces that have drawn so far. */
  synchronized void doubtAll() {
    tickets.doubtAll();
  }

  /** Waits for the pieces that drew before a statement. */
  boolean stands(Ticket ticket) {
    if (!ticket.stands.isDone() && !Futures.awaitFor(ticket.stands, FOR_OUTCOMES.toNanos())) {
      synchronized (this) {
        tickets.keepAll();
      }
    }
    return ticket.stands.join();
  }

  /** If values are about to be taken back, waits for that and returns true. */
  boolean awaitRewind() {
    synchronized (this) {
      if (stopped || !tickets.awaitRewind()) {
        return false;
      }
    }
    settle(false);
    return true;
  }

  /** Stops drawing for good, and returns how many values were used. */
  long end() {
    stop();
    return settle(true);
  }

  /** Ends it on a thread of its own, and tells the catalog, unless that is under way or done. */
  synchronized CompletableFuture<?> returnOnce(
      Function<Long, CompletableFuture<SequenceReply>> tell) {
    stopped = true;
    if (returned == null || returned.isCompletedExceptionally()) {
      returned =
          CompletableFuture.supplyAsync(this::end, Thread::startVirtualThread).thenCompose(tell);
    }
    return returned;
  }

  /**
   * Leaves it to the asker for a while to tell the catalog. A busy holder would otherwise have a
   * new lease before that one's request arrived.
   */
  synchronized void noteRecalled() {
    recalledUntil = Deadline.after(TimeLimits.SILENCE);
  }

  synchronized boolean isRecalled() {
    return !recalledUntil.passed();
  }

  synchronized void stop() {
    stopped = true;
  }

  private long settle(boolean wholly) {
    for (Deadline patience = Deadline.after(FOR_OUTCOMES); ; ) {
      CompletableFuture<Void> next;
      synchronized (this) {
        if (patience.passed()) {
          tickets.keepAll();
        }
        if (wholly ? tickets.areSettled() : !tickets.awaitRewind()) {
          return tickets.drawn();
        }
        next = decided;
      }
      Futures.awaitFor(next, patience.remainingNanos());
    }
  }

  /** For so many more values, and some to spare. */
  synchronized SequenceRequest.Lease wishFor(int wanted, long awaited) {
    SequenceLease lease = grant.lease();
    return new SequenceRequest.Lease(
        lease.holder(), lease.number(), tickets.drawn(), awaited + ahead, wanted);
  }

  /** Whether the caller is to reserve more now, so that no draw has to wait for it. */
  synchronized boolean startExtending() {
    long wanted = grant.lease().start().available(tickets.drawn() + ahead / 2);
    boolean due = !stopped && !extending && wanted > reserved;
    extending |= due;
    return due;
  }

  synchronized void endExtending() {
    extending = false;
  }
}
