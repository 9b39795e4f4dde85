package turntable.proxy.batch;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import turntable.proxy.planning.BindMessage;
import turntable.proxy.planning.Planned;
import turntable.proxy.planning.Prepared;
import turntable.proxy.planning.PreparedStatements;
import turntable.proxy.planning.StatementMould;
import turntable.proxy.planning.UnreadParameter;
import turntable.proxy.wire.Connection;
import turntable.proxy.wire.Message;
import turntable.proxy.wire.Replies;
import turntable.sql.syntax.Statement;
import turntable.sql.type.Environment;
import turntable.sql.type.SqlType;
import turntable.sql.type.Types;

/**
 * The queued messages up to a ReadyForQuery, read without being taken. It is a query or a write, a
 * BEGIN, COMMIT or ROLLBACK, or a BEGIN and one of the former. Statements may be closed before it.
 */
final class ClientRequest {
  private static final int MAX_MESSAGES = 32;

  /** Finds what a text means, or says that batches do not know it. */
  interface Meanings {
    /** Null if it is no plain BEGIN, COMMIT or ROLLBACK. */
    Statement.@Nullable TransactionControl controlIn(String text);

    /** Throws unless it is a known query or write. */
    Choice choose(String text, List<SqlType> declared);

    /** For reading values. It has no clock and no session. */
    Environment environment();
  }

  /** One statement's messages. */
  static final class Part {
    String text = "";

    /** Null for a query or a write. */
    Statement.@Nullable TransactionControl control;

    @Nullable Choice choice;

    /** Null in a simple query. */
    @Nullable Prepared statement;

    /** The name under which the request parses it, if it does. */
    @Nullable String parsedAs;

    List<@Nullable Object> arguments = List.of();
    List<Boolean> binary = List.of();
    boolean isBound;
    boolean isDescribed;

    /** Zero for all rows. */
    int limit;
  }

  final List<String> closed = new ArrayList<>(0);
  final List<Part> parts = new ArrayList<>(1);
  int messages;
  long arrivedAt;
  boolean isSimple;

  private final PreparedStatements statements;
  private final Meanings meanings;
  private @Nullable Part open;

  /** Throws a {@link MissedException} or an SqlException unless a batch can take it. */
  ClientRequest(Connection connection, PreparedStatements statements, Meanings meanings) {
    this.statements = statements;
    this.meanings = meanings;
    for (Message queued : connection.queued()) {
      Message message = Connection.copyOfShort(queued);
      arrivedAt = messages == 0 ? queued.arrivedAt() : arrivedAt;
      if (message == null || ++messages > MAX_MESSAGES) {
        break;
      }
      boolean last = read(message);
      message.requireEnd();
      if (last) {
        return;
      }
    }
    throw new MissedException(Miss.MESSAGES);
  }

  Part last() {
    return parts.getLast();
  }

  private static void require(boolean usual) {
    if (!usual) {
      throw new MissedException(Miss.MESSAGES);
    }
  }

  /** Returns whether the message ends the request. */
  private boolean read(Message message) {
    switch (message.type()) {
      case 'Q' -> query(message);
      case 'C' -> {
        require(open == null && parts.isEmpty() && message.readChar() == 'S');
        closed.add(message.readName());
      }
      case 'P' -> parse(message);
      case 'B' -> bind(message);
      case 'D' -> {
        Part part = bound();
        require(!part.isDescribed && message.readChar() == 'P' && message.readName().isEmpty());
        part.isDescribed = true;
      }
      case 'E' -> {
        require(message.readName().isEmpty());
        bound().limit = Math.max(0, message.readInt());
        parts.add(bound());
        open = null;
      }
      case 'S' -> require(open == null && !parts.isEmpty());
      default -> require(false);
    }
    return message.type() == 'Q' || message.type() == 'S';
  }

  private Part bound() {
    require(open != null && open.isBound);
    return requireNonNull(open);
  }

