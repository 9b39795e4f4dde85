package turntable.proxy.command;

import turntable.proxy.session.ExportedSnapshots;
import turntable.proxy.session.Session;
import turntable.proxy.session.SessionSettings;
import turntable.proxy.settings.Settings;
import turntable.proxy.transaction.TransactionState;
import turntable.sql.SqlException;
import turntable.sql.SqlState;
import turntable.sql.syntax.Statement;

/** BEGIN, COMMIT, ROLLBACK, savepoints and transaction modes. */
final class TransactionCommands {
  private final Session session;
  private final TransactionState transaction;
  private final Runnable commit;

  TransactionCommands(Session session, Runnable commit) {
    this.session = session;
    this.transaction = session.transaction();
    this.commit = commit;
  }

  /** Returns the command tag. */
  String execute(Statement.TransactionControl command) {
    return switch (command) {
      case Statement.Begin begin -> {
        if (transaction.inBlock()) {
          session.warn(
              SqlState.ACTIVE_SQL_TRANSACTION, "there is already a transaction in progress");
        }
        openBlock(begin.modes());
        yield begin.tag();
      }
      case Statement.Commit(boolean chain) -> end("COMMIT", !transaction.failed(), chain);
      case Statement.Rollback(boolean chain) -> end("ROLLBACK", false, chain);
      case Statement.Savepoint(String name) -> {
        requireBlock("SAVEPOINT");
        transaction.savepoints().add(name);
        yield "SAVEPOINT";
      }
      case Statement.ReleaseSavepoint(String name) -> {
        requireBlock("RELEASE SAVEPOINT");
        transaction.savepoints().release(name);
        yield "RELEASE";
      }
      case Statement.RollbackToSavepoint(String name) -> {
        requireBlock("ROLLBACK TO SAVEPOINT");
        transaction.savepoints().rollbackTo(name);
        yield "ROLLBACK";
      }
      case Statement.SetSnapshot(String name) -> {
        new ExportedSnapshots(session).adopt(name);
        yield "SET";
      }
      case Statement.SetTransaction set -> {
        if (set.session()) {
          setModes(
              set.modes(),
              Settings.DEFAULT_ISOLATION,
              Settings.DEFAULT_READ_ONLY,
              Settings.DEFAULT_DEFERRABLE);
        } else {
          if (!transaction.inAnyBlock() && !session.nesting().isInside()) {
            session.warn(
                SqlState.NO_ACTIVE_SQL_TRANSACTION,
                "SET TRANSACTION can only be used in transaction blocks");
          }
          setModes(set.modes(), Settings.ISOLATION, Settings.READ_ONLY, Settings.DEFERRABLE);
        }
        yield "SET";
      }
    };
  }

  /**
   * A mode that comes too late opens none, as in PostgreSQL. Any other refusal leaves a failed one,
   * or the statements that were meant for it would commit one by one.
   */
  private void openBlock(Statement.TransactionModes modes) {
    try {
      setModes(modes, Settings.ISOLATION, Settings.READ_ONLY, Settings.DEFERRABLE);
    } catch (SqlException refused) {
      if (refused.state() != SqlState.ACTIVE_SQL_TRANSACTION) {
        transaction.openBlock();
      }
      throw refused;
    }
    transaction.openBlock();
  }

  private String end(String command, boolean committing, boolean chain) {
    if (chain) {
      requireBlock(command + " AND CHAIN");
    }
    if (!transaction.inBlock()) {
      session.warn(SqlState.NO_ACTIVE_SQL_TRANSACTION, "there is no transaction in progress");
    }
    String isolation = transaction.modes().isolation();
    boolean readOnly = transaction.modes().readOnly();
    boolean deferrable = transaction.modes().deferrable();
    if (committing) {
      commit.run();
    } else {
      transaction.rollback();
    }
    if (chain) {
      transaction.touch(session.statementTime());
      transaction.openBlock();
      transaction.modes().setIsolation(isolation);
      transaction.modes().setReadOnly(readOnly);
      transaction.modes().setDeferrable(deferrable);
    }
    return committing ? "COMMIT" : "ROLLBACK";
  }

  private void setModes(
      Statement.TransactionModes modes,
      String isolationSetting,
      String readOnlySetting,
      String deferrableSetting) {
    SessionSettings settings = new SessionSettings(session);
    if (modes.isolation() != null) {
      settings.set(isolationSetting, modes.isolation().name().replace('_', ' '), false);
    }
    if (modes.readOnly() != null) {
      settings.set(readOnlySetting, modes.readOnly().toString(), false);
    }
    if (modes.deferrable() != null) {
      settings.set(deferrableSetting, modes.deferrable().toString(), false);
    }
  }

  private void requireBlock(String command) {
    if (!transaction.inBlock()) {
      throw new SqlException(
          SqlState.NO_ACTIVE_SQL_TRANSACTION, command + " can only be used in transaction blocks");
    }
  }
}
