package turntable.engine.write;

import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import turntable.catalog.api.CommitId;
import turntable.engine.run.AgainException;
import turntable.engine.write.lock.Locks;
import turntable.engineapi.StagedPart;
import turntable.net.Address;
import turntable.table.Change;

/**
 * What one transaction, or one lone statement, holds on this node. The monitor guards its fields.
 */
public final class OpenTransaction {
  private final long id;
  private final Address caller;
  private final long since = System.nanoTime();
  private final Map<TableWriter, Locks.Holder> holders = new HashMap<>(2);
  private final Map<TableWriter, Change> sealedChanges = new HashMap<>(0);
  private final Map<Long, Long> checkedVersions = new HashMap<>(0);
  private @Nullable CommitId sealedAs;
  private boolean ended;
  private boolean mayRedefine;

  OpenTransaction(long id, Address caller) {
    this.id = id;
    this.caller = caller;
  }

  public long id() {
    return id;
  }

  Address caller() {
    return caller;
  }

  boolean olderThan(Duration age) {
    return System.nanoTime() - since > age.toNanos();
  }

  synchronized @Nullable CommitId sealedAs() {
    return sealedAs;
  }

  synchronized Map<TableWriter, Locks.Holder> holders() {
    return Map.copyOf(holders);
  }

  synchronized Locks.Holder holderIn(TableWriter writer) {
    requireOpen();
    return holders.computeIfAbsent(writer, _ -> new Locks.Holder(id));
  }

  public synchronized void sealed(CommitId commit, TableWriter writer, @Nullable Change change) {
    requireOpen();
    if (!commit.equals(sealedAs)) {
      sealedChanges.clear();
    }
    sealedAs = commit;
    if (change != null) {
      sealedChanges.put(writer, change);
    }
  }

  /**
   * Null unless this writer sealed the table's part of that very commit. The transaction may also
   * have met a writer of an older definition, under which the rows would be misread.
   */
  synchronized @Nullable Change sealedChange(long commit, TableWriter writer) {
    return sealedAs != null && sealedAs.unique() == commit ? sealedChanges.get(writer) : null;
  }

  /** Only a transaction that has locked a whole table can change its definition. */
  synchronized void noteTableLock() {
    mayRedefine = true;
  }

  synchronized boolean mayRedefine() {
    return mayRedefine;
  }

  /** The version through which no other commit is known to conflict with a part. */
  public synchronized long checkedThrough(StagedPart part) {
    return Math.max(part.baseVersion(), checkedVersions.getOrDefault(part.id(), 0L));
  }

  public synchronized void noteChecked(StagedPart part, long version) {
    checkedVersions.merge(part.id(), version, Math::max);
  }

  private void requireOpen() {
    if (ended) {
      throw AgainException.overtaken();
    }
  }

  public void release(int first, int last) {
    holders()
        .forEach((writer, holder) -> {
          writer.locks().release(holder, first, last);
          writer.gate().leave(id);
        });
  }

  void end() {
    synchronized (this) {
      ended = true;
    }
    holders()
        .forEach((writer, holder) -> {
          writer.locks().end(holder);
          writer.gate().leave(id);
        });
  }
}
