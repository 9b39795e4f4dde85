package turntable.proxy.protocol;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import turntable.proxy.command.CursorCommands;
import turntable.proxy.command.NamedStatements;
import turntable.proxy.command.Statements;
import turntable.proxy.cursor.Cursor;
import turntable.proxy.cursor.Portal;
import turntable.proxy.dispatch.result.Result;
import turntable.proxy.execution.Call;
import turntable.proxy.planning.BindMessage;
import turntable.proxy.planning.Planned;
import turntable.proxy.planning.Prepared;
import turntable.proxy.planning.UnreadParameter;
import turntable.proxy.rows.RowSource;
import turntable.proxy.session.Session;
import turntable.proxy.session.StatementContext;
import turntable.proxy.transaction.PlaceInTransaction;
import turntable.proxy.wire.Connection;
import turntable.proxy.wire.Message;
import turntable.proxy.wire.Replies;
import turntable.proxy.wire.Replies.Field;
import turntable.sql.SqlException;
import turntable.sql.bind.DomainCast;
import turntable.sql.syntax.Statement;
import turntable.sql.type.Environment;
import turntable.sql.type.NamedType;
import turntable.sql.type.SqlType;
import turntable.sql.type.TypeKind;
import turntable.sql.type.Types;

/** The messages of the extended protocol. */
final class ExtendedQuery {
  /** A Sync may come in a later packet than its Execute, which can then still commit by itself. */
  private static final Duration WAIT_FOR_SYNC = Duration.ofMillis(20);

  private final Session session;
  private final Connection connection;
  private final Inbox inbox;
  private final NamedStatements named;
  private final Statements statements;
  private final Replies replies;

  /** The portal that was bound last, until a message shows whether it is run at once. */
  private @Nullable String justBound;

  /**
   * The statement that was parsed last, while all that has followed is its Bind and its portal's
   * Describe. PostgreSQL locks its tables at the Parse and so describes it after any wait.
   */
  private @Nullable Planned justParsed;

  /** The count of messages at which {@link #justParsed} was last followed in that way. */
  private long followedAt;

  private boolean owesDescription;

  /** Whether only Describes stand between the last Bind and an Execute. */
  private boolean executeFollowsBind;

  ExtendedQuery(
      Session session,
      Connection connection,
      Inbox inbox,
      NamedStatements named,
      Statements statements) {
    this.connection = connection;
    this.inbox = inbox;
    this.named = named;
    this.session = session;
    this.statements = statements;
    this.replies = connection.replies();
  }

  /**
   * A query sees the rows that were there at its Bind. Nearly always its Execute comes next. If
   * not, it is started here, before the client hears anything or does anything else. A write only
   * locks its tables.
   */
  void startBoundQuery() {
    Portal portal = justBound == null ? null : named.portals().find(justBound);
    justBound = null;
    if (portal == null || !(portal.statement() instanceof Planned statement)) {
      return;
    }
    session.startRunning(portal.cancellation());
    try {
      if (statement.isQuery()) {
        start(portal, PlaceInTransaction.FOLLOWED, 0);
      } else {
        statements.lockTablesOf(statement);
      }
    } catch (SqlException error) {
      portal.failed(error);
    } finally {
      session.stopRunning();
    }
  }

  boolean hasJustBound() {
    return justBound != null;
  }

  /** As {@link #startBoundQuery}, unless the message at hand runs or ends that very portal. */
  private void startBoundQueryUnless(String portalName) {
    if (portalName.equals(justBound)) {
      justBound = null;
    }
    startBoundQuery();
  }

  private Cursor start(Portal portal, PlaceInTransaction place, long firstRows) {
    return portal.start(() ->
        new Cursor(
            statements.execute(portal.statement(), portal.call(place).taking(firstRows)),
            Cursor.Scrolling.NEVER,
            false,
            session));
  }

  void parse(Message message) {
    String name = message.readName();
    String text = message.readString();
    List<SqlType> declared = readTypes(message);
    inbox.arrive(text);
    if (name.isEmpty()) {
      named.statements().close(name);
    }
    owesDescription = false;
    Prepared statement = statements.prepare(text, declared, planned -> foresee(name, planned));
    named.statements().put(name, statement);
    justParsed = statement instanceof Planned planned ? planned : null;
    followedAt = connection.taken();
    session.transaction().showOwnWrites();
    replies.parseComplete();
  }

  /** Whether the message at hand goes on with the statement that was just parsed. */
  private boolean followsParse(Prepared statement) {
    if (!statement.equals(justParsed) || connection.taken() != ++followedAt) {
      justParsed = null;
    }
    return justParsed != null;
  }

  private boolean executeFollows(String portalName) {
    inbox.peek();
    Message next = connection.preview();
    try {
      return next != null && next.type() == 'E' && next.readName().equals(portalName);
    } catch (SqlException _) {
      return false;
    }
  }

