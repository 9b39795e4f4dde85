package turntable.proxy.session;

import static java.util.Objects.requireNonNull;

import java.time.Duration;
import java.time.ZoneId;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import turntable.kernel.Planner;
import turntable.kernel.vector.BatchStream;
import turntable.kernel.vector.Batches;
import turntable.metadata.Entries;
import turntable.net.EagerThreads;
import turntable.proxy.spi.OwnRows;
import turntable.proxy.spi.SessionInfo;
import turntable.proxy.spi.SessionSequences;
import turntable.proxy.transaction.TransactionState;
import turntable.sql.bind.Assignments;
import turntable.sql.bind.Binder;
import turntable.sql.function.AdvisoryFunctions;
import turntable.sql.function.EventFunctions;
import turntable.sql.function.NotifyFunctions;
import turntable.sql.memory.WorkMemory;
import turntable.sql.plan.BoundStatement;
import turntable.sql.plan.Plan;
import turntable.sql.plan.Program;
import turntable.sql.plan.RoutineCall;
import turntable.sql.plan.SessionValues;
import turntable.sql.schema.Relation;
import turntable.sql.syntax.Expression;
import turntable.sql.type.Environment;
import turntable.sql.type.IntervalStyle;
import turntable.sql.type.NamedType;
import turntable.sql.type.RowShape;
import turntable.sql.type.SequenceRef;
import turntable.sql.type.SqlType;

/** What functions and codecs see during one statement in the proxy. */
public final class StatementContext implements Environment, RowShape.Finder {
  private final Session session;
  private final SessionView view;
  private final ZoneId zone;
  private final IntervalStyle intervalStyle;
  private final long transactionTime;
  private final long statementTime;
  private List<Relation> drawnLater = List.of();

  public StatementContext(Session session) {
    this(session, null);
  }

  /** If no entries are given, they are confirmed when first needed. */
  public StatementContext(Session session, @Nullable Entries confirmed) {
    this.session = session;
    this.view = new SessionView(session, confirmed);
    this.zone = session.settings().values().zone();
    this.intervalStyle = session.settings().values().intervalStyle();
    this.transactionTime = session.transaction().startTime();
    this.statementTime = session.statementTime();
  }

  public SessionInfo session() {
    return view;
  }

  @Override
  public ZoneId timeZone() {
    return zone;
  }

  @Override
  public IntervalStyle intervalStyle() {
    return intervalStyle;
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
  public long memoryLimit() {
    return session.settings().values().terms().memoryBytes();
  }

  @Override
  public void checkCancelled() {
    WorkMemory memory = WorkMemory.current();
    if (memory != null && memory.isHeavy()) {
      EagerThreads.leaveForLongWork();
    }
    session.checkCancelled();
  }

  @Override
  public void sleep(Duration duration) {
    if (duration.isPositive()) {
      session.beforeWait();
    }
    pause(duration);
  }

  void pause(Duration duration) {
    Environment.super.sleep(duration);
  }

  @Override
  public SequenceRef.Drawn takeFromSequence(SequenceRef sequence, int count) {
    session.nesting().noteLastingEffect();
    return new StatementSequences(session, drawnLater).draw(sequence, count);
  }

  @Override
  public void putBack(long sequenceId, long count) {
    session.drawn().putBack(sequenceId, count);
  }

  @Override
  public void noteLatest(long sequenceId) {
    session.drawn().makeLatest(sequenceId);
  }

  @Override
  public <T> T service(Class<T> type) {
    if (type == AdvisoryFunctions.Locks.class) {
      return type.cast(session.transaction().advisory(session));
    }
    if (type == NotifyFunctions.Channels.class) {
      return type.cast(session.channels());
    }
    if (type == RoutineCall.Runner.class) {
      return type.cast(session.nesting());
    }
    if (type == EventFunctions.Source.class) {
      return type.cast(session.event());
    }
    if (type == RowShape.Finder.class) {
      return type.cast(this);
    }
    if (type == OwnRows.class) {
      TransactionState transaction = session.transaction();
      OwnRows none = (_, committed) -> committed;
      return type.cast(transaction.hasWork() ? (OwnRows) transaction.work()::rowsWithSpace : none);
    }
    if (type == SessionSequences.class) {
      return type.cast(new StatementSequences(session, drawnLater));
    }
    T service =
        type == SessionInfo.class
            ? type.cast(view)
            : session.services().system().service(type, view);
    return service != null ? service : Environment.super.service(type);
  }

  @Override
  public RowShape shapeOf(NamedType.Row type) {
    return session.transaction().entries().shapeOf(type);
  }

  @Override
  public @Nullable Object read(@Nullable String text, SqlType type) {
    return Assignments.convert(text, SqlType.UNKNOWN, type, this);
  }

  /** An expression's value, converted as if assigned to a column. */
  public @Nullable Object evaluate(Expression expression, String name, SqlType type) {
    return evaluate(bind(expression, name, type));
  }

  public BoundStatement bind(Expression expression, String name, SqlType type) {
    return Binder.bindDefault(expression, name, type, view.namespace());
  }

  /** The one value of a query that reads no relation. */
  public @Nullable Object evaluate(BoundStatement query) {
    return evaluate(query, this);
  }

  public @Nullable Object evaluate(BoundStatement query, Environment environment) {
    CurrentRights.require(query.uses(), session.transaction().entries(), session);
    return firstRow(((Program.Read<Plan>) query.program()).query(), List.of(), environment)[0];
  }

  /** The given arguments, then the session's values that a plan takes as its last parameters. */
  public List<@Nullable Object> withSessionValues(
      List<@Nullable Object> arguments, SessionValues values) {
    return withSessionValues(arguments, values, List.of());
  }

  /** PostgreSQL would also draw from {@code meanwhile} between the statement's rows. */
  public List<@Nullable Object> withSessionValues(
      List<@Nullable Object> arguments, SessionValues values, List<Relation> meanwhile) {
    drawnLater =
        values.calls().isEmpty()
            ? List.of()
            : Stream.concat(values.drawnFrom().stream(), meanwhile.stream()).toList();
    List<@Nullable Object> all = new ArrayList<>(arguments);
    all.addAll(values.compute(row -> firstRow(row, arguments, this)));
    return all;
  }

  private @Nullable Object[] firstRow(
      Plan plan, List<@Nullable Object> arguments, Environment environment) {
    try (BatchStream rows =
        Planner.prepare(plan, List.of(), _ -> 0, session.services().kernel())
            .open(
                slot -> {
                  throw new IllegalArgumentException("slot " + slot);
                },
                arguments,
                environment)) {
      return Batches.row(requireNonNull(rows.next()), 0);
    }
  }
}
