package turntable.engine.write.apply;

import static java.util.Objects.requireNonNull;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import turntable.engine.write.rows.Changes;
import turntable.engine.write.rows.RowKey;
import turntable.engine.write.rows.RowMemory;
import turntable.engine.write.rows.Version;
import turntable.engine.write.table.Locking;
import turntable.engineapi.LockMode;
import turntable.sql.SqlException;
import turntable.sql.memory.Effort;
import turntable.table.Row;
import turntable.table.Snapshot;

/**
 * Finds, many at a time, the rows that others' commits have put out of a locking query. To meet
 * them a LIMIT at a time costs a whole query for each, and never catches up with other workers.
 */
final class DroppedRows {
  /** Until then the query meets each row, and locks it, as PostgreSQL does. */
  private static final int ROUNDS_IN_STEP = 16;

  /** Or until it may have scanned so many rows. */
  private static final int ROWS_IN_STEP = 10_000;

  /** For one look. What is left over, the next look or the query itself will meet. */
  private static final int MAX_KEYS = 100_000;

  private static final int MAX_QUERIES = 64;

  private final WriteRun run;
  private final LockedRows rows;
  private long seenThrough;
  private int rounds;

  DroppedRows(WriteRun run, LockedRows rows) {
    this.run = run;
    this.rows = rows;
    this.seenThrough = run.view().committed().version();
  }

  /** For each round that has lost rows: more keys of this table that the next can do without. */
  Set<RowKey> in(Snapshot table) {
    rounds++;
    Locking locking = rows.locking();
    // A row's newest state is not tested for FOR KEY SHARE.
    if (locking == null
        || run.strength() == LockMode.FOR_KEY_SHARE
        || (rounds <= ROUNDS_IN_STEP
            && rounds * run.request().target().head().rows() <= ROWS_IN_STEP)) {
      return Set.of();
    }
    Version version = locking.writer().head().version();
    Set<RowKey> written = writtenIn(table, version);
    Snapshot newest = run.changes().at(version);
    List<Row> changed = new ArrayList<>();
    Map<Long, RowKey> gone = new HashMap<>();
    try (RowMemory memory = new RowMemory()) {
      for (RowKey key : written) {
        run.job().checkCancelled();
        Row now = key.findIn(newest);
        long id = requireNonNull(key.findIn(table)).id();
        if (now == null || now.id() != id) {
          gone.put(id, key);
        } else if (memory.addOrSpill(1, Changes.sizeOf(now.values()))) {
          changed.add(now);
        }
      }
      boolean all = written.size() < MAX_KEYS && gone.size() + changed.size() == written.size();
      if (!gone.isEmpty()) {
        keepMoved(gone, version);
      }
      seenThrough = all ? Math.max(seenThrough, version.number()) : seenThrough;
      Set<RowKey> dropped = new HashSet<>(gone.values());
      unwanted(changed).forEach(row -> dropped.add(run.layout().primaryKey(row)));
      return dropped;
    }
  }

  private Set<RowKey> writtenIn(Snapshot table, Version through) {
    Set<RowKey> keys = new LinkedHashSet<>();
    run.changes()
        .anyBetween(
            seenThrough,
            through,
            row -> {
              run.job().checkCancelled();
              RowKey key = run.layout().primaryKey(row);
              if (!rows.has(key) && !run.hasWritten(key) && key.findIn(table) != null) {
                keys.add(key);
              }
              return keys.size() == MAX_KEYS;
            });
    return keys;
  }

  /** A row that has had another key may not be gone, and the query follows it. */
  private void keepMoved(Map<Long, RowKey> gone, Version through) {
    run.changes()
        .visitBetween(
            run.view().committed().version(),
            through,
            row -> {
              run.job().checkCancelled();
              if (!row.deleted() && !run.layout().primaryKey(row).equals(gone.get(row.id()))) {
                gone.remove(row.id());
              }
            });
  }

  /** The query's LIMIT shows only a few of the rows that it wants, so they are sought by halves. */
  private List<Row> unwanted(List<Row> changed) {
    List<Row> unwanted = new ArrayList<>();
    Deque<List<Row>> open = new ArrayDeque<>(List.of(changed));
    for (int queries = 0; queries < MAX_QUERIES && !open.isEmpty(); ) {
      List<Row> some = open.remove();
      if (some.isEmpty()) {
        continue;
      }
      queries++;
      if (wantsNone(some)) {
        unwanted.addAll(some);
      } else if (some.size() > 1) {
        open.add(some.subList(0, some.size() / 2));
        open.add(some.subList(some.size() / 2, some.size()));
      }
    }
    return unwanted;
  }

  private boolean wantsNone(List<Row> some) {
    try {
      return run.changesOver(run.changes().only(some)).isEmpty();
    } catch (SqlException failure) {
      // The statement may never get to the row that fails.
      Effort.rethrowIfStopped(failure);
      return false;
    }
  }
}
