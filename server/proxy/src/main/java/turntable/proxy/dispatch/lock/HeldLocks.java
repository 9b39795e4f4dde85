package turntable.proxy.dispatch.lock;

import org.jspecify.annotations.Nullable;
import turntable.catalog.api.LockHistory;
import turntable.catalog.api.LockTrace;
import turntable.catalog.api.Member;
import turntable.catalog.api.ReadPoint;
import turntable.catalog.api.TableHead;
import turntable.engineapi.Grant;
import turntable.engineapi.Reply;
import turntable.engineapi.Request;
import turntable.engineapi.Tenures;
import turntable.net.Deadline;

/**
 * What a transaction knows of its locks on one table: who granted them, and since when they may be
 * lost.
 */
public final class HeldLocks {
  /** In place of a tenure, for locks from more than one. Any commit may then be a rival's. */
  private static final long SEVERAL = -1;

  private long tenure;
  private long since;
  private long version;

  /** From here through {@link #since}, no commit was made under another tenure. */
  private long unbrokenSince = Long.MAX_VALUE;

  /** Null while they must be reclaimed, wherever the writer is. */
  private @Nullable Member writer;

  /** Until when the writer's last word on them holds. Null if it has only granted them. */
  private @Nullable Deadline lease;

  public HeldLocks(Grant first, Member writer, Request.Target target) {
    this.tenure = first.tenure();
    this.writer = writer;
    this.since = target.position();
    this.version = target.head().version();
  }

  /** For locks that must be reclaimed. */
  public HeldLocks(LockTrace trace, long version) {
    this.tenure = trace.tenure();
    this.since = trace.since();
    this.version = version;
  }

  public long tenure() {
    return tenure;
  }

  public long since() {
    return since;
  }

  /** The table's version at {@link #since}. */
  public long version() {
    return version;
  }

  /** A writer that grants under the same tenure has all the earlier locks too. */
  public void noteGrant(Grant grant, Member grantor) {
    if (grant.tenure() != tenure) {
      tenure = SEVERAL;
      unbrokenSince = Long.MAX_VALUE;
    }
    writer = writer != null && tenure != SEVERAL ? grantor : null;
  }

  public void doubt() {
    writer = null;
  }

  public boolean inDoubt() {
    return writer == null;
  }

  public boolean areAt(@Nullable Member present) {
    return writer != null && writer.equals(present);
  }

  /** Whether the writer may have freed them by that time, as this proxy did not answer it. */
  public boolean mayHaveLapsed(LockOwner owner, long nanoTime) {
    return (lease != null ? lease : owner.firstLease()).nanoTime() - nanoTime <= 0;
  }

  public void renewUntil(Deadline renewed) {
    lease = renewed;
  }

  /** Whether no rival can have committed before the read point. If so, that is remembered. */
  public boolean keptThrough(ReadPoint point, TableHead table) {
    if (point.locksOf(table.id()).any().otherAfter(tenure, since)) {
      return false;
    }
    if (point.position() > since) {
      LockHistory.Last last = point.locksOf(table.id()).any();
      unbrokenSince = last.tenure() == tenure ? last.otherPosition() : last.position();
      since = point.position();
      version = table.version();
    }
    return true;
  }

  /** What a commit under these locks will show, as the catalog checks the rest of the stretch. */
  public Tenures.Unbroken unbroken(long tableId) {
    return new Tenures.Unbroken(tableId, tenure, Math.min(unbrokenSince, since));
  }

  public void reclaimed(Reply.Reclaimed reply, Member grantor, Deadline renewed) {
    lease = renewed;
    tenure = reply.tenure();
    unbrokenSince = Long.MAX_VALUE;
    since = reply.position();
    version = reply.version();
    writer = grantor;
  }
}
