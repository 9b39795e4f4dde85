package turntable.engine.write.piece;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import turntable.catalog.api.SequenceState;
import turntable.engine.run.Services;
import turntable.engine.write.lock.Waits;
import turntable.engine.write.table.Transactions;
import turntable.net.Address;

/**
 * What all the lanes of a node share.
 *
 * @param borrowers the ids under which locks are borrowed now
 * @param sequences where each sequence stood when this node last drew from it
 */
record Workshop(
    Services services,
    Transactions transactions,
    Waits waits,
    Address self,
    Set<Long> borrowers,
    Cache<Long, SequenceState> sequences) {
  /** Forgetting one costs a question to the catalog. */
  private static final int KNOWN_SEQUENCES = 10_000;

  Workshop(Services services, Transactions transactions, Waits waits, Address self) {
    this(
        services,
        transactions,
        waits,
        self,
        ConcurrentHashMap.newKeySet(),
        Caffeine.newBuilder().maximumSize(KNOWN_SEQUENCES).executor(Runnable::run).build());
  }
}
