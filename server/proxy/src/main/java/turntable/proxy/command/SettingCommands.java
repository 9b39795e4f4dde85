package turntable.proxy.command;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import turntable.proxy.execution.Answer;
import turntable.proxy.execution.Call;
import turntable.proxy.session.Session;
import turntable.proxy.session.SessionSettings;
import turntable.proxy.session.StatementContext;
import turntable.proxy.settings.Settings;
import turntable.proxy.transaction.TransactionState;
import turntable.proxy.wire.Replies.Field;
import turntable.sql.SqlState;
import turntable.sql.syntax.Statement;
import turntable.sql.type.SqlType;

/** SET, RESET and SHOW. */
public final class SettingCommands {
  private final Session session;
  private final Settings settings;
  private final TransactionState transaction;

  public SettingCommands(Session session) {
    this.session = session;
    this.settings = session.settings();
    this.transaction = session.transaction();
  }

  static List<Field> fields(Statement.Show show) {
    return (show.name() == null
            ? Stream.of("name", "setting", "description")
            : Stream.of(Settings.displayName(show.name())))
        .map(name -> Field.of(name, SqlType.TEXT))
        .toList();
  }

  Answer set(Statement.SetSetting set) {
    if (set.local() && !transaction.inAnyBlock() && !session.nesting().isInside()) {
      session.warn(
          SqlState.NO_ACTIVE_SQL_TRANSACTION, "SET LOCAL can only be used in transaction blocks");
    }
    new SessionSettings(session)
        .set(
            set.name(),
            set.values().isEmpty() ? null : Settings.join(set.name(), set.values()),
            set.local());
    return Answer.done("SET");
  }

  Answer reset(Statement.Reset reset) {
    if (reset.name() == null) {
      settings.resetAll();
    } else {
      new SessionSettings(session).set(reset.name(), null, false);
    }
    return Answer.done("RESET");
  }

  Answer show(Statement.Show show, Call call) {
    StatementContext context = new StatementContext(session);
    List<@Nullable Object[]> rows = new ArrayList<>();
    if (show.name() == null) {
      context
          .session()
          .settings()
          .forEach(setting ->
              rows.add(new Object[] {setting.name(), setting.value(), setting.description()}));
    } else {
      String value = context.session().setting(show.name());
      if (value == null) {
        throw Settings.unrecognized(show.name());
      }
      rows.add(new Object[] {value});
    }
    return Answer.of(fields(show), rows, call, context, "SHOW");
  }
}
