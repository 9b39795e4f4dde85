package turntable.proxy.plan;

import it.unimi.dsi.fastutil.HashCommon;
import java.util.concurrent.atomic.AtomicReferenceArray;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a plan that a template has made only if it is soon wanted again. Making a rarer one anew
 * costs less than having the collector carry it. Races lose a plan, which does no harm.
 */
final class BusyPlans {
  private static final int MAX_SLOTS = 1 << 14;

  /** A plan is kept if it is made twice among about this many. */
  private static final int RECENT = 1 << 11;

  private record Kept(int hash, PlanCache.Key key, CachedPlan plan) {}

  private final AtomicReferenceArray<@Nullable Kept> slots;
  private final int[] madeOnce = new int[RECENT];

  BusyPlans(long most) {
    slots = new AtomicReferenceArray<>(Integer.highestOneBit(Math.clamp(most, 1, MAX_SLOTS)));
  }

  @Nullable CachedPlan find(PlanCache.Key key) {
    int hash = HashCommon.mix(key.hashCode());
    Kept kept = slots.get(hash & (slots.length() - 1));
    return kept != null && kept.hash() == hash && kept.key().equals(key) ? kept.plan() : null;
  }

  /** It always takes the place of an older plan of its statement. */
  void offer(PlanCache.Key key, CachedPlan plan) {
    int hash = HashCommon.mix(key.hashCode());
    if (madeOnce[hash & (RECENT - 1)] == hash || find(key) != null) {
      slots.set(hash & (slots.length() - 1), new Kept(hash, key, plan));
    }
    madeOnce[hash & (RECENT - 1)] = hash;
  }

  void forget(PlanCache.Key key) {
    if (find(key) != null) {
      slots.set(HashCommon.mix(key.hashCode()) & (slots.length() - 1), null);
    }
  }
}
