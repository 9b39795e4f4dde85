package turntable.proxy.transaction;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import turntable.net.Address;
import turntable.proxy.dispatch.retry.Cancellation;
import turntable.proxy.dispatch.staged.NamedLocks;
import turntable.sql.SqlException;
import turntable.sql.SqlState;
import turntable.sql.function.AdvisoryFunctions;
import turntable.sql.function.AdvisoryFunctions.Lock;
import turntable.sql.plan.Expr;
import turntable.sql.plan.Exprs;
import turntable.sql.plan.Plan;
import turntable.sql.plan.Plans;

/** Counts how often a session and its transaction have taken each advisory lock. */
@SuppressWarnings("BadInstanceof")
public // A pattern names a value that may be null.
final class AdvisoryLocks implements AdvisoryFunctions.Locks {
  /** PostgreSQL's lock table, which is for all sessions, is by default full at under 12,800. */
  private static final int MAX_LOCKS = 13_000;

  private static final class Held {
    final int number;
    long forSession;
    boolean forTransaction;

    Held(int number) {
      this.number = number;
    }
  }

  /** The session that has the locks. */
  public interface Holder {
    long databaseId();

    /** Writes the rows that its open statements have computed, as PostgreSQL would have by now. */
    void beforeWait();

    Cancellation cancellation();

    void warn(SqlState warning, String message);

    /** Ends the session, from any thread. */
    void abort(SqlException reason);
  }

  private final ClusterAccess cluster;
  private final TransactionState transaction;
  private final Holder session;
  private final NamedLocks locks;
  private final Map<Lock, Held> held = new HashMap<>();

  /** In the order that the transaction first took them. */
  private final List<Lock> ofTransaction = new ArrayList<>();

  /** The session's counts as they were, of those locks whose counts a refusal would restore. */
  private final Map<Lock, Long> countsBefore = new HashMap<>();

  AdvisoryLocks(ClusterAccess cluster, TransactionState transaction, Holder session) {
    this.cluster = cluster;
    this.transaction = transaction;
    this.session = session;
    this.locks = cluster.dispatcher().namedLocks(this::endSessionIfHolder);
  }

  /**
   * Rows are computed in batches, so under a LIMIT or in a subquery more would be locked than are
   * used.
   */
  public static void requireEveryRowWanted(Plan query) {
    Plans.forEach(
        query,
        node -> {
          if (node instanceof Plan.Limit
              && Plans.children(node).stream().anyMatch(AdvisoryLocks::locksByRow)) {
            throw SqlException.unsupported("an advisory lock for each row under LIMIT")
                .with('H', "Put the LIMIT in a subquery, and lock in the query around it.");
          }
        });
    if (Plans.anyExpression(
        query, expr -> Exprs.subquery(expr) instanceof Plan inner && locksByRow(inner))) {
      throw SqlException.unsupported("an advisory lock for each row in a subquery");
    }
  }

  private static boolean locksByRow(Plan plan) {
    return Plans.anyExpression(
        plan,
        expr ->
            expr instanceof Expr.Call call
                && AdvisoryFunctions.includes(call.function().name())
                && !Exprs.freeColumns(call).isEmpty());
  }

  NamedLocks locks() {
    return locks;
  }

  /** A client cannot be told in any other way that it no longer has a session's lock. */
  private void endSessionIfHolder() {
    if (held.values().stream().anyMatch(each -> each.forSession > 0)) {
      session.abort(
          new SqlException(
              SqlState.ADMIN_SHUTDOWN,
              "terminating connection because a failure cost it an advisory lock"));
    }
  }

  @Override
  public boolean lock(Lock lock, boolean forSession, boolean patient) {
    if (patient && !held.containsKey(lock)) {
      session.beforeWait();
    }
    Held hold = held.get(lock);
    if (hold == null) {
      if (held.size() >= MAX_LOCKS) {
        throw new SqlException(
                SqlState.OUT_OF_MEMORY,
                "a session can hold at most " + MAX_LOCKS + " advisory locks")
            .from(SqlException.Origin.POSTGRES);
      }
      int number =
          locks.lock(
              AdvisoryTable.obtain(cluster),
              AdvisoryTable.key(lock, session.databaseId()),
              AdvisoryTable.mode(lock),
              !patient,
              transaction.ownerId(),
              session.cancellation());
      if (number == 0) {
        return false;
      }
      hold = new Held(number);
      held.put(lock, hold);
    }
    if (forSession) {
      setCount(lock, hold, hold.forSession + 1);
    } else if (!hold.forTransaction) {
      hold.forTransaction = true;
      ofTransaction.add(lock);
    }
    return true;
  }

  @Override
  public boolean unlock(Lock lock) {
    Held hold = held.get(lock);
    if (hold == null || hold.forSession == 0) {
      session.warn(
          SqlState.WARNING,
          "you don't own a lock of type " + (lock.shared() ? "ShareLock" : "ExclusiveLock"));
      return false;
    }
    setCount(lock, hold, hold.forSession - 1);
    freeUnused(List.of(lock));
    return true;
  }

  @Override
  public void unlockAll() {
    held.forEach((lock, hold) -> setCount(lock, hold, 0));
    freeUnused(List.copyOf(held.keySet()));
  }

  private void setCount(Lock lock, Held hold, long count) {
    countsBefore.putIfAbsent(lock, hold.forSession);
    hold.forSession = count;
    countsBefore.remove(lock, count);
  }

  void keepChanges() {
    countsBefore.clear();
  }

  /** Restores the counts of the last {@link #keepChanges}. False if a lock has gone for good. */
  boolean takeBackChanges() {
    List<Lock> stillHeld = countsBefore.keySet().stream().filter(held::containsKey).toList();
    boolean whole = stillHeld.size() == countsBefore.size();
    for (Lock lock : stillHeld) {
      requireNonNull(held.get(lock)).forSession = requireNonNull(countsBefore.get(lock));
    }
    countsBefore.clear();
    freeUnused(stillHeld);
    return whole;
  }

  /** For {@link #unlockSince}. */
  int mark() {
    return ofTransaction.size();
  }

  /** Gives up what the transaction has taken since. */
  void unlockSince(int mark) {
    List<Lock> later = ofTransaction.subList(mark, ofTransaction.size());
    later.forEach(lock -> requireNonNull(held.get(lock)).forTransaction = false);
    freeUnused(later);
    later.clear();
  }

  private void freeUnused(List<Lock> candidates) {
    List<Integer> numbers = new ArrayList<>();
    for (Lock lock : candidates) {
      Held hold = requireNonNull(held.get(lock));
      if (hold.forSession == 0 && !hold.forTransaction) {
        held.remove(lock);
        numbers.add(hold.number);
      }
    }
    locks.unlock(numbers);
  }

  record Count(Lock lock, int number, long forSession) {}

  /** The locks of a session that is between transactions. */
  public record Carried(List<Count> held, NamedLocks.Carried locks) {}

  /** Null while none is held. */
  public @Nullable Carried carry() {
    NamedLocks.Carried carried = locks.carry();
    return carried == null
        ? null
        : new Carried(
            held.entrySet().stream()
                .map(each ->
                    new Count(each.getKey(), each.getValue().number, each.getValue().forSession))
                .toList(),
            carried);
  }

  public void resume(Carried carried) {
    locks.resume(carried.locks());
    for (Count count : carried.held()) {
      held.computeIfAbsent(count.lock(), _ -> new Held(count.number())).forSession =
          count.forSession();
    }
  }

  /** Forgets the locks without freeing them, as that proxy has the session. */
  public void leaveTo(Address proxy) {
    held.clear();
    locks.leaveTo(proxy);
  }
}
