package turntable.catalog.state;

import java.util.Comparator;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.LongPredicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import turntable.catalog.api.SequenceLease;
import turntable.catalog.api.SequenceRequest;
import turntable.catalog.api.SequenceState;

/** Who may draw from each sequence without asking. */
final class GrantedLeases {
  /** How many leases a sequence has had, and the last of them unless that has ended. */
  record OfSequence(long id, long granted, long seized, @Nullable SequenceLease held) {}

  private final IdMap<OfSequence> byId = new IdMap<>(OfSequence::id);

  /** Of the sequences that have had a lease seized. Read points look here without a lock. */
  private final Map<Long, Long> lineages = new ConcurrentHashMap<>();

  Stream<OfSequence> all() {
    return byId.copy().sorted(Comparator.comparingLong(OfSequence::id));
  }

  void put(OfSequence leases) {
    byId.put(leases);
    if (leases.seized() > 0) {
      lineages.put(leases.id(), leases.seized() + 1);
    }
  }

  private OfSequence of(long id) {
    OfSequence known = byId.get(id);
    return known != null ? known : new OfSequence(id, 0, 0, null);
  }

  @Nullable SequenceLease held(long id) {
    return of(id).held();
  }

  /** For any thread. One that is newer than a read point only confirms less. */
  long lineage(long id) {
    return lineages.getOrDefault(id, 1L);
  }

  /**
   * Begins a lease where the sequence stands, or reserves more for the asker's. Returns the one
   * that is then held, which may be another's.
   */
  SequenceLease grant(long id, SequenceState state, SequenceRequest.Lease wish) {
    OfSequence before = of(id);
    SequenceLease old =
        before.held() != null
            ? before.held()
            : new SequenceLease(before.granted() + 1, lineage(id), wish.holder(), state, 0);
    if (!old.holder().equals(wish.holder())) {
      return old;
    }
    long wanted = (wish.number() == old.number() ? wish.drawn() : 0) + wish.ahead();
    long reserved = Math.max(old.reserved(), old.start().available(wanted));
    SequenceLease lease =
        new SequenceLease(old.number(), old.lineage(), old.holder(), old.start(), reserved);
    put(new OfSequence(id, lease.number(), before.seized(), lease));
    return lease;
  }

  /** Returns where the sequence then stands, or null if that lease had ended already. */
  @Nullable SequenceState end(long id, SequenceRequest.EndLease end) {
    OfSequence before = of(id);
    SequenceLease lease = before.held();
    if (lease == null || lease.number() != end.number()) {
      return null;
    }
    Long drawn = end.drawn();
    put(new OfSequence(id, before.granted(), before.seized() + (drawn == null ? 1 : 0), null));
    return lease.start().after(drawn == null ? lease.reserved() : drawn);
  }

  void keepOnly(LongPredicate exists) {
    byId.removeIf(leases -> !exists.test(leases.id()));
    lineages.keySet().removeIf(id -> !exists.test(id));
  }
}
