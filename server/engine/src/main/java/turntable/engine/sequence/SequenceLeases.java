package turntable.engine.sequence;

import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import turntable.catalog.api.Catalog;
import turntable.catalog.api.EntryChange;
import turntable.catalog.api.IdSource;
import turntable.catalog.api.ReadPoint;
import turntable.catalog.api.SequenceLease;
import turntable.catalog.api.SequenceReply;
import turntable.catalog.api.SequenceRequest;
import turntable.engine.sequence.Tickets.Ticket;
import turntable.engineapi.SequenceCalls;
import turntable.engineapi.SequenceClient;
import turntable.engineapi.SequenceProtocol.Claimant;
import turntable.engineapi.SequenceProtocol.FromHolder;
import turntable.engineapi.SequenceProtocol.ToHolder;
import turntable.engineapi.SequenceProtocol.Wish;
import turntable.engineapi.UsedSequences;
import turntable.net.Address;
import turntable.net.Deadline;
import turntable.net.TimeLimits;
import turntable.net.Transport;
import turntable.sql.memory.Futures;

/** Takes leases for the tables that this node writes, draws under them, and gives them back. */
public final class SequenceLeases {
  private final Catalog catalog;
  private final SequenceCalls calls;
  private final IdSource ids;
  private final Address self;
  private final Map<Long, KnownSequence> known = new ConcurrentHashMap<>();

  /** By table, the sequences whose leases were taken for it. */
  private final Map<Long, Set<KnownSequence>> byTable = new ConcurrentHashMap<>();

  private volatile boolean closed;

  public SequenceLeases(Catalog catalog, Transport transport, IdSource ids, Address self) {
    this.catalog = catalog;
    this.calls = new SequenceCalls(catalog, transport);
    this.ids = ids;
    this.self = self;
  }

  /** For runs that are thrown away, which must not take a lease from the tables' writer. */
  public SequenceLeases takingNone() {
    SequenceLeases none = new SequenceLeases(catalog, calls.transport(), ids, self);
    none.closed = true;
    return none;
  }

  private KnownSequence use(long sequenceId, Claimant claimant) {
    KnownSequence sequence = known.get(sequenceId);
    if (sequence == null) {
      SequenceLease.Holder name = new SequenceLease.Holder(self, ids.next());
      sequence = known.computeIfAbsent(sequenceId, _ -> new KnownSequence(name));
    }
    sequence.noteUse(claimant);
    return sequence;
  }

  /** Where the sequence probably stands, if this node has an idea. It does not block. */
  public SequenceReply.@Nullable Done guess(long sequenceId) {
    KnownSequence sequence = known.get(sequenceId);
    return sequence == null ? null : sequence.guess();
  }

  /**
   * Statements wait briefly until a long batch has {@code drawn}, as a value of theirs would make
   * it run again. Only speed depends on this.
   */
  public void putFirst(long sequenceId, CompletableFuture<?> drawn) {
    KnownSequence sequence = known.get(sequenceId);
    if (sequence != null) {
      sequence.putFirst(drawn);
    }
  }

  public void forgetGuess(long sequenceId) {
    KnownSequence sequence = known.get(sequenceId);
    if (sequence != null) {
      sequence.noteSeen(new SequenceReply.Moved());
    }
  }

  /**
   * Call it before a batch draws, with the routes of all its pieces' tables. A flip of any of them
   * rejects the commits on the old route and not those on the new, whose values would bury theirs.
   * So the first draw on a new route waits for the outcomes so far, and an old route gets false.
   */
  public boolean admits(long sequenceId, Collection<Claimant> routes) {
    KnownSequence sequence = known.get(sequenceId);
    return sequence == null || sequence.admits(routes);
  }

  /** For a piece. Null unless the values are in hand. It does not block. */
  public @Nullable Taken drawInHand(long sequenceId, int count, Claimant claimant) {
    KnownSequence sequence = use(sequenceId, claimant);
    HeldLease lease = sequence.lease();
    return lease == null ? null : take(sequence, lease, count, true);
  }

  /** For a write's draws. Each takes one trip, for the catalog to confirm the lease. */
  public SequenceClient.Source confirmedFor(Claimant claimant) {
    return (request, premises, deadline) -> {
      while (true) {
        Taken taken = draw(request, premises, claimant, false, deadline);
        if (taken.lineage() == 0 || Transport.await(isConfirmed(request.id(), taken.lineage()))) {
          return taken.reply();
        }
      }
    };
  }

