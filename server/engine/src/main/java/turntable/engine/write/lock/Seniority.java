package turntable.engine.write.lock;

import java.util.LinkedHashMap;
import java.util.SequencedMap;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;
import turntable.engine.write.rows.RowKey;
import turntable.net.Deadline;
import turntable.net.TimeLimits;

/**
 * Lets a session whose request has waited for a lock, and was sent back, join the queue again where
 * it stood. The guard of the table's {@link Locks} covers it.
 */
final class Seniority {
  private record Claim(int session, @Nullable RowKey key) {}

  private record Standing(long since, LongPredicate isForStatement, Deadline until) {}

  /** The oldest is first. */
  private final SequencedMap<Claim, Standing> standings = new LinkedHashMap<>(0);

  /** {@code nanoTime} is when its wait began. */
  void note(int session, LongPredicate isForStatement, @Nullable RowKey key, long nanoTime) {
    expire();
    standings.putLast(
        new Claim(session, key),
        new Standing(nanoTime, isForStatement, Deadline.after(TimeLimits.SILENCE)));
  }

  /** Since when a request that now joins a queue has been waiting. */
  long take(Waiting waiting, @Nullable RowKey key) {
    expire();
    Standing standing = standings.remove(new Claim(waiting.session(), key));
    return standing != null && standing.isForStatement().test(waiting.statementTime())
        ? standing.since()
        : System.nanoTime();
  }

  private void expire() {
    while (!standings.isEmpty() && standings.firstEntry().getValue().until().passed()) {
      standings.pollFirstEntry();
    }
  }
}
