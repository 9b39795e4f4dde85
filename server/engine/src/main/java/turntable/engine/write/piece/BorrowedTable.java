package turntable.engine.write.piece;

import java.util.HashMap;
import java.util.Map;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import turntable.engine.run.AgainException;
import turntable.engine.write.chain.Head;
import turntable.engine.write.lock.Waiting;
import turntable.engine.write.rows.RowKey;
import turntable.engine.write.rows.Version;
import turntable.engine.write.table.Locking;
import turntable.engine.write.table.TableWriter;
import turntable.engineapi.LockMode;
import turntable.engineapi.StagedPart;
import turntable.table.Row;
import turntable.table.Snapshot;

/** One table as a batch has it: its locks there, and the rows that its pieces have left so far. */
final class BorrowedTable {
  /** What the batch knows of one key. */
  private static final class Slot {
    /** The modes that its locks on the key keep off. */
    int blocked;

    /** Whether another had it when the batch asked. */
    boolean refused;

    boolean looked;

    /** Whether a lock keeps what was found as it is. */
    boolean read;

    @Nullable Row found;

    /** Whether that is of an earlier batch of its line. */
    boolean inherited;

    boolean written;
    @Nullable Row left;
  }

  private final Locking locking;
  private final Supplier<Loan.Reach> reach;
  private final Head.Sight sight;
  private final long since;
  private final Slot whole = new Slot();
  private final Map<RowKey, Slot> slots = new HashMap<>();
  private final Map<RowKey, LockMode> kept = new HashMap<>(0);

  private final @Nullable GuestLine line;

  private long base;
  private long inheritedSince = Long.MAX_VALUE;

  BorrowedTable(Locking locking, Supplier<Loan.Reach> reach, @Nullable GuestLine line) {
    this.line = line;
    this.reach = reach;
    this.locking = locking;
    this.since = writer().head().version().position();
    this.sight = writer().head().new Sight();
  }

  TableWriter writer() {
    return locking.writer();
  }

  /** Locks a key, or with null the table, unless that would take a wait. */
  boolean tryLock(@Nullable RowKey key, LockMode mode) {
    return tryLock(key, key == null ? whole : slotOf(key), mode);
  }

  /** Whether no other transaction has the key in a mode that keeps this one off. */
  boolean isFree(RowKey key, LockMode mode) {
    return writer().locks().isFree(locking.holder(), key, mode);
  }

  private Slot slotOf(RowKey key) {
    return slots.computeIfAbsent(key, _ -> new Slot());
  }

  private boolean tryLock(@Nullable RowKey key, Slot slot, LockMode mode) {
    if (reach.get() == Loan.Reach.PRETENDED || (mode.blocked() & ~slot.blocked) == 0) {
      return true;
    }
    if (reach.get() == Loan.Reach.NEW_KEYS
        && mode != LockMode.GLANCE
        && (slot.refused || (slot.found != null && mode.blocks(LockMode.CHANGE)))) {
      return false;
    }
    try {
      writer().locks().acquire(locking.holder(), key, mode, locking.step(), true, Waiting.NEVER);
    } catch (AgainException _) {
      // This throws if the cause was not another's lock, but the end of this writer.
      var _ = tenure();
      slot.refused = true;
      return false;
    }
    slot.blocked |= mode.blocked();
    return true;
  }

  /** The newest row at a key. It stays so only if the key is locked, at least for a glance. */
  @Nullable Row at(RowKey key) {
    Slot slot = slotOf(key);
    if (slot.written) {
      return slot.left;
    }
    if (!slot.read) {
      GuestLine.Pending pending = line == null ? null : line.pending(writer(), key);
      slot.inherited = pending != null;
      slot.found = pending != null ? pending.row() : writer().head().newest(key);
      inheritedSince = Math.min(inheritedSince, pending != null ? pending.since() : Long.MAX_VALUE);
      slot.looked = true;
      slot.read = (slot.blocked & LockMode.CHANGE.bit()) != 0;
    }
    return slot.found;
  }

