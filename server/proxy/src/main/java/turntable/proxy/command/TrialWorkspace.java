package turntable.proxy.command;

import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import turntable.catalog.api.Engine;
import turntable.catalog.api.EntryChange;
import turntable.engineapi.LockMode;
import turntable.metadata.Entries;
import turntable.metadata.Item;
import turntable.proxy.ddl.edit.Editor;
import turntable.proxy.ddl.edit.Workspace;
import turntable.proxy.dispatch.retry.RetryBudget;
import turntable.proxy.plan.NameContext;
import turntable.proxy.plan.Names;
import turntable.proxy.plan.RoutineCode;
import turntable.proxy.session.Session;
import turntable.proxy.session.SessionView;
import turntable.proxy.session.StatementContext;
import turntable.proxy.spi.SessionInfo;
import turntable.sql.SqlException;
import turntable.sql.SqlState;
import turntable.sql.bind.Binder;
import turntable.sql.bind.ClientText;
import turntable.sql.function.ScalarFunction;
import turntable.sql.plan.BoundStatement;
import turntable.sql.plan.SessionValues;
import turntable.sql.schema.Relation;
import turntable.sql.schema.Trigger;
import turntable.sql.syntax.Query;
import turntable.sql.type.Environment;

/**
 * Tries a schema change on a private copy of the definitions, as if every table were empty. It
 * takes no lock, reads no row and leaves nothing behind.
 */
final class TrialWorkspace implements Workspace {
  private final Session session;
  private Entries entries;

  TrialWorkspace(Session session, Entries entries) {
    this.session = session;
    this.entries = entries;
  }

  @Override
  public Entries entries() {
    return entries;
  }

  @Override
  public NameContext scope() {
    return session.scope();
  }

  @Override
  public Names names() {
    return session.names(entries, List.of());
  }

  @Override
  public SessionInfo session() {
    return new SessionView(session, entries).withSequences(new TrialSequences());
  }

  @Override
  public Environment environment() {
    return new StatementContext(session, entries);
  }

  @Override
  public long newId() {
    return RetryBudget.waitFor(deadline -> session.services().entryIds().next(deadline));
  }

  @Override
  public void stage(EntryChange change) {
    entries = entries.with(List.of(change));
  }

  @Override
  public Item temporarySchema(Editor editor) {
    return session.temporary().obtain(editor);
  }

  @Override
  public BoundStatement bind(Query query) {
    return ClientText.bind(query, () -> Binder.bindAsWritten(query, names(), List.of()));
  }

  @Override
  public @Nullable Object evaluate(BoundStatement query) {
    if (query.volatility() == ScalarFunction.Volatility.VOLATILE) {
      throw SqlException.unsupported("checking a volatile value ahead of time");
    }
    if (SessionValues.needsSession(query)) {
      session.nesting().requireNoTrial();
    }
    return new StatementContext(session, entries).evaluate(query);
  }

  @Override
  public @Nullable Object valueForOldRows(BoundStatement query) {
    return SessionValues.needsSession(query) ? null : evaluate(query);
  }

  @Override
  public boolean hasChecksOn(Item table) {
    return false;
  }

  @Override
  public boolean anyRow(Item table, String query) {
    return false;
  }

  @Override
  public boolean wasSparedSinceSnapshot(Item table, String query) {
    return false;
  }

  @Override
  public @Nullable String firstText(List<Item> tables, String query) {
    return null;
  }

  @Override
  public long fill(Item table, String query) {
    return 0;
  }

  @Override
  public long rewrite(Item table, String query, Relation before) {
    return 0;
  }

  @Override
  public void copy(List<Item> from, Item table, String query) {}

  @Override
  public void delete(Item table, String condition) {}

  @Override
  public void truncate(Item table) {}

  @Override
  public void fireOnTruncate(Item table, Trigger.Timing timing, List<Item> emptied) {}

  @Override
  public void requireVersion(int version, String feature) {}

  @Override
  public void flip(Item table, Engine to, boolean force) {}

  @Override
  public void dropAtCommit(Item table) {}

  @Override
  public void notice(SqlException notice) {}

  @Override
  public void warn(SqlState state, String message) {}

  @Override
  public void lock(Item table) {}

  @Override
  public void lock(Item table, LockMode mode, boolean nowait) {}

  @Override
  public void lockToRead(Item relation) {}

  @Override
  public void requireUnchanged(Item item) {}

  @Override
  public void requireIdle(Item table, String command) {}

  @Override
  public void requireNoCursorOn(Item table, String command) {}

  @Override
  public void passChecks(Item key, Item partition, Item copy) {}

  @Override
  public void checkBody(Item routine) {
    var _ = new RoutineCode(routine.name(), routine.routine());
  }

  @Override
  public void changesOnly(Function<Item, Optional<List<Item>>> partitions) {}
}
