package turntable.engine.write;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import turntable.engine.run.AgainException;
import turntable.engine.run.PlannedQuery;
import turntable.engine.write.lock.LockedRows;
import turntable.engine.write.lock.RowKey;
import turntable.engineapi.LockMode;
import turntable.engineapi.Request;
import turntable.sql.SqlException;
import turntable.sql.SqlState;
import turntable.sql.plan.Program;
import turntable.table.Change;
import turntable.table.Row;
import turntable.table.Snapshot;

/**
 * A write that locks its rows one by one, and re-checks those that changed since its read point as
 * READ COMMITTED does.
 */
public final class RowWrite {
  private final WriteRun run;
  private final Layout layout;
  private final LockedRows rows;
  private final List<@Nullable Object[]> changed = new ArrayList<>();
  private final Set<Long> done = new HashSet<>();

  public RowWrite(WriteRun run, LockedRows rows) {
    this.run = run;
    this.layout = run.layout();
    this.rows = rows;
  }

  /**
   * Applies the proposals to the locked rows, and returns the rows affected, as the CHANGED slot
   * holds them.
   */
  public List<@Nullable Object[]> apply(List<Proposal> atReadPoint) {
    boolean merges = run.program().command() == Program.Command.MERGE;
    // PostgreSQL checks a new row before it waits for the old one, unless a subquery locks that
    // first.
    boolean checksFirst = run.program().claim() == null;
    if (checksFirst) {
      Constraints.check(run, atReadPoint);
    }
    List<Proposal> proposals =
        run.locksOnly() || merges || run.program().claim() != null
            ? lockWhole(atReadPoint)
            : lockEach(atReadPoint);
    if (!checksFirst || !proposals.equals(atReadPoint)) {
      Constraints.check(run, proposals);
    }

    for (Proposal proposal : proposals) {
      run.job().checkCancelled();
      if (proposal.inserts()) {
        try {
          insert(proposal);
        } catch (SqlException error) {
          throw run.blame(error, changed.size());
        }
      } else if (done.add(proposal.id())) {
        modify(proposal);
      } else if (merges) {
        throw mergedTwice();
      } else if (run.locksOnly()) {
        changed.add(proposal.changed());
      }
    }
    return changed;
  }

  /** The ids of the stored rows that its proposals have changed. */
  public Set<Long> done() {
    return done;
  }

  /** Each row stands or falls by itself, so only the changed ones are computed again. */
  private List<Proposal> lockEach(List<Proposal> proposals) {
    Set<Long> stale = new HashSet<>();
    Set<Long> missing = new HashSet<>();
    List<Row> newest = new ArrayList<>();
    for (Proposal proposal : proposals) {
      if (proposal.inserts() || missing.contains(proposal.id())) {
        continue;
      }
      LockMode mode = modeFor(proposal);
      LockedRows.Slot slot = rows.takeRow(proposal.oldKey(), proposal.id(), mode);
      Row row = slot == null ? null : slot.row();
      if (!isAsRead(row, proposal) && stale.add(proposal.id())) {
        run.noteConcurrentChange();
        if (slot != null && row != null) {
          slot.keep(withoutChange(mode));
          newest.add(row);
        } else {
          missing.add(proposal.id());
        }
      }
    }
    if (stale.isEmpty()) {
      return proposals;
    }
    newest.addAll(rows.takeMoved(missing, movedMode()));
    Map<Long, Proposal> revised = new HashMap<>();
    if (!newest.isEmpty()) {
      run.recheck(run.changes().only(newest)).forEach(each -> revised.putIfAbsent(each.id(), each));
    }
    return proposals.stream()
        .map(each -> stale.contains(each.id()) ? revised.get(each.id()) : each)
        .filter(Objects::nonNull)
        .toList();
  }

