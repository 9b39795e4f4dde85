package turntable.engine.write.apply;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import turntable.engine.run.AgainException;
import turntable.engine.write.lock.RightOfWay;
import turntable.engine.write.rows.Layout;
import turntable.engine.write.rows.Proposal;
import turntable.engine.write.rows.RowKey;
import turntable.engine.write.table.Locking;
import turntable.engineapi.Draft;
import turntable.engineapi.Input;
import turntable.engineapi.LockMode;
import turntable.engineapi.Reply;
import turntable.engineapi.Request;
import turntable.sql.SqlException;
import turntable.sql.SqlState;
import turntable.sql.plan.Program;
import turntable.table.Row;
import turntable.table.Snapshot;

/**
 * Locks the rows of a write's proposals, and re-checks those that changed since its read point as
 * READ COMMITTED does.
 */
final class ProposalLocks {
  private final WriteRun run;
  private final Layout layout;
  private final LockedRows rows;

  /** That of the clause whose locks are being taken. */
  private Program.Command command;

  /** The ids of the rows that it has followed to another key. */
  private final Set<Long> moved = new HashSet<>();

  /** By id, the locked state of each row that is not as it was read. Null for one that is gone. */
  private final Map<Long, @Nullable Row> stale = new HashMap<>();

  /** See {@link turntable.engineapi.Request.Page}. */
  private final Set<Long> forUpdate;

  ProposalLocks(WriteRun run, LockedRows rows, Program.Command command) {
    this.run = run;
    this.layout = run.layout();
    this.rows = rows;
    this.command = command;
    this.forUpdate =
        run.request().input() instanceof Draft.Picked picked
            ? Set.copyOf(picked.page().forUpdate())
            : Set.of();
  }

  /** Returns the proposals as they are to be applied. */
  List<Proposal> lock(List<Proposal> atReadPoint) {
    if (run.locksOnly()) {
      return lockPicked(atReadPoint);
    }
    boolean bySubquery = run.program().subqueryLock() != null && run.program().lateTies() == null;
    return WrittenOrder.ifNeeded(
        lockAndRevise(bySubquery ? claim(atReadPoint) : atReadPoint), run, rows);
  }

  List<Proposal> lockAndRevise(List<Proposal> proposals) {
    lockEach(proposals);
    return revise(proposals);
  }

  /**
   * The row that a write finds in its snapshot for one that its subquery has locked. Null if that
   * has a new key, which the snapshot lacks.
   */
  @Nullable Row foundAs(Proposal locked) {
    return moved.contains(locked.id()) ? null : locked.oldKey().findIn(run.view().own());
  }

  /** The subquery takes its own locks first. The write then waits for those that it needs. */
  private List<Proposal> claim(List<Proposal> atReadPoint) {
    command = requireNonNull(run.program().subqueryLock());
    List<Proposal> picked = lockPicked(atReadPoint);
    command = run.program().command();
    stale.clear();
    // The write looks for the subquery's keys in its snapshot, which has no row under a new one.
    return picked.stream()
        .map(each -> moved.contains(each.id()) ? each.onlyLocked() : each)
        .toList();
  }

  /** Each row stands or falls by itself, so only the changed ones are computed again. */
  private List<Proposal> revise(List<Proposal> proposals) {
    if (stale.isEmpty()) {
      return proposals;
    }
    List<Proposal> outdated = proposals.stream().filter(this::isStale).toList();
    List<Row> newest = new ArrayList<>();
    outdated.stream()
        .map(Proposal::id)
        .distinct()
        .forEach(id -> {
          Row row = stale.get(id);
          if (row != null) {
            newest.add(row);
          }
        });
    if (!run.request().attempt().partitions().isEmpty()) {
      outdated.forEach(this::requireSamePartition);
    }
    Iterator<@Nullable Proposal> revised = run.recheck(outdated, newest).iterator();
    List<Proposal> all = new ArrayList<>();
    for (Proposal proposal : proposals) {
      Proposal now = isStale(proposal) ? revised.next() : proposal;
      if (now != null) {
        all.add(now);
      }
    }
    return all;
  }

  private void requireSamePartition(Proposal outdated) {
    Row read = outdated.oldKey().findIn(run.view().own());
    Row newest = stale.get(outdated.id());
    if (read != null && newest != null) {
      run.requireSamePartition(read, newest);
    }
  }

