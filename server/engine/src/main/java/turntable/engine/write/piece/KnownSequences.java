package turntable.engine.write.piece;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import java.time.Duration;
import org.jspecify.annotations.Nullable;
import turntable.catalog.api.SequenceState;
import turntable.net.Deadline;

/** What a node's batches guess their serial values from. The catalog checks every guess. */
final class KnownSequences {
  /** Forgetting one costs a question to the catalog. */
  private static final int MOST = 10_000;

  /** Finding that it is still shared costs one rejected chain. */
  private static final Duration SHARED_FOR = Duration.ofSeconds(10);

  /**
   * Where a sequence stands once the commits on their way have applied.
   *
   * @param writerId that of the table whose pieces drew. Under a later one, others may have drawn.
   */
  record Standing(SequenceState state, long alterations, long writerId) {}

  private final Cache<Long, Standing> standings = newCache();
  private final Cache<Long, Deadline> sharedUntil = newCache();

  private static <V> Cache<Long, V> newCache() {
    return Caffeine.newBuilder().maximumSize(MOST).executor(Runnable::run).build();
  }

  @Nullable Standing find(long id, long writerId) {
    Standing known = standings.getIfPresent(id);
    return known != null && known.writerId() == writerId ? known : null;
  }

  void put(long id, Standing standing) {
    standings.put(id, standing);
  }

  /** False unless it still stands there. */
  boolean advance(long id, Standing from, int count) {
    return standings
        .asMap()
        .replace(
            id, from, new Standing(from.state().after(count), from.alterations(), from.writerId()));
  }

  void forget(long id) {
    standings.invalidate(id);
  }

  /** Whether another's draw has made a guess wrong lately. */
  boolean isShared(long id) {
    Deadline until = sharedUntil.getIfPresent(id);
    return until != null && !until.passed();
  }

  void noteShared(long id) {
    sharedUntil.put(id, Deadline.after(SHARED_FOR));
  }
}
