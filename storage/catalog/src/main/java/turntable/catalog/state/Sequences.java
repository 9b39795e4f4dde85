package turntable.catalog.state;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.BiFunction;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import turntable.catalog.api.CommitId;
import turntable.catalog.api.EntryChange;
import turntable.catalog.api.Outcome;
import turntable.catalog.api.SequenceLease;
import turntable.catalog.api.SequenceReply;
import turntable.catalog.api.SequenceRequest;
import turntable.catalog.api.SequenceRequest.Holder;
import turntable.catalog.api.SequenceState;

/**
 * The state of each sequence that has been used. That of one which is leased is after the last
 * value that its holder may draw.
 */
final class Sequences {
  /** An alteration that is not committed, with what its transaction has drawn since. */
  record Altered(Holder holder, SequenceState state) {}

  /** How often a sequence has been altered or locked. */
  record Count(long id, long alterations) {}

  /** The committed alteration that last gave a sequence a state of its own. */
  record Origin(long id, long alteration) {}

  /** How often a sequence may have been moved otherwise than by a draw. */
  record Turns(long id, long count) {}

  /**
   * Stands for the state of a lock, which shares the one beneath it. No sequence has this
   * increment.
   */
  private static final SequenceState SHARED = new SequenceState(0, false, 0, 0, 0);

  /**
   * @param altered one transaction's alterations, oldest first, as it may roll back to any
   * @param droppedAt a log position, or 0. Statements under way may still draw from it.
   */
  record Stored(
      long id,
      SequenceState committed,
      List<Altered> altered,
      long droppedAt,
      @Nullable Holder claim) {
    int indexOf(long alteration) {
      int index = altered.size() - 1;
      while (index >= 0 && altered.get(index).holder().alteration() != alteration) {
        index--;
      }
      return index;
    }

    /** That of the alteration whose state this one uses, or -1 for the committed state. */
    private int indexOfState(long alteration) {
      int index = indexOf(alteration);
      while (index >= 0 && altered.get(index).state().equals(SHARED)) {
        index--;
      }
      return index;
    }

    SequenceState seenBy(long alteration) {
      int index = indexOfState(alteration);
      return index < 0 ? committed : altered.get(index).state();
    }

    Stored withAltered(List<Altered> changed) {
      return new Stored(id, committed, List.copyOf(changed), droppedAt, claim);
    }

    Stored withClaim(@Nullable Holder holder) {
      return new Stored(id, committed, altered, droppedAt, holder);
    }

    /** Any alteration after this one has been rolled back. */
    Stored with(long alteration, SequenceState state) {
      List<Altered> kept = new ArrayList<>(altered.subList(0, indexOf(alteration) + 1));
      int index = indexOfState(alteration);
      if (index < 0) {
        return new Stored(id, state, List.copyOf(kept), droppedAt, claim);
      }
      kept.set(index, new Altered(altered.get(index).holder(), state));
      return withAltered(kept);
    }
  }

  private final IdMap<Count> counts = new IdMap<>(Count::id);
  private final IdMap<Stored> byId = new IdMap<>(Stored::id);
  private final IdMap<Origin> origins = new IdMap<>(Origin::id);
  private final IdMap<Turns> turns = new IdMap<>(Turns::id);

  private final GrantedLeases leases = new GrantedLeases();

  GrantedLeases leases() {
    return leases;
  }

  void seizeLeases() {
    leases
        .all()
        .forEach(each -> leases.end(each.id(), new SequenceRequest.EndLease(each.granted(), null)));
  }

  Stream<Turns> turns() {
    return turns.copy().sorted(Comparator.comparingLong(Turns::id));
  }

  void put(Turns count) {
    turns.put(count);
  }

  private long turn(long id) {
    Turns known = turns.get(id);
    return 1 + (known == null ? 0 : known.count());
  }

  private void endTurn(long id) {
    put(new Turns(id, turn(id)));
  }

  Stream<Origin> origins() {
    return origins.copy().sorted(Comparator.comparingLong(Origin::id));
  }

  void put(Origin origin) {
    origins.put(origin);
  }

  /** The alteration that made the state which this one sees, or 0. */
  private long origin(Stored sequence, long alteration) {
    int index = sequence.indexOfState(alteration);
    Origin committed = origins.get(sequence.id());
    return index >= 0
        ? sequence.altered().get(index).holder().alteration()
        : committed == null ? 0 : committed.alteration();
  }

  Stream<Stored> all() {
    return byId.copy().sorted(Comparator.comparingLong(Stored::id));
  }

  Stream<Count> counts() {
    return counts.copy().sorted(Comparator.comparingLong(Count::id));
  }

  void put(Count count) {
    counts.put(count);
  }

  private long alterations(long id) {
    Count count = counts.get(id);
    return count == null ? 0 : count.alterations();
  }

  void put(Stored sequence) {
    byId.put(sequence);
  }