  /** Returns those that it has locked. */
  List<Proposal> lockPage(List<Proposal> offered, int wanted) {
    List<Proposal> locked = new ArrayList<>();
    int next = 0;
    while (locked.size() < wanted && next < offered.size()) {
      int end = Math.min(offered.size(), next + wanted - locked.size());
      List<Proposal> some =
          offered.subList(next, end).stream().filter(each -> !isRewritten(each)).toList();
      Set<RowKey> skipped = lockEach(some);
      locked.addAll(
          revise(some.stream().filter(each -> !skipped.contains(each.oldKey())).toList()));
      next = end;
    }
    return locked;
  }

  /** Those whose rows the transaction has left alone. It locks none. */
  List<Proposal> untouched(List<Proposal> offered) {
    return offered.stream().filter(each -> !isRewritten(each)).toList();
  }

  /** A cursor passes over a row that its transaction has changed since it was opened. */
  private boolean isRewritten(Proposal proposal) {
    if (!run.hasWritten(proposal.oldKey())) {
      return false;
    }
    Row own = proposal.oldKey().findIn(run.view().own());
    // The transaction may only have taken the key that another's change left free.
    return RowKey.stampOf(own) != proposal.stamp()
        && (own == null
            || own.id() == proposal.id()
            || !new MovedRows(run, rows, List.of(proposal)).anyWasChanged());
  }

  private boolean isStale(Proposal proposal) {
    return !proposal.inserts() && stale.containsKey(proposal.id());
  }

  /** Returns the keys of the rows that SKIP LOCKED passed over. */
  private Set<RowKey> lockEach(List<Proposal> proposals) {
    Set<RowKey> skipped = new HashSet<>();
    MovedRows movedRows = new MovedRows(run, rows, proposals);
    for (Proposal proposal : proposals) {
      if (proposal.inserts()
          || isStale(proposal)
          || (proposal.action() == Program.Action.LOCK && !command.locksOnly())) {
        continue;
      }
      if (!lockOne(proposal)) {
        skipped.add(proposal.oldKey());
      } else if (isStale(proposal) && stale.get(proposal.id()) == null) {
        // At once, or those who take their rows in one order could deadlock.
        Row row = movedRows.take(proposal, keptFor(proposal));
        if (row != null) {
          stale.put(row.id(), row);
          moved.add(row.id());
        }
      }
    }
    return skipped;
  }

  /** False if another has the row, and it is to be skipped. */
  private boolean lockOne(Proposal proposal) {
    RowKey key = proposal.oldKey();
    LockMode mode = modeFor(proposal);
    boolean skips = command == Program.Command.LOCK_SKIP_LOCKED;
    Input input = run.request().input();
    boolean patient =
        !skips
            && command != Program.Command.LOCK_NOWAIT
            && (!(input instanceof Draft.Picked picked) || picked.page().patient());
    boolean repeatable = run.request().mode() == Request.Mode.REPEATABLE_READ;
    boolean shares = mode == LockMode.FOR_KEY_SHARE;
    LockedRows.Slot slot = rows.take(key, mode, patient && !shares && !repeatable);
    if (slot == null && repeatable && !shares && rows.isReplaced(key, proposal.stamp(), mode)) {
      run.noteConcurrentChange();
    }
    boolean waitedForChange = false;
    if (slot == null && patient) {
      waitedForChange = rows.awaitChange(key, mode);
      slot = rows.take(key, mode);
    }
    if (slot == null && !skips) {
      throw new SqlException(
          SqlState.LOCK_NOT_AVAILABLE,
          "could not obtain lock on row in relation \"" + run.table().name() + "\"");
    }
    if (slot == null) {
      return false;
    }
    Row row = rows.ifRow(key, proposal.id(), slot) == null ? null : slot.row();
    if (row == null
        || (row.stamp() != proposal.stamp()
            && (waitedForChange || !sharesKeys(row, proposal, mode)))) {
      run.noteConcurrentChange();
      if (row != null && (!skips || input instanceof Draft.Picked)) {
        slot.keep(keptFor(proposal));
      }
      stale.put(proposal.id(), row);
    }
    return true;
  }

