package turntable.control.subscription;

import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.sql.SQLException;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;

/**
 * For tables that may be meant to differ, the source's transactions whose writes have arrived since
 * each table's {@link Progress#horizonOf horizon}. What is forgotten here can only stop the
 * subscription.
 */
final class SentWrites {
  /** Up to 8 MB for one table, and only while its horizon stands still. */
  private static final int MAX_TRANSACTIONS = 1 << 20;

  private final Map<Long, IntSet> byTable = new ConcurrentHashMap<>();
  private final Set<Long> writtenLately = new HashSet<>();

  void note(long table, int transaction) {
    IntSet known = of(table);
    if (known.size() < MAX_TRANSACTIONS) {
      known.add(transaction);
    }
    writtenLately.add(table);
  }

  IntSet of(long table) {
    return byTable.computeIfAbsent(table, _ -> new IntOpenHashSet());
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
        of(table.id()).removeIf((int transaction) -> transaction - (int) horizon < 0);
      }
    }
    target.connection().commit();
    writtenLately.clear();
  }
}
