package turntable.proxy.command;

import java.util.HashSet;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The transactions that were writing a table when CONCURRENTLY first met them. As in PostgreSQL, it
 * waits for those and not for later ones. Only the timing depends on this.
 */
final class EarlierWriters {
  private @Nullable Set<Long> left;

  /** {@code open} are the table's writers at this moment. */
  void note(Set<Long> open) {
    if (left == null) {
      left = new HashSet<>(open);
    }
    left.retainAll(open);
  }

  boolean haveEnded() {
    return left != null && left.isEmpty();
  }
}