  /** For a write whose proxy has a read point on its way, which confirms what is noted here. */
  public SequenceClient.Source unconfirmedFor(Claimant claimant, UsedSequences used) {
    return (request, premises, deadline) -> {
      Taken taken = draw(request, premises, claimant, false, deadline);
      used.noteUnconfirmed(request.id(), taken.lineage());
      return taken.reply();
    };
  }

  /**
   * Draws under this node's lease, which it asks for if need be, or else wherever the sequence is.
   *
   * @param premises a statement's are checked once for each lease, and a piece's only if it asks
   *     the catalog
   * @param tentative whether it is for a piece
   */
  public Taken draw(
      SequenceRequest request,
      List<EntryChange> premises,
      Claimant claimant,
      boolean tentative,
      Deadline deadline) {
    if (!(request.action() instanceof SequenceRequest.Draw(int count))) {
      return Taken.forGood(calls.use(request, premises, deadline));
    }
    KnownSequence sequence = use(request.id(), claimant);
    if (!tentative) {
      sequence.awaitPrecedence();
    }
    for (long confirmed = Long.MAX_VALUE; ; ) {
      HeldLease lease = sequence.lease();
      Taken taken =
          lease != null && (tentative || lease.hasChecked(premises))
              ? takeInTurn(sequence, lease, count, tentative)
              : null;
      if (taken != null) {
        return tentative || taken.lineage() < confirmed ? taken : Taken.forGood(taken.reply());
      }
      boolean asks = !closed && catalog.version() >= SequenceLease.SINCE_VERSION;
      SequenceReply reply =
          asks
              ? ask(sequence, request, count, premises, deadline)
              : Transport.await(catalog.useSequence(request, premises, deadline));
      if (reply instanceof SequenceReply.Leased leased) {
        confirmed = leased.lease().lineage();
        if (sequence.isHolderOf(leased)) {
          byTable.merge(claimant.tableId(), Set.of(sequence), SequenceLeases::union);
          takeUp(sequence, leased, tentative ? List.of() : premises, deadline);
          continue;
        }
        reply = calls.atHolder(leased, new Wish.Draw(count, asks ? claimant : null), deadline);
      }
      if (reply != null) {
        sequence.noteSeen(reply);
        return Taken.forGood(reply);
      }
    }
  }

  private static <T> Set<T> union(Set<T> one, Set<T> other) {
    return Stream.concat(one.stream(), other.stream()).collect(Collectors.toSet());
  }

  private SequenceReply ask(
      KnownSequence sequence,
      SequenceRequest request,
      int count,
      List<EntryChange> premises,
      Deadline deadline) {
    try {
      return Transport.await(
          catalog.useSequence(request.with(sequence.wishFor(count)), premises, deadline));
    } finally {
      sequence.noteAnswered(count);
    }
  }

  /** Ends the lease in the catalog if this node has stopped drawing under it, or wants none. */
  private void takeUp(
      KnownSequence sequence,
      SequenceReply.Leased leased,
      List<EntryChange> checked,
      Deadline deadline) {
    HeldLease lease = sequence.takeIn(leased);
    if (lease.number() == leased.lease().number()) {
      lease.noteChecked(checked);
    }
    if ((lease.isStopped() || closed) && !lease.isRecalled()) {
      var _ = calls.end(lease.grant(), lease.end(), deadline);
    }
  }

  /** Null if the lease has stopped, or has too few values. */
  private @Nullable Taken takeInTurn(
      KnownSequence sequence, HeldLease lease, int count, boolean tentative) {
    while (true) {
      Taken taken = take(sequence, lease, count, tentative);
      if (taken != null || !lease.awaitRewind()) {
        return taken;
      }
    }
  }

  private @Nullable Taken take(
      KnownSequence sequence, HeldLease lease, int count, boolean tentative) {
    if (tentative && count == 0) {
      return lease.isStopped() ? null : Taken.forGood(lease.standing());
    }
    for (Ticket ticket; (ticket = lease.take(count, tentative)) != null; ) {
      if (lease.startExtending()) {
        var _ = extend(sequence, lease, 0).whenComplete((_, _) -> lease.endExtending());
      }
      if (tentative || lease.stands(ticket)) {
        Ticket own = ticket;
        return new Taken(lease.replyFor(ticket), lease.lineage(), kept -> decide(lease, own, kept));
      }
    }
    return null;
  }

  private void decide(HeldLease lease, Ticket ticket, int kept) {
    lease.decide(ticket, kept);
    if (kept < ticket.count && !lease.isStopped()) {
      // The lease may be what the catalog rejected.
      var _ = isConfirmed(lease.grant().id(), lease.lineage());
    }
  }

