package turntable.proxy.session;

import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import turntable.metadata.Entries;
import turntable.metadata.Item;
import turntable.proxy.plan.Names;
import turntable.proxy.settings.Values;
import turntable.proxy.transaction.TransactionState;
import turntable.sql.plan.BoundStatement;
import turntable.sql.schema.Relation;

/**
 * All that a running statement may use of its session. It cannot reach the client or change a
 * setting, and learns its role and settings only as an immutable {@link SessionState}.
 */
public final class StatementHost {
  private final Session session;

  StatementHost(Session session) {
    this.session = session;
  }

  /** As the session now is. A routine may have changed it since the statement began. */
  public SessionState state() {
    return SessionState.of(session);
  }

  /** The settings of {@link #state}, for what asks once for each row. */
  public Values settings() {
    return session.settings().values();
  }

  public Services services() {
    return session.services();
  }

  public TransactionState transaction() {
    return session.transaction();
  }

  public Nesting nesting() {
    return session.nesting();
  }

  public Notices notices() {
    return session.notices();
  }

  public DrawnValues drawn() {
    return session.drawn();
  }

  public String databaseName() {
    return session.database().name();
  }

  public Names names(Entries entries, List<Relation> aliases) {
    return session.names(entries, aliases);
  }

  public StatementContext environment() {
    return new StatementContext(session);
  }

  /** If no entries are given, they are confirmed when first needed. */
  public StatementContext environment(@Nullable Entries confirmed) {
    return new StatementContext(session, confirmed);
  }

  /** For work that is put off, and must then finish as it would have now. */
  public Circumstances circumstances() {
    return new Circumstances(session);
  }

  /** Throws unless the current role has these rights. */
  public void requireRights(List<BoundStatement.Use> uses, Entries entries) {
    CurrentRights.require(uses, entries, session);
  }

  public void requireFreeToDefer() {
    session.roles().requireFreeToDefer();
  }

  public <T extends @Nullable Object> T asDefinerOf(
      Item object, Entries entries, Supplier<T> work) {
    return session.roles().asDefinerOf(object, entries, work);
  }

  /** For work that may fall between statements, as at a Sync. */
  public void whileRunning(Runnable work) {
    session.whileRunning(work);
  }

  /** Also gives way to other sessions. */
  public void checkCancelled() {
    session.checkCancelled();
  }

  /** What is left to do belongs to the commit, which {@code statement_timeout} does not cover. */
  public void endTimeout() {
    session.clock().endTimeout();
  }
}
