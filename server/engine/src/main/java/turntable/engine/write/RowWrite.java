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
    List<Proposal> proposals =
        run.locksOnly() || merges || run.program().claim() != null
            ? lockWhole(atReadPoint)
            : lockEach(atReadPoint);
    Constraints.check(run, proposals);
    Set<Long> done = new HashSet<>();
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

  /** Each row stands or falls by itself, so only the changed ones are computed again. */
  private List<Proposal> lockEach(List<Proposal> proposals) {
    Set<Long> stale = new HashSet<>();
    Set<Long> missing = new HashSet<>();
    List<Row> newest = new ArrayList<>();
    for (Proposal proposal : proposals) {
      Row row = proposal.inserts() ? null : rows.take(proposal.oldKey()).row();
      if (!proposal.inserts() && !isAsRead(row, proposal) && stale.add(proposal.id())) {
        run.noteConcurrentChange();
        if (row != null && row.id() == proposal.id()) {
          newest.add(row);
        } else {
          missing.add(proposal.id());
        }
      }
    }
    if (stale.isEmpty()) {
      return proposals;
    }
    newest.addAll(rows.takeMoved(missing));
    Map<Long, Proposal> revised = new HashMap<>();
    if (!newest.isEmpty()) {
      run.recheck(run.changes().only(newest)).forEach(each -> revised.putIfAbsent(each.id(), each));
    }
    return proposals.stream()
        .map(each -> stale.contains(each.id()) ? revised.get(each.id()) : each)
        .filter(Objects::nonNull)
        .toList();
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
    while (true) {
      List<Row> corrections = new ArrayList<>();
      Set<RowKey> hidden = new HashSet<>();
      Set<Long> missing = new HashSet<>();
      boolean skipped = false;
      for (Proposal proposal : proposals) {
        if (proposal.inserts()) {
          continue;
        }
        LockedRows.Slot slot = rows.take(proposal.oldKey(), patient);
        if (slot == null && command == Program.Command.LOCK_NOWAIT) {
          throw new SqlException(
              SqlState.LOCK_NOT_AVAILABLE,
              "could not obtain lock on row in relation \"" + run.table().name() + "\"");
        }
        Row row = slot == null ? null : slot.row();
        if (slot == null) {
          hidden.add(proposal.oldKey());
          skipped = true;
        } else if (!isAsRead(row, proposal)) {
          run.noteConcurrentChange();
          if (row != null && row.id() == proposal.id()) {
            corrections.add(row);
          } else {
            hidden.add(proposal.oldKey());
            missing.add(proposal.id());
          }
        }
      }
      if (hidden.isEmpty() && corrections.isEmpty()) {
        return proposals;
      }
      if (skipped) {
        // Hiding all that are locked saves one round for each worker on a queue.
        rows.lockedByOthers().stream().filter(RowKey::primary).forEach(hidden::add);
      }
      corrections.addAll(rows.takeMoved(missing));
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
    if (proposal.action() == Program.Action.DELETE) {
      rows.delete(proposal.oldKey());
    } else {
      rows.update(proposal.oldKey(), proposal.toRow(proposal.id(), run.stamp(), layout));
    }
    changed.add(proposal.changed());
  }

  private void insert(Proposal proposal) {
    Row row = proposal.toRow(run.services().ids().next(), run.stamp(), layout);
    Program.OnConflict<PlannedQuery> onConflict = run.program().onConflict();
    RowKey taken = onConflict == null ? null : conflict(row, onConflict.arbiter());
    if (onConflict == null || taken == null) {
      rows.insert(row);
      changed.add(proposal.changed());
      return;
    }
    LockedRows.Slot slot = rows.take(taken);
    Row holder = requireNonNull(slot.row());
    if (holder.stamp() != run.stamp()
        && run.request().mode() == Request.Mode.REPEATABLE_READ
        && RowKey.stampOf(taken.findIn(run.view().own())) != holder.stamp()) {
      run.noteConcurrentChange();
    }
    if (onConflict.update() != null) {
      updateOnConflict(onConflict.update(), layout.primaryKey(holder), proposal);
    }
  }

  private @Nullable RowKey conflict(Row row, @Nullable List<Integer> arbiter) {
    for (RowKey key : layout.arbiters(row, arbiter)) {
      if (rows.take(key).row() != null) {
        return key;
      }
    }
    return null;
  }

  private void updateOnConflict(PlannedQuery query, RowKey key, Proposal proposed) {
    Row stored = rows.take(key).row();
    if (stored == null) {
      throw AgainException.overtaken();
    }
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