  private LockMode modeFor(Proposal proposal) {
    return switch (command.locksOnly() ? Program.Action.LOCK : proposal.action()) {
      case LOCK ->
          forUpdate.contains(proposal.id()) || announcesNewKey(proposal)
              ? LockMode.FOR_UPDATE
              : run.strength();
      case INSERT, DELETE -> LockMode.CHANGE_KEY;
      case PICK -> command == Program.Command.DELETE ? LockMode.CHANGE_KEY : LockMode.CHANGE;
      case UPDATE -> keepsKeys(proposal) ? LockMode.CHANGE : LockMode.CHANGE_KEY;
    };
  }

  /** A proxy that computes an update sends the new keys as it locks. An older one sends none. */
  private boolean announcesNewKey(Proposal lock) {
    return run.strength() == LockMode.FOR_NO_KEY_UPDATE
        && run.request().input() instanceof Draft.Picked
        && Arrays.stream(lock.changed(), 0, layout.columns()).anyMatch(Objects::nonNull)
        && !keepsKeys(lock);
  }

  /** As in PostgreSQL, the row as it was read decides, so no weaker lock is held during a wait. */
  boolean keepsKeys(Proposal update) {
    Row read = layout.hasPlainUniqueKey() ? update.oldKey().findIn(run.view().own()) : null;
    return update.keepsKey(layout)
        && (read == null || layout.haveSameKeyColumns(read, update.toRow(read.id(), 0, layout)));
  }

  /** The lock that stays on a row which was tested again and then left as it is. */
  private LockMode keptFor(Proposal proposal) {
    LockMode mode =
        command == Program.Command.MERGE && proposal.action() == Program.Action.DELETE
            ? LockMode.CHANGE
            : modeFor(proposal);
    return mode == LockMode.CHANGE
        ? LockMode.FOR_NO_KEY_UPDATE
        : mode == LockMode.CHANGE_KEY ? LockMode.FOR_UPDATE : mode;
  }

  /**
   * FOR KEY SHARE does not mind a change that left the row's keys alone, unless that was made under
   * a lock that it waited for.
   */
  private boolean sharesKeys(Row row, Proposal proposal, LockMode mode) {
    if (mode != LockMode.FOR_KEY_SHARE) {
      return false;
    }
    Row read =
        proposal.action() == Program.Action.LOCK
            ? proposal.toRow(row.id(), 0, layout)
            : proposal.oldKey().findIn(run.view().own());
    return read != null && layout.haveSameKeyColumns(row, read);
  }

  /**
   * Under LIMIT, a row that drops out lets another in. So the whole query runs again without such
   * rows. The others keep the places that they had at the read point.
   */
  List<Proposal> lockPicked(List<Proposal> atReadPoint) {
    Locking locking = rows.locking();
    RightOfWay order = locking == null ? new RightOfWay() : locking.writer().rightOfWay();
    try (RightOfWay.Picker picker = order.of(run.request().call().hash(), run.job())) {
      return lockPicked(atReadPoint, picker);
    }
  }

  private List<Proposal> lockPicked(List<Proposal> atReadPoint, RightOfWay.Picker picker) {
    DroppedRows dropped = new DroppedRows(run, rows);
    boolean skips = command == Program.Command.LOCK_SKIP_LOCKED;
    Snapshot table = run.view().own();
    for (List<Proposal> proposals = atReadPoint; ; proposals = run.changesOver(table)) {
      picker.giveWay();
      Set<RowKey> hidden = lockEach(proposals);
      List<Proposal> revised = revise(proposals);
      if (!stale.isEmpty()) {
        Set<List<?>> kept =
            revised.stream().<List<?>>map(Proposal::rowAndUse).collect(Collectors.toSet());
        proposals.stream()
            .filter(each -> !kept.contains(each.rowAndUse()))
            .forEach(each -> hidden.add(each.oldKey()));
      }
      if (hidden.isEmpty()) {
        if (skips
            && revised.isEmpty()
            && !(run.request().input() instanceof Draft)
            && rows.fellBehind()) {
          // Other workers used up the rows of this snapshot. A newer one may have more.
          throw new AgainException(Reply.Why.ROWS_TAKEN);
        }
        return revised;
      }
      if (skips) {
        // Each was locked at some time during this statement, and so may be skipped. Meeting them a
        // few at a time, it would never catch up with the other workers on a queue.
        hidden.addAll(rows.busyKeys(run.strength()));
      } else {
        picker.noteLoss();
        hidden.addAll(dropped.in(table));
      }
      table = run.without(hidden, table);
    }
  }
}
