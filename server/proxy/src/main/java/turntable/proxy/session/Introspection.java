package turntable.proxy.session;

import java.util.List;
import turntable.metadata.Entries;
import turntable.metadata.Item;
import turntable.proxy.spi.Forecast;
import turntable.proxy.spi.SessionInfo;
import turntable.sql.syntax.Sourced;
import turntable.sql.syntax.Statement;

/** What system views and procedures ask about a session's statements. See {@link SessionInfo}. */
public interface Introspection {
  List<SessionInfo.PreparedInfo> preparedStatements();

  List<SessionInfo.CursorInfo> cursors();

  Forecast foresee(Item routine, Session session, Entries entries);

  Forecast foresee(
      Sourced<Statement> statement, Session session, Entries entries, boolean supposed);
}