  /** Runs a statement whose result may change, and then describes that if the client has asked. */
  private Cursor startUndescribed(
      Planned statement, Portal portal, PlaceInTransaction place, long firstRows) {
    boolean describe = owesDescription;
    owesDescription = false;
    justParsed = null;
    statement.setResultOpen(true);
    try {
      return start(portal, place, firstRows);
    } finally {
      statement.setResultOpen(false);
      if (describe) {
        sendDescription(fieldsOf(portal));
      }
    }
  }

  /**
   * Drivers send a Bind right behind its Parse. It is still handled, errors and all, in its turn.
   */
  private @Nullable Call foresee(String name, Planned statement) {
    Message bind = connection.preview();
    if (bind == null || bind.type() != 'B') {
      return null;
    }
    try {
      bind.readName();
      return bind.readName().equals(name)
          ? new Call(
              readParameters(bind, name, statement.parameters()),
              BindMessage.readFormats(bind),
              PlaceInTransaction.FOLLOWED)
          : null;
    } catch (SqlException _) {
      return null;
    }
  }

  void bind(Message message) {
    String portalName = message.readName();
    String statementName = message.readName();
    startBoundQueryUnless(portalName);
    Prepared statement = named.statements().get(statementName);
    inbox.arrive(statement.text());
    statements.requireRunnable(statement);
    List<@Nullable Object> parameters =
        readParameters(message, statementName, statement.parameters());
    List<Boolean> formats = BindMessage.readFormats(message);
    message.requireEnd();
    List<Field> fields = formats.size() > 1 ? statements.fields(statement) : null;
    if (fields != null && fields.size() != formats.size()) {
      throw Message.violation(
          "bind message has "
              + formats.size()
              + " result formats but query has "
              + fields.size()
              + " columns");
    }
    // Usually the Execute is about to take the locks.
    executeFollowsBind = statement instanceof Planned && executeHasArrived();
    if (statement instanceof Planned planned) {
      planned.setInvalid(false);
      if (!executeFollowsBind) {
        session.whileRunning(() -> statements.lockTablesOf(planned));
      }
    }
    named
        .portals()
        .put(
            portalName,
            new Portal(
                statement, statement.text(), parameters, formats, session.newCancellation()));
    justBound = portalName;
    if (followsParse(statement) && formats.size() > 1) {
      justParsed = null;
    }
    replies.bindComplete();
  }

  private boolean executeHasArrived() {
    inbox.peek();
    for (Message next : connection.queued()) {
      if (next.type() != 'D') {
        return next.type() == 'E';
      }
    }
    return false;
  }

  void describe(Message message) {
    char kind = message.readChar();
    String name = message.readName();
    message.requireEnd();
    List<Field> fields;
    switch (kind) {
      case 'S' -> {
        Prepared statement = named.statements().get(name);
        requireDescribable(statement);
        fields = statements.fields(statement);
        fields = fields == null ? null : fields.stream().map(Field::asPrepared).toList();
        replies.parameterDescription(statement.parameters());
      }
      case 'P' -> {
        Portal portal = named.portals().get(name, "portal");
        requireDescribable(portal.statement());
        if (followsParse(portal.statement()) && name.equals(justBound) && executeFollows(name)) {
          owesDescription = true;
          return;
        }
        justParsed = null;
        fields = fieldsOf(portal);
      }
      default -> throw Message.violation("invalid DESCRIBE message subtype " + (int) kind);
    }
    sendDescription(fields);
  }

  /** A failed transaction describes only what returns no rows, such as its ROLLBACK. */
  private void requireDescribable(Prepared statement) {
    if (session.transaction().failed() && statements.fields(statement) != null) {
      statements.requireRunnable(statement);
    }
  }

  private @Nullable List<Field> fieldsOf(Portal portal) {
    List<Field> fields = statements.fields(portal.statement());
    return fields == null || portal.declaredBinary()
        ? fields
        : Call.inFormats(fields, portal.formats());
  }

  private void sendDescription(@Nullable List<Field> fields) {
    if (fields == null) {
      replies.noData();
    } else {
      replies.rowDescription(fields);
    }
  }

