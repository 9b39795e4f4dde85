package turntable.engine.write.lock;

import java.util.Map;
import turntable.engine.write.OpenTransaction;
import turntable.engine.write.TableWriter;
import turntable.engine.write.chain.Version;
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
  public boolean lockTable(boolean patient) {
    return writer.locks().acquire(holder, null, tableMode, step, patient, waiting);
  }

  boolean acquire(RowKey key, LockMode mode, boolean patient) {
    return writer.locks().acquire(holder, key, mode, step, patient, waiting);
  }

  /** Locks a region, and returns the version that has every earlier write to it. */
  public Version claim(Locks.Region region) {
    writer.locks().claim(holder, region, step, true, waiting);
    writer.head().drain();
    return writer.head().version();
  }

  /** Of the keys that the step has locked, leaves only these. */
  public void keepOnly(Map<RowKey, LockMode> keys) {
    writer.locks().weaken(holder, step, keys);
  }

  /** Whether an earlier statement has locked the table as this one does. */
  public boolean hadTable() {
    return writer.locks().keepsTable(holder, tableMode);
  }

  /**
   * Ends the step well. From now on its locks pass on at a flip. Throws if they are lost already.
   */
  public StagedPart keep(
      StagedPart part, Map<RowKey, LockMode> keys, boolean beyondRows, boolean sawNewer) {
    byte[] encoded = LockedKeys.encode(keys);
    return writer
        .locks()
        .keep(
            holder,
            tenure -> part.with(new Grant(step, tenure, tableMode, encoded, beyondRows, sawNewer)));
  }

  public void releaseStep() {
    writer.locks().release(holder, step, step);
  }
}
