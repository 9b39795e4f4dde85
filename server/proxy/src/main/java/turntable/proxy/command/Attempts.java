package turntable.proxy.command;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import turntable.proxy.ddl.edit.DefinitionLock;
import turntable.proxy.dispatch.retry.Cancellation;
import turntable.proxy.session.Nesting;
import turntable.proxy.session.Session;
import turntable.proxy.transaction.Conflicts;
import turntable.proxy.transaction.TransactionState;

/**
 * The runs of one schema change. A run that has to be repeated keeps its locks until the statement
 * ends, so that those who queued behind it do not get ahead.
 */
final class Attempts implements AutoCloseable {
  private final Nesting nesting;

  private final TransactionState transaction;
  private final boolean alone;
  private final List<Runnable> releases = new ArrayList<>(0);

  private long callsBefore;

  /** Undoes the present run, and gives what frees its locks. Null once it has tried to commit. */
  private @Nullable Supplier<Runnable> undo;

  /** {@code alone} says that the statement is its whole transaction. */
  Attempts(Session session, boolean alone) {
    this.nesting = session.nesting();
    this.callsBefore = nesting.calls();
    this.transaction = session.transaction();
    this.alone = alone;
  }

  void begin() {
    undo = transaction.savepoints().undoPointKeepingLocks();
  }

  /** Locks what the run has changed. If it has to wait, it undoes the run and returns false. */
  boolean lockChanges(SessionWorkspace workspace, Cancellation cancellation) {
    DefinitionLock busy = workspace.lockChanges(alone);
    if (busy != null) {
      // PostgreSQL would have met that lock first, so the others must not be held meanwhile.
      undoRun();
      close();
      transaction.definitionLocks().await(busy, cancellation);
      // Only after the wait can the client's own second try succeed.
      requireNoCall();
    }
    return busy == null;
  }

  void commit() {
    undo = null;
    transaction.commitWork();
  }

  /** For calls that can have had no effect. */
  void forgetCalls() {
    callsBefore = nesting.calls();
  }

  /** Whether the statement has entered a routine. */
  boolean haveCalled() {
    return nesting.calls() != callsBefore;
  }

  /** Undoes the present run for another. Refuses if that would call a routine again. */
  void undo() {
    requireNoCall();
    undoRun();
  }

  private void requireNoCall() {
    if (haveCalled()) {
      throw Conflicts.definitionChanged();
    }
  }

  private void undoRun() {
    if (undo == null || (alone && transaction.view().hasSnapshot())) {
      transaction.discardWork();
    } else {
      releases.add(undo.get());
    }
  }

  /** Frees the locks of the runs that were undone. */
  @Override
  public void close() {
    releases.forEach(Runnable::run);
    releases.clear();
  }
}
