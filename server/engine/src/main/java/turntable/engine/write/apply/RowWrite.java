package turntable.engine.write.apply;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.OptionalLong;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import turntable.engine.run.AgainException;
import turntable.engine.run.PlannedQuery;
import turntable.engine.write.rows.Layout;
import turntable.engine.write.rows.Proposal;
import turntable.engine.write.rows.RowKey;
import turntable.engineapi.Draft;
import turntable.engineapi.LockMode;
import turntable.engineapi.Request;
import turntable.sql.SqlException;
import turntable.sql.SqlState;
import turntable.sql.plan.Program;
import turntable.table.Row;

/** A write that locks its rows one by one, and then changes them. */
public final class RowWrite {
  /** Fewer keys are looked up one by one, as handing them to other threads would cost more. */
  private static final int MIN_PROBED_ROWS = 64;

  private final WriteRun run;
  private final Layout layout;
  private final LockedRows rows;
  private final List<@Nullable Object[]> changed = new ArrayList<>();
  private final List<Long> ids = new ArrayList<>();
  private final Set<Long> done = new HashSet<>();

  /** The new rows that it has dealt with, also those that met a conflict. */
  private long inserts;

  private boolean nextInsertFailed;
  private boolean probed;
  private @Nullable Consumer<Proposal> takerOfUpdates;

  public RowWrite(WriteRun run, LockedRows rows) {
    this.run = run;
    this.layout = run.layout();
    this.rows = rows;
  }

  /** What ON CONFLICT DO UPDATE computes is then handed over, neither checked nor made. */
  public void leaveUpdatesTo(Consumer<Proposal> taker) {
    takerOfUpdates = taker;
  }

  /**
   * Applies the proposals to the locked rows, and returns the rows affected, as the CHANGED slot
   * holds them.
   */
  public List<@Nullable Object[]> apply(List<Proposal> atReadPoint) {
    return probed || atReadPoint.size() < MIN_PROBED_ROWS
        ? applyInTurn(atReadPoint)
        : withKeysAtHand(atReadPoint, () -> applyInTurn(atReadPoint));
  }

  /** For work that applies the proposals, and then looks at their keys again. */
  public <T> T withKeysAtHand(List<Proposal> proposals, Supplier<T> work) {
    probed = true;
    try {
      return run.view().own().withKeysAtHand(keysOf(proposals), work);
    } finally {
      probed = false;
    }
  }

  /** The primary keys at which the proposals will look. */
  private List<List<Object>> keysOf(List<Proposal> proposals) {
    List<List<Object>> keys = new ArrayList<>();
    for (Proposal proposal : proposals) {
      if (!proposal.inserts()) {
        keys.add(proposal.oldKey().values());
      }
      if (layout.hasPrimaryKey()
          && proposal.makesNewRow()
          && (proposal.inserts() || !proposal.keepsKey(layout))) {
        RowKey key = layout.key(RowKey.PRIMARY, proposal.toRow(0, 0, layout));
        if (key != null) {
          keys.add(key.values());
        }
      }
    }
    return keys;
  }

