package turntable.proxy.command;

import java.util.List;
import org.jspecify.annotations.Nullable;
import turntable.proxy.cursor.Cursor;
import turntable.proxy.cursor.Portal;
import turntable.proxy.dispatch.result.Result.Chunk;
import turntable.proxy.execution.Answer;
import turntable.proxy.execution.Authority;
import turntable.proxy.execution.Call;
import turntable.proxy.execution.Execution;
import turntable.proxy.execution.Executor;
import turntable.proxy.execution.ZoneChanges;
import turntable.proxy.plan.Refusals;
import turntable.proxy.planning.Planned;
import turntable.proxy.planning.Planning;
import turntable.proxy.planning.Prepared;
import turntable.proxy.rows.RowFormat;
import turntable.proxy.rows.RowSource;
import turntable.proxy.session.Session;
import turntable.proxy.session.StatementContext;
import turntable.proxy.transaction.PlaceInTransaction;
import turntable.proxy.wire.Replies.Field;
import turntable.sql.SqlException;
import turntable.sql.SqlState;
import turntable.sql.function.Functions;
import turntable.sql.syntax.Expression;
import turntable.sql.syntax.FromItem;
import turntable.sql.syntax.Query;
import turntable.sql.syntax.Sourced;
import turntable.sql.syntax.Spelling;
import turntable.sql.syntax.Statement;
import turntable.sql.type.Environment;

/** DECLARE, FETCH, MOVE and CLOSE. */
public final class CursorCommands {
  private final CommandContext context;
  private final Session session;
  private final Planning planning;
  private final Executor executor;

  CursorCommands(CommandContext context) {
    this.context = context;
    this.session = context.session();
    this.planning = context.planning();
    this.executor = context.executor();
  }

  Answer execute(Statement.CursorCommand command, Prepared.Utility written, Call call) {
    return switch (command) {
      case Statement.Declare declare -> declare(declare, written, call);
      case Statement.Fetch fetch ->
          fetch(context.portals().get(fetch.name(), "cursor"), fetch, call);
      case Statement.Close(String name) -> {
        if (name == null) {
          context.portals().closeNamed();
          yield Answer.done("CLOSE CURSOR ALL");
        }
        context.portals().get(name, "cursor");
        context.portals().close(name);
        yield Answer.done("CLOSE CURSOR");
      }
    };
  }

  @Nullable List<Field> fields(Statement.Fetch fetch) {
    Portal portal = context.portals().find(fetch.name());
    return fetch.move() || portal == null || !(portal.statement() instanceof Planned query)
        ? null
        : query.fields();
  }

  private Answer declare(Statement.Declare declare, Prepared.Utility written, Call call) {
    if (!declare.hold() && !session.transaction().inAnyBlock() && !context.routines().isInside()) {
      throw new SqlException(
          SqlState.NO_ACTIVE_SQL_TRANSACTION,
          "DECLARE CURSOR can only be used in transaction blocks");
    }
    context.portals().requireFree(declare.name());
    context
        .portals()
        .put(declare.name(), open(declare, written, call, new Authority.CurrentRole()));
    return Answer.done("DECLARE CURSOR");
  }

  /** Starts a routine's last query, under no name. */
  String pause(Prepared.Utility query, Call call, Authority authority) {
    context.portals().requireRoom();
    Statement.Declare declare =
        new Statement.Declare(
            "", false, false, false, new Sourced<>((Query) query.tree(), query.text()));
    return context.portals().putPaused(open(declare, query, call, authority));
  }

  Answer nextOfPaused(String paused, Call call) {
    return fetch(
        context.portals().paused(paused),
        new Statement.Fetch("", Statement.Direction.FORWARD, 1, false),
        call);
  }

  private Portal open(
      Statement.Declare declare, Prepared.Utility written, Call call, Authority authority) {
    Refusals.ofDeclare(declare);
    Planned query =
        planning.forCursor(
            planning.planToRun(
                declare.query().text(), declare.query().tree(), written.parameters()),
            written.parameters());
    Portal portal =
        new Portal(
            query,
            written.text(),
            call.parameters(),
            List.of(declare.binary() || context.routines().isInside()),
            session.cancellation());
    if (declare.binary()) {
      portal.declareBinary();
    }
    Call lazily = portal.call(PlaceInTransaction.FOLLOWED).taking(0).on(call.snapshot());
    portal.start(() ->
        new Cursor(
            executor.run(Execution.of(query, lazily, new Execution.Whole()).as(authority)).answer(),
            scrolling(declare),
            declare.hold(),
            session));
    return portal;
  }

