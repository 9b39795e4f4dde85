package turntable.proxy.command;

import java.util.List;
import java.util.function.Consumer;
import java.util.function.Function;
import turntable.catalog.api.Engine;
import turntable.engineapi.LockMode;
import turntable.metadata.Entries;
import turntable.metadata.Item;
import turntable.proxy.ddl.SchemaChanges;
import turntable.proxy.ddl.Vacuums;
import turntable.proxy.ddl.access.AccessChanges;
import turntable.proxy.ddl.edit.ClusterSettings;
import turntable.proxy.ddl.edit.Editor;
import turntable.proxy.ddl.edit.TableLocks;
import turntable.proxy.ddl.rebase.LateDependents;
import turntable.proxy.ddl.table.Drops;
import turntable.proxy.ddl.type.Enums;
import turntable.proxy.dispatch.retry.Attempt;
import turntable.proxy.dispatch.retry.Reruns;
import turntable.proxy.dispatch.retry.RetryBudget;
import turntable.proxy.execution.Answer;
import turntable.proxy.execution.Call;
import turntable.proxy.session.Session;
import turntable.proxy.transaction.PlaceInTransaction;
import turntable.proxy.transaction.StagedChanges;
import turntable.proxy.transaction.TransactionState;
import turntable.sql.SqlException;
import turntable.sql.SqlState;
import turntable.sql.syntax.AccessChange;
import turntable.sql.syntax.SchemaChange;
import turntable.sql.syntax.Statement;
import turntable.sql.type.SqlType;

/** Runs statements that change the catalog's entries, each wholly or not at all. */
public final class SchemaCommands {

  private final CommandContext context;
  private final Session session;
  private final TransactionState transaction;

  SchemaCommands(CommandContext context) {
    this.context = context;
    this.session = context.session();
    this.transaction = session.transaction();
  }

  Answer change(SchemaChange change, List<SqlType> types, Call call) {
    transaction.modes().requireWritable("a schema change");
    Call placed =
        change instanceof SchemaChange.CreateDatabase || change instanceof SchemaChange.DropDatabase
            ? call.at(transaction.requireAlone("CREATE or DROP DATABASE"))
            : call;
    return stage(
        types, placed, TableLocks.modeFor(change), editor -> SchemaChanges.apply(change, editor));
  }

  Answer change(AccessChange change, Call call) {
    transaction.modes().requireWritable("a change of roles or rights");
    return stage(List.of(), call, editor -> AccessChanges.apply(change, editor));
  }

  Answer alterSystem(Statement.AlterSystem alter, Call call) {
    Call alone = call.at(transaction.requireAlone("ALTER SYSTEM"));
    return stage(List.of(), alone, editor -> ClusterSettings.alter(alter, editor));
  }

  Answer vacuum(Statement.Vacuum vacuum, Call call) {
    PlaceInTransaction place =
        vacuum.analyzeOnly() ? call.place() : transaction.requireAlone("VACUUM");
    boolean alone = !transaction.sharesWork(place);
    if (alone) {
      Vacuums.each(vacuum)
          .forEach(one -> {
            Reruns.runUntilCurrent(
                () -> Vacuums.check(one, editor(call, LockMode.SHARE_UPDATE_EXCLUSIVE)));
            transaction.discardWork();
          });
    } else {
      Reruns.runUntilCurrent(
          () -> Vacuums.check(vacuum, editor(call, LockMode.SHARE_UPDATE_EXCLUSIVE)));
    }
    if (vacuum.tables().isEmpty()) {
      new EveryTable(session, vacuum).lock(alone);
    }
    return Answer.done(vacuum.analyzeOnly() ? "ANALYZE" : "VACUUM");
  }

  Answer lock(Statement.LockTable lock, Call call) {
    if (!transaction.inAnyBlock() && !context.routines().isInside()) {
      throw new SqlException(
          SqlState.NO_ACTIVE_SQL_TRANSACTION, "LOCK TABLE can only be used in transaction blocks");
    }

    Reruns.runUntilCurrent(() -> TableLocks.lock(lock, editor(call, LockMode.ACCESS_EXCLUSIVE)));
    transaction.view().requireReadsIntact();
    return Answer.done("LOCK TABLE");
  }

  Answer discardTemporary(Call call) {
    String tag = "DISCARD TEMP";
    String name = session.temporary().name();
    if (name == null) {
      return Answer.done(tag);
    }
    Function<Editor, String> dropAll =
        editor -> {
          Item schema = editor.entries().schema(name);
          if (schema != null) {
            Drops.dropWithDependents(schema, editor);
          }
          return tag;
        };
    return transaction.modes().evenIfReadOnly(() -> stage(List.of(), call, dropAll));
  }