  private List<@Nullable Object[]> applyInTurn(List<Proposal> atReadPoint) {
    if (run.request().input() instanceof Draft.Picked picked && picked.page().onlyAsks()) {
      new ProposalLocks(run, rows, run.program().command())
          .untouched(atReadPoint)
          .forEach(each -> changed.add(each.changed()));
      return changed;
    }
    boolean merges = run.program().command() == Program.Command.MERGE;
    // PostgreSQL checks a new row before it waits for the old one, unless a subquery locks that
    // first.
    boolean checksFirst = run.program().subqueryLock() == null;
    if (checksFirst) {
      checkInTurn(atReadPoint);
    }
    List<Proposal> proposals = lock(atReadPoint);
    if (!checksFirst || !proposals.equals(atReadPoint)) {
      Constraints.check(run, proposals);
    }

    for (Proposal proposal : proposals) {
      run.job().checkCancelled();
      if (proposal.inserts()) {
        try {
          insert(proposal);
          inserts++;
        } catch (SqlException error) {
          nextInsertFailed = true;
          throw run.blame(error, changed.size());
        }
      } else if (proposal.action() == Program.Action.LOCK && !run.locksOnly()) {
        rows.take(proposal.oldKey(), run.strength()).keep(run.strength());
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

  /** If a new row fails, a taken key of an earlier one is the error that PostgreSQL gives. */
  private void checkInTurn(List<Proposal> proposals) {
    try {
      Constraints.check(run, proposals);
    } catch (SqlException error) {
      Program.Command command = run.program().command();
      if (error.code().startsWith("23") && proposals.size() > 1) {
        for (int i = 0; i < proposals.size(); i++) {
          if (command == Program.Command.INSERT) {
            insertAlone(proposals.get(i), i);
          } else if (command == Program.Command.UPDATE) {
            checkAfter(proposals.subList(0, i), proposals.get(i));
          }
        }
      }
      throw error;
    }
  }

  private void insertAlone(Proposal insert, int place) {
    try {
      Constraints.check(run, List.of(insert), place);
    } catch (SqlException error) {
      nextInsertFailed = true;
      throw error;
    }
    apply(List.of(insert));
  }

  /** For an INSERT that has failed at a known row, how many came before that. */
  public OptionalLong badRow() {
    return nextInsertFailed && run.program().command() == Program.Command.INSERT
        ? OptionalLong.of(inserts)
        : OptionalLong.empty();
  }

  /** Only rows that were also written earlier come first whichever way PostgreSQL scans. */
  private void checkAfter(List<Proposal> earlier, Proposal update) {
    try {
      Constraints.check(run, List.of(update), earlier.size());
    } catch (SqlException error) {
      apply(
          earlier.stream()
              .filter(each -> Proposal.AS_WRITTEN.compare(each, update) < 0)
              .filter(
                  Predicate.not(new ProposalLocks(run, rows, Program.Command.UPDATE)::keepsKeys))
              .toList());
      throw error;
    }
  }

  private List<Proposal> lock(List<Proposal> atReadPoint) {
    ProposalLocks locks = new ProposalLocks(run, rows, run.program().command());
    return run.request().input() instanceof Draft.Picked picked
        ? locks.lockPage(atReadPoint, picked.page().wanted())
        : locks.lock(atReadPoint);
  }

  public List<@Nullable Object[]> changed() {
    return changed;
  }

  /** Of the rows that it has written, in that order. */
  public List<Long> ids() {
    return ids;
  }

  public int count() {
    return changed.size();
  }

  /** The ids of the stored rows that its proposals have changed. */
  public Set<Long> done() {
    return done;
  }

  private void modify(Proposal proposal) {
    if (proposal.action() == Program.Action.LOCK || run.program().subqueryLock() != null) {
      rows.take(proposal.oldKey(), run.strength()).keep(run.strength());
    }
    if (proposal.action() == Program.Action.DELETE) {
      rows.delete(proposal.oldKey());
    } else if (proposal.action() == Program.Action.UPDATE) {
      rows.update(proposal.oldKey(), proposal.toRow(proposal.id(), run.stamp(), layout));
    }
    changed.add(proposal.changed());
    ids.add(proposal.id());
  }

  private void insert(Proposal proposal) {
    Row row = proposal.toRow(run.services().ids().next(), run.stamp(), layout);
    Program.OnConflict<PlannedQuery> onConflict = run.program().onConflict();
    if (onConflict == null || !resolvesConflict(onConflict, row, proposal)) {
      rows.insert(row);
      ids.add(row.id());
      changed.add(proposal.changed());
    }
  }

  private boolean resolvesConflict(
      Program.OnConflict<PlannedQuery> onConflict, Row row, Proposal proposal) {
    PlannedQuery update = onConflict.update();
    for (RowKey key : layout.arbiters(row, onConflict.arbiter())) {
      Row stored = update == null ? rows.occupant(key) : lockOccupant(key);
      run.noteOccupant(key, stored);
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
      LockMode mode = run.strength() == LockMode.FOR_UPDATE ? LockMode.CHANGE_KEY : LockMode.CHANGE;
      LockedRows.Slot slot = rows.takeRow(layout.primaryKey(hint), hint.id(), mode);
      if (slot != null && key.equals(layout.key(key.constraint(), requireNonNull(slot.row())))) {
        slot.keep(run.strength());
        return slot.row();
      }
      if (!tried.add(hint.stamp())) {
        throw AgainException.overtaken();
      }
    }
  }

  private void updateOnConflict(PlannedQuery query, Row stored, Proposal proposed) {
    if (stored.stamp() == run.stamp()
        || run.request().attempt().ownStamps().contains(stored.stamp())) {
      throw affectedTwice(
          "ON CONFLICT DO UPDATE",
          "Ensure that no rows proposed for insertion within the same command have duplicate constrained values.");
    }
    Proposal update = run.resolve(query, stored, proposed);
    if (update != null && takerOfUpdates != null) {
      takerOfUpdates.accept(update);
    } else if (update != null) {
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
