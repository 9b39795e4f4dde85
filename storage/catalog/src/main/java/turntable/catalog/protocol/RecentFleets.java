package turntable.catalog.protocol;

import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.SequencedMap;
import org.jspecify.annotations.Nullable;
import turntable.catalog.api.Fleet;

/**
 * The last few fleets that were handed out, so that a node is sent only what has changed. Not
 * thread-safe.
 */
public final class RecentFleets {
  /** Several heartbeats' worth. A node that is further behind gets the whole fleet. */
  private static final int KEPT = 32;

  private final SequencedMap<Long, Fleet> byVersion = new LinkedHashMap<>();
  private final Map<Long, FleetUpdate> toNewest = new HashMap<>();

  /** Null if {@code knownVersion} is that of {@code current}. */
  public @Nullable FleetUpdate since(long knownVersion, Fleet current) {
    if (byVersion.isEmpty() || byVersion.lastEntry().getKey() != current.version()) {
      byVersion.putLast(current.version(), current);
      toNewest.clear();
      if (byVersion.size() > KEPT) {
        byVersion.pollFirstEntry();
      }
    }
    if (knownVersion == current.version()) {
      return null;
    }
    Fleet known = byVersion.get(knownVersion);
    return known == null
        ? FleetUpdate.between(null, current)
        : toNewest.computeIfAbsent(knownVersion, _ -> FleetUpdate.between(known, current));
  }
}
