package turntable.engine.write.lock;

import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import turntable.engine.write.rows.RowKey;
import turntable.net.TimeLimits;

/**
 * Lets a session that has waited for a lock as a piece join its queue where it would have stood by
 * itself. The guard of the table's {@link Locks} covers it.
 */
final class Seniority {
  private record Claim(int session, @Nullable RowKey key) {}

  private final Map<Claim, Long> since = new HashMap<>(0);

  /** {@code nanoTime} is when its wait began. */
  void note(int session, @Nullable RowKey key, long nanoTime) {
    since.put(new Claim(session, key), nanoTime);
  }

  /** Since when a session that now joins a queue has been waiting. */
  long take(int session, @Nullable RowKey key) {
    long now = System.nanoTime();
    since.values().removeIf(start -> now - start > TimeLimits.SILENCE.toNanos());
    return Objects.requireNonNullElse(since.remove(new Claim(session, key)), now);
  }
}