  void execute(Message message) {
    String name = message.readName();
    int limit = message.readInt();
    message.requireEnd();
    boolean followsBind = executeFollowsBind && name.equals(justBound);
    startBoundQueryUnless(name);
    Portal portal = named.portals().get(name, "portal");
    if (portal.statement() instanceof Prepared.Empty) {
      replies.emptyQuery();
      return;
    }
    inbox.arrive(portal.statement().text());
    statements.requireRunnable(portal.statement());
    PlaceInTransaction place =
        session
            .transaction()
            .placeOfNext(endsRequest(portal.statement()) && statements.nothingAwaitsCommit());
    session.startRunning(portal.cancellation());
    try {
      long max = limit > 0 ? limit : Long.MAX_VALUE;
      Cursor cursor = portal.cursor(name);
      Runnable hideWrites =
          cursor == null && limit > 0 && !place.isLast() && returnsWrittenRows(portal.statement())
              ? session.transaction().hidingPoint()
              : () -> {};
      if (cursor == null) {
        cursor =
            followsParse(portal.statement())
                ? startUndescribed((Planned) portal.statement(), portal, place, max)
                : start(portal, place, max);
      } else if (cursor.answer().fields() == null) {
        throw Portal.cannotRun(name);
      }

      var rows = CursorCommands.steps(cursor, max);
      if (portal.declaredBinary()) {
        rows =
            CursorCommands.converted(
                rows, cursor.shownFields(), CursorCommands.asText(cursor.shownFields()), session);
      }
      long sent = send(rows, replies);
      if (sent == max) {
        hideWrites.run();
        replies.portalSuspended();
      } else {
        session.transaction().showOwnWrites();
        if (session.transaction().endsWithStatement()) {
          statements.endImplicitTransaction();
        }
        replies.commandComplete(cursor.answer().tag(sent));
      }
    } catch (SqlException error) {
      // PostgreSQL finds this at the Bind, and some drivers prepare again only then.
      if (followsBind && portal.statement() instanceof Planned planned && planned.isInvalid()) {
        replies.withdrawBindComplete();
      }
      throw error;
    } finally {
      session.stopRunning();
    }
  }

  /** A client may hold back its next message, and others may be waiting for the statement. */
  private boolean endsRequest(Prepared statement) {
    Statement tree = statement instanceof Prepared.Utility utility ? utility.tree() : null;
    if (tree instanceof Statement.CopyFrom) {
      return false; // It ignores the Sync that comes before its data.
    }
    if (session.transaction().inBlock()) {
      return inbox.syncFollows(Duration.ZERO);
    }
    return (tree != null && Statements.needsItsPlace(tree))
        ? inbox.peek().isSync()
        : inbox.syncFollows(WAIT_FOR_SYNC);
  }

  private static boolean returnsWrittenRows(Prepared statement) {
    return statement instanceof Planned write && !write.isQuery() && write.fields() != null;
  }

  void close(Message message) {
    char kind = message.readChar();
    String name = message.readName();
    message.requireEnd();
    switch (kind) {
      case 'S' -> named.statements().close(name);
      case 'P' -> named.portals().close(name);
      default -> throw Message.violation("invalid CLOSE message subtype " + (int) kind);
    }
    replies.closeComplete();
  }

  /** The rest of a Parse message. */
  List<SqlType> readTypes(Message message) {
    List<SqlType> declared = new ArrayList<>();
    for (int count = message.readUnsignedShort(); count > 0; count--) {
      declared.add(typeOf(message.readInt()));
    }
    message.requireEnd();
    return List.copyOf(declared);
  }

  List<@Nullable Object> readParameters(
      Message message, String statementName, List<SqlType> types) {
    Environment environment = new StatementContext(session);
    List<@Nullable Object> values = new ArrayList<>(types.size());
    for (UnreadParameter sent : BindMessage.readParameters(message, statementName, types.size())) {
      int i = values.size();
      values.add(
          sent == null || types.get(i).kind() == TypeKind.ENUM
              ? sent
              : sent.as(types.get(i), environment));
      if (types.get(i).named() instanceof NamedType.Domain) {
        requireInDomain(sent, types.get(i), environment);
      }
    }
    return values;
  }

  private void requireInDomain(
      @Nullable UnreadParameter sent, SqlType type, Environment environment) {
    Consumer<SqlType> test =
        domain ->
            DomainCast.to(domain)
                .body()
                .apply(
                    new @Nullable Object[] {sent == null ? null : sent.as(domain, environment)},
                    environment);
    try {
      test.accept(type);
    } catch (SqlException _) {
      // The domain may have changed since the statement was prepared.
      Optional.ofNullable(
              session
                  .transaction()
                  .view()
                  .confirmedEntries()
                  .type(Integer.toUnsignedLong(Types.oid(type))))
          .ifPresent(test);
    }
  }

  private SqlType typeOf(int oid) {
    SqlType type = oid == 0 ? SqlType.UNKNOWN : Types.ofParameterOid(oid);
    if (type == null) {
      type = session.transaction().entries().type(Integer.toUnsignedLong(oid));
    }
    if (type == null) {
      type = session.transaction().view().confirmedEntries().type(Integer.toUnsignedLong(oid));
    }
    if (type == null) {
      throw SqlException.unsupported(
          "a parameter of the type with OID " + Integer.toUnsignedString(oid));
    }
    return type;
  }

  /** Sends the rows, and returns how many. */
  static long send(RowSource source, Replies replies) {
    long sent = 0;
    for (Result.Chunk chunk = source.next(); chunk != null; chunk = source.next()) {
      replies.encoded(chunk.dataRows());
      sent += chunk.rows();
    }
    return sent;
  }
}
