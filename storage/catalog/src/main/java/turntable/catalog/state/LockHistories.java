package turntable.catalog.state;

import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import turntable.catalog.api.LockHistory;
import turntable.catalog.api.LockTrace;
import turntable.catalog.api.Outcome.Reason;
import turntable.catalog.api.Part;

/** Each table's lock history, and the check that a commit's locks were not also another's. */
final class LockHistories {
  record OfTable(long tableId, LockHistory history) {}

  private final Long2ObjectLinkedOpenHashMap<LockHistory> byTable =
      new Long2ObjectLinkedOpenHashMap<>();

  LockHistory of(long tableId) {
    return byTable.getOrDefault(tableId, LockHistory.EMPTY);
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
      byTable.put(
          trace.tableId(), of(trace.tableId()).then(trace.tenure(), position, trace.beyondRows()));
    }
    for (Part part : parts) {
      LockHistory history = of(part.tableId());
      if (history.any().position() != position && part.definedAt() != 0) {
        byTable.put(part.tableId(), history.then(LockHistory.NO_TENURE, position, false));
      }
    }
  }

  void put(OfTable table) {
    byTable.put(table.tableId(), table.history());
  }

  void remove(long tableId) {
    byTable.remove(tableId);
  }

  List<OfTable> all() {
    List<OfTable> all = new ArrayList<>(byTable.size());
    byTable
        .long2ObjectEntrySet()
        .fastForEach(each -> all.add(new OfTable(each.getLongKey(), each.getValue())));
    return all;
  }
}