  /**
   * {@code counted} is the number of values that format version 1 counted for the sequence. {@code
   * once} runs an action unless its id has been seen, and gives the id's outcome. {@code counting}
   * is as in {@link Command.UseCountedSequence}. {@code version} is the cluster's.
   */
  SequenceReply apply(
      SequenceRequest request,
      int version,
      boolean counting,
      long counted,
      BiFunction<CommitId, Runnable, Outcome> once) {
    if (request.action() instanceof SequenceRequest.AfterLease(var end, var then)) {
      var _ = apply(request.with(end), counting, counted, once);
      return apply(request.with(then), version, counting, counted, once);
    }
    SequenceReply reply = apply(request, counting, counted, once);
    if (version < SequenceRequest.GiveBack.SINCE_VERSION
        || !(reply instanceof SequenceReply.Done done)) {
      return reply;
    }
    if (request.action() instanceof SequenceRequest.SetValue
        || request.action() instanceof SequenceRequest.Alter
        || request.action() instanceof SequenceRequest.Release
        || request.action() instanceof SequenceRequest.GiveBack) {
      endTurn(request.id());
    }
    return new SequenceReply.Done(
        done.state(), done.drawn(), done.alterations(), done.origin(), turn(request.id()));
  }

  private SequenceReply apply(
      SequenceRequest request,
      boolean counting,
      long counted,
      BiFunction<CommitId, Runnable, Outcome> once) {
    Stored stored = byId.get(request.id());
    SequenceState initial = request.initial();
    Stored sequence =
        stored != null
            ? stored
            : new Stored(
                request.id(), initial.after(initial.available(counted)), List.of(), 0, null);
    long own = request.alteration();
    if (counting && own != 0 && sequence.indexOf(own) < 0) {
      return new SequenceReply.Lost();
    }
    SequenceState state = sequence.seenBy(own);
    Holder claim = sequence.claim();
    SequenceLease lease = leases.held(sequence.id());
    return switch (request.action()) {
      case SequenceRequest.AfterLease _ -> throw new IllegalArgumentException("not one action");
      case SequenceRequest.EndLease end -> {
        SequenceState ended = leases.end(sequence.id(), end);
        if (ended == null) {
          yield new SequenceReply.Moved();
        }
        put(sequence.with(0, ended));
        yield done(sequence, 0, ended, 0);
      }
      case SequenceRequest.Lease wish when claim == null && sequence.altered().isEmpty() -> {
        SequenceLease held = leases.grant(sequence.id(), state, wish);
        put(sequence.with(0, held.start().after(held.reserved())));
        yield leased(sequence, held);
      }
      case SequenceRequest.Lease wish ->
          apply(request.with(new SequenceRequest.Draw(wish.wanted())), counting, counted, once);
      case SequenceRequest.Action _ when lease != null -> leased(sequence, lease);
      case SequenceRequest.Read _ -> done(sequence, own, state, 0);
      case SequenceRequest.Release(long alteration) -> {
        if (sequence.indexOf(alteration) >= 0) {
          put(sequence.withAltered(sequence.altered().subList(0, sequence.indexOf(alteration))));
        } else if (claim != null && claim.alteration() == alteration) {
          put(sequence.withClaim(null));
        }
        yield done(sequence, own, state, 0);
      }
      case SequenceRequest.Alter alter when sequence.indexOf(alter.holder().alteration()) >= 0 ->
          done(sequence, own, sequence.seenBy(alter.holder().alteration()), 0);
      case SequenceRequest.Lock lock when sequence.indexOf(lock.holder().alteration()) >= 0 ->
          done(sequence, own, state, 0);
      case SequenceRequest.Action _
          when !sequence.altered().isEmpty() && sequence.indexOf(own) < 0 ->
          new SequenceReply.Held(sequence.altered().getFirst().holder(), false);
      case SequenceRequest.Alter alter
          when alter.expected() != null && !alter.expected().equals(state) ->
          new SequenceReply.Moved();
      case SequenceRequest.Lock lock
          when lock.expected() != null && !lock.expected().equals(state) ->
          new SequenceReply.Moved();
      case SequenceRequest.Action action
          when claim != null && !request.ahead() && standsBehind(action, claim) ->
          new SequenceReply.Held(claim, true);
      case SequenceRequest.Claim(Holder holder) -> {
        // One that goes ahead of a claim leaves it, for later users to stand behind.
        put(sequence.withClaim(claim != null ? claim : holder));
        yield done(sequence, own, state, 0);
      }
      case SequenceRequest.Draw(int wanted) -> {
        int count = (int) state.available(Math.max(0, wanted));
        put(sequence.with(own, state.after(count)));
        yield done(sequence, own, state.after(count), count);
      }
      case SequenceRequest.GiveBack(long last, int count, long turn) -> {
        if (turn != turn(sequence.id()) || !state.equals(state.at(last, true))) {
          yield new SequenceReply.Moved();
        }
        put(sequence.with(own, state.before(count)));
        yield done(sequence, own, state.before(count), 0);
      }
      case SequenceRequest.SetValue(CommitId id, long value, boolean called) ->
          once.apply(id, () -> put(sequence.with(own, state.at(value, called))))
                  instanceof Outcome.Committed
              ? done(sequence, own, state.at(value, called), 0)
              : new SequenceReply.Unknown();
      case SequenceRequest.Alter alter -> {
        SequenceState from = alter.restart() == null ? state : state.at(alter.restart(), false);
        SequenceState changed =
            new SequenceState(
                from.last(), from.called(), alter.increment(), alter.min(), alter.max());
        hold(sequence.with(own, state), new Altered(alter.holder(), changed), counting);
        yield done(sequence, own, changed, 0);
      }
      case SequenceRequest.Lock lock -> {
        hold(sequence.with(own, state), new Altered(lock.holder(), SHARED), counting);
        yield done(sequence, own, state, 0);
      }
    };
  }

