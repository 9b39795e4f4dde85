package turntable.engine.sequence;

import java.time.Duration;
import java.util.Collection;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import turntable.catalog.api.SequenceLease;
import turntable.catalog.api.SequenceReply;
import turntable.catalog.api.SequenceRequest;
import turntable.engineapi.SequenceProtocol.Claimant;
import turntable.net.Deadline;
import turntable.sql.memory.Futures;

/** This node's dealings with one sequence, through all its leases. The monitor guards it. */
final class KnownSequence {
  /** After so long without a draw of its own, it gives the lease up to anyone who comes. */
  private static final Duration RESTING = Duration.ofSeconds(1);

  /** And after so long unasked, so that a later crash or backup skips nothing. */
  private static final Duration IDLE = Duration.ofSeconds(10);

  /** Longer than a full batch takes from its first guess to its draw. */
  private static final Duration PRECEDENCE = Duration.ofMillis(100);

  /** A batch's wish to draw before any statement does. */
  private record Precedence(CompletableFuture<?> drawn, Deadline until) {}

  private final SequenceLease.Holder self;
  private volatile @Nullable Precedence precedence;

  /** The last that it took up. It stays when it has ended, so that none is taken up twice. */
  private @Nullable HeldLease lease;

  private SequenceReply.@Nullable Done lastSeen;
  private @Nullable Claimant claimant;
  private long usedAt = System.nanoTime();

  /** The values that draws are now asking the catalog for. */
  private long awaited;

  /** By table, the newest route of any piece that has drawn. */
  private final Map<Long, Long> epochs = new HashMap<>();

  KnownSequence(SequenceLease.Holder self) {
    this.self = self;
  }

  boolean isHolderOf(SequenceReply.Leased leased) {
    return leased.lease().holder().equals(self);
  }

  synchronized @Nullable HeldLease lease() {
    return lease;
  }

  /** For word of one of its own leases, which may be old. Returns the newest. */
  synchronized HeldLease takeIn(SequenceReply.Leased leased) {
    if (lease == null || lease.number() < leased.lease().number()) {
      if (lease != null) {
        lease.stop();
      }
      lease = new HeldLease(leased);
      lastSeen = null;
    } else if (lease.number() == leased.lease().number()) {
      lease.noteReserved(leased.lease().reserved());
    }
    return lease;
  }

  synchronized void noteUse(Claimant by) {
    usedAt = System.nanoTime();
    if (claimant == null || claimant.tableId() != by.tableId() || claimant.epoch() < by.epoch()) {
      claimant = by;
    }
  }

  /** As {@link SequenceLeases#admits}. */
  synchronized boolean admits(Collection<Claimant> routes) {
    for (Claimant route : routes) {
      long newest = epochs.computeIfAbsent(route.tableId(), _ -> route.epoch());
      if (newest < route.epoch()) {
        epochs.put(route.tableId(), route.epoch());
        if (lease != null) {
          lease.doubtAll();
        }
      }
    }
    return routes.stream()
        .allMatch(route -> Objects.equals(epochs.get(route.tableId()), route.epoch()));
  }

  synchronized void noteSeen(SequenceReply reply) {
    lastSeen = reply instanceof SequenceReply.Done done ? done : null;
  }

  synchronized SequenceReply.@Nullable Done guess() {
    return lease != null && !lease.isStopped() ? lease.standing() : lastSeen;
  }

  void putFirst(CompletableFuture<?> drawn) {
    precedence = new Precedence(drawn, Deadline.after(PRECEDENCE));
  }

  /** It waits for one batch only, so that batches in a row starve no statement. */
  void awaitPrecedence() {
    Precedence first = precedence;
    if (first != null && !first.drawn().isDone() && !first.until().passed()) {
      Futures.awaitFor(first.drawn(), first.until().remainingNanos());
    }
  }

  /** Call {@link #noteAnswered} afterwards. */
  synchronized SequenceRequest.Lease wishFor(int wanted) {
    awaited += wanted;
    return lease != null && !lease.isStopped()
        ? lease.wishFor(wanted, awaited)
        : new SequenceRequest.Lease(self, 0, 0, awaited + HeldLease.LEAST_AHEAD, wanted);
  }

  synchronized void noteAnswered(int wanted) {
    awaited -= wanted;
  }

  /** The lease follows its table, and stays put while two tables use the sequence by turns. */
  synchronized boolean yieldsTo(@Nullable Claimant other) {
    return System.nanoTime() - usedAt > RESTING.toNanos() || (other != null && isFor(other));
  }

  /** Whether this node last drew for that table, and under no later route. */
  synchronized boolean isFor(Claimant other) {
    return claimant != null
        && other.tableId() == claimant.tableId()
        && other.epoch() >= claimant.epoch();
  }

  synchronized boolean isIdle() {
    return System.nanoTime() - usedAt > IDLE.toNanos();
  }
}
