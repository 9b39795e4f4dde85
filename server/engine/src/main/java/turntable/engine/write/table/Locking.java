package turntable.engine.write.table;

import java.util.Map;
import org.jspecify.annotations.Nullable;
import turntable.engine.write.lock.Holder;
import turntable.engine.write.lock.LockedKeys;
import turntable.engine.write.lock.Locks;
import turntable.engine.write.lock.Waiting;
import turntable.engine.write.rows.RowKey;
import turntable.engine.write.rows.Version;
import turntable.engineapi.Grant;
import turntable.engineapi.LockMode;
import turntable.engineapi.StagedPart;

/**
 * One request's way to a table's locks. It holds the table in {@code tableMode} once it has begun.
 */
public record Locking(
    OpenTransaction transaction,
    TableWriter writer,
    Holder holder,
    int step,
    LockMode tableMode,
    Waiting waiting) {

  private static final byte[] NO_ROWS = {};

  public boolean lockTable(boolean patient) {
    return writer.locks().acquire(holder, null, tableMode, step, patient, waiting);
  }

  /** For a lock that lasts until its owner ends. */
  public Locking beforeFirstStep() {
    return new Locking(transaction, writer, holder, 0, tableMode, waiting);
  }

  /** For when the step has since locked the table in this mode. */
  public Locking holdingTable(LockMode mode) {
    return new Locking(transaction, writer, holder, step, mode, waiting);
  }

  public boolean acquire(RowKey key, LockMode mode, boolean patient) {
    return writer.locks().acquire(holder, key, mode, step, patient, waiting);
  }

  /** A null key is the table. See {@link Locks#acquireInTurn}. */
  public boolean acquireInTurn(@Nullable RowKey key, LockMode mode, boolean patient) {
    return writer.locks().acquireInTurn(holder, key, mode, step, patient, waiting);
  }

  /** Locks a region, and returns the version that has every earlier write to it. */
  public Version claim(Locks.Region region) {
    writer.locks().claims().claim(holder, region, step, true, waiting);
    writer.head().drain();
    return writer.head().version();
  }

  /** Of the keys that the step has locked, leaves only these. */
  public void keepOnly(Map<RowKey, LockMode> keys) {
    writer.locks().weaken(holder, step, keys);
  }

  /** Whether the locks of a part that was kept, here or before a flip, are still held. */
  public boolean keeps(StagedPart part) {
    boolean kept = writer.locks().keptParts(holder).contains(part.id());
    // It throws if they have passed on again.
    writer.locks().tenureOf(holder);
    return kept;
  }

  /** Whether an earlier statement has locked the table as this one does. */
  public boolean hadTable() {
    return writer.locks().keepsTable(holder, tableMode, part -> part.id() != Holder.UNSTAGED);
  }

  /** As {@link #hadTable}, or an earlier request of this statement has. */
  public boolean holdsTable() {
    return writer.locks().keepsTable(holder, tableMode, _ -> true);
  }

  /**
   * Ends the step well. From now on its locks pass on at a flip. Throws if they are lost already.
   */
  public StagedPart keep(
      StagedPart part, Map<RowKey, LockMode> keys, boolean beyondRows, boolean sawNewer) {
    // The proxy may have stopped waiting for a cancelled request, and freed its step already.
    waiting.giveWay();
    byte[] encoded = LockedKeys.encode(keys);
    return writer
        .locks()
        .keep(
            holder,
            tenure -> {
              holder.requireRoomFor(encoded);
              return part.with(
                  new Grant(
                      step, tenure, tableMode, encoded, NO_ROWS, false, beyondRows, sawNewer, 0));
            });
  }

  /** See {@link Locks#trade}. It goes from {@code firstStep} to this one. */
  public void trade(
      int firstStep, Locks.Region region, Map<RowKey, LockMode> listed, @Nullable StagedPart part) {
    writer.locks().trade(holder, firstStep, step, region, listed, part);
  }

  /** Takes back the step's latest lock on a key. */
  public void release(RowKey key) {
    writer.locks().release(holder, step, key);
  }

  public void releaseStep() {
    writer.locks().release(holder, step, step);
  }
}