  /** Stages the changes that were put off until the commit. */
  void prepareCommit() {
    for (StagedChanges.Deferred action : List.copyOf(transaction.staged().atCommit())) {
      if (action.flipTo() == null) {
        dropAtCommit(action.tableId());
      }
    }
    if (transaction.changesSchema()) {
      followLateDependents();
      editAtCommit(editor -> {
        transaction.view().soundEntries();
        new Enums(editor).releaseNewLabels();
      });
    }
  }

  /** Commits what has been prepared, and then moves new tables and waits for new indexes. */
  void commit() {
    List<StagedChanges.Deferred> deferred = List.copyOf(transaction.staged().atCommit());
    List<Long> indexed = transaction.staged().newlyIndexed();
    transaction.commit();
    for (StagedChanges.Deferred action : deferred) {
      Engine to = action.flipTo();
      if (to != null) {
        afterCommit(
            "the transaction committed, but a new table may not have moved",
            () -> session.services().dispatcher().flip(new long[] {action.tableId()}, to, false));
      }
    }
    awaitIndexes(indexed);
  }

  private void followLateDependents() {
    Entries committed = RetryBudget.waitFor(session.services().mirror()::confirmed);
    editAtCommit(editor -> {
      int count = transaction.staged().changes().size();
      transaction
          .staged()
          .renew(
              count,
              new LateDependents(transaction.staged().changes(), committed, editor).catchUp());
    });
  }

  private void dropAtCommit(long tableId) {
    Item table = transaction.entries().byId(tableId);
    if (table != null) {
      editAtCommit(editor -> Drops.dropWithDependents(table, editor));
    }
  }

  private void editAtCommit(Consumer<Editor> change) {
    Editor editor = new Editor(new SessionWorkspace(context, List.of(), List.of()));
    transaction
        .modes()
        .evenIfReadOnly(() -> {
          change.accept(editor);
          return editor;
        });
  }

  /** For indexes that are committed, once the locks are free. */
  void awaitIndexes(List<Long> tableIds) {
    afterCommit(
        "the index is committed, and will be built in the background",
        () -> {
          for (long tableId : tableIds) {
            session.services().dispatcher().indexesOf(tableId, session.cancellation()).await();
          }
        });
  }

  /** The statement has succeeded whatever becomes of this work. */
  private void afterCommit(String warning, Runnable work) {
    try {
      work.run();
    } catch (RuntimeException failure) {
      session.warn(SqlState.WARNING, warning + ": " + Errors.forClient(failure).getMessage());
    }
  }

  Editor editor(Call call, LockMode tableMode) {
    return new Editor(workspace(List.of(), call, tableMode));
  }

  SessionWorkspace workspace(List<SqlType> types, Call call, LockMode tableMode) {
    transaction.confirmLocks();
    transaction.view().confirmedEntries();
    return new SessionWorkspace(context, types, call.parameters()).locking(tableMode);
  }

  private Answer stage(List<SqlType> types, Call call, Function<Editor, String> change) {
    return stage(types, call, LockMode.EXCLUSIVE, change);
  }

  /**
   * A statement on its own commits here, so that losing a race runs it again and gives the true
   * error.
   */
  private Answer stage(
      List<SqlType> types, Call call, LockMode tableMode, Function<Editor, String> change) {
    boolean alone = call.place().isAlone();
    transaction.staged().thinOut();

    try (Attempts attempts = new Attempts(session, alone)) {
      return Reruns.repeat(
          () -> {
            attempts.begin();
            if (!alone) {
              // As in PostgreSQL, the snapshot is from before any wait for a lock.
              transaction.view().pinNow();
            }
            transaction.view().requireReadsIntact();
            SessionWorkspace workspace = workspace(types, call, tableMode);
            String tag = change.apply(new Editor(workspace).alone(alone));
            if (!attempts.lockChanges(workspace, session.cancellation())) {
              return new Attempt.Again<>();
            }
            // It may have waited for a lock.
            transaction.view().requireReadsIntact();
            if (alone) {
              commitIfNothingIsLeft(attempts);
            }
            return new Attempt.Done<>(Answer.done(tag));
          },
          _ -> attempts.undo());
    }
  }

  /** A routine may have left work for the commit, which then comes in the ordinary way. */
  private void commitIfNothingIsLeft(Attempts attempts) {
    if (!attempts.haveCalled()
        && transaction.staged().atCommit().isEmpty()
        && transaction.checks().waiting().isEmpty()) {
      List<Long> indexed = transaction.staged().newlyIndexed();
      attempts.commit();
      awaitIndexes(indexed);
    }
  }
}