  void put(RowKey key, @Nullable Row row) {
    Slot slot = slotOf(key);
    slot.written = true;
    slot.left = row;
  }

  /** Before the batch runs again. Its locks stay. */
  void forgetWrites() {
    slots.values().forEach(slot -> slot.written = false);
  }

  /** Whether the table may have changed other than through the chain since the batch began. */
  boolean isDisturbed() {
    return !sight.undisturbed();
  }

  /** Throws if the locks may be lost. */
  long tenure() {
    return writer().locks().tenureOf(locking.holder());
  }

  /** The head had every commit up to this position before any row was read. */
  long since() {
    return since;
  }

  /** No comparison shows whether another writer has changed a pending row, so the catalog must. */
  long inheritedSince() {
    return inheritedSince;
  }

  boolean isAwaited() {
    return writer().locks().isAwaited(locking.holder());
  }

  /** A link guards the rows that it writes. Any other lock must last until the outcome. */
  void keepUntilOutcome(RowKey key, LockMode mode) {
    kept.merge(key, mode, LockMode::and);
  }

  /** From now on the locks that are kept pass on at a flip. */
  void prepareToCommit(LongSupplier ids) {
    keep(kept, ids);
    if (isLockedToWrite()) {
      writer().gate().enter(locking.transaction().id());
    }
  }

  /**
   * For commits that another writer sends, which cannot ask whether what was read here still holds.
   * A hand-over continues the tenure, so it must pass on the locks that guard those reads.
   */
  void keepReads(LongSupplier ids) {
    Map<RowKey, LockMode> glances = new HashMap<>();
    slots.forEach((key, slot) -> {
      if (slot.read) {
        glances.put(key, LockMode.GLANCE);
      }
    });
    keep(glances, ids);
  }

  private void keep(Map<RowKey, LockMode> keys, LongSupplier ids) {
    if (!keys.isEmpty()) {
      Version base = writer().head().version();
      locking
          .holdingTable(isLockedToWrite() ? LockMode.ROW_EXCLUSIVE : LockMode.ROW_SHARE)
          .keep(
              StagedPart.ofLocks(ids.getAsLong(), writer().epoch(), base.number(), base.position()),
              keys,
              true,
              false);
    }
  }

  private boolean isLockedToWrite() {
    return (whole.blocked & LockMode.SHARE.bit()) != 0;
  }

  /**
   * For commits that will not be on the chain: waits until all that the batch has found is
   * committed.
   */
  void awaitCommitted() {
    Head head = writer().head();
    if (slots.keySet().stream().anyMatch(head::isPending)) {
      head.drain();
    }
    Version version = head.version();
    base = version.number();
    if (isDisturbed()) {
      Snapshot table = writer().changes().at(version);
      slots.forEach((key, slot) -> {
        if (slot.looked && !slot.inherited && !isAsFound(key, slot, key.findIn(table))) {
          throw AgainException.overtaken();
        }
      });
    }
  }

  private static boolean isAsFound(RowKey key, Slot slot, @Nullable Row row) {
    return ((slot.read && key.primary()) || row == null || slot.found == null)
        ? RowKey.stampOf(row) == RowKey.stampOf(slot.found)
        : row.id() == slot.found.id();
  }

  /** The version that {@link #awaitCommitted} last found it all in. */
  long base() {
    return base;
  }

  /**
   * Whether a piece of the batch or its line has changed what is at a key, or with {@code onlyId}
   * put another row there.
   */
  boolean hasChanged(RowKey key, boolean onlyId) {
    Slot slot = slotOf(key);
    boolean sameRow = slot.found != null && slot.left != null && slot.found.id() == slot.left.id();
    return slot.inherited || (slot.written && !(onlyId && sameRow));
  }

  boolean keepsLocks() {
    return !kept.isEmpty();
  }

  /** For when the batch's commits are on the chain. */
  void giveBack() {
    locking.keepOnly(kept);
    writer().gate().leave(locking.transaction().id());
  }
}
