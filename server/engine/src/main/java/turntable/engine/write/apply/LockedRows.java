package turntable.engine.write.apply;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import turntable.engine.run.AgainException;
import turntable.engine.write.chain.Head;
import turntable.engine.write.rows.Expectations;
import turntable.engine.write.rows.Layout;
import turntable.engine.write.rows.RowKey;
import turntable.engine.write.rows.Version;
import turntable.engine.write.table.Locking;
import turntable.engine.write.table.TableWriter;
import turntable.engineapi.LockMode;
import turntable.engineapi.Request;
import turntable.sql.SqlException;
import turntable.table.Row;
import turntable.table.Snapshot;

/** The keys that one statement has locked: what it found at each, and what it has put there. */
public final class LockedRows {
  public static final class Slot {
    private final NewestRows.Found found;

    /**
     * Whether what was committed there must still be at the commit. An earlier statement, or the
     * row's primary key, may vouch for it.
     */
    private final boolean checked;

    private @Nullable Row row;
    private boolean written;

    /** Whether it has a row that the statement was looking for. */
    private boolean wanted;

    private LockMode held;

    /** How the transaction must go on holding it, if at all. */
    private @Nullable LockMode needed;

    private Slot(RowKey key, NewestRows.Found found, LockMode held) {
      this.held = held;
      this.found = found;
      this.checked = !found.own() && (key.primary() || found.row() == null);
      this.row = found.row();
    }

    public @Nullable Row row() {
      return row;
    }

    /** Keeps the lock until the transaction ends, also if nothing is written here. */
    public void keep(LockMode mode) {
      needed = needed == null ? mode : needed.and(mode);
    }

    private void put(@Nullable Row changed, LockMode mode) {
      row = changed;
      written = true;
      keep(mode);
    }
  }

  private final WriteRun run;
  private final Layout layout;
  private final @Nullable Locking locking;
  private final NewestRows newest;
  private final Map<RowKey, Slot> slots = new LinkedHashMap<>();

  private boolean lookedUnlocked;
  private long busyThrough;

  /** Without {@code locking}, the transaction has the table to itself. */
  public LockedRows(WriteRun run, @Nullable Locking locking) {
    this(run, locking, new NewestRows(run, locking));
  }

  private LockedRows(WriteRun run, @Nullable Locking locking, NewestRows newest) {
    this.run = run;
    this.layout = run.layout();
    this.locking = locking;
    this.busyThrough = run.view().committed().version();
    this.newest = newest;
  }

  /** For one who finds the rows itself, and afterwards takes the locks of the {@link #effect}. */
  public static LockedRows over(WriteRun run, Function<RowKey, @Nullable Row> rows) {
    return new LockedRows(run, null, new NewestRows(run, null, rows));
  }

  /** Every key that it has taken so far, whether or not it would keep the lock. */
  public Map<RowKey, LockMode> taken() {
    Map<RowKey, LockMode> taken = new HashMap<>();
    slots.forEach((key, slot) -> taken.put(key, slot.held));
    return taken;
  }

  /** The rows that it has taken, as they were before it changed any. */
  public List<Row> found() {
    return slots.entrySet().stream()
        .filter(each -> each.getKey().primary())
        .flatMap(each -> Stream.ofNullable(each.getValue().found.row()))
        .toList();
  }

  /** Null if the transaction has the table to itself. */
  @Nullable Locking locking() {
    return locking;
  }

  boolean has(RowKey key) {
    return slots.containsKey(key);
  }

  public Head.Sight sight() {
    return newest.sight();
  }

  /** Runs work on these rows. Even its error may tell of a change that is not committed. */
  public <T> T unlessFailing(Supplier<T> work) {
    try {
      return work.get();
    } catch (SqlException error) {
      if (locking != null) {
        locking.releaseStep();
        sight().awaitCommitted();
      }
      throw error;
    }
  }

  public Slot take(RowKey key, LockMode mode) {
    return requireNonNull(take(key, mode, true));
  }

  /**
   * Locks a key and looks at its newest state. Null if it is locked and the caller is not {@code
   * patient}.
   */
  public @Nullable Slot take(RowKey key, LockMode mode, boolean patient) {
    Slot slot = slots.get(key);
    if (slot != null && slot.held.covers(mode)) {
      return slot;
    }
    if (locking != null && !locking.acquire(key, mode, patient)) {
      return null;
    }
    if (slot == null) {
      slot = new Slot(key, newest.look(key), mode);
      slots.put(key, slot);
    } else if (!slot.held.blocks(LockMode.CHANGE)) {
      // That lock has let others change the row since it was looked at.
      Slot shared = slot;
      slot = new Slot(key, newest.look(key), shared.held.and(mode));
      slot.wanted = shared.wanted;
      slot.needed = shared.needed;
      slots.put(key, slot);
    } else {
      slot.held = slot.held.and(mode);
    }
    return slot;
  }

