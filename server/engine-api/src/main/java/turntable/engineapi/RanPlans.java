package turntable.engineapi;

import java.util.List;
import turntable.net.Method;

/**
 * For EXPLAIN ANALYZE: the plans that one node has run for a statement, with their rows and times.
 */
public record RanPlans(List<String> lines) {
  /** Asks by {@link Terms#profile}. The node then forgets them. */
  public static final Method<Long, RanPlans> TAKE =
      Method.of("engine.ranPlans", Long.class, RanPlans.class);
}
