package turntable.engine.write.piece;

import static java.util.stream.Collectors.toMap;

import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import turntable.engine.run.AgainException;
import turntable.engine.write.chain.Head;
import turntable.engine.write.lock.Waiting;
import turntable.engine.write.rows.Layout;
import turntable.engine.write.rows.RowKey;
import turntable.engine.write.rows.Version;
import turntable.engine.write.table.Locking;
import turntable.engine.write.table.TableWriter;
import turntable.engineapi.LockMode;
import turntable.engineapi.StagedPart;
import turntable.kernel.vector.Batch;
import turntable.kernel.vector.BatchStream;
import turntable.kernel.vector.Batches;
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

    /** The modes that the batch's own later pieces cannot have. */
    int barred;
  }

  /** Each piece that scans the table goes through them all, and holds up its lane meanwhile. */
  private static final int MAX_SCANNED_ROWS = 128;

  private static final int MAX_SCANNED_BYTES = 256 << 10;

  private final Locking locking;
  private final Supplier<Loan.Reach> reach;
  private final Head.Sight sight;
  private final long since;
  private final Slot whole = new Slot();
  private final Map<RowKey, Slot> slots = new HashMap<>();
  private final Map<RowKey, LockMode> kept = new HashMap<>(0);

  private final Set<RowKey> keptGlances = new HashSet<>(0);
  private final @Nullable GuestLine line;
  private boolean isolatesGlances;

  /** By primary key, all that was there before the batch, once a lock keeps it so. */
  private @Nullable Map<RowKey, @Nullable Row> stored;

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
    if ((slot.barred & mode.bit()) != 0) {
      return false;
    }
    if (reach.get() == Loan.Reach.PRETENDED || (mode.blocked() & ~slot.blocked) == 0) {
      return true;
    }
    if (reach.get() == Loan.Reach.TRIED) {
      return key == null || isFree(key, mode);
    }
    if (reach.get() == Loan.Reach.NEW_KEYS
        && mode != LockMode.GLANCE
        && (slot.refused || mayHaveHadHolder(slot, mode))) {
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

  /** Only an advisory lock takes these modes where no row is. */
  private static boolean mayHaveHadHolder(Slot slot, LockMode mode) {
    return mode == LockMode.FOR_UPDATE
        || mode == LockMode.FOR_SHARE
        || (slot.found != null && mode.blocks(LockMode.CHANGE));
  }

  /** Keeps the batch's later pieces from changing these keys, or with {@code all} any. */
  void bar(List<RowKey> keys, boolean all) {
    keys.forEach(key -> slotOf(key).barred |= LockMode.GLANCE.blocked());
    whole.barred |= all ? LockMode.SHARE.blocked() : 0;
  }

  void requireSmall() {
    if (writer().head().snapshot().rowsToScan(List.of(), MAX_SCANNED_ROWS + 1) > MAX_SCANNED_ROWS
        || (line != null && line.hasPending(writer()))) {
      throw AgainException.stepByStep();
    }
  }

  /** By primary key. They stay so only if the table is locked in SHARE mode. */
  Map<RowKey, @Nullable Row> allRows() {
    Map<RowKey, @Nullable Row> before = stored != null ? stored : newestRows();
    stored = keepsWritersOff() ? before : null;
    Map<RowKey, @Nullable Row> rows = new HashMap<>(before);
    slots.forEach((key, slot) -> {
      if (slot.written && key.primary()) {
        rows.put(key, slot.left);
      }
    });
    if (rows.size() > 2 * MAX_SCANNED_ROWS) {
      throw AgainException.stepByStep();
    }
    return rows;
  }

  private Map<RowKey, @Nullable Row> newestRows() {
    Head head = writer().head();
    Layout layout = writer().layout();
    // A link's rows reach the snapshot before they stop being pending.
    List<RowKey> pending = head.pendingKeys();
    Map<RowKey, @Nullable Row> rows = new HashMap<>();
    int[] fields = IntStream.range(0, layout.columns() + 2).toArray();
    long bytes = 0;
    for (BatchStream part : head.snapshot().scan(fields, List.of(), 1)) {
      try (part) {
        for (Batch batch = part.next(); batch != null; batch = part.next()) {
          bytes += Batches.bytes(batch);
          if (bytes > MAX_SCANNED_BYTES) {
            throw AgainException.stepByStep();
          }
          for (int i = 0; i < batch.size(); i++) {
            Row row = layout.row(batch, i, false);
            rows.put(layout.primaryKey(row), row);
          }
        }
      }
    }
    pending.stream().filter(RowKey::primary).forEach(key -> rows.put(key, head.newest(key)));
    return rows;
  }

  private boolean keepsWritersOff() {
    return (whole.blocked & LockMode.ROW_EXCLUSIVE.bit()) != 0;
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
    whole.barred = 0;
    for (Slot slot : slots.values()) {
      slot.written = false;
      slot.barred = 0;
    }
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

  /** Unless it is {@code isolated}, the later batches of this node may change the key. */
  void keepGlance(RowKey key, boolean isolated) {
    keptGlances.add(key);
    isolatesGlances |= isolated;
  }

  /** From now on the locks that are kept pass on at a flip. */
  void prepareToCommit(LongSupplier ids) {
    keep(kept, ids);
    keep(keptGlances.stream().collect(toMap(key -> key, _ -> LockMode.GLANCE)), ids);
    if (keepsWritersOff()) {
      keep(LockMode.SHARE, Map.of(), ids);
    }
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
      keep(isLockedToWrite() ? LockMode.ROW_EXCLUSIVE : LockMode.ROW_SHARE, keys, ids);
    }
  }

  private void keep(LockMode tableMode, Map<RowKey, LockMode> keys, LongSupplier ids) {
    Version base = writer().head().version();
    locking
        .holdingTable(tableMode)
        .keep(
            StagedPart.ofLocks(ids.getAsLong(), writer().epoch(), base.number(), base.position()),
            keys,
            true,
            false);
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
    if (stored != null || slots.keySet().stream().anyMatch(head::isPending)) {
      head.drain();
    }
    Version version = head.version();
    base = version.number();
    if (isDisturbed()) {
      if (stored != null) {
        throw AgainException.overtaken();
      }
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

  boolean hasChanged() {
    return slots.values().stream().anyMatch(slot -> slot.written);
  }

  boolean keepsLocks() {
    return !kept.isEmpty() || !keptGlances.isEmpty() || keepsWritersOff();
  }

  /** For when the batch's commits are on the chain. */
  void giveBack() {
    // FOR SHARE is the weakest mode that covers both a glance and a parent's lock.
    keptGlances.forEach(key ->
        kept.merge(
            key,
            LockMode.GLANCE,
            (held, glance) -> held.covers(glance) ? held : LockMode.FOR_SHARE));
    if (!isolatesGlances) {
      locking.holder().onlyOrderCommits();
    }
    locking.keepOnly(kept);
    writer().gate().leave(locking.transaction().id());
  }
}
