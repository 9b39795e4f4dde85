package turntable.proxy.session;

import java.util.List;
import turntable.metadata.Entries;
import turntable.proxy.transaction.PastReading;
import turntable.sql.plan.BoundStatement;

/** Checks the current role's rights, which are today's even when it reads the past. */
public final class CurrentRights {
  private CurrentRights() {}

  public static void require(List<BoundStatement.Use> uses, Entries entries, Session session) {
    PastReading past = session.transaction().past();
    if (past.isEntered()) {
      past.requireRights(session.roles().currentUser().id(), uses);
    } else {
      session.roles().rights(entries).requireAll(uses);
    }
  }
}
