package turntable.proxy.execution;

import java.util.List;
import turntable.metadata.Entries;
import turntable.metadata.Item;
import turntable.metadata.Rights;
import turntable.proxy.planning.Planning.Confirmed;
import turntable.proxy.session.StatementHost;
import turntable.proxy.transaction.PastReading;
import turntable.sql.plan.BoundStatement;

/** Whose rights a statement runs with. */
public sealed interface Authority {
  /** The session's current role, which needs every right that the plan uses. */
  record CurrentRole() implements Authority {}

  /** The same for a routine's parsed body, which looks in no schema. */
  record ParsedBody() implements Authority {}

  /** A constraint's look at its tables, which needs no right. */
  record Unchecked() implements Authority {}

  /** The owner of the table that it changes. */
  record OwnerOf(Item table) implements Authority {}

  /** Throws unless it may run that plan at that snapshot. */
  default void requireFor(Confirmed snapshot, StatementHost host) {
    PastReading past = host.transaction().past();
    if (past.isEntered()) {
      if (!snapshot.plan().steps().isEmpty()) {
        past.requireAbsent("change or lock rows");
      }
      past.requireRows(host.state().role().id(), snapshot.plan());
    }
    require(snapshot.plan().bound().uses(), snapshot.entries(), host);
    // The reason names the source's files, so it is only for those who may read the table.
    host.transaction().view().requireSourcesFollowed(snapshot.plan());
  }

  /** Throws unless it has what a statement uses. */
  default void require(List<BoundStatement.Use> planned, Entries entries, StatementHost host) {
    List<BoundStatement.Use> uses =
        this instanceof ParsedBody ? BoundStatement.Use.unnamed(planned) : planned;
    switch (this) {
      case CurrentRole _, ParsedBody _ -> host.requireRights(uses, entries);
      // An owner may always change its table, but its defaults and checks may call what is
      // another's.
      case OwnerOf(Item table) -> new Rights(entries, table.access().owner()).requireCalls(uses);
      case Unchecked _ -> {}
    }
  }
}
