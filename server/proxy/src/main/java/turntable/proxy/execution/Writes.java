package turntable.proxy.execution;

import java.util.List;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import turntable.proxy.dispatch.Transaction;
import turntable.proxy.dispatch.call.EarlyWrite;
import turntable.proxy.dispatch.call.Invocation;
import turntable.proxy.dispatch.result.HeldResult;
import turntable.proxy.dispatch.result.Result;
import turntable.proxy.dispatch.retry.RerunException;
import turntable.proxy.dispatch.retry.StalePlanException;
import turntable.proxy.plan.CachedPlan;
import turntable.proxy.plan.NameContext;
import turntable.proxy.plan.Path;
import turntable.proxy.plan.Refusals;
import turntable.proxy.planning.Planning.Confirmed;
import turntable.proxy.session.StatementHost;
import turntable.proxy.transaction.PlaceInTransaction;
import turntable.proxy.transaction.TransactionState;
import turntable.sql.SqlException;
import turntable.sql.function.Functions;
import turntable.sql.plan.Expr;
import turntable.sql.plan.Plan;
import turntable.sql.plan.Plans;
import turntable.sql.plan.Program;
import turntable.sql.schema.Definition;

/** Runs one attempt of a statement that writes or locks rows, with the work that it sets off. */
final class Writes {
  private final StatementHost host;
  private final TransactionState transaction;
  private final EngineCalls engines;
  private final AfterWrites after;
  private final Supplier<AfterWrites.Queue> queues;

  Writes(
      StatementHost host,
      EngineCalls engines,
      AfterWrites after,
      Supplier<AfterWrites.Queue> queues) {
    this.host = host;
    this.transaction = host.transaction();
    this.engines = engines;
    this.after = after;
    this.queues = queues;
  }

  Result run(Frame frame, Invocation invocation, PlaceInTransaction place) {
    Confirmed confirmed = frame.snapshot();
    if (frame.plan().route().path() == Path.WRITE
        && !after.follow(confirmed.plan(), confirmed.entries())
        && !(confirmed.runner() instanceof Transaction && ownsWork(place))) {
      return engines.dispatch(frame, invocation);
    }
    return inTransaction(
        place, invocation.supplied() == null, queue -> stage(confirmed, invocation, queue));
  }

  /**
   * Runs a statement that has several writes. If it must run again, none of them is left staged.
   */
  Result runSteps(Confirmed confirmed, List<@Nullable Object> arguments, Call call) {
    confirmed.plan().steps().forEach(step -> requireWritable(step.plan()));
    Runnable undo =
        ownsWork(call.place()) ? transaction::discardWork : transaction.savepoints().undoPoint();
    try {
      return inTransaction(
          call.place(),
          true,
          queue -> new StepRunner(host, engines, this, confirmed, arguments).run(queue, call));
    } catch (RerunException rerun) {
      undo.run();
      throw rerun;
    }
  }

  /** Runs one write in the transaction, and queues what must follow it. */
  Result stage(Confirmed write, Invocation invocation, AfterWrites.Queue queue) {
    return stage(write, invocation, queue, null);
  }

  /** {@code early} is as in {@link Call}. */
  Result stage(
      Confirmed write,
      Invocation invocation,
      AfterWrites.Queue queue,
      @Nullable Consumer<List<@Nullable Object[]>> early) {
    begin(write, queue);
    if (write.plan().callsRoutines()) {
      return PiecedWrite.run(
          host,
          engines,
          write,
          invocation,
          writerFor(queue),
          early,
          pieced -> sinkFor(pieced, queue));
    }
    Confirmed staged =
        write.runner() instanceof EarlyWrite
            ? write
            : new Confirmed(write.plan(), transaction.work(), write.point(), write.entries());
    Result result =
        queue.watch(staged, invocation, watched -> engines.dispatchStep(staged, watched));
    return early == null ? result : shown(result, early);
  }

