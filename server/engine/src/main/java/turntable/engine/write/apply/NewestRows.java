package turntable.engine.write.apply;

import static java.util.Objects.requireNonNull;

import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import turntable.engine.write.chain.Head;
import turntable.engine.write.rows.RowKey;
import turntable.engine.write.table.Locking;
import turntable.engineapi.LockMode;
import turntable.table.Row;
import turntable.table.Snapshot;

/**
 * The newest state of a table's keys: the writer's head, under the rows that the transaction has
 * written. The statement's snapshot has no say, as it may be older than those rows.
 */
public final class NewestRows {
  /**
   * What is at a key.
   *
   * @param own whether the transaction has put it there, and so has the key locked
   * @param committed what is there for others, unless {@code own}
   */
  record Found(@Nullable Row row, boolean own, @Nullable Row committed) {}

  private final WriteRun run;
  private final @Nullable Locking locking;
  private final Head.@Nullable Sight sight;
  private final @Nullable Snapshot written;

  /** Finds the rows where no locks are taken. */
  private final Function<RowKey, @Nullable Row> unlocked;

  /** Without {@code locking}, the transaction has the table to itself. */
  public NewestRows(WriteRun run, @Nullable Locking locking) {
    this(run, locking, key -> key.findIn(run.view().own()));
  }

  NewestRows(WriteRun run, @Nullable Locking locking, Function<RowKey, @Nullable Row> unlocked) {
    this.unlocked = unlocked;
    this.run = run;
    this.locking = locking;
    this.sight = locking == null ? null : locking.writer().head().new Sight();
    this.written = run.view().staged() ? run.view().own().onlyStaged() : null;
  }

  Head.Sight sight() {
    return requireNonNull(sight);
  }

  Found look(RowKey key) {
    if (sight == null) {
      return new Found(unlocked.apply(key), true, null);
    }
    Row own = written != null ? key.findIn(written) : null;
    if (own != null || (key.primary() && run.hasWritten(key))) {
      return new Found(own, true, null);
    }
    Row row = sight.find(key);
    boolean freed = row != null && !key.primary() && run.hasWritten(run.layout().primaryKey(row));
    return new Found(freed ? null : row, false, row);
  }

  /**
   * The row at a key. As an insert does in PostgreSQL, this waits for one who is changing that row,
   * but not for one who only locked it. It keeps no lock, since that one may want the key next.
   */
  @Nullable Row awaitOccupant(RowKey key) {
    RowKey awaited = null;
    while (true) {
      Found found = look(key);
      Row row = found.row();
      if (row == null || found.own() || run.layout().primaryKey(row).equals(awaited)) {
        return row;
      }
      awaited = run.layout().primaryKey(row);
      awaitChanges(awaited);
    }
  }

  void awaitChanges(RowKey key) {
    requireNonNull(locking).acquire(key, LockMode.LOOK, true);
    locking.release(key);
  }

  /**
   * Whether a row has the key, as all that is committed shows.
   *
   * @param patient whether to wait for one who is changing that row
   */
  public boolean isTaken(RowKey key, boolean patient) {
    Row row = patient ? awaitOccupant(key) : look(key).row();
    if (sight != null) {
      sight.awaitCommitted();
    }
    return row != null;
  }
}
