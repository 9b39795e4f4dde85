package turntable.engine.write.lock;

import static java.util.Objects.requireNonNull;

import java.util.LinkedHashMap;
import java.util.SequencedMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongFunction;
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

  private record Standing(
      long since, LongPredicate isForStatement, Deadline until, CompletableFuture<Void> back) {}

  /** The oldest is first. */
  private final SequencedMap<Claim, Standing> standings = new LinkedHashMap<>(0);

  /** {@code nanoTime} is when its wait began. The result is done once it stands there again. */
  CompletableFuture<Void> note(
      int session, LongPredicate isForStatement, @Nullable RowKey key, long nanoTime) {
    expire();
    CompletableFuture<Void> back = new CompletableFuture<>();
    standings.putLast(
        new Claim(session, key),
        new Standing(nanoTime, isForStatement, Deadline.after(TimeLimits.SILENCE), back));
    return back;
  }

  /** Has a request join a queue, with the time since when it has been waiting. */
  <T> T rejoin(Waiting waiting, @Nullable RowKey key, LongFunction<T> join) {
    expire();
    Standing standing = standings.remove(new Claim(waiting.session(), key));
    boolean senior = standing != null && standing.isForStatement().test(waiting.statementTime());
    T joined = join.apply(senior ? requireNonNull(standing).since() : System.nanoTime());
    if (standing != null) {
      standing.back().complete(null);
    }
    return joined;
  }

  /** For one that is back, but has to stand behind a large write before it can join the queue. */
  void noteBack(int session, @Nullable RowKey key) {
    Standing standing = standings.get(new Claim(session, key));
    if (standing != null) {
      standing.back().complete(null);
    }
  }

  private void expire() {
    while (!standings.isEmpty() && standings.firstEntry().getValue().until().passed()) {
      standings.pollFirstEntry();
    }
  }
}
