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
import turntable.proxy.transaction.Place;
import turntable.sql.SqlException;
import turntable.sql.parse.FirstWord;
import turntable.sql.syntax.Sourced;
import turntable.sql.syntax.Statement;
import turntable.sql.type.SqlType;

/** Collects the statements that have arrived, up to the end of their transaction. */
public final class Gathering {
  private final Session session;
  private final Planning planning;
  private final Statements statements;
  private final List<Sent> sent = new ArrayList<>();
  private final List<Prepared> prepared = new ArrayList<>();
  private boolean complete;
  private boolean undone;
  private boolean oneString;

  Gathering(Session session, Planning planning, Statements statements) {
    this.planning = planning;
    this.session = session;
    this.statements = statements;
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
      sent.add(new Sent(planned, call, !oneString));
      return sent.size() <= OnePiece.MAX_STATEMENTS;
    }
    complete = statement instanceof Prepared.Utility utility && endsWith(utility.tree());
    return complete;
  }

  /** The same for a statement of a simple query. */
  public boolean add(String text) {
    Prepared statement = statements.prepareAhead(text, List.of());
    return statement != null
        && prepared.add(statement)
        && statement.parameters().isEmpty()
        && add(statement, new Call(List.of(), null, Place.FOLLOWED));
  }

  /** For what is left of a string of several statements. */
  void runString(List<Sourced<Statement>> rest) {
    oneString = true;
    List<Sourced<Statement>> own =
        rest.stream()
            .limit(OnePiece.MAX_STATEMENTS)
            .takeWhile(each -> each.tree() instanceof Statement.Plannable)
            .toList();
    complete =
        own.size() == rest.size()
            ? !session.transaction().inBlock()
            : endsWith(rest.get(own.size()).tree());
    try {
      complete = complete && own.stream().allMatch(each -> add(each.text()));
    } catch (SqlException _) {
      // The statement fails again in its turn.
      return;
    }
    runIfComplete();
  }

  /** AND CHAIN fails outside a block. */
  private boolean endsWith(Statement tree) {
    undone = tree instanceof Statement.Rollback;
    return switch (tree) {
      case Statement.Commit(boolean chain) -> !chain || session.transaction().inBlock();
      case Statement.Rollback(boolean chain) -> !chain || session.transaction().inBlock();
      default -> false;
    };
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