  private LockMode modeFor(Proposal proposal) {
    LockMode mode =
        switch (proposal.action()) {
          case LOCK -> run.strength();
          case INSERT, DELETE -> LockMode.CHANGE_KEY;
          case UPDATE -> proposal.keepsKey(layout) ? LockMode.CHANGE : LockMode.CHANGE_KEY;
        };
    return run.program().claim() == null ? mode : mode.and(run.strength());
  }

  private LockMode movedMode() {
    return run.locksOnly() ? run.strength() : LockMode.FOR_NO_KEY_UPDATE;
  }

  /** The lock that stays on a row which was tested again and then left as it is. */
  private static LockMode withoutChange(LockMode mode) {
    return mode == LockMode.CHANGE
        ? LockMode.FOR_NO_KEY_UPDATE
        : mode == LockMode.CHANGE_KEY ? LockMode.FOR_UPDATE : mode;
  }

  /**
   * FOR KEY SHARE does not mind a change that left the row's keys alone, unless that was made under
   * a lock that it waited for.
   */
  private boolean sharesKeys(@Nullable Row row, Proposal proposal, LockMode mode) {
    return mode == LockMode.FOR_KEY_SHARE
        && row != null
        && row.id() == proposal.id()
        && layout.keys(row).equals(layout.keys(proposal.toRow(row.id(), 0, layout)));
  }

  private static boolean isAsRead(@Nullable Row row, Proposal proposal) {
    return row != null && row.id() == proposal.id() && row.stamp() == proposal.stamp();
  }

  /**
   * Under LIMIT, or in a MERGE, a row that drops out lets others in. So the whole query runs again
   * over a corrected table.
   */
  private List<Proposal> lockWhole(List<Proposal> atReadPoint) {
    Program.Command command =
        Objects.requireNonNullElse(run.program().claim(), run.program().command());
    boolean patient =
        command != Program.Command.LOCK_NOWAIT && command != Program.Command.LOCK_SKIP_LOCKED;
    Snapshot table = run.view().own();
    List<Proposal> proposals = atReadPoint;
    boolean skips = command == Program.Command.LOCK_SKIP_LOCKED;

    while (true) {
      List<Row> corrections = new ArrayList<>();
      Set<RowKey> hidden = new HashSet<>();
      Set<Long> missing = new HashSet<>();

      for (Proposal proposal : proposals) {
        if (proposal.inserts()) {
          continue;
        }
        LockMode mode = modeFor(proposal);
        LockedRows.Slot slot =
            rows.take(proposal.oldKey(), mode, patient && mode != LockMode.FOR_KEY_SHARE);
        boolean waitedForChange = false;
        if (slot == null && patient) {
          waitedForChange = rows.awaitChange(proposal.oldKey(), mode);
          slot = rows.take(proposal.oldKey(), mode);
        }
        if (slot == null && command == Program.Command.LOCK_NOWAIT) {
          throw new SqlException(
              SqlState.LOCK_NOT_AVAILABLE,
              "could not obtain lock on row in relation \"" + run.table().name() + "\"");
        }
        Row row =
            slot == null || rows.ifRow(proposal.oldKey(), proposal.id(), slot) == null
                ? null
                : slot.row();
        if (slot == null) {
          hidden.add(proposal.oldKey());

        } else if (!isAsRead(row, proposal)
            && (waitedForChange || !sharesKeys(row, proposal, mode))) {
          run.noteConcurrentChange();

          if (row != null) {
            if (!skips) {
              slot.keep(withoutChange(mode));
            }
            corrections.add(row);
          } else {
            hidden.add(proposal.oldKey());
            missing.add(proposal.id());
          }
        }
      }
      if (hidden.isEmpty() && corrections.isEmpty()) {
        if (skips && proposals.size() < atReadPoint.size() && rows.fellBehind()) {
          // Other workers used up the rows of this snapshot. A newer one may have more.
          throw AgainException.overtaken();
        }
        return proposals;
      }
      if (skips) {
        // Each was locked at some time during this statement, and so may be skipped. Meeting them a
        // few at a time, it would never catch up with the other workers on a queue.
        hidden.addAll(rows.busyKeys(run.strength()));
      }
      corrections.addAll(rows.takeMoved(missing, movedMode()));
      table =
          table.with(new Change.Rows(deletions(hidden, table))).with(new Change.Rows(corrections));
      proposals = run.recheck(table);
    }
  }

