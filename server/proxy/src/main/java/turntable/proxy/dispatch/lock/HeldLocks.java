package turntable.proxy.dispatch.lock;

import org.jspecify.annotations.Nullable;
import turntable.catalog.api.LockTrace;
import turntable.catalog.api.Member;
import turntable.catalog.api.ReadPoint;
import turntable.catalog.api.TableHead;
import turntable.engineapi.Grant;
import turntable.engineapi.Reply;
import turntable.engineapi.Request;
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
      since = point.position();
      version = table.version();
    }
    return true;
  }

  public void reclaimed(Reply.Reclaimed reply, Member grantor, Deadline renewed) {
    lease = renewed;
    tenure = reply.tenure();
    since = reply.position();
    version = reply.version();
    writer = grantor;
  }
}
