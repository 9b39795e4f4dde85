package turntable.catalog.state;

import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import turntable.catalog.api.LockHistory;
import turntable.catalog.api.LockTrace;
import turntable.catalog.api.Outcome.Reason;
import turntable.catalog.api.Part;

/** Each table's lock history, and the check that a commit's locks were not also another's. */
final class LockHistories {
  record OfTable(long tableId, LockHistory history) {}

  private final IdMap<OfTable> byTable = new IdMap<>(OfTable::tableId);

  LockHistory of(long tableId) {
    OfTable table = byTable.get(tableId);
    return table == null ? LockHistory.EMPTY : table.history();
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
      put(
          new OfTable(
              trace.tableId(),
              of(trace.tableId()).then(trace.tenure(), position, trace.beyondRows())));
    }
    for (Part part : parts) {
      LockHistory history = of(part.tableId());
      if (history.any().position() != position && part.definedAt() != 0) {
        put(new OfTable(part.tableId(), history.then(LockHistory.NO_TENURE, position, false)));
      }
    }
  }

  void put(OfTable table) {
    byTable.put(table);
  }

  void remove(long tableId) {
    byTable.remove(tableId);
  }

  Stream<OfTable> all() {
    return byTable.copy();
  }
}
