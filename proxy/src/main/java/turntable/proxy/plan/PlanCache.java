package turntable.proxy.plan;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import java.util.List;
import org.jspecify.annotations.Nullable;
import turntable.sql.type.SqlType;

/**
 * The plans of the statements seen most, within a share of the heap. A stale one is replaced when
 * next used.
 */
public final class PlanCache {
  /** {@code declared} holds the parameter types that were given, not those inferred. */
  public record Key(String text, List<SqlType> declared, Scope scope) {}

  /** Estimates of a plan's size, with its rewritten and encoded forms. */
  private static final int BYTES_PER_PLAN = 2000;

  private static final int BYTES_PER_CHARACTER = 24;

  /** Longer statements are bulk inserts, which seldom come twice. */
  private static final int MAX_TEXT_LENGTH = 1 << 16;

  private final Cache<Key, CachedPlan> plans;

  public PlanCache(long maxBytes) {
    plans =
        Caffeine.newBuilder()
            .executor(Runnable::run)
            .maximumWeight(maxBytes)
            .weigher((Key key, CachedPlan _) ->
                BYTES_PER_PLAN + BYTES_PER_CHARACTER * key.text().length())
            .build();
  }

  /** A plan that may be stale. */
  public @Nullable CachedPlan find(Key key) {
    return plans.getIfPresent(key);
  }

  public void put(Key key, CachedPlan plan) {
    if (key.text().length() <= MAX_TEXT_LENGTH) {
      plans.put(key, plan);
    }
  }
}