  /**
   * Frees a key whose row the statement does not want after all. Whoever it waits for next may need
   * that key. One that it has used stays locked.
   */
  private void leave(RowKey key) {
    Slot slot = slots.get(key);
    if (locking != null && slot != null && slot.needed == null && !slot.wanted) {
      slots.remove(key);
      locking.release(key);
      lookedUnlocked = true;
    }
  }

  /** Locks the row with this id, if the key still leads to it. Otherwise the key stays free. */
  public @Nullable Slot takeRow(RowKey key, long id, LockMode mode) {
    return ifRow(key, id, take(key, mode));
  }

  /** As {@link #takeRow}, for a key that has been taken. */
  public @Nullable Slot ifRow(RowKey key, long id, Slot slot) {
    if (slot.row != null && slot.row.id() == id) {
      slot.wanted = true;
      return slot;
    }
    leave(key);
    return null;
  }

  /**
   * Waits for a key, and returns whether its row was changed under the lock that was in the way.
   */
  public boolean awaitChange(RowKey key, LockMode mode) {
    Locking held = requireNonNull(locking);
    BooleanSupplier changed = held.writer().locks().watchObstacle(held.holder(), key, mode);
    take(key, mode);
    return changed.getAsBoolean();
  }

  /**
   * Whether the row with this stamp has been replaced, and those who keep this mode off its key
   * lock only what came after it.
   */
  public boolean isReplaced(RowKey key, long stamp, LockMode mode) {
    Locking held = requireNonNull(locking);
    if (RowKey.stampOf(peek(key)) == stamp
        || (LockMode.FOR_KEY_SHARE.blocks(mode)
            && held.writer().locks().isSharedThroughChange(held.holder(), key))) {
      return false;
    }
    sight().awaitCommitted();
    return true;
  }

  /** What is at a key now, without a lock. */
  public @Nullable Row peek(RowKey key) {
    Slot slot = slots.get(key);
    return slot != null ? slot.row : newest.look(key).row();
  }

  /**
   * The row that has a key which an insert wants, or null once the key is locked for the insert.
   * See {@link NewestRows#awaitOccupant}.
   */
  public @Nullable Row occupant(RowKey key) {
    Slot slot = slots.get(key);
    if (slot != null && slot.row != null) {
      return slot.row;
    }
    slot = take(key, LockMode.CHANGE_KEY, false);
    if (slot == null) {
      newest.awaitChanges(key);
    }
    while (slot == null || (slot.row != null && !slot.found.own())) {
      leave(key);
      lookedUnlocked = true;
      Row row = newest.awaitOccupant(key);
      if (row != null) {
        return row;
      }
      slot = take(key, LockMode.CHANGE_KEY);
    }
    return slot.row;
  }

  /** The keys that others have locked against this mode, or have written since the last call. */
  public Set<RowKey> busyKeys(LockMode mode) {
    Set<RowKey> busy = new HashSet<>();
    if (locking == null) {
      return busy;
    }
    busy.addAll(locking.writer().locks().lockedAgainst(locking.holder(), mode));
    // A write that leaves the key alone would not have kept FOR KEY SHARE off.
    if (LockMode.CHANGE.blocks(mode) && run.request().mode() == Request.Mode.READ_COMMITTED) {
      Head head = locking.writer().head();
      busy.addAll(head.pendingKeys());
      Version version = head.version();
      run.changes().visitBetween(busyThrough, version, row -> busy.add(layout.primaryKey(row)));
      busyThrough = Math.max(busyThrough, version.number());
    }
    busy.removeIf(key -> !key.primary() || slots.containsKey(key) || run.hasWritten(key));
    return busy;
  }

  /** Whether {@link #busyKeys} has met commits after the read point. */
  public boolean fellBehind() {
    return busyThrough > run.view().committed().version();
  }

  /** Whether the table has changes that the read point lacks. */
  private boolean tableMovedOn() {
    return locking != null
        && (locking.writer().head().version().number() > run.view().committed().version()
            || !locking.writer().head().quiet());
  }

  /** Whether it met a key in another state than at the read point. */
  public boolean sawNewer() {
    return tableMovedOn()
        && (lookedUnlocked
            || slots.entrySet().stream()
                .anyMatch(each ->
                    RowKey.stampOf(each.getValue().found.row())
                        != RowKey.stampOf(each.getKey().findIn(run.view().own()))));
  }

  public void insert(Row row) {
    run.keyLog().note(run, null, row);
    for (RowKey key : layout.keys(row)) {
      if (key.primary() && !layout.hasPrimaryKey()) {
        // No one else can want a new row id.
        slots.put(key, new Slot(key, new NewestRows.Found(null, true, null), LockMode.CHANGE_KEY));
      }
      occupy(key, row);
    }
  }

