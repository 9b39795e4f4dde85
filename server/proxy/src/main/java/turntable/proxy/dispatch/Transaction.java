package turntable.proxy.dispatch;

import java.util.List;
import java.util.Set;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;
import turntable.catalog.api.EntryChange;
import turntable.catalog.api.ReadPoint;
import turntable.engineapi.LockMode;
import turntable.metadata.Entries;
import turntable.proxy.dispatch.call.Runner;
import turntable.proxy.dispatch.lock.LockLostException;
import turntable.proxy.dispatch.lock.Lockable;
import turntable.proxy.dispatch.retry.Cancellation;
import turntable.proxy.dispatch.retry.RerunException;
import turntable.proxy.dispatch.staged.NamedLocks;
import turntable.proxy.dispatch.statement.Statement;
import turntable.sql.SqlException;
import turntable.sql.schema.Relation;

/**
 * One session's staged work, committed as one log entry. It costs nothing until it writes or locks.
 * A failed call stages nothing. It must end with {@link #commit} or {@link #rollback}.
 */
public interface Transaction extends Runner, RerunException.TableWasLocked.Holder {
  enum Isolation {
    READ_COMMITTED,
    REPEATABLE_READ,
    /** As REPEATABLE_READ, and it commits only if what it has read is still so. */
    SERIALIZABLE
  }

  /** A state that the transaction can go back to, any number of times. */
  record Savepoint(int step) {}

  /** Under REPEATABLE READ, takes the snapshot here unless it has been taken. */
  void pin(ReadPoint point);

  /** From now on it reads the tables as they were at that position, and cannot write. */
  void readAt(long position);

  /** Keeps what a query would see at this point, for steps that run later. */
  QueryView viewFor(Statement query, ReadPoint point);

  /** Opens that view only if it is needed, which must be before the statement ends. */
  Supplier<QueryView> viewLater(Statement query, ReadPoint point);

  /** Stages a change to the entries. Later statements may use a table that it creates. */
  void stage(EntryChange change);

  /** Puts another in the place of each staged change. No staged row's layout may differ. */
  void restage(UnaryOperator<EntryChange> renewed);

  /** Has the log announce a message if the transaction commits. Only once, just before that. */
  void announce(byte[] message);

  /** Sets what the commit requires of sequences, if it has anything to commit. */
  void require(List<EntryChange> requirements);

  /**
   * Locks a table or a view until the end, and returns whether the lock is new. Keep writers off,
   * with the table as it was, before staging a Drop of a table or a Replace without SameRows.
   * StalePlanException says that the table has been redefined.
   */
  boolean lock(Lockable what, LockMode mode, boolean nowait, Cancellation cancellation);

  /**
   * Locks a name, or an entry that is no table. Read points and the commit confirm it as they do a
   * table's lock, but it counts for neither {@link #holds} nor {@link #heldExclusively}. If no
   * engine runs, it keeps no one waiting, but rivals still cannot both commit.
   *
   * @param known a read point of the statement, if it has one
   */
  void lockDefinition(
      Lockable key,
      LockMode mode,
      boolean nowait,
      @Nullable ReadPoint known,
      Cancellation cancellation);

  /** For a statement that takes no read point of its own. Throws if a lock has been lost. */
  void confirmLocks();

  /**
   * Has a write's rows locked. The read point that must follow may then go beside their change, so
   * the caller owes {@link #settleLocks}.
   */
  <T> T lockToChange(Supplier<T> lock);

  /**
   * Call it before the client hears of rows from {@link #lockToChange}, even by an error, and
   * before they lead to anything that a rollback leaves in place.
   */
  void settleLocks();

  /** For when the statement that owes {@link #settleLocks} has ended, well or not. */
  void forgetOwedCheck();

  /**
   * Takes a lock that lasts through flips, but that the commit does not check. A failure may end it
   * unnoticed, so no change may rely on it. ACCESS SHARE also lasts through new definitions.
   *
   * @param known a read point of the statement, if it has one
   */
  void lockLoosely(
      Lockable what,
      LockMode mode,
      boolean nowait,
      @Nullable ReadPoint known,
      Cancellation cancellation);

  /**
   * Takes ACCESS SHARE as {@link #lockLoosely} does, but in this proxy. False if it cannot, as when
   * another wants the relation to itself.
   */
  boolean lockHere(long relationId, ReadPoint point);

  /** The relations that it has locked here, and that nobody has wanted since. */
  Set<Long> lockedOnlyHere();

