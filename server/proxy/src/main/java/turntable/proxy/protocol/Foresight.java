package turntable.proxy.protocol;

import static java.util.Objects.requireNonNull;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import turntable.proxy.command.Gathering;
import turntable.proxy.command.NamedStatements;
import turntable.proxy.command.Statements;
import turntable.proxy.execution.Call;
import turntable.proxy.planning.BindMessage;
import turntable.proxy.planning.Planned;
import turntable.proxy.planning.Prepared;
import turntable.proxy.session.Session;
import turntable.proxy.transaction.PlaceInTransaction;
import turntable.proxy.wire.Connection;
import turntable.proxy.wire.Message;
import turntable.proxy.wire.Replies;
import turntable.sql.SqlException;
import turntable.sql.type.SqlType;

/**
 * Reads the messages that have arrived, without taking them, to see whether they hold the whole
 * rest of a transaction. It accepts only messages that cannot fail when their turn comes.
 */
final class Foresight {
  /** Parse, Describe, Bind, Describe, Execute and Sync, for each statement and for the commit. */
  private static final int MAX_MESSAGES = 6 * (Gathering.MAX_COMMANDS + 1);

  private final Session session;
  private final NamedStatements named;
  private final Statements statements;
  private final ExtendedQuery extended;
  private final Gathering piece;
  private final Map<String, @Nullable Prepared> parsed = new HashMap<>();

  /** What the unnamed portal has, from its Bind until its Execute. */
  private @Nullable Prepared bound;

  private @Nullable Call call;

  private Foresight(
      Session session, NamedStatements named, Statements statements, ExtendedQuery extended) {
    this.session = session;
    this.named = named;
    this.statements = statements;
    this.extended = extended;
    this.piece = statements.gather();
  }

  /**
   * Runs the transaction that goes on with {@code first}, which is unread, if all of it is here.
   */
  static void lookAhead(
      Message first,
      Connection connection,
      Session session,
      NamedStatements named,
      Statements statements,
      ExtendedQuery extended) {
    if (!holdSeveral(first, connection, session.transaction().inBlock())
        || extended.hasJustBound()
        || !statements.mayStartPiece()) {
      return;
    }
    Foresight foresight = new Foresight(session, named, statements, extended);
    try {
      for (Message message : connection.previewFrom(first, MAX_MESSAGES)) {
        if (!foresight.take(message) || foresight.piece.isComplete()) {
          break;
        }
      }
    } catch (SqlException _) {
      // The message fails again in its turn.
      return;
    }
    foresight.piece.runIfComplete();
  }

  /** Goes by the messages' types alone, as nearly every request has just one statement. */
  private static boolean holdSeveral(Message first, Connection connection, boolean inBlock) {
    if (first.type() == 'Q' && !inBlock) {
      return false;
    }
    int runs = first.type() == 'Q' ? 1 : 0;
    for (Message message : connection.queued()) {
      char type = message.type();
      if (type == 'S' && !inBlock) {
        return false;
      }
      if ((type == 'E' || type == 'Q') && ++runs > 1) {
        return true;
      }
    }
    return false;
  }

  private boolean take(Message message) {
    return switch (message.type()) {
      case 'P' -> bound == null && parse(message);
      case 'B' -> bound == null && bind(message);
      case 'D' -> describe(message);
      case 'E' -> execute(message);
      case 'Q' -> bound == null && session.transaction().inBlock() && query(message);
      case 'H' -> bound == null && message.body().length == 0;
      case 'S' -> bound == null && message.isSync() && piece.endRequest();
      default -> false;
    };
  }

  private boolean parse(Message message) {
    String name = message.readName();
    String text = message.readString();
    List<SqlType> declared = extended.readTypes(message);
    Prepared statement =
        name.isEmpty() || find(name) == null ? piece.prepare(text, declared) : null;
    if (statement != null) {
      parsed.put(name, statement);
    }
    return statement != null;
  }

  private @Nullable Prepared find(String name) {
    return parsed.containsKey(name) ? parsed.get(name) : named.statements().find(name);
  }

  private boolean bind(Message message) {
    String portal = message.readName();
    String name = message.readName();
    Prepared statement = find(name);
    if (!portal.isEmpty() || statement == null || !piece.expects(statement.text())) {
      return false;
    }
    List<@Nullable Object> parameters =
        extended.readParameters(message, name, statement.parameters());
    List<Boolean> formats = BindMessage.readFormats(message);
    message.requireEnd();
    bound = statement;
    call = new Call(parameters, formats, PlaceInTransaction.FOLLOWED);
    List<Replies.Field> fields = statements.fields(statement);
    return formats.size() <= 1 || fields == null || fields.size() == formats.size();
  }

  private boolean describe(Message message) {
    char kind = message.readChar();
    String name = message.readName();
    message.requireEnd();
    return kind == 'S' ? find(name) != null : kind == 'P' && name.isEmpty() && bound != null;
  }

  private boolean execute(Message message) {
    String portal = message.readName();
    int limit = message.readInt();
    message.requireEnd();
    Prepared statement = bound;
    bound = null;
    // A query makes and locks only the rows that are fetched, and a suspended write stays hidden.
    return portal.isEmpty()
        && statement != null
        && !(limit > 0 && statement instanceof Planned planned && planned.fields() != null)
        && piece.add(statement, requireNonNull(call));
  }

  private boolean query(Message message) {
    String text = message.readString();
    message.requireEnd();
    // It closes the unnamed statement, which no later message may then use.
    parsed.put("", null);
    return piece.expects(text) && piece.add(text);
  }
}