  private CompletableFuture<?> extend(KnownSequence sequence, HeldLease lease, int wanted) {
    return catalog
        .useSequence(lease.grant().request(lease.wishFor(0, wanted)), patience())
        .thenAccept(reply -> {
          if (reply instanceof SequenceReply.Leased leased && sequence.isHolderOf(leased)) {
            sequence.takeIn(leased);
          } else {
            lease.stop();
          }
        });
  }

  /** Asks for a read point. If that shows a lease to be lost, this node stops drawing under it. */
  private CompletableFuture<Boolean> isConfirmed(long sequenceId, long lineage) {
    return catalog
        .readPoint(new long[] {ReadPoint.aboutLeases(sequenceId)}, patience())
        .thenApply(point -> {
          KnownSequence sequence = known.get(sequenceId);
          HeldLease lease = sequence == null ? null : sequence.lease();
          if (lease != null && !point.confirmsLease(sequenceId, lease.lineage())) {
            lease.stop();
          }
          return point.confirmsLease(sequenceId, lineage);
        });
  }

  /** For another node, which the catalog has sent here. It blocks. */
  public FromHolder serve(ToHolder request) {
    SequenceReply.Leased leased = request.leased();
    KnownSequence sequence = known.get(leased.id());
    if (sequence == null || !sequence.isHolderOf(leased)) {
      return new FromHolder.Ended(null);
    }
    HeldLease lease = sequence.takeIn(leased);
    if (lease.number() != leased.lease().number()) {
      // That one is over in the catalog, which will ignore this.
      return new FromHolder.Ended(null);
    }
    SequenceReply reply =
        switch (request.wish()) {
          case Wish.Draw draw ->
              sequence.yieldsTo(draw.claimant()) ? null : drawFor(sequence, lease, draw.count());
          case Wish.EndIfAt(long last) ->
              lease.standing().state().last() == last ? null : new SequenceReply.Moved();
          case Wish.End _ -> {
            lease.noteRecalled();
            yield null;
          }
        };
    return reply != null ? new FromHolder.Served(reply) : new FromHolder.Ended(lease.end());
  }

  private @Nullable SequenceReply drawFor(KnownSequence sequence, HeldLease lease, int count) {
    while (!lease.isStopped()) {
      Taken taken = takeInTurn(sequence, lease, count, false);
      if (taken != null) {
        return taken.reply();
      }
      // The asker cannot wait out a slow catalog, and would take this node for failed.
      if (!lease.isStopped()) {
        CompletableFuture<?> more = extend(sequence, lease, count);
        if (!Futures.awaitFor(more, TimeLimits.RELEASE.toNanos())
            || more.isCompletedExceptionally()) {
          lease.stop();
        }
      }
    }
    return null;
  }

  /** For when a table has passed to another writer, which will want them. It does not block. */
  public void returnThoseOf(Claimant successor) {
    for (KnownSequence sequence : byTable.getOrDefault(successor.tableId(), Set.of())) {
      if (sequence.isFor(successor)) {
        var _ = giveBack(sequence.lease());
      }
    }
  }

  /** Returns the leases that are not in use, and then forgets those sequences. */
  public void sweep() {
    byTable.values().removeIf(all -> all.stream().allMatch(KnownSequence::isIdle));
    known.forEach((id, sequence) -> {
      if (sequence.isIdle()) {
        HeldLease lease = sequence.lease();
        var _ = giveBack(lease).thenRun(() -> forget(id, sequence, lease));
      }
    });
  }

  private void forget(long id, KnownSequence sequence, @Nullable HeldLease returned) {
    if (sequence.isIdle() && sequence.lease() == returned) {
      known.remove(id, sequence);
    }
  }

  /** Takes no more leases, and waits until it has returned those that it has. */
  public void close() {
    closed = true;
    Futures.awaitFor(
        CompletableFuture.allOf(
            known.values().stream()
                .map(sequence -> giveBack(sequence.lease()))
                .toArray(CompletableFuture[]::new)),
        TimeLimits.ENGINE_TO_CATALOG.toNanos());
  }

  private CompletableFuture<?> giveBack(@Nullable HeldLease lease) {
    return lease == null
        ? CompletableFuture.completedFuture(null)
        : lease.returnOnce(drawn -> calls.end(lease.grant(), drawn, patience()));
  }

  private static Deadline patience() {
    return Deadline.after(TimeLimits.ENGINE_TO_CATALOG);
  }
}
