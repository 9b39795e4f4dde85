package turntable.proxy.command;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import turntable.proxy.execution.Call;
import turntable.proxy.piece.OnePiece;
import turntable.proxy.piece.Sent;
import turntable.proxy.planning.Planned;
import turntable.proxy.planning.Planning;
import turntable.proxy.planning.Prepared;
import turntable.proxy.session.Session;
import turntable.proxy.transaction.PlaceInTransaction;
import turntable.sql.SqlException;
import turntable.sql.parse.FirstWord;
import turntable.sql.syntax.Sourced;
import turntable.sql.syntax.Statement;
import turntable.sql.type.SqlType;

/** Collects the statements that have arrived, up to the end of their transaction. */
public final class Gathering {
  /** Each query or write may stand between a SAVEPOINT and a RELEASE. */
  public static final int MAX_COMMANDS = 3 * OnePiece.MAX_STATEMENTS;

  private final Session session;
  private final Planning planning;
  private final Statements statements;
  private final List<Sent> sent = new ArrayList<>();
  private final List<Prepared> prepared = new ArrayList<>();

  /** Those that are open after the statements so far, the newest last. */
  private final List<String> savepoints;

  private boolean complete;
  private boolean undone;
  private boolean oneString;

  Gathering(Session session, Planning planning, Statements statements) {
    this.planning = planning;
    this.session = session;
    this.statements = statements;
    this.savepoints = new ArrayList<>(session.transaction().savepoints().names());
  }

  /** False if a statement with this text cannot come next. The first starts the transaction. */
  public boolean expects(String text) {
    if (sent.isEmpty()) {
      if (!FirstWord.startsQueryOrWrite(text)) {
        return false;
      }
      session.arrive(text);
    }
    return true;
  }

  /**
   * Prepares the statement of a Parse message ahead of its turn. Null if it cannot be in a piece.
   */
  public @Nullable Prepared prepare(String text, List<SqlType> declared) {
    Prepared statement = expects(text) ? statements.prepareAhead(text, declared) : null;
    if (statement instanceof Planned planned) {
      Planned kept = planning.toKeep(planned, declared);
      kept.fixTypes();
      statement = kept;
    }
    if (statement != null) {
      prepared.add(statement);
    }
    return statement;
  }

  /** False if it can be no part of a piece. */
  public boolean add(Prepared statement, Call call) {
    if (statement instanceof Planned planned) {
      sent.add(new Sent(planned, call, !oneString, !savepoints.isEmpty()));
      return sent.size() <= OnePiece.MAX_STATEMENTS;
    }
    return statement instanceof Prepared.Utility utility && add(utility.tree());
  }

  /** Only a command that cannot fail in its turn. All but a plain end do outside a block. */
  private boolean add(Statement command) {
    boolean inBlock = session.transaction().inBlock();
    undone = command instanceof Statement.Rollback;
    complete =
        switch (command) {
          case Statement.Commit(boolean chain) -> !chain || inBlock;
          case Statement.Rollback(boolean chain) -> !chain || inBlock;
          default -> false;
        };
    return switch (command) {
      case Statement.Savepoint(String name) -> inBlock && savepoints.add(name);
      case Statement.ReleaseSavepoint(String name) when savepoints.contains(name) -> {
        savepoints.subList(savepoints.lastIndexOf(name), savepoints.size()).clear();
        yield true;
      }
      default -> complete;
    };
  }

  /** The same for a statement of a simple query. */
  public boolean add(String text) {
    Prepared statement = statements.prepareAhead(text, List.of());
    return statement != null
        && prepared.add(statement)
        && statement.parameters().isEmpty()
        && add(statement, new Call(List.of(), null, PlaceInTransaction.FOLLOWED));
  }

  /** For what is left of a string of several statements. */
  void runString(List<Sourced<Statement>> rest) {
    oneString = true;
    // Most strings are no piece, which their trees show before anything is bound.
    int end = 0;
    while (end < Math.min(rest.size(), MAX_COMMANDS) && goesOn(rest.get(end).tree())) {
      end++;
    }
    if (end == rest.size() ? session.transaction().inBlock() : !ends(rest.get(end).tree())) {
      return;
    }
    try {
      for (Sourced<Statement> each : rest.subList(0, Math.min(end + 1, rest.size()))) {
        if (!(each.tree() instanceof Statement.Plannable ? add(each.text()) : add(each.tree()))) {
          return;
        }
      }
    } catch (SqlException _) {
      // The statement fails again in its turn.
      return;
    }
    endRequest();
    runIfComplete();
  }

  static boolean goesOn(@Nullable Statement tree) {
    return tree instanceof Statement.Plannable
        || tree instanceof Statement.Savepoint
        || tree instanceof Statement.ReleaseSavepoint;
  }

  static boolean ends(@Nullable Statement tree) {
    return tree instanceof Statement.Commit || tree instanceof Statement.Rollback;
  }

  /** For a Sync or the end of a string, which commits unless a block is open. */
  public boolean endRequest() {
    complete |= !session.transaction().inBlock();
    return true;
  }

  public boolean isComplete() {
    return complete;
  }

  public void runIfComplete() {
    // Only a run confirms what a Parse has told of a statement.
    if (complete
        && !sent.isEmpty()
        && prepared.stream()
            .allMatch(each ->
                !(each instanceof Planned)
                    || sent.stream().anyMatch(run -> run.statement().equals(each)))) {
      statements.runPiece(sent, prepared, undone);
    }
  }
}