  /** Must come before any request for ACCESS EXCLUSIVE on tables or views that others can read. */
  void announceExclusive(List<Lockable> relations, Cancellation cancellation);

  /** False if a failure has let readers into what it announced. */
  boolean isStillAnnounced(Entries committed);

  /** Whether it has such a lock on a table or a view, and will not commit without it. */
  boolean holds(long id, LockMode mode);

  /**
   * Whether it is known to have a row with this key, under a lock that keeps the key there. False
   * says nothing.
   */
  boolean holdsRow(long tableId, List<Integer> columnIds, List<@Nullable Object> values);

  /**
   * Says that the table's last rewrite has kept its rows, where PostgreSQL would have made none.
   */
  void noteMereCopy(long tableId);

  /** How many rows take space in a table that has so many committed. Deleted ones still do. */
  long rowsWithSpace(long tableId, long committed);

  /** The stamp of the rows that the transaction has done nothing else to, or zero. */
  long copyStamp(long tableId);

  /** Makes the commit fail if a table that it holds has been moved by force since this epoch. */
  void relyOnEpoch(long tableId, long epoch);

  /** Locks the table and empties it. */
  void truncate(Relation table, long definedAt, Cancellation cancellation);

  /**
   * A way to run an INSERT whose rows replace all that its locked target held. The target has the
   * new definition; a source may be the same table id under another name, with the old one.
   */
  Runner replacing();

  /** Only before its first snapshot. */
  void setIsolation(Isolation isolation);

  /** Runs statements as under READ COMMITTED if {@code past}, and otherwise under its isolation. */
  <T extends @Nullable Object> T pastSnapshot(boolean past, Supplier<T> statements);

  /** False once it has committed or rolled back. */
  boolean isOpen();

  /** What a statement that began now would see. */
  QueryView viewOfPresent();

  /** Whether a table that it has locked surely has no rows that are newer than its snapshot. */
  boolean isAsAtSnapshot(long tableId);

  /** The committed tables and views that it holds in ACCESS EXCLUSIVE mode, and does not drop. */
  List<Long> heldExclusively();

  /** Whether it has staged nothing, and has no lock that its read points must confirm. */
  boolean isBlank();

  /** Whether its commit would change any rows or entries. */
  boolean hasChanges();

  boolean writesRows();

  /** Whether this is the error of a transaction that a failure has cost a lock. */
  static boolean lostLock(RuntimeException failure) {
    return failure instanceof SqlException error
        && LockLostException.DETAIL.equals(error.fields().get('D'));
  }

  /** From now on it answers and commits only while the session's locks last. */
  void guardWith(NamedLocks locks);

  /** The id that it holds locks under, or zero. */
  long ownerId();

  Savepoint savepoint();

  /**
   * Keeps the rows written since the savepoint, or since an earlier one that is still in force,
   * from its reads. With null they see all again. A write that those rows could affect is refused.
   */
  void hideAfter(@Nullable Savepoint savepoint);

  /** If one of the statements fails, what all of them staged and locked is given up. */
  <T> T allOrNothing(Supplier<T> statements);

  /** Says that no savepoint after this one, or with null none at all, will be gone back to. */
  void releaseAfter(@Nullable Savepoint kept);

  /**
   * Drops what was staged and locked since the savepoint. Others are kept waiting for those locks
   * until the result is run, so the transaction can take them again first.
   */
  Runnable rollbackKeepingLocks(Savepoint savepoint);

  /**
   * Returns the commit's log position, or 0 if nothing was staged. The transaction is over even if
   * this throws. StalePlanException says that the catalog refused a staged EntryChange.
   */
  default long commit() {
    return commit(_ -> List.of(), () -> {});
  }

  /**
   * As {@link #commit()}.
   *
   * @param reads is asked again before each further attempt
   * @param rebase runs if the catalog refuses a change. If it restages any, the commit goes on.
   */
  long commit(ReadGuard reads, Runnable rebase);

  /** Keeps a commit from applying if a reader's lock was lost to another. */
  interface ReadGuard {
    /**
     * Takes READ locks, or returns conditions that stand for them. After the first attempt it must
     * return none.
     */
    List<EntryChange> protect(boolean firstAttempt);
  }

  /** Never fails, and does nothing once the transaction is over. */
  void rollback();

  /** Null unless it is small, and has done nothing but read, lock and change rows. */
  @Nullable QuickSteps quickSteps();

  /** For one that is about to end. True if it then holds nothing, so that its end cannot wait. */
  boolean freeLocksIfOnlyHere();
}