  private List<Row> deletions(Set<RowKey> keys, Snapshot table) {
    return keys.stream()
        .map(key -> key.findIn(table))
        .filter(Objects::nonNull)
        .map(rows::deletionOf)
        .toList();
  }

  private void modify(Proposal proposal) {
    if (proposal.action() == Program.Action.LOCK || run.program().claim() != null) {
      rows.take(proposal.oldKey(), run.strength()).keep(run.strength());
    }
    if (proposal.action() == Program.Action.DELETE) {
      rows.delete(proposal.oldKey());
    } else if (proposal.action() == Program.Action.UPDATE) {
      rows.update(proposal.oldKey(), proposal.toRow(proposal.id(), run.stamp(), layout));
    }
    changed.add(proposal.changed());
  }

  private void insert(Proposal proposal) {
    Row row = proposal.toRow(run.services().ids().next(), run.stamp(), layout);
    Program.OnConflict<PlannedQuery> onConflict = run.program().onConflict();
    if (onConflict == null || !resolvesConflict(onConflict, row, proposal)) {
      rows.insert(row);
      changed.add(proposal.changed());
    }
  }

  private boolean resolvesConflict(
      Program.OnConflict<PlannedQuery> onConflict, Row row, Proposal proposal) {
    PlannedQuery update = onConflict.update();
    for (RowKey key : layout.arbiters(row, onConflict.arbiter())) {
      Row stored = update == null ? rows.occupant(key) : lockOccupant(key);
      if (stored != null) {
        if (stored.stamp() != run.stamp()
            && run.request().mode() == Request.Mode.REPEATABLE_READ
            && RowKey.stampOf(key.findIn(run.view().own())) != stored.stamp()) {
          run.noteConcurrentChange();
        }
        if (update != null) {
          updateOnConflict(update, stored, proposal);
        }
        return true;
      }
    }
    return false;
  }

  /** The row with this key, which stays locked whether or not it is then updated. */
  private @Nullable Row lockOccupant(RowKey key) {
    // Whoever has the row may want the key next, so only the row is waited for.
    Row hint = rows.peek(key);
    for (Set<Long> tried = new HashSet<>(); ; hint = null) {
      hint = hint != null ? hint : rows.occupant(key);
      if (hint == null) {
        return null;
      }
      LockedRows.Slot slot = rows.takeRow(layout.primaryKey(hint), hint.id(), LockMode.CHANGE);
      if (slot != null && key.equals(layout.key(key.constraint(), requireNonNull(slot.row())))) {
        slot.keep(LockMode.FOR_NO_KEY_UPDATE);
        return slot.row();
      }
      if (!tried.add(hint.stamp())) {
        throw AgainException.overtaken();
      }
    }
  }

  private void updateOnConflict(PlannedQuery query, Row stored, Proposal proposed) {
    if (stored.stamp() == run.stamp()) {
      throw affectedTwice(
          "ON CONFLICT DO UPDATE",
          "Ensure that no rows proposed for insertion within the same command have duplicate constrained values.");
    }
    Proposal update = run.resolve(query, stored, proposed);
    if (update != null) {
      Constraints.check(run, List.of(update));
      modify(update);
    }
  }

  public static SqlException mergedTwice() {
    return affectedTwice(
        "MERGE", "Ensure that not more than one source row matches any one target row.");
  }

  private static SqlException affectedTwice(String command, String hint) {
    return new SqlException(
            SqlState.CARDINALITY_VIOLATION, command + " command cannot affect row a second time")
        .with('H', hint);
  }
}