  /** As {@link #stage}, for a write in the proxy. Each row is written when it is read. */
  ValueRows stageInTurns(
      Confirmed write, List<@Nullable Object> arguments, AfterWrites.Queue queue) {
    begin(write, queue);
    return PiecedWrite.inTurns(
        host, engines, write, arguments, writerFor(queue), pieced -> sinkFor(pieced, queue));
  }

  private void begin(Confirmed write, AfterWrites.Queue queue) {
    host.nesting().noteInner(write.plan().statement());
    if (!write.plan().firesTriggers()) {
      queue.events().beginWrite(null);
    }
  }

  private BiFunction<Confirmed, Invocation, Result> writerFor(AfterWrites.Queue queue) {
    return (piece, rows) ->
        queue.watch(piece, rows, watched -> engines.dispatchPart(piece, watched));
  }

  private ChangeSink sinkFor(PiecedWrite write, AfterWrites.Queue queue) {
    return write.confirmed.plan().firesTriggers()
        ? new TriggeredWrite(host, write, queue.events())
        : CallingWrite.sinkFor(host, write);
  }

  /** Reads an answer of values at once. */
  static Result shown(Result result, Consumer<List<@Nullable Object[]>> early) {
    List<@Nullable Object[]> rows = ValueRows.of(result).shownTo(early).all();
    return new HeldResult(
        rows.isEmpty() ? List.of() : List.of(ValueRows.encode(rows, null)),
        result.count(),
        result.engine());
  }

  /**
   * Runs a statement's steps in the transaction. On its own it commits here, so that if it is
   * {@code repeatable} it can run again when a failure costs it a lock. If it has entered a routine
   * it cannot run again, and leaves the commit to the end of its transaction, which does all that a
   * routine may have put off.
   */
  Result inTransaction(
      PlaceInTransaction place, boolean repeatable, Function<AfterWrites.Queue, Result> steps) {
    boolean alone = ownsWork(place);
    long calls = host.nesting().calls();
    transaction.work();
    AfterWrites.Queue queue = queues.get();
    try {
      Result result;
      try {
        result = steps.apply(queue);
        queue.finishStatement();
      } finally {
        queue.events().endStatement();
      }
      if (alone) {
        if (!transaction.checks().waiting().isEmpty()) {
          host.endTimeout();
        }
        queue.runDeferred(true);
        if (host.nesting().calls() == calls) {
          transaction.commitWork();
        }
      }
      return result;
    } catch (RerunException | SqlException failure) {
      if (!alone || failure instanceof RerunException.TableWasLocked) {
        throw failure;
      }
      transaction.discardWork();
      throw repeatable && Transaction.lostLock(failure) ? new StalePlanException() : failure;
    }
  }

  /** Work that has a snapshot to keep, or that the session's locks guard, is not begun again. */
  private boolean ownsWork(PlaceInTransaction place) {
    return place.isAlone()
        && !transaction.modes().repeatable()
        && transaction.advisoryOwnerId() == 0;
  }

  void requireWritable(CachedPlan plan) {
    if (host.transaction().modes().readOnly() && drawsFromLastingSequence(plan)) {
      host.transaction().modes().requireWritable("nextval()");
    }
    if (plan.bound().program() instanceof Program.Write<Plan> write) {
      Refusals.ofWrite(plan);
      if (!plan.bound().relations().get(write.target()).schema().startsWith(NameContext.TEMP)) {
        host.transaction()
            .modes()
            .requireWritable(
                write.command().locksOnly() ? "SELECT FOR UPDATE" : write.command().name());
      }
    }
  }

  /** An engine does not know the transaction's mode, so it must not get to draw. */
  private static boolean drawsFromLastingSequence(CachedPlan plan) {
    return plan.bound().dependencies().stream()
            .anyMatch(relation ->
                relation.definition() instanceof Definition.Sequence
                    && !relation.schema().startsWith(NameContext.TEMP))
        && plan.bound().program().queries().stream()
            .anyMatch(query ->
                Plans.anyExpression(
                    query,
                    expr ->
                        expr instanceof Expr.Call call
                            && call.function().equals(Functions.nextValue())));
  }
}
