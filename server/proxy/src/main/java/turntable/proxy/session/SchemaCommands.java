package turntable.proxy.session;

import java.util.List;
import java.util.function.Function;
import turntable.metadata.Entries;
import turntable.metadata.Item;
import turntable.proxy.ddl.AccessChanges;
import turntable.proxy.ddl.ClusterSettings;
import turntable.proxy.ddl.Drops;
import turntable.proxy.ddl.Editor;
import turntable.proxy.ddl.SchemaChanges;
import turntable.proxy.ddl.TableLocks;
import turntable.proxy.ddl.Vacuums;
import turntable.proxy.dispatch.StalePlanException;
import turntable.sql.SqlException;
import turntable.sql.SqlState;
import turntable.sql.syntax.AccessChange;
import turntable.sql.syntax.SchemaChange;
import turntable.sql.syntax.Statement;
import turntable.sql.type.SqlType;

/** Runs statements that change the catalog's entries, each wholly or not at all. */
final class SchemaCommands {
  /** Each attempt follows another session's change to the same entries. */
  static final int MAX_ATTEMPTS = 20;

  private final Session session;
  private final TransactionState transaction;
  private final Planning planning;
  private final Queries queries;

  SchemaCommands(Session session, Planning planning, Queries queries) {
    this.session = session;
    this.transaction = session.transaction();
    this.planning = planning;
    this.queries = queries;
  }

  Answer change(SchemaChange change, List<SqlType> types, Call call) {
    if (change instanceof SchemaChange.CreateDatabase
        || change instanceof SchemaChange.DropDatabase) {
      transaction.requireAlone("CREATE or DROP DATABASE", call.last());
    }
    return stage(types, call, editor -> SchemaChanges.apply(change, editor));
  }

  Answer change(AccessChange change, Call call) {
    return stage(List.of(), call, editor -> AccessChanges.apply(change, editor));
  }

  Answer alterSystem(Statement.AlterSystem alter, Call call) {
    transaction.requireAlone("ALTER SYSTEM", call.last());
    return stage(List.of(), call, editor -> ClusterSettings.alter(alter, editor));
  }

  Answer vacuum(Statement.Vacuum vacuum, Call call) {
    if (!vacuum.analyzeOnly()) {
      transaction.requireAlone("VACUUM", call.last());
    }
    Vacuums.check(vacuum, editor(List.of(), call));
    return Answer.done(vacuum.analyzeOnly() ? "ANALYZE" : "VACUUM");
  }

  Answer lock(Statement.LockTable lock, Call call) {
    if (call.last() && !transaction.inBlock()) {
      throw new SqlException(
          SqlState.NO_ACTIVE_SQL_TRANSACTION, "LOCK TABLE can only be used in transaction blocks");
    }
    for (int attempt = 1; ; attempt++) {
      try {
        TableLocks.lock(lock, editor(List.of(), call));
        transaction.requireReadsIntact();
        return Answer.done("LOCK TABLE");
      } catch (StalePlanException stale) {
        if (attempt == MAX_ATTEMPTS) {
          throw stale;
        }
      }
    }
  }

  /** Commits, with what was put off until then. */
  void commit() {
    List<Long> indexed = transaction.newlyIndexed();
    if (!transaction.atCommit().isEmpty()) {
      commitWithDeferred();
    } else {
      transaction.commit();
    }
    awaitIndexes(indexed);
  }

  /** The indexes are committed and the locks are free, so nothing here can fail the statement. */
  void awaitIndexes(List<Long> tableIds) {
    try {
      for (long tableId : tableIds) {
        session.cancellably(cancellation ->
            session.services().dispatcher().indexesOf(tableId, cancellation).await());
      }
    } catch (SqlException failure) {
      session.warn(
          SqlState.WARNING,
          "the index is committed, and will be built in the background: " + failure.getMessage());
    }
  }

  private void commitWithDeferred() {
    List<TransactionState.Deferred> deferred = List.copyOf(transaction.atCommit());
    Entries entries = transaction.entries();
    for (TransactionState.Deferred action : deferred) {
      Item table = entries.byId(action.tableId());
      if (table != null && action.flipTo() == null) {
        Editor editor =
            new Editor(new SessionWorkspace(session, planning, queries, List.of(), List.of()));
        Drops.dropWithDependents(table, editor);
      }
    }
    transaction.commit();
    for (TransactionState.Deferred action : deferred) {
      if (action.flipTo() != null) {
        try {
          session
              .services()
              .dispatcher()
              .flip(new long[] {action.tableId()}, action.flipTo(), false);
        } catch (SqlException failure) {
          session.warn(
              SqlState.WARNING,
              "the transaction committed, but a new table may not have moved: "
                  + failure.getMessage());
        }
      }
    }
  }

  Editor editor(List<SqlType> types, Call call) {
    transaction.confirmLocks(session.cancellationOrNone());
    transaction.confirmedEntries();
    return new Editor(new SessionWorkspace(session, planning, queries, types, call.parameters()));
  }

  /**
   * A statement on its own commits here, so that losing a race runs it again and gives the true
   * error.
   */
  private Answer stage(List<SqlType> types, Call call, Function<Editor, String> change) {
    boolean alone = call.last() && transaction.untouched();
    for (int attempt = 1; ; attempt++) {
      Runnable undo = alone ? transaction::discardWork : transaction.undoPoint();
      try {
        if (!alone) {
          // As in PostgreSQL, the snapshot is from before any wait for a lock.
          transaction.pinNow();
        }
        transaction.requireReadsIntact();
        String tag = change.apply(editor(types, call));
        // It may have waited for a lock.
        transaction.requireReadsIntact();
        if (alone && transaction.atCommit().isEmpty()) {
          List<Long> indexed = transaction.newlyIndexed();
          transaction.commitWork();
          awaitIndexes(indexed);
        }
        return Answer.done(tag);
      } catch (StalePlanException stale) {
        if (attempt == MAX_ATTEMPTS) {
          throw stale;
        }
        undo.run();
      }
    }
  }
}
