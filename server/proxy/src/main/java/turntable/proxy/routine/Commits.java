package turntable.proxy.routine;

import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import turntable.proxy.dispatch.retry.Effect;
import turntable.proxy.session.Session;
import turntable.proxy.transaction.PlaceInTransaction;
import turntable.proxy.transaction.TransactionModes;
import turntable.proxy.transaction.TransactionState;
import turntable.sql.SqlException;
import turntable.sql.SqlState;

/** COMMIT and ROLLBACK inside a client's CALL or DO, and what its client may then be told. */
final class Commits {

  private final TransactionState transaction;
  private final Commands commands;

  /** Whether the statement in hand has saved anything. */
  private boolean saved;

  /**
   * Whether the transaction has begun inside the statement, and may not have seen the catalog yet.
   */
  private boolean behind;

  /** How many loops over the rows of a write or a command are under way. */
  private int loopsOverCommands;

  Commits(Session session, Commands commands) {

    this.transaction = session.transaction();
    this.commands = commands;
  }

  /**
   * Once a statement has saved anything, it also commits the rest before it answers. If more may
   * follow, the rest shares their transaction, whose failure must not say that nothing was saved.
   */
  <T extends @Nullable Object> T around(PlaceInTransaction place, Supplier<T> statement) {
    saved = false;
    try {
      T result = statement.get();
      if (saved && place.isLast()) {
        end(true, false);
        Effect.noteMade();
      } else if (saved) {
        Effect.keepPartWhile(transaction.work()::isOpen);
      }
      return result;
    } finally {
      behind = false;
    }
  }

  /** A call that reads no table gets no read point of its own. Returns whether one was needed. */
  boolean catchUp() {
    if (!behind) {
      return false;
    }
    behind = false;
    transaction.work();
    transaction.view().pinNow();
    transaction.view().confirmedEntries();
    return true;
  }

  /** Runs a loop whose rows PostgreSQL cannot keep past the end of a transaction. */
  <T extends @Nullable Object> T withoutEnd(Supplier<T> loop) {
    loopsOverCommands++;
    try {
      return loop.get();
    } finally {
      loopsOverCommands--;
    }
  }

  void end(boolean commit, boolean chain) {
    if (loopsOverCommands > 0) {
      throw new SqlException(
          SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
          "cannot perform transaction commands inside a cursor loop that is not read-only");
    }
    TransactionModes modes = transaction.modes();
    String isolation = modes.isolation();
    boolean readOnly = modes.readOnly();
    if (commit) {
      Effect.committingPart(commands::commit, () -> saved = true);
    } else {
      transaction.rollback();
    }
    transaction.touch(Session.now());
    transaction.countStatement();
    behind = true;
    if (chain) {
      modes.setIsolation(isolation);
      modes.setReadOnly(readOnly);
    }
  }
}