  private Part begin(String text, List<SqlType> declared) {
    require(
        open == null
            && (parts.isEmpty()
                || (parts.size() == 1 && last().control instanceof Statement.Begin)));
    Part part = new Part();
    part.text = text;
    part.control = declared.isEmpty() ? meanings.controlIn(text) : null;
    require(part.control == null || parts.isEmpty());
    part.choice = part.control == null ? meanings.choose(text, declared) : null;
    return part;
  }

  private void query(Message message) {
    require(messages == 1);
    Part part = begin(message.readString(), List.of());
    Choice choice = part.choice;
    if (choice != null) {
      require(
          choice.decision().mould.liftsLiterals()
              || choice.decision().model.parameters().isEmpty());
      part.arguments = literalsOf(choice);
      part.isDescribed = choice.decision().description != null;
    }
    isSimple = true;
    parts.add(part);
  }

  private List<@Nullable Object> literalsOf(Choice choice) {
    List<@Nullable Object> values =
        choice.decision().mould.valuesOf(choice.filling().literals(), meanings.environment());
    if (values == null) {
      throw new MissedException(Miss.TROUBLE);
    }
    return values;
  }

  private void parse(Message message) {
    String name = message.readName();
    String text = message.readString();
    List<SqlType> declared = readTypes(message);
    require(name.isEmpty() || (statements.find(name) == null && !isParsed(name)));
    Part part = begin(text, declared);
    part.parsedAs = name;
    part.statement =
        part.choice == null
            ? new Prepared.Utility(text, requireNonNull(part.control), declared)
            : planned(text, part.choice);
    open = part;
  }

  private static List<SqlType> readTypes(Message message) {
    SqlType[] declared = new SqlType[message.readUnsignedShort()];
    for (int i = 0; i < declared.length; i++) {
      int oid = message.readInt();
      SqlType type = oid == 0 ? SqlType.UNKNOWN : Types.ofParameterOid(oid);
      if (type == null) {
        throw new MissedException(Miss.KIND);
      }
      declared[i] = type;
    }
    return List.of(declared);
  }

  private Planned planned(String text, Choice choice) {
    StatementMould mould = choice.decision().mould;
    if (!mould.isKeptAsItIs()) {
      throw new MissedException(Miss.KIND);
    }
    return mould.liftsLiterals()
        ? mould.make(
            text, choice.sharedText(), literalsOf(choice), choice.tableIds(), choice.fields())
        : mould.make(text, text, List.of(), choice.tableIds(), choice.fields());
  }

  private boolean isParsed(String name) {
    return !parts.isEmpty() && name.equals(last().parsedAs);
  }

  private void bind(Message message) {
    require(message.readName().isEmpty());
    String name = message.readName();
    Part part = open != null ? open : begin(name);
    require(!part.isBound && (part.parsedAs == null || part.parsedAs.equals(name)));
    Prepared statement = requireNonNull(part.statement);
    List<SqlType> types = statement.parameters();
    List<@Nullable Object> values = new ArrayList<>(types.size());
    for (UnreadParameter sent : BindMessage.readParameters(message, name, types.size())) {
      values.add(sent == null ? null : sent.as(types.get(values.size()), meanings.environment()));
    }
    part.binary = BindMessage.readFormats(message);
    if (statement instanceof Planned query) {
      List<Replies.Field> fields = query.fields();
      require(part.binary.size() <= 1 || (fields != null && part.binary.size() == fields.size()));
      require(query.takes(values));
      part.arguments = query.arguments(values);
    }
    part.isBound = true;
    open = part;
  }

  /** For a statement that an earlier request has parsed. Its client relies on the types of then. */
  private Part begin(String name) {
    Prepared statement = statements.find(name);
    require(statement != null && !closed.contains(name) && !isParsed(name));
    Planned query = statement instanceof Planned planned ? planned : null;
    if (query != null && !query.isAsWritten()) {
      throw new MissedException(Miss.KIND);
    }
    Part part =
        begin(
            requireNonNull(statement).text(),
            query == null ? statement.parameters() : query.declared());
    Choice choice = part.choice;
    if (choice != null
        && (query == null || !choice.decision().mould.fits(query, choice.fields()))) {
      throw new MissedException(Miss.DEFINITIONS);
    }
    part.statement = statement;
    return part;
  }
}
