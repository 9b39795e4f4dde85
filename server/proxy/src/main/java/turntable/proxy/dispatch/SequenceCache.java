package turntable.proxy.dispatch;

import static java.util.Objects.requireNonNull;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.LongFunction;
import turntable.engineapi.SequenceProtocol.Swap;
import turntable.sql.type.SequenceRef.Drawn;

/**
 * The values that one session has taken of sequences with a CACHE, and not yet used. Engines ask
 * for them on other threads.
 */
public final class SequenceCache {
  private record InHand(long alterations, long own, Drawn values) {}

  private final Map<Long, InHand> bySequence = new HashMap<>(0);

  public synchronized Drawn swap(Swap swap) {
    InHand held = bySequence.remove(swap.sequenceId());
    Drawn values =
        swap.wanted() > 0
                && held != null
                && held.alterations() == swap.alterations()
                && held.own() == swap.own()
            ? held.values()
            : swap.spare();
    Drawn left = values.after(swap.wanted());
    if (left.count() > 0) {
      bySequence.put(swap.sequenceId(), new InHand(swap.alterations(), swap.own(), left));
    }
    return values.upTo(swap.wanted());
  }

  public synchronized void forget(long sequenceId) {
    bySequence.remove(sequenceId);
  }

  public synchronized void clear() {
    bySequence.clear();
  }

  /**
   * Values that were drawn under the transaction's own alteration outlive it only if that commits.
   * Returns what to run then.
   */
  public synchronized Runnable ifCommitted(LongFunction<List<Long>> alterationsOf) {
    List<Long> ids =
        bySequence.keySet().stream()
            .filter(
                id -> alterationsOf.apply(id).contains(requireNonNull(bySequence.get(id)).own()))
            .toList();
    return () -> ids.forEach(this::keep);
  }

  private synchronized void keep(long sequenceId) {
    bySequence.computeIfPresent(
        sequenceId, (_, held) -> new InHand(held.alterations(), 0, held.values()));
  }
}
