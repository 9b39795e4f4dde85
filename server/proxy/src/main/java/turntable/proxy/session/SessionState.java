package turntable.proxy.session;

import java.util.List;
import org.jspecify.annotations.Nullable;
import turntable.metadata.Entries;
import turntable.metadata.Item;
import turntable.metadata.Rights;
import turntable.proxy.dispatch.call.EngineGuard;
import turntable.proxy.dispatch.call.Invocation;
import turntable.proxy.dispatch.call.WatchedKeys;
import turntable.proxy.dispatch.fleet.Supplies;
import turntable.proxy.dispatch.retry.Cancellation;
import turntable.proxy.dispatch.retry.RetryBudget;
import turntable.proxy.dispatch.sequence.Draws;
import turntable.proxy.plan.Condition;
import turntable.proxy.plan.Conditions;
import turntable.proxy.settings.Values;
import turntable.proxy.transaction.TransactionState;

/**
 * What a statement takes from its session, as that was at one moment. Nothing that the session does
 * later changes it.
 *
 * @param role the current role, or the owner on whose behalf code is running
 * @param transactionTime microseconds since 1970, like {@code statementTime}
 * @param cancellation ends the statement at a cancel request or its own time-out
 * @param deadline that of the client's whole request
 */
public record SessionState(
    int processId,
    long databaseId,
    Item role,
    Values settings,
    long transactionTime,
    long statementTime,
    Cancellation cancellation,
    RetryBudget deadline,
    Draws draws,
    Conditions conditions) {
  static SessionState of(Session session) {
    Values settings = session.settings().values();
    TransactionState transaction = session.transaction();
    Cancellation cancellation = session.cancellation();
    return new SessionState(
        session.processId(),
        session.databaseId(),
        session.roles().currentUser(),
        settings,
        transaction.startTime(),
        session.statementTime(),
        cancellation,
        RetryBudget.current(),
        session.drawn(),
        Conditions.NONE
            .with(Condition.TRACED, settings.traced())
            .with(Condition.PROFILED, cancellation.terms().profile() != 0)
            .with(Condition.RESULT_CACHE_OFF, !settings.resultCache())
            .with(Condition.FORCED_ENGINE, settings.forcedEngine() != null)
            .with(Condition.TEMPORARY_SCHEMA, session.temporary().name() != null)
            .with(Condition.ADVISORY_LOCKS, transaction.advisoryOwnerId() != 0)
            .with(Condition.REPEATABLE, transaction.modes().repeatable())
            .with(Condition.READ_ONLY, transaction.modes().readOnly())
            .with(Condition.PAST, transaction.past().isWanted())
            .with(Condition.EARLIER_WORK, !transaction.isBlank())
            .with(Condition.SCHEMA_CHANGES, transaction.changesSchema()));
  }

  public Rights rights(Entries entries) {
    return new Rights(entries, role.id());
  }

  /** The arguments are as in {@link Invocation}. */
  public Invocation invocation(
      List<@Nullable Object> arguments, List<Boolean> binary, @Nullable Supplies supplied) {
    return new Invocation(
        arguments,
        binary,
        settings.zone(),
        settings.intervalStyle(),
        transactionTime,
        statementTime,
        settings.forcedEngine(),
        cancellation,
        supplied,
        draws,
        EngineGuard.NONE,
        WatchedKeys.NONE,
        false,
        Long.MAX_VALUE,
        List.of());
  }
}
