package turntable.proxy.transaction;

import java.util.LinkedHashSet;
import java.util.List;
import java.util.SequencedSet;
import org.jspecify.annotations.Nullable;
import turntable.catalog.api.ReadPoint;
import turntable.metadata.Entries;
import turntable.metadata.Item;
import turntable.proxy.ddl.edit.DefinitionLock;
import turntable.proxy.dispatch.lock.Lockable;
import turntable.proxy.dispatch.retry.Cancellation;
import turntable.sql.SqlException;
import turntable.sql.SqlState;

/**
 * The locks that a transaction holds for its changes to the entries. If a failure frees one and a
 * rival commits, the transaction is refused, even if the entries show no conflict.
 */
public final class DefinitionLocks {
  private final ClusterAccess cluster;
  private final TransactionState transaction;
  private final SequencedSet<DefinitionLock> held = new LinkedHashSet<>();

  DefinitionLocks(ClusterAccess cluster, TransactionState transaction) {
    this.cluster = cluster;
    this.transaction = transaction;
  }

  public List<DefinitionLock> missing(List<DefinitionLock> needed) {
    return needed.stream()
        .filter(lock -> !held.contains(lock) && !transaction.work().holds(lock.key(), lock.mode()))
        .toList();
  }

  /** Takes them without waiting, and returns the first that another is in the way of. */
  public @Nullable DefinitionLock tryAll(List<DefinitionLock> locks, Cancellation cancellation) {
    ReadPoint point = null;
    for (DefinitionLock lock : locks) {
      Lockable key = prepare(lock, cancellation);
      if (point == null) {
        point = cluster.dispatcher().readPoint(new long[] {key.table().id()});
      }
      try {
        transaction.work().lockDefinition(key, lock.mode(), true, point, cancellation);
      } catch (SqlException error) {
        if (error.state() == SqlState.LOCK_NOT_AVAILABLE) {
          return lock;
        }
        throw error;
      }
      held.add(lock);
    }
    return null;
  }

  public void await(DefinitionLock lock, Cancellation cancellation) {
    transaction
        .work()
        .lockDefinition(prepare(lock, cancellation), lock.mode(), false, null, cancellation);
    held.add(lock);
  }

  /** The lock of a whole view or sequence is also the one that its readers take. */
  private Lockable prepare(DefinitionLock lock, Cancellation cancellation) {
    Entries committed = cluster.mirror().current();
    Item whole = committed.byId(lock.key());
    if (whole != null) {
      transaction.locks().announce(List.of(whole), lock.mode(), committed, cancellation);
    }
    return AdvisoryTable.keyOf(lock.key(), "", cluster);
  }

  int count() {
    return held.size();
  }

  void forgetAfter(int count) {
    while (held.size() > count) {
      held.removeLast();
    }
  }
}
