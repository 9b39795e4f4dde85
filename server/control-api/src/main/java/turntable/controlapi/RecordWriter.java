package turntable.controlapi;

import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import turntable.catalog.api.Catalog;
import turntable.catalog.api.Commit;
import turntable.catalog.api.CommitId;
import turntable.catalog.api.Engine;
import turntable.catalog.api.EntryChange;
import turntable.catalog.api.IdSource;
import turntable.catalog.api.Outcome;
import turntable.catalog.api.TableHead;
import turntable.net.Deadline;
import turntable.net.Transport;
import turntable.sql.SqlException;
import turntable.sql.SqlState;
import turntable.sql.memory.Overdue;

/** Commits changes to records. */
public final class RecordWriter {
  private static final Duration MAX_WAIT = Duration.ofSeconds(8);

  /**
   * Records share their ids with tables and roles, whose ids fit in 32 bits and come from another
   * counter.
   */
  private static final long FIRST_ID = 1L << 32;

  /**
   * Every statement in the fleet waits for a record that is not quiet. One in so many is not, so
   * that the controller hears of the others, and prunes them.
   */
  private static final int QUIET_NOTES = 256;

  private final AtomicLong notes = new AtomicLong();
  private final Catalog catalog;
  private final IdSource ids;

  public RecordWriter(Catalog catalog, IdSource ids) {
    this.catalog = catalog;
    this.ids = ids;
  }

  public long newId() {
    return FIRST_ID + ids.next();
  }

  /** False if another node changed one of the records first. */
  public boolean commit(EntryChange... changes) {
    Deadline deadline = Deadline.after(MAX_WAIT);
    return applied(
        Transport.await(
            catalog.commit(new Commit(commitId(deadline), List.of(), List.of(changes)), deadline)));
  }

  /** False if the key is taken. For records that do no harm if their statement then fails. */
  public <T> boolean createUnlessThere(RecordType<T> type, long key, T value, Deadline deadline) {
    EntryChange record = type.create(String.valueOf(key), newId(), value);
    Commit commit = new Commit(commitId(deadline), List.of(), List.of(record));
    Outcome outcome = Overdue.await(catalog.commit(commit, deadline));
    if (outcome instanceof Outcome.Unknown) {
      throw new SqlException(SqlState.SERIALIZATION_FAILURE, "the catalog did not answer in time");
    }
    return outcome instanceof Outcome.Committed;
  }

  /** Call it before the flip, so that no table moves without a record. */
  public void note(
      Engine to, long[] tableIds, TableNames names, String by, String reason, Deadline deadline) {
    long id = newId();
    EntryChange record =
        Flip.TYPE.create(
            String.valueOf(id),
            id,
            new Flip(to, System.currentTimeMillis(), tableIds, by, reason, names));
    List<EntryChange> changes =
        notes.incrementAndGet() % QUIET_NOTES == 0
            ? List.of(record)
            : List.of(record, new EntryChange.Quiet());
    Commit commit = new Commit(commitId(deadline), List.of(), changes);
    if (!(Overdue.await(catalog.commit(commit, deadline)) instanceof Outcome.Committed)) {
      throw new SqlException(
          SqlState.SERIALIZATION_FAILURE, "the flip could not be recorded in time");
    }
  }

  /**
   * As {@link #note}, for a flip that does nothing to a table which is on that engine already.
   * False if so.
   */
  public boolean noteUnlessThere(
      Engine to, long tableId, TableNames names, String by, String reason, Deadline deadline) {
    long[] ids = {tableId};
    TableHead head = Overdue.await(catalog.readPoint(ids, deadline)).tables().get(tableId);
    if (head != null && head.route().engine() == to) {
      return false;
    }
    note(to, ids, names, by, reason, deadline);
    return true;
  }

  /**
   * Flips together with the changes, or does neither. With {@code distrust}, work that the old
   * engine has under way can never commit.
   */
  public boolean flip(long[] tableIds, Engine to, boolean distrust, EntryChange... changes) {
    Deadline deadline = Deadline.after(MAX_WAIT);
    Commit commit = new Commit(commitId(deadline), List.of(), List.of(changes));
    return applied(
        Transport.await(catalog.commitAndFlip(commit, tableIds, to, distrust, deadline)));
  }

  private CommitId commitId(Deadline deadline) {
    return new CommitId(
        Overdue.await(catalog.readPoint(new long[0], deadline)).position(), ids.next());
  }

  private static boolean applied(Outcome outcome) {
    return switch (outcome) {
      case Outcome.Committed _ -> true;
      case Outcome.Rejected _ -> false;
      case Outcome.Unknown _ ->
          throw new SqlException(
              SqlState.TRANSACTION_RESOLUTION_UNKNOWN, "the catalog did not confirm the change");
    };
  }
}
