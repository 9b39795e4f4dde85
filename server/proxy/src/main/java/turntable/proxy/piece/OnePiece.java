package turntable.proxy.piece;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import turntable.catalog.api.EntryChange;
import turntable.catalog.api.ReadPoint;
import turntable.engineapi.Piece;
import turntable.engineapi.Reply;
import turntable.metadata.Premises;
import turntable.net.Deadline;
import turntable.net.TimeLimits;
import turntable.proxy.constraint.KeySides;
import turntable.proxy.dispatch.piece.Courier;
import turntable.proxy.dispatch.piece.Delivery;
import turntable.proxy.dispatch.result.HeldResult;
import turntable.proxy.dispatch.retry.Effect;
import turntable.proxy.dispatch.retry.RetryBudget;
import turntable.proxy.execution.Answer;
import turntable.proxy.execution.Call;
import turntable.proxy.execution.EngineCalls;
import turntable.proxy.execution.Outcome;
import turntable.proxy.plan.CachedPlan;
import turntable.proxy.plan.Conditions;
import turntable.proxy.plan.Shortcut;
import turntable.proxy.planning.Planned;
import turntable.proxy.planning.Planning;
import turntable.proxy.routine.CallSteps;
import turntable.proxy.routine.RoutineRunner;
import turntable.proxy.session.Session;
import turntable.proxy.transaction.TransactionState;
import turntable.sql.SqlException;
import turntable.sql.SqlState;

/** Commits one session's pieces, and keeps their answers until each statement's turn comes. */
public final class OnePiece {
  public static final int MAX_STATEMENTS = CallSteps.MAX_STEPS;

  /** A flip or a failure costs one or two. The ordinary path has more patience. */
  private static final int MAX_ATTEMPTS = 12;

  private final Session session;
  private final TransactionState transaction;
  private final Planning planning;
  private final EngineCalls engines;
  private final RoutineRunner routines;
  private final Courier courier;

  /** What each statement that has run is yet to be told. The last may throw, or be the commit's. */
  private final Deque<Supplier<Answer>> owed = new ArrayDeque<>(0);

  /** How many messages had come when the transaction was last tried. */
  private long triedUpTo;

  // Numbers of transactions.
  private long triedIn = -1;
  private long ranIn = -1;
  private long committedIn = -1;
  private long unresolvedIn = -1;

  public OnePiece(Session session, Planning planning, EngineCalls engines, RoutineRunner routines) {
    this.routines = routines;
    this.session = session;
    this.transaction = session.transaction();
    this.planning = planning;
    this.engines = engines;
    this.courier = session.services().dispatcher().courier();
  }

  /** Whether it is worth looking for the rest of the transaction, as it has at most read so far. */
  public boolean mayStart() {
    return (triedIn != transaction.number() || session.client().taken() > triedUpTo)
        && ranIn != transaction.number()
        && transaction.mayGoOnAsPiece()
        && session.temporary().name() == null;
  }

  private void noteTried() {
    triedIn = transaction.number();
    triedUpTo = session.client().received();
  }

  /** Whether the present transaction has run as a piece, so that it only remains to answer. */
  public boolean hasRun() {
    return ranIn == transaction.number() && !transaction.failed();
  }

  public boolean mayHaveCommitted() {
    return committedIn == transaction.number() || unresolvedIn == transaction.number();
  }

  /** Tells {@link Effect} again what the present transaction has done as a piece. */
  public void recallEffect() {
    if (committedIn == transaction.number()) {
      Effect.noteMade();
    } else if (unresolvedIn == transaction.number()) {
      Effect.notePossible();
    }
  }

  /** The statement's answer, if it has run as part of a piece or now runs as a whole one. */
  public @Nullable Answer answer(Planned statement, Call call) {
    if ((!statement.isQuery() || statement.callsRoutines())
        && call.place().isAlone()
        && mayStart()
        && isSeveral(statement)) {
      run(List.of(new Sent(statement, call, false, false)), false);
    }
    noteTried();
    return hasRun() ? owed.remove().get() : null;
  }

  /** At the transaction's commit, reports the error of a deferred check. */
  public void requireNoError() {
    if (hasRun() && !owed.isEmpty()) {
      var _ = owed.removeLast().get();
    }
  }

  /** Any other lone write is committed by its writer as it is, unless it has a snapshot. */
  private boolean isSeveral(Planned statement) {
    CachedPlan plan = planning.current(statement);
    if (!plan.steps().isEmpty()
        || statement.isQuery()
        || plan.firesTriggers()
        || transaction.modes().repeatable()) {
      return true;
    }
    List<KeySides.Side> sides = KeySides.of(plan, transaction.entries(), transaction);
    return !sides.isEmpty() && sides.stream().noneMatch(side -> side.watch().referenced());
  }