  private static Cursor.Scrolling scrolling(Statement.Declare declare) {
    if (declare.scroll() != null) {
      return declare.scroll() ? Cursor.Scrolling.ALWAYS : Cursor.Scrolling.NEVER;
    }
    Query query = declare.query().tree();
    if (!query.locking().isEmpty()) {
      return Cursor.Scrolling.NEVER;
    }
    boolean scans =
        query.body() instanceof Query.Select select
            && !select.distinct()
            && select.groupBy().isEmpty()
            && select.from().size() == 1
            && !(select.from().getFirst() instanceof FromItem.Joined)
            && Spelling.parts(select.items()).stream()
                .noneMatch(part ->
                    part instanceof Expression.FunctionCall call
                        && Functions.kind(call.name().name()) != Functions.Kind.SCALAR);
    return scans ? Cursor.Scrolling.WHILE_SMALL : Cursor.Scrolling.UNSUPPORTED;
  }

  private Answer fetch(Portal portal, Statement.Fetch fetch, Call call) {
    if (portal.cursor(fetch.name()) == null && portal.statement() instanceof Planned write) {
      portal.start(() ->
          new Cursor(
              executor.run(write, portal.call(PlaceInTransaction.FOLLOWED).taking(0)),
              Cursor.Scrolling.NEVER,
              false,
              session));
    }
    Cursor cursor = portal.cursor(fetch.name());
    if (cursor == null || cursor.answer().fields() == null) {
      throw Portal.cannotRun(fetch.name());
    }
    if (cursor.held() && cursor.mayShowLabels()) {
      session.transaction().view().confirmedEntries();
    }
    List<Field> stored = cursor.shownFields();
    session.alsoRunning(portal.cancellation());
    if (fetch.move() && fetch.count() == 0 && fetch.direction() != Statement.Direction.ABSOLUTE) {
      return Answer.done(cursor.isOnRow() ? "MOVE 1" : "MOVE 0");
    }
    if (fetch.move()
        && fetch.direction() == Statement.Direction.BACKWARD
        && fetch.count() == Long.MAX_VALUE
        && cursor.position() == 0) {
      // PostgreSQL rewinds, which any cursor can do at its start.
      return Answer.done("MOVE 0");
    }
    RowSource rows = rows(cursor, fetch.direction(), fetch.count());
    if (fetch.move()) {
      return Answer.done("MOVE " + rows.count());
    }
    // A Bind message's formats outrank the cursor's own.
    List<Field> wanted =
        Call.inFormats(
            asText(stored),
            call.formats() == null ? List.of(portal.declaredBinary()) : call.formats());
    rows = cursor.zones().withRecordsAs(wanted, rows);
    if (call.firstRows() != Long.MAX_VALUE) {
      // A row limit on the FETCH itself does not cut its move short.
      rows = RowSource.held(rows, session.services().memory().open("the rows of this FETCH"));
    }

    if (!wanted.equals(stored)) {
      rows =
          cursor.zones().keepsRecordsAsValues()
              ? converted(rows, ZoneChanges.carrying(stored), ZoneChanges.carrying(wanted), session)
              : converted(rows, stored, wanted, session);
    }
    return new Answer(wanted, rows, sent -> "FETCH " + sent, cursor.zones().leavesRecords());
  }

  public static List<Field> asText(List<Field> fields) {
    return fields.stream().map(field -> field.inFormat(false)).toList();
  }

  public static RowSource converted(
      RowSource rows, List<Field> from, List<Field> to, Session session) {
    Environment environment = new StatementContext(session);
    return () -> {
      Chunk chunk = rows.next();
      return chunk == null
          ? null
          : new RowFormat(to, environment).encode(new RowFormat(from, environment).decode(chunk));
    };
  }

  private static RowSource rows(Cursor cursor, Statement.Direction direction, long count) {
    if (count == 0 && direction != Statement.Direction.ABSOLUTE) {
      if (direction == Statement.Direction.BACKWARD) {
        cursor.refuseIfOnlyForward();
      }
      return cursor.isOnRow() ? relative(cursor, 0) : () -> null;
    }
    return switch (direction) {
      case FORWARD -> steps(cursor, count);
      case BACKWARD -> steps(cursor, -count);
      case RELATIVE -> relative(cursor, count);
      case ABSOLUTE -> {
        if (count < 0) {
          steps(cursor, Long.MAX_VALUE).count();
        }
        yield relative(cursor, count < 0 ? count : count - cursor.position());
      }
    };
  }

  /** The one row that is this far away. */
  private static RowSource relative(Cursor cursor, long distance) {
    if (distance == 0) {
      if (cursor.position() == 0) {
        return () -> null;
      }
      cursor.backward();
      return steps(cursor, 1);
    }
    steps(cursor, distance - Long.signum(distance)).count();
    return steps(cursor, Long.signum(distance));
  }

  /** Every row on the way; a negative distance goes backward. */
  public static RowSource steps(Cursor cursor, long distance) {
    return new RowSource() {
      private long left = Math.abs(distance);

      @Override
      public @Nullable Chunk next() {
        Chunk chunk = left == 0 ? null : distance > 0 ? cursor.forward(left) : cursor.backward();
        left = chunk == null ? 0 : left - chunk.rows();
        return chunk;
      }
    };
  }
}
