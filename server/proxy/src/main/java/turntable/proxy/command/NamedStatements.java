package turntable.proxy.command;

import java.util.List;
import turntable.metadata.Entries;
import turntable.metadata.Item;
import turntable.proxy.cursor.Portal;
import turntable.proxy.cursor.Portals;
import turntable.proxy.planning.PreparedStatements;
import turntable.proxy.session.Introspection;
import turntable.proxy.session.Session;
import turntable.proxy.spi.Forecast;
import turntable.proxy.spi.SessionInfo;
import turntable.sql.syntax.Sourced;
import turntable.sql.syntax.Statement;

/** The prepared statements and the portals that a session keeps under names. */
public record NamedStatements(PreparedStatements statements, Portals portals)
    implements Introspection {
  public NamedStatements() {
    this(new PreparedStatements(), new Portals());
  }

  @Override
  public List<SessionInfo.PreparedInfo> preparedStatements() {
    return statements.list();
  }

  @Override
  public List<SessionInfo.CursorInfo> cursors() {
    return portals.list();
  }

  @Override
  public Forecast foresee(Item routine, Session session, Entries entries) {
    return session
        .nesting()
        .asTrial(() -> new EngineWork(session, entries, false).foresee(routine));
  }

  @Override
  public Forecast foresee(
      Sourced<Statement> statement, Session session, Entries entries, boolean supposed) {
    return session
        .nesting()
        .asTrial(() -> new EngineWork(session, entries, supposed).foresee(statement));
  }

  public record Carried(
      List<PreparedStatements.Carried> statements, List<Portal.Carried> portals) {}

  public Carried carry() {
    return new Carried(statements.carry(), portals.carry());
  }

  public void resume(Carried carried, Session session) {
    carried.statements().forEach(each -> statements.resume(each, session));
    carried.portals().forEach(each -> portals.put(each.name(), Portal.resume(each, session)));
    portals.noteAllHeld();
  }

  public void close() {
    portals.closeAll();
    statements.discard();
  }
}