  private SequenceReply done(Stored sequence, long own, SequenceState state, int drawn) {
    return new SequenceReply.Done(
        state, drawn, alterations(sequence.id()), origin(sequence, own), 0);
  }

  private SequenceReply leased(Stored sequence, SequenceLease lease) {
    long id = sequence.id();
    return new SequenceReply.Leased(id, lease, alterations(id), origin(sequence, 0), turn(id));
  }

  private void hold(Stored sequence, Altered next, boolean counting) {
    List<Altered> altered = new ArrayList<>(sequence.altered());
    altered.add(next);
    put(
        sequence
            .withAltered(altered)
            .withClaim(next.holder().equals(sequence.claim()) ? null : sequence.claim()));
    if (counting) {
      put(new Count(sequence.id(), alterations(sequence.id()) + 1));
    }
  }

  private static boolean standsBehind(SequenceRequest.Action action, Holder claim) {
    return !(action instanceof SequenceRequest.Alter || action instanceof SequenceRequest.Lock)
        && !action.equals(new SequenceRequest.Claim(claim));
  }

  /**
   * Refuses a commit one of whose alterations has been released, or whose draws another alteration
   * did not wait for.
   */
  Outcome.@Nullable Rejected check(List<EntryChange> changes) {
    for (EntryChange change : changes) {
      if (change instanceof EntryChange.KeepSequence(long id, long alteration)) {
        Stored sequence = byId.get(id);
        if (sequence == null || sequence.indexOf(alteration) < 0) {
          return new Outcome.Rejected(Outcome.Reason.SCHEMA, id);
        }
      }
      if (change instanceof EntryChange.Draw draw && !allows(draw)) {
        return new Outcome.Rejected(Outcome.Reason.SCHEMA, draw.sequenceId());
      }
      if (change instanceof EntryChange.RequireLineage(long id, long lineage)
          && leases.lineage(id) != lineage) {
        return new Outcome.Rejected(Outcome.Reason.SCHEMA, id);
      }
      if (change instanceof EntryChange.RequireUnaltered(long id, long seen)
          && alterations(id) != seen) {
        return new Outcome.Rejected(Outcome.Reason.SCHEMA, id);
      }
    }
    return null;
  }

  private boolean allows(EntryChange.Draw draw) {
    Stored sequence = byId.get(draw.sequenceId());
    return sequence != null
        && sequence.altered().isEmpty()
        && sequence.claim() == null
        && leases.held(sequence.id()) == null
        && sequence.committed().equals(draw.from())
        && draw.from().available(draw.count()) == draw.count();
  }

  void commit(List<EntryChange> changes, long position) {
    // The last alteration of a sequence takes in those before it.
    for (EntryChange change : changes.reversed()) {
      if (change instanceof EntryChange.KeepSequence(long id, long alteration)) {
        Stored old = byId.get(id);
        if (old != null) {
          put(new Origin(id, origin(old, alteration)));
          put(new Stored(id, old.seenBy(alteration), List.of(), old.droppedAt(), old.claim()));
        }
      } else if (change instanceof EntryChange.Draw(long id, SequenceState from, int count)) {
        put(requireNonNull(byId.get(id)).with(0, from.after(count)));
      } else if (change instanceof EntryChange.Drop drop) {
        Stored old = byId.get(drop.id());
        if (old != null) {
          put(new Stored(old.id(), old.committed(), old.altered(), position, null));
        }
      }
    }
  }

  void forgetDroppedBefore(long horizon) {
    byId.removeIf(sequence -> sequence.droppedAt() != 0 && sequence.droppedAt() < horizon);
    leases.keepOnly(byId::contains);
    counts.removeIf(count -> !byId.contains(count.id()));
    turns.removeIf(count -> !byId.contains(count.id()));
    origins.removeIf(origin -> !byId.contains(origin.id()));
  }
}
