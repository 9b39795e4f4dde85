package turntable.control.subscription;

import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import java.sql.SQLException;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;

/**
 * For tables that may be meant to differ, how many rows have arrived from each transaction of the
 * source since each table's {@link Progress#horizonOf horizon}. What is forgotten here can only
 * stop the subscription.
 */
final class SentWrites {
  /** Up to 16 MB for one table, and only while its horizon stands still. */
  private static final int MAX_TRANSACTIONS = 1 << 20;

  private final Map<Long, Int2IntOpenHashMap> byTable = new ConcurrentHashMap<>();
  private final Set<Long> writtenLately = new HashSet<>();
  private final Set<Long> writtenSinceBegin = new HashSet<>();

  /** A transaction that is read again is counted anew. */
  void noteBegin() {
    writtenSinceBegin.clear();
  }

  /** {@code leavesRow} is false for a delete. */
  void note(long table, int transaction, boolean leavesRow) {
    Int2IntOpenHashMap known = of(table);
    if (writtenSinceBegin.add(table)) {
      known.remove(transaction);
    }
    if (leavesRow && known.size() < MAX_TRANSACTIONS) {
      known.addTo(transaction, 1);
    }
    writtenLately.add(table);
  }

  Int2IntOpenHashMap of(long table) {
    return byTable.computeIfAbsent(table, _ -> new Int2IntOpenHashMap());
  }

  boolean anyLately() {
    return !writtenLately.isEmpty();
  }

  /** Moves the horizons past the latest writes, and commits. */
  void advanceHorizons(Source source, Sql target, Progress progress) throws SQLException {
    long horizon = source.horizon();
    for (Published table : Published.among(source, writtenLately)) {
      if (progress.follows(table) && !progress.doubts(table)) {
        progress.noteHorizon(target, table, horizon);
        // The source's numbers wrap around.
        of(table.id()).keySet().removeIf((int transaction) -> transaction - (int) horizon < 0);
      }
    }
    target.connection().commit();
    writtenLately.clear();
  }
}
