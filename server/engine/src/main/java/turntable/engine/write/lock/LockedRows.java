package turntable.engine.write.lock;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import turntable.engine.run.Execution;
import turntable.engine.write.Constraints;
import turntable.engine.write.Layout;
import turntable.engine.write.WriteRun;
import turntable.engine.write.chain.Head;
import turntable.engine.write.seal.Expectations;
import turntable.table.Row;

/** The keys that one statement has locked: what it found at each, and what it has put there. */
public final class LockedRows {
  public static final class Slot {
    private final @Nullable Row found;

    /**
     * Whether {@code found} must still be there at the commit. An earlier statement, or another
     * key, may vouch for it.
     */
    private final boolean checked;

    private @Nullable Row row;
    private boolean written;

    private Slot(@Nullable Row found, boolean checked) {
      this.found = found;
      this.checked = checked;
      this.row = found;
    }

    public @Nullable Row row() {
      return row;
    }

    private void put(@Nullable Row changed) {
      row = changed;
      written = true;
    }
  }

  private final WriteRun run;
  private final Layout layout;
  private final @Nullable Locking locking;
  private final Head.@Nullable Sight sight;
  private final Map<RowKey, Slot> slots = new LinkedHashMap<>();

  /** Without {@code locking}, the transaction has the table to itself. */
  public LockedRows(WriteRun run, @Nullable Locking locking) {
    this.run = run;
    this.layout = run.layout();
    this.locking = locking;
    this.sight = locking == null ? null : locking.writer().head().new Sight();
  }

  public Head.Sight sight() {
    return requireNonNull(sight);
  }

  public Slot take(RowKey key) {
    return requireNonNull(take(key, true));
  }

  /**
   * Locks a key and looks at its newest state. Null if it is locked and the caller is not {@code
   * patient}.
   */
  public @Nullable Slot take(RowKey key, boolean patient) {
    Slot slot = slots.get(key);
    if (slot == null && (locking == null || locking.acquire(key, patient))) {
      Execution.View view = run.view();
      if (sight == null || (view.staged() && key.differs(view.own(), view.committed()))) {
        slot = new Slot(key.findIn(view.own()), false);
      } else {
        Row found = sight.find(key);
        slot = new Slot(found, key.primary() || found == null);
      }
      slots.put(key, slot);
    }
    return slot;
  }

  public List<RowKey> lockedByOthers() {
    return locking == null ? List.of() : locking.writer().locks().heldByOthers(locking.holder());
  }

  /**
   * Locks and returns those of these rows that have been given another primary key since the read
   * point.
   */
  public List<Row> takeMoved(Set<Long> ids) {
    List<Row> moved = new ArrayList<>();
    Set<Long> sought = new HashSet<>(ids);
    Set<Long> triedStamps = new HashSet<>();
    for (boolean again = true; again && !sought.isEmpty(); ) {
      again = false;
      for (Row hint : lastWritten(sought)) {
        Row row = take(layout.primaryKey(hint)).row();
        if (row != null && row.id() == hint.id()) {
          moved.add(row);
          sought.remove(row.id());
        } else {
          // It may have moved again while this statement waited for the lock.
          again |= triedStamps.add(hint.stamp());
        }
      }
    }
    return moved;
  }

  private Collection<Row> lastWritten(Set<Long> ids) {
    Map<Long, Row> last = new HashMap<>();
    if (locking != null && layout.hasPrimaryKey()) {
      Head head = locking.writer().head();
      head.drain();
      run.changes()
          .visitBetween(
              run.view().committed().version(),
              head.version(),
              row -> {
                if (!row.deleted() && ids.contains(row.id())) {
                  last.put(row.id(), row);
                }
              });
      head.pendingRows().stream()
          .filter(row -> ids.contains(row.id()))
          .forEach(row -> last.put(row.id(), row));
    }
    return last.values();
  }

  public void insert(Row row) {
    for (RowKey key : layout.keys(row)) {
      if (key.primary() && !layout.hasPrimaryKey()) {
        // No one else can want a new row id, but a lock on the whole table must hold the insert
        // back.
        if (locking != null) {
          locking.acquire(key, true);
        }
        slots.put(key, new Slot(null, false));
      }
      occupy(key, row);
    }
  }

  /**
   * Replaces the row at a locked key. A unique key is left alone while it leads to the same primary
   * key.
   */
  public void update(RowKey key, Row row) {
    Row old = requireNonNull(take(key).row());
    boolean moves = !key.equals(layout.primaryKey(row));
    for (int constraint = 0; constraint < layout.constraints(); constraint++) {
      RowKey before = constraint == RowKey.PRIMARY ? key : layout.key(constraint, old);
      RowKey after = layout.key(constraint, row);
      if (moves || constraint == RowKey.PRIMARY || !Objects.equals(before, after)) {
        if (before != null) {
          take(before).put(null);
        }
        if (after != null) {
          occupy(after, row);
        }
      }
    }
  }

  public void delete(RowKey key) {
    layout.keys(requireNonNull(take(key).row())).forEach(each -> take(each).put(null));
  }

  private void occupy(RowKey key, Row row) {
    Slot slot = take(key);
    if (slot.row() != null) {
      throw Constraints.duplicate(run, key);
    }
    slot.put(row);
  }

  /** The statement's whole effect. {@code byKey} has null for a key that it frees. */
  public record Effect(
      List<Row> rows, Map<RowKey, @Nullable Row> byKey, Expectations expectations, long rowDelta) {}

  public Effect effect() {
    List<Row> rows = new ArrayList<>();
    Map<RowKey, @Nullable Row> byKey = new HashMap<>();
    Expectations expectations = new Expectations();
    long rowDelta = 0;
    for (Map.Entry<RowKey, Slot> entry : slots.entrySet()) {
      Slot slot = entry.getValue();
      if (!slot.written || (slot.found == null && slot.row == null)) {
        continue;
      }
      byKey.put(entry.getKey(), slot.row);
      if (slot.checked) {
        expectations.expect(entry.getKey(), RowKey.stampOf(slot.found));
      }
      if (entry.getKey().primary()) {
        rows.add(slot.row != null ? slot.row : deletionOf(requireNonNull(slot.found)));
        rowDelta += (slot.row != null ? 1 : 0) - (slot.found != null ? 1 : 0);
      }
    }
    return new Effect(rows, byKey, expectations, rowDelta);
  }

  public Row deletionOf(Row row) {
    return new Row(row.id(), run.stamp(), true, row.values());
  }
}