  /**
   * Runs all that is left of the transaction, and commits it unless it is {@code undone}. Or else
   * it does nothing.
   */
  public void run(List<Sent> statements, boolean undone) {
    noteTried();
    Conditions conditions = session.host().state().conditions();
    boolean plain =
        transaction.isBlank()
            && !transaction.modes().repeatable()
            && statements.stream().noneMatch(Sent::guarded);
    if (Shortcut.WRITE_IN_PIECE.allows(conditions)
        && (!undone || courier.carriesUndone())
        && (plain || courier.carriesGuards())) {
      try {
        session.whileRunning(() -> deliver(statements, undone, conditions));
      } catch (SqlException failure) {
        if (failure.state() == SqlState.TRANSACTION_RESOLUTION_UNKNOWN) {
          unresolvedIn = transaction.number();
        }
        throw failure;
      }
    }
  }

  private void deliver(List<Sent> statements, boolean undone, Conditions conditions) {
    boolean resend = false;
    Deadline longWait = Deadline.after(TimeLimits.LOCK_KEPT);
    for (int attempt = 0; attempt < MAX_ATTEMPTS; attempt++) {
      session.cancellation().throwIfCancelled();
      Blueprint blueprint =
          Blueprint.of(statements, conditions, session, planning, engines, routines);
      Delivery delivery =
          blueprint != null && courier.isWorthTrying(blueprint.shape())
              ? courier.to(
                  blueprint.tableIds(),
                  blueprint.contendedIds(),
                  blueprint.companionIds(),
                  attempt > 0)
              : null;
      if (blueprint == null || delivery == null) {
        return;
      }
      ReadPoint confirmed = delivery.confirmed();
      if (confirmed != null
          && transaction.view().entriesAt(confirmed).definitionsAt()
              != blueprint.entries().definitionsAt()) {
        blueprint = Blueprint.of(statements, conditions, session, planning, engines, routines);
      }
      if (blueprint == null || !delivery.mayHave(blueprint.tableIds(), blueprint.entries())) {
        continue;
      }
      Premises premises = blueprint.premises();
      List<EntryChange> readersLocks = transaction.locks().conditionsOfReads();
      if (premises == null || readersLocks == null) {
        return;
      }
      Delivery.Manner manner =
          new Delivery.Manner(undone, transaction.modes().repeatable(), readersLocks);
      if (attempt > 0 && longWait.passed()) {
        delivery.noteLostTurn();
      }
      Sending sending = new Sending(blueprint, premises, delivery, engines, manner, resend);
      switch (courier
          .underWay()
          .during(blueprint.contendedIds(), session::noteQueueing, sending::make)) {
        case Delivery.Answered answered -> {
          courier.noteSuited(blueprint.shape(), true);
          keep(answered, statements, blueprint, delivery);
          return;
        }
        case Delivery.Returned(Reply.Why why) when why == Reply.Why.STEP_BY_STEP -> {
          courier.noteSuited(blueprint.shape(), false);
          return;
        }
        case Delivery.Returned(Reply.Why why) when why == Reply.Why.WOULD_WAIT -> {
          return;
        }
        case Delivery.Returned(Reply.Why why) -> {
          resend |= why == Reply.Why.NOT_CACHED;
          try (RetryBudget budget = RetryBudget.resume()) {
            budget.backOff("the tables' writer could not commit in time");
          }
        }
      }
    }
  }

  private void keep(
      Delivery.Answered answered, List<Sent> statements, Blueprint blueprint, Delivery delivery) {
    ranIn = transaction.number();
    committedIn = answered.committed() ? ranIn : -1;
    Reply.Ran ran = answered.answers();
    ran.drawn().forEach(last -> session.drawn().drew(last.sequenceId(), last.value()));
    owed.clear();
    for (Piece.Answer answer : ran.answers()) {
      CachedPlan plan = blueprint.plans().get(owed.size());
      Sent sent = statements.get(owed.size());
      owed.add(() ->
          Outcome.of(
                  plan,
                  sent.call().fieldsOf(sent.statement()),
                  HeldResult.of(
                      answer.rows(),
                      answer.count(),
                      delivery.engineFor(blueprint.steps().getFirst().plan().statement())))
              .answer());
    }
    if (ran.failure() != null) {
      SqlException error = blueprint.errorOf(ran);
      owed.add(() -> {
        throw error;
      });
    }
    statements.forEach(sent -> sent.statement().releasePlan());
    transaction.endWorkAfterPiece();
  }
}
