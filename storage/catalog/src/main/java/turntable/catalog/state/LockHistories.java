package turntable.catalog.state;

import it.unimi.dsi.fastutil.longs.Long2LongMap;
import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import java.util.List;
import java.util.function.LongConsumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import turntable.catalog.api.Lineage;
import turntable.catalog.api.LockHistory;
import turntable.catalog.api.LockTrace;
import turntable.catalog.api.Outcome.Reason;
import turntable.catalog.api.Part;

/** Each table's lock history, and the check that a commit's locks were not also another's. */
final class LockHistories {
  record OfTable(long tableId, LockHistory history) {}

  private final IdMap<OfTable> byTable = new IdMap<>(OfTable::tableId);

  /**
   * No snapshot has it, and no outcome depends on it. Without it, more holders lose their locks.
   */
  private final Long2LongMap lineages = new Long2LongOpenHashMap();

  private final LongConsumer changed;

  /** {@code changed} is told the id of each table whose history or lineage is changed. */
  LockHistories(LongConsumer changed) {
    this.changed = changed;
  }

  LockHistory of(long tableId) {
    OfTable table = byTable.get(tableId);
    return table == null ? LockHistory.EMPTY : table.history();
  }

  long lineageSince(long tableId) {
    return lineages.getOrDefault(tableId, of(tableId).any().otherPosition());
  }

  /** Why a commit with this trace may not apply, or null if it may. */
  @Nullable Reason check(LockTrace trace, @Nullable TableState table) {
    if (table == null || table.head().definedAt() != trace.definedAt()) {
      return Reason.SCHEMA;
    }
    if (trace.epoch() < table.head().route().trustedSince()) {
      return Reason.DISTRUSTED;
    }
    return of(trace.tableId()).any().otherAfter(trace.tenure(), trace.since())
        ? Reason.LOCKS
        : null;
  }

  /** Notes a commit that applied. A part without a trace is foreign to every holder. */
  void note(List<Part> parts, List<LockTrace> traces, long position) {
    for (LockTrace trace : traces) {
      note(trace.tableId(), trace.tenure(), position, trace.beyondRows());
    }
    for (Part part : parts) {
      LockHistory history = of(part.tableId());
      if (history.any().position() != position && part.definedAt() != 0) {
        note(part.tableId(), LockHistory.NO_TENURE, position, false);
      }
    }
  }

  private void note(long tableId, long tenure, long position, boolean beyondRows) {
    LockHistory history = of(tableId);
    if (!Lineage.isShared(tenure, history.any().tenure())) {
      lineages.remove(tableId);
    } else if (tenure != history.any().tenure()) {
      lineages.putIfAbsent(tableId, history.any().otherPosition());
    }
    byTable.put(new OfTable(tableId, history.then(tenure, position, beyondRows)));
    changed.accept(tableId);
  }

  void put(OfTable table) {
    lineages.remove(table.tableId());
    byTable.put(table);
    changed.accept(table.tableId());
  }

  void remove(long tableId) {
    lineages.remove(tableId);
    byTable.remove(tableId);
    changed.accept(tableId);
  }

  Stream<OfTable> all() {
    return byTable.copy();
  }
}
