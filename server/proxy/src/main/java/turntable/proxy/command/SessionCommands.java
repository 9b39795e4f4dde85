package turntable.proxy.command;

import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import turntable.proxy.execution.Answer;
import turntable.proxy.execution.Call;
import turntable.proxy.execution.CallerSnapshot;
import turntable.proxy.execution.Executor;
import turntable.proxy.planning.Planned;
import turntable.proxy.planning.Planning;
import turntable.proxy.session.Session;
import turntable.proxy.session.SessionSettings;
import turntable.proxy.session.StatementContext;
import turntable.proxy.settings.Settings;
import turntable.proxy.transaction.PlaceInTransaction;
import turntable.sql.SqlException;
import turntable.sql.SqlState;
import turntable.sql.bind.Binder;
import turntable.sql.plan.BoundStatement;
import turntable.sql.syntax.Statement;
import turntable.sql.type.SqlType;

/** Statements about the session itself: its settings and its prepared statements. */
final class SessionCommands {
  private final CommandContext context;
  private final Session session;
  private final Planning planning;
  private final Executor executor;

  SessionCommands(CommandContext context) {
    this.context = context;
    this.session = context.session();
    this.planning = context.planning();
    this.executor = context.executor();
  }

  Answer execute(Statement.SessionCommand command, String text, Call call) {
    return switch (command) {
      case Statement.SetSetting set -> new SettingCommands(session).set(set);
      case Statement.Reset reset -> new SettingCommands(session).reset(reset);
      case Statement.Show show -> new SettingCommands(session).show(show, call);
      case Statement.Discard discard -> discard(discard.what(), call);
      case Statement.SetConstraints set -> new ConstraintTiming(context).setConstraints(set);
      case Statement.Listen(String channel) -> {
        session.channels().listen(channel);
        yield Answer.done("LISTEN");
      }
      case Statement.Unlisten unlisten -> {
        session.channels().unlisten(unlisten.channel());
        yield Answer.done("UNLISTEN");
      }
      case Statement.Notify(String channel, String payload) -> {
        session.channels().send(channel, payload);
        yield Answer.done("NOTIFY");
      }
      case Statement.Prepare prepare -> {
        Planned planned =
            planning.planToRun(
                prepare.statement().text(),
                prepare.statement().tree(),
                prepare.parameters().stream()
                    .map(name ->
                        Binder.parameterType(
                            name,
                            session.names(
                                session.transaction().view().confirmedEntries(), List.of())))
                    .toList());
        planned = planning.toKeep(planned, planned.recipe().declared());
        planning.confirmAndFix(planned);
        planning.forgetReadPoint();
        context
            .statements()
            .put(
                prepare.name(),
                planned,
                session.nesting().isInside() ? text : session.event().shortQueryOr(text),
                session.statementTime());
        yield Answer.done("PREPARE");
      }
      case Statement.Execute execute -> {
        Planned planned = prepared(execute);
        yield executor.run(planned, callOf(execute, planned, call));
      }
      case Statement.Deallocate(String name) -> {
        if (name == null) {
          context.statements().closeAll();
          yield Answer.done("DEALLOCATE ALL");
        }
        context.statements().get(name);
        context.statements().close(name);
        yield Answer.done("DEALLOCATE");
      }
    };
  }

  Planned prepared(Statement.Execute execute) {
    if (context.statements().get(execute.name()) instanceof Planned planned) {
      return planned;
    }
    throw SqlException.unsupported("EXECUTE of a statement that is not a query or a write");
  }

  /** The arguments run first, and what they do must outlast a new start of the statement. */
  Call callOf(Statement.Execute execute, Planned planned, Call call) {
    List<@Nullable Object> arguments = arguments(execute, planned);
    return new Call(
        arguments,
        call.formats(),
        session.transaction().placeOfNext(call.place().isLast()),
        Long.MAX_VALUE,
        call.asValues(),
        null,
        null);
  }

  List<@Nullable Object> arguments(Statement.Execute execute, Planned planned) {
    if (planned.parameters().stream().anyMatch(type -> type.named() != null)) {
      planning.confirm(planned, session.transaction().placeOfNext(true));
    }
    List<SqlType> types = planned.parameters();
    if (!types.isEmpty() && types.size() != execute.arguments().size()) {
      throw new SqlException(
              SqlState.SYNTAX_ERROR,
              "wrong number of parameters for prepared statement \"" + execute.name() + "\"")
          .with(
              'D',
              "Expected "
                  + types.size()
                  + " parameters but got "
                  + execute.arguments().size()
                  + ".");
    }
    StatementContext environment = new StatementContext(session);
    List<BoundStatement> arguments =
        IntStream.range(0, types.size())
            .mapToObj(i ->
                environment.bind(execute.arguments().get(i).tree(), "$" + (i + 1), types.get(i)))
            .toList();
    return CallerSnapshot.around(
        arguments,
        session.host(),
        null,
        shared ->
            arguments.stream()
                .<@Nullable Object>map(each -> environment.evaluate(each, shared))
                .toList());
  }

  /** Plans are shared and never stale, so they need no discarding. */
  private Answer discard(Statement.Discarded what, Call call) {
    if (what == Statement.Discarded.ALL) {
      PlaceInTransaction alone = session.transaction().requireAlone("DISCARD ALL");
      // First, since these can be refused, and a rollback undoes them.
      session.settings().resetAll();
      new SessionSettings(session).set(Settings.SESSION_AUTHORIZATION, null, false);
      new SessionSettings(session).set(Settings.ROLE, null, false);
      if (session.temporary().isNeededOutside()) {
        new SchemaCommands(context).discardTemporary(call.at(alone));
      }
      session.temporary().discard();
    }
    if (what == Statement.Discarded.ALL || what == Statement.Discarded.SEQUENCES) {
      session.drawn().lost();
    }
    if (what == Statement.Discarded.ALL) {
      session.transaction().unlockSessionLocks();
      session.channels().unlisten(null);
      context.portals().closeAll();
      context.statements().closeAll();
    }
    return Answer.done("DISCARD " + what);
  }
}
