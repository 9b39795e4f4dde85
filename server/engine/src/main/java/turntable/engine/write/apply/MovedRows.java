package turntable.engine.write.apply;

import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import turntable.engine.write.chain.Head;
import turntable.engine.write.rows.Proposal;
import turntable.engine.write.rows.RowKey;
import turntable.engine.write.rows.Version;
import turntable.engine.write.table.Locking;
import turntable.engineapi.LockMode;
import turntable.table.Row;
import turntable.table.Snapshot;

/**
 * Finds those rows of some proposals that others have given new primary keys since the snapshot.
 */
final class MovedRows {
  private final WriteRun run;
  private final LockedRows rows;
  private final List<Proposal> proposals;
  private Set<Long> ids = Set.of();

  // By id, the last state that was written, as of the last look at the history.
  private final Map<Long, Row> committed = new HashMap<>(0);
  private final Map<Long, Row> pending = new HashMap<>(0);
  private long readThrough;
  private @Nullable Snapshot table;

  MovedRows(WriteRun run, LockedRows rows, List<Proposal> proposals) {
    this.run = run;
    this.rows = rows;
    this.proposals = proposals;
    this.readThrough = run.view().committed().version();
  }

  /** Locks a row that has left its key, and returns it. Null if it has been deleted. */
  @Nullable Row take(Proposal missing, LockMode mode) {
    long id = missing.id();
    RowKey left = missing.oldKey();
    for (Set<Long> triedStamps = new HashSet<>(); ; ) {
      Row known = table == null ? null : left.findIn(table);
      if (table == null || pending.containsKey(id) || (known != null && known.id() == id)) {
        readHistory();
      }
      Row hint = pending.getOrDefault(id, committed.get(id));
      if (hint == null || !triedStamps.add(hint.stamp())) {
        return null;
      }
      left = run.layout().primaryKey(hint);
      LockedRows.Slot slot = rows.takeRow(left, id, mode);
      if (slot != null) {
        slot.keep(mode);
        return slot.row();
      }
    }
  }

  boolean anyWasChanged() {
    readHistory();
    return !committed.isEmpty() || !pending.isEmpty();
  }

  private void readHistory() {
    Locking locking = rows.locking();
    if (locking == null || !run.layout().hasPrimaryKey()) {
      return;
    }
    if (ids.isEmpty()) {
      ids =
          proposals.stream()
              .filter(each -> !each.inserts())
              .map(Proposal::id)
              .collect(Collectors.toSet());
    }
    Head head = locking.writer().head();
    head.drain();
    // In this order, a commit that applies meanwhile is in one of the two at least.
    pending.clear();
    head.pendingRows().stream()
        .filter(row -> ids.contains(row.id()))
        .forEach(row -> pending.put(row.id(), row));
    Version version = head.version();
    run.changes()
        .visitBetween(
            readThrough,
            version,
            row -> {
              if (!row.deleted() && ids.contains(row.id())) {
                committed.put(row.id(), row);
              }
            });
    readThrough = Math.max(readThrough, version.number());
    table = run.changes().at(version);
  }
}