  /**
   * Replaces the row at a locked key. A unique key is left alone while it leads to the same primary
   * key.
   */
  public void update(RowKey key, Row row) {
    Slot slot = take(key, LockMode.CHANGE);
    Row old = requireNonNull(slot.row());
    run.keyLog().note(run, old, row);
    boolean moves = !key.equals(layout.primaryKey(row));
    if (moves) {
      vacate(key);
      occupy(layout.primaryKey(row), row);
    } else {
      slot.put(row, LockMode.CHANGE);
    }
    if (!layout.haveSameKeyColumns(old, row)) {
      take(key, LockMode.CHANGE_KEY).keep(LockMode.CHANGE_KEY);
    }
    for (int constraint = RowKey.PRIMARY + 1; constraint < layout.constraints(); constraint++) {
      RowKey before = layout.key(constraint, old);
      RowKey after = layout.key(constraint, row);
      if (moves || !Objects.equals(before, after)) {
        if (before != null) {
          vacate(before);
        }
        if (after != null) {
          occupy(after, row);
        }
      }
    }
  }

  public void delete(RowKey key) {
    Row old = requireNonNull(take(key, LockMode.CHANGE_KEY).row());
    run.keyLog().note(run, old, null);
    layout.keys(old).forEach(this::vacate);
  }

  private void vacate(RowKey key) {
    take(key, LockMode.CHANGE_KEY).put(null, LockMode.CHANGE_KEY);
  }

  private void occupy(RowKey key, Row row) {
    if (occupant(key) != null) {
      throw Constraints.duplicate(run, key);
    }
    if (run.request().mode() == Request.Mode.REPEATABLE_READ
        && !requireNonNull(slots.get(key)).written
        && key.findIn(run.view().own()) != null) {
      run.noteFreedKey();
    }
    take(key, LockMode.CHANGE_KEY).put(row, LockMode.CHANGE_KEY);
  }

  /**
   * The statement's whole effect.
   *
   * @param byKey has null for a key that it frees
   * @param locks those that the transaction must keep
   * @param beyondRows whether the transaction's rows may not show one of those
   */
  public record Effect(
      List<Row> rows,
      Map<RowKey, @Nullable Row> byKey,
      Expectations expectations,
      long rowDelta,
      Map<RowKey, LockMode> locks,
      boolean beyondRows) {
    /**
     * The rows that a lost answer would be read back from. They lack a deleted row whose key has
     * passed to another.
     */
    public List<Long> ids() {
      return rows.size() == 1
          ? List.of(rows.getFirst().id())
          : rows.stream().map(Row::id).distinct().toList();
    }
  }

  public Effect effect() {
    List<Row> rows = new ArrayList<>();
    Map<RowKey, @Nullable Row> byKey = new HashMap<>();
    Map<RowKey, LockMode> locks = new LinkedHashMap<>();
    Expectations expectations = new Expectations();
    long rowDelta = 0;
    boolean beyondRows = false;
    for (Map.Entry<RowKey, Slot> entry : slots.entrySet()) {
      RowKey key = entry.getKey();
      Slot slot = entry.getValue();
      if (slot.needed == null) {
        continue;
      }
      locks.put(key, slot.needed);
      Row found = slot.found.row();
      if (!slot.written || (found == null && slot.row == null)) {
        beyondRows = true;
        continue;
      }
      // A key that an earlier statement added, and this one removes.
      beyondRows |=
          slot.row == null && slot.found.own() && locking != null && sight().find(key) == null;
      byKey.put(key, slot.row);
      if (slot.checked) {
        expectations.expect(key, RowKey.stampOf(slot.found.committed()));
      }
      if (key.primary()) {
        rows.add(slot.row != null ? slot.row : deletionOf(requireNonNull(found)));
        rowDelta += (slot.row != null ? 1 : 0) - (found != null ? 1 : 0);
      }
    }
    return new Effect(rows, byKey, expectations, rowDelta, locks, beyondRows);
  }

  /**
   * Waits until all that the statement saw is committed, and returns a version at which the keys
   * that it keeps are as it found them. Only another writer's commit can have changed them.
   */
  public Version confirm() {
    sight().awaitCommitted();
    TableWriter writer = requireNonNull(locking).writer();
    writer.head().settle();
    Version version = writer.head().version();
    if (!sight().undisturbed()) {
      Snapshot table = writer.changes().at(version);
      slots.forEach((key, slot) -> {
        if (slot.needed != null && slot.checked && !isAsFound(key.findIn(table), slot)) {
          throw AgainException.overtaken();
        }
      });
    }
    return version;
  }

  private static boolean isAsFound(@Nullable Row row, Slot slot) {
    Row found = slot.found.committed();
    return (slot.needed == LockMode.FOR_KEY_SHARE && row != null && found != null)
        ? row.id() == found.id()
        : RowKey.stampOf(row) == RowKey.stampOf(found);
  }

  private Row deletionOf(Row row) {
    return new Row(row.id(), run.stamp(), true, row.values());
  }
}
