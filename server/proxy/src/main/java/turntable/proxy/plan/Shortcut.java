package turntable.proxy.plan;

import java.util.Set;

/**
 * A quicker path for a statement. Each names the needs that it meets, and any other turns it off.
 */
public enum Shortcut {
  CACHED_RESULT(Need.SESSION_VALUES),
  EARLY_READ,
  EARLY_WRITE(Need.WRITER, Need.OTHERS_LOCKS, Need.SESSION_VALUES, Need.CLOCK, Need.VOLATILE_CALLS),
  STEP_OF_PIECE(Need.WRITER, Need.SESSION_VALUES, Need.CLOCK, Need.VOLATILE_CALLS);

  @SuppressWarnings("ImmutableEnumChecker") // It cannot be changed.
  private final Set<Need> met;

  Shortcut(Need... met) {
    this.met = Set.of(met);
  }

  public boolean suits(CachedPlan plan) {
    return met.containsAll(plan.needs());
  }
}
