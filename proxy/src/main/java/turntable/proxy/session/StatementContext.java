package turntable.proxy.session;

import static java.util.Objects.requireNonNull;

import java.time.ZoneId;
import java.util.List;
import org.jspecify.annotations.Nullable;
import turntable.kernel.vector.BatchStream;
import turntable.net.Transport;
import turntable.proxy.mirror.Entries;
import turntable.proxy.plan.CachedPlan;
import turntable.proxy.spi.SessionInfo;
import turntable.sql.bind.Binder;
import turntable.sql.plan.BoundStatement;
import turntable.sql.syntax.Expression;
import turntable.sql.type.Environment;
import turntable.sql.type.SqlType;

/** What functions and codecs see during one statement in the proxy. */
final class StatementContext implements Environment {
  private final Session session;
  private final SessionView view;
  private final ZoneId zone;
  private final long transactionTime;
  private final long statementTime;

  StatementContext(Session session) {
    this(session, null);
  }

  /** If no entries are given, they are confirmed when first needed. */
  StatementContext(Session session, @Nullable Entries confirmed) {
    this.session = session;
    this.view = new SessionView(session, confirmed);
    this.zone = session.settings().values().zone();
    this.transactionTime = session.transaction().startTime();
    this.statementTime = session.statementTime();
  }

  SessionInfo session() {
    return view;
  }

  @Override
  public ZoneId timeZone() {
    return zone;
  }

  @Override
  public long transactionTime() {
    return transactionTime;
  }

  @Override
  public long statementTime() {
    return statementTime;
  }

  @Override
  public void checkCancelled() {
    session.checkCancelled();
  }

  @Override
  public long takeFromSequence(long sequenceId, int count) {
    session.transaction().requireWritable("nextval()");
    return Transport.await(
        session.services().catalog().reserve(sequenceId, count, Services.deadline()));
  }

  @Override
  public <T> T service(Class<T> type) {
    T service =
        type == SessionInfo.class
            ? type.cast(view)
            : session.services().system().service(type, view);
    return service != null ? service : Environment.super.service(type);
  }

  /** An expression's value, converted as if assigned to a column. */
  @Nullable Object evaluate(Expression expression, String name, SqlType type) {
    return evaluate(Binder.bindDefault(expression, name, type, view.namespace()));
  }

  /** The one value of a query that reads no relation. */
  @Nullable Object evaluate(BoundStatement query) {
    session.roles().rights(session.transaction().entries()).requireAll(query.uses());
    try (BatchStream rows =
        CachedPlan.prepare(query, session.services().kernel())
            .open(
                slot -> {
                  throw new IllegalArgumentException("slot " + slot);
                },
                List.of(),
                this)) {
      return requireNonNull(rows.next()).columns()[0].get(0);
    }
  }
}
