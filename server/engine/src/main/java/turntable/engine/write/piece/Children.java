package turntable.engine.write.piece;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Iterator;
import java.util.List;
import org.jspecify.annotations.Nullable;
import turntable.engine.run.AgainException;
import turntable.engineapi.KeyReport;
import turntable.engineapi.Partnership;
import turntable.engineapi.Piece;
import turntable.engineapi.Reply;
import turntable.engineapi.Values;

/** The foreign keys that one run of a piece has given to rows, until their parents are found. */
final class Children {
  /** {@code keyId} is as in the check, or 0 once the row may have gone again. */
  private record Child(long tableId, Piece.KeyCheck check, List<Object> key, long keyId) {}

  private final Arrival arrival;
  private final RunTables tables;
  private final Counterpart other;
  private final List<Child> unchecked = new ArrayList<>(0);
  private Piece.@Nullable Orphan orphan;

  Children(Arrival arrival, RunTables tables, Counterpart other) {
    this.arrival = arrival;
    this.tables = tables;
    this.other = other;
  }

  void noteWritten(long tableId, StepWrite write) {
    if (write.effect().rowDelta() != write.effect().rows().size()) {
      unchecked.replaceAll(each ->
          each.tableId() == tableId ? new Child(tableId, each.check(), each.key(), 0) : each);
    }
  }

  void note(long tableId, List<Piece.KeyCheck> checks, List<KeyReport> reports) {
    for (int i = 0; i < reports.size(); i++) {
      note(tableId, checks.get(i), reports.get(i));
    }
  }

  private void note(long tableId, Piece.KeyCheck check, KeyReport report) {
    for (@Nullable Object[] key : Values.decodeRows(report.keys())) {
      if (check.watch().referenced()) {
        // The children of a key that has gone cannot be found by a key.
        throw AgainException.stepByStep();
      }
      if (!Arrays.asList(key).contains(null)) {
        unchecked.add(new Child(tableId, check, List.copyOf(Arrays.asList(key)), check.keyId()));
      }
    }
  }

  boolean hasUnchecked() {
    return unchecked.stream().anyMatch(child -> !child.check().deferred());
  }

  /** Locks the parents that either writer wants of this one. Returns the first that is missing. */
  Piece.@Nullable Orphan findParents(int position, boolean deferredToo) {
    for (Iterator<Child> each = unchecked.iterator(); each.hasNext(); ) {
      Child child = each.next();
      Piece.KeyCheck check = child.check();
      if (deferredToo || !check.deferred()) {
        each.remove();
        if (!arrival.has(check.parentId())) {
          var _ =
              other.ask(position, check.parentId(), check.constraint(), child.key(), child.keyId());
        } else if (!tables.lockParent(
            position, check.parentId(), check.constraint(), child.key())) {
          noteOrphan(child.keyId(), Values.encode(new ArrayList<>(child.key())));
        }
      }
    }
    for (Partnership.Key key : other.askedAt(position)) {
      if (!tables.lockParent(
          position, key.tableId(), key.constraint(), Counterpart.valuesOf(key))) {
        noteOrphan(key.keyId(), key.values());
      }
    }
    return orphan;
  }

  /** PostgreSQL goes row by row, and the order of two foreign keys' rows is not known here. */
  private void noteOrphan(long keyId, byte[] values) {
    if (keyId == 0 || (orphan != null && orphan.keyId() != keyId)) {
      throw new AgainException(Reply.Why.WOULD_WAIT);
    }
    orphan = orphan == null ? new Piece.Orphan(keyId, values) : orphan;
  }
}
