package turntable.proxy.admin;

import static java.util.Objects.requireNonNull;

import java.util.List;
import org.jspecify.annotations.Nullable;
import turntable.controlapi.Caller;
import turntable.controlapi.ControlProtocol;
import turntable.controlapi.KnownShape;
import turntable.proxy.dispatch.Statement;
import turntable.proxy.drift.DriftGuard;
import turntable.proxy.plan.Scope;
import turntable.proxy.spi.Procedure;
import turntable.proxy.spi.SessionInfo;
import turntable.sql.SqlException;
import turntable.sql.bind.Binder;
import turntable.sql.parse.Parser;
import turntable.sql.parse.Shape;
import turntable.sql.syntax.Statement.Plannable;
import turntable.sql.type.SqlType;
import turntable.sql.type.Zones;

/**
 * Checks a statement from a log on engine B without running it, and has the controller remember it
 * as if a client had sent it.
 */
public record StatementCheck(DriftGuard guard, ControllerClient controller) {
  public Procedure procedure() {
    return new Procedure(
        "check_statement",
        List.of(SqlType.TEXT, SqlType.TEXT, SqlType.TEXT, SqlType.INT8),
        List.of("verdict", "reason"),
        List.of(SqlType.TEXT, SqlType.TEXT),
        (arguments, session) -> {
          String text = Procedures.text(arguments, 0);
          Caller caller = new Caller(Procedures.text(arguments, 1), Procedures.text(arguments, 2));
          long count = arguments.get(3) instanceof Long given ? given : 1;
          return Parser.parse(text).stream()
              .map(each ->
                  each.tree() instanceof Plannable
                      ? check(bind(each.text(), session), caller, count, session)
                      : ControlViews.row("skipped", "no engine runs it"))
              .toList();
        });
  }

  /** As a session would, with its literals as parameters where they can be. */
  private static Statement bind(String text, SessionInfo session) {
    Shape shape = Shape.of(text);
    if (shape != null && !shape.literals().isEmpty()) {
      try {
        return bind(shape.key().text(), shape.key().types(), session);
      } catch (SqlException _) {
        // The text as written reports any error in its own terms.
      }
    }
    return bind(text, List.of(), session);
  }

  private static Statement bind(String text, List<SqlType> types, SessionInfo session) {
    return new Statement(
        text,
        Scope.of(session.schemas(), null).searchPath(),
        Binder.bind((Plannable) Parser.parseStatement(text), session.namespace(), types));
  }

  private @Nullable Object[] check(
      Statement statement, Caller caller, long count, SessionInfo session) {
    if (statement.tableIds().length == 0) {
      return ControlViews.row("skipped", "it reads no stored table");
    }
    KnownShape shape =
        guard.checkUnsent(statement, Zones.forSession(requireNonNull(session.setting("TimeZone"))));
    var _ =
        controller.ask(
            ControlProtocol.REMEMBER,
            new ControlProtocol.Logged(
                shape,
                statement.tableIds(),
                new ControlProtocol.Calls(shape.key(), caller, count, System.currentTimeMillis())));
    return ControlViews.row(ControlViews.lowerCase(shape.verdict()), shape.reason());
  }
}
