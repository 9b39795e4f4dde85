package turntable.engine.write.lock;

import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;
import turntable.engineapi.RevokedLocks;
import turntable.net.Deadline;

/**
 * The rows that a writer has lately taken from holders who had too many for their {@link
 * RevokedLocks} to list. Only this node knows them.
 */
public final class FreedRows {
  /** They matter to those who locked rows in the next moment, until their next statements. */
  private static final Duration KEPT_FOR = Duration.ofMinutes(1);

  public record Rows(List<RevokedLocks.Key> keys, List<Locks.Region> claims) {}

  private record Kept(Rows rows, Deadline until) {}

  /** By the tenure that ended as they were freed. */
  private final Map<Long, Kept> byTenure = new ConcurrentHashMap<>();

  void keep(long tenure, Rows rows) {
    byTenure.put(tenure, new Kept(rows, Deadline.after(KEPT_FOR)));
  }

  /** Null if any row may be among them. */
  @Nullable Rows of(RevokedLocks locks, long tenure) {
    if (locks.keys() != null) {
      return new Rows(locks.keys(), List.of());
    }
    Kept kept = byTenure.get(tenure);
    return kept == null ? null : kept.rows();
  }

  public void expire() {
    byTenure.values().removeIf(kept -> kept.until().passed());
  }
}
