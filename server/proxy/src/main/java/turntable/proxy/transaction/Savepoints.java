package turntable.proxy.transaction;

import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import turntable.proxy.dispatch.Transaction;
import turntable.proxy.notify.Outbox;
import turntable.proxy.settings.Settings;
import turntable.sql.SqlException;
import turntable.sql.SqlState;

/** The points that a transaction can go back to: its savepoints, and a statement's start. */
public final class Savepoints {
  /** psql and pgJDBC can set one before each statement of a long transaction. */
  private static final int MAX_SAVEPOINTS = 100_000;

  private record Savepoint(
      String name,
      Transaction.Savepoint work,
      StagedChanges.Mark staged,
      Settings.State settings,
      long cursors,
      TransactionView.Mark view,
      int definitionLocks,
      int modesTaken,
      boolean readOnly,
      DeferredChecks checks,
      SessionMemory.Mark memory,
      Outbox.Mark outbox,
      int advisory) {}

  private final TransactionState transaction;
  private final Settings settings;
  private final OpenCursors cursors;
  private final SessionMemory memory;
  private final List<Savepoint> savepoints = new ArrayList<>();

  /**
   * By the number of savepoints then open, what the first SET CONSTRAINTS replaced. As in
   * PostgreSQL, RELEASE forgets it, so that an outer savepoint does not undo that statement.
   */
  private final SortedMap<Integer, DeferredChecks> timingBefore = new TreeMap<>();

  Savepoints(
      TransactionState transaction, Settings settings, OpenCursors cursors, SessionMemory memory) {
    this.transaction = transaction;
    this.settings = settings;
    this.cursors = cursors;
    this.memory = memory;
  }

  public boolean isEmpty() {
    return savepoints.isEmpty();
  }

  /** The newest last. */
  public List<String> names() {
    return savepoints.stream().map(Savepoint::name).toList();
  }

  void clear() {
    savepoints.clear();
  }

  void forgetTimings() {
    timingBefore.clear();
  }

  /** How many schema changes there were at each. */
  Set<Integer> stagedCounts() {
    return savepoints.stream().map(each -> each.staged().changes()).collect(Collectors.toSet());
  }

  StagedChanges.Mark stagedAtLast() {
    return savepoints.isEmpty() ? StagedChanges.Mark.START : savepoints.getLast().staged();
  }

  public void add(String name) {
    if (savepoints.size() >= MAX_SAVEPOINTS) {
      throw new SqlException(
          SqlState.PROGRAM_LIMIT_EXCEEDED,
          "a transaction can hold at most " + MAX_SAVEPOINTS + " savepoints");
    }
    memory.chargeSavepoint(savepoints.isEmpty() ? null : savepoints.getLast().memory());
    savepoints.add(here(name));
  }

  public void release(String name) {
    transaction.modes().restoreReadOnly(savepoints.get(indexOf(name)).readOnly());
    savepoints.subList(indexOf(name), savepoints.size()).clear();
    timingBefore.tailMap(savepoints.size() + 1).clear();
    memory.keepSavepointsTo(savepoints.isEmpty() ? null : savepoints.getLast().memory());
    transaction.work().releaseAfter(savepoints.isEmpty() ? null : savepoints.getLast().work());
  }

  public void rollbackTo(String name) {
    savepoints.subList(indexOf(name) + 1, savepoints.size()).clear();
    undoToLast();
    transaction.openBlock();
    transaction.work().releaseAfter(savepoints.getLast().work());
  }

  /** Goes back to the last one and releases it, whether or not a block is open. */
  public void abandon(String name) {
    savepoints.subList(indexOf(name) + 1, savepoints.size()).clear();
    undoToLast();
    release(name);
  }

  void undoToLast() {
    SortedMap<Integer, DeferredChecks> undone = timingBefore.tailMap(savepoints.size());
    DeferredChecks timing =
        undone.isEmpty() ? transaction.checks() : undone.firstEntry().getValue();
    undone.clear();
    undoTo(savepoints.getLast());
    transaction.setChecks(transaction.checks().withTimingOf(timing));
  }

  /** Gives an action that undoes whatever is staged from now on. */
  public Runnable undoPoint() {
    Savepoint here = here("");
    return () -> undoTo(here);
  }

  /** As {@link #undoPoint}, but the locks are freed only by what the action returns. */
  public Supplier<Runnable> undoPointKeepingLocks() {
    Savepoint here = here("");
    return () -> undoKeepingLocks(here);
  }

  /** For SET CONSTRAINTS. */
  public void setTiming(DeferredChecks changed) {
    timingBefore.putIfAbsent(savepoints.size(), transaction.checks());
    transaction.setChecks(changed);
  }

  private Savepoint here(String name) {
    AdvisoryLocks advisory = transaction.advisoryIfUsed();
    return new Savepoint(
        name,
        transaction.work().savepoint(),
        transaction.staged().mark(),
        settings.save(),
        cursors.mark(),
        transaction.view().mark(),
        transaction.definitionLocks().count(),
        transaction.modesTaken().count(),
        transaction.modes().readOnly(),
        transaction.checks(),
        memory.mark(),
        transaction.outbox().mark(),
        advisory == null ? 0 : advisory.mark());
  }

  private void undoTo(Savepoint savepoint) {
    undoKeepingLocks(savepoint).run();
  }

  private Runnable undoKeepingLocks(Savepoint savepoint) {
    cursors.closeSince(savepoint.cursors());
    Runnable release = transaction.work().rollbackKeepingLocks(savepoint.work());
    transaction.staged().undoTo(savepoint.staged());
    memory.undoTo(savepoint.memory());
    transaction.outbox().undoTo(savepoint.outbox());
    transaction.view().undoTo(savepoint.view());
    transaction.definitionLocks().forgetAfter(savepoint.definitionLocks());
    transaction.modesTaken().forgetAfter(savepoint.modesTaken());
    settings.restore(savepoint.settings());
    transaction.setChecks(savepoint.checks());
    AdvisoryLocks advisory = transaction.advisoryIfUsed();
    if (advisory != null) {
      advisory.unlockSince(savepoint.advisory());
    }
    transaction.modes().restoreReadOnly(savepoint.readOnly());
    return release;
  }

  private int indexOf(String name) {
    for (int i = savepoints.size() - 1; i >= 0; i--) {
      if (savepoints.get(i).name().equals(name)) {
        return i;
      }
    }
    throw new SqlException(
        SqlState.INVALID_SAVEPOINT_SPECIFICATION, "savepoint \"" + name + "\" does not exist");
  }
}
