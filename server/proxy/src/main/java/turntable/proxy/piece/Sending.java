package turntable.proxy.piece;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import turntable.catalog.api.Engine;
import turntable.catalog.api.ReadPoint;
import turntable.engineapi.Call;
import turntable.engineapi.Piece;
import turntable.engineapi.Reply;
import turntable.engineapi.witness.Sample;
import turntable.metadata.Premises;
import turntable.proxy.dispatch.call.Invocation;
import turntable.proxy.dispatch.call.RowsRead;
import turntable.proxy.dispatch.call.Runner;
import turntable.proxy.dispatch.piece.Delivery;
import turntable.proxy.dispatch.result.HeldResult;
import turntable.proxy.dispatch.result.Result;
import turntable.proxy.dispatch.retry.RerunException;
import turntable.proxy.dispatch.statement.Statement;
import turntable.proxy.execution.EngineCalls;
import turntable.proxy.planning.Planning.Confirmed;
import turntable.sql.SqlException;

/**
 * Sends a piece once. The drift guard wraps each run of a statement, so each step goes through it
 * inside the run of the step before, and the innermost sends them all.
 */
final class Sending implements Runner {
  private final Blueprint blueprint;
  private final Premises premises;
  private final Delivery delivery;
  private final EngineCalls engines;
  private final Delivery.Manner manner;
  private final boolean resend;
  private final ReadPoint point;
  private final List<Piece.Step> admitted = new ArrayList<>();

  /** A step that may not run on engine B leaves it so. */
  private Delivery.Receipt receipt = new Delivery.Returned(Reply.Why.WOULD_WAIT);

  private @Nullable SqlException failure;

  Sending(
      Blueprint blueprint,
      Premises premises,
      Delivery delivery,
      EngineCalls engines,
      Delivery.Manner manner,
      boolean resend) {
    this.blueprint = blueprint;
    this.premises = premises;
    this.delivery = delivery;
    this.engines = engines;
    this.manner = manner;
    this.resend = resend;
    this.point = delivery.assumed(premises.definitionsAt());
  }

  Delivery.Receipt make() {
    goOn();
    if (failure != null) {
      throw failure;
    }
    return receipt;
  }

  private void goOn() {
    List<Blueprint.Step> steps = blueprint.steps();
    if (admitted.size() == steps.size()) {
      try {
        receipt =
            delivery.send(
                admitted,
                manner,
                premises,
                blueprint.entries(),
                steps.getFirst().invocation().cancellation());
      } catch (SqlException ofWholePiece) {
        failure = ofWholePiece;
      }
      return;
    }
    Blueprint.Step step = steps.get(admitted.size());
    if (step.repeats()) {
      admit(
          step, requireNonNull(delivery.callOf(step.plan().statement(), step.invocation(), false)));
      return;
    }
    try {
      engines
          .dispatch(
              new Confirmed(step.plan(), this, point, blueprint.entries()),
              step.plan().statement(),
              step.invocation())
          .close();
    } catch (SqlException | RerunException.NeedsReadPoint _) {
      // The receipt says what became of it.
    }
  }

  private void admit(Blueprint.Step step, Call call) {
    admitted.add(
        new Piece.Step(
            call,
            step.checks(),
            step.passing(),
            step.last(),
            delivery.isAtPartner(step.plan().statement()),
            step.lastValues(),
            step.flow(),
            blueprint.isGuarded(step),
            blueprint.lockAt(admitted.size())));
    goOn();
  }

  @Override
  public Result run(Statement statement, Invocation invocation, ReadPoint assumed) {
    Blueprint.Step step = blueprint.steps().get(admitted.size());
    Call call = delivery.callOf(statement, invocation, resend);
    if (call != null
        && (delivery.engineFor(statement) == Engine.A || invocation.guard().admitsB(assumed))) {
      admit(step, call);
    }
    if (receipt instanceof Delivery.Answered(Reply.Ran ran, boolean _)) {
      if (step.statement() < ran.answers().size()) {
        return HeldResult.of(Reply.Rows.NONE, 0, delivery.engineFor(statement));
      }
      if (step.statement() == ran.answers().size() && ran.failure() != null) {
        throw ran.failure().toException();
      }
    }
    throw new RerunException.NeedsReadPoint();
  }

  @Override
  public ReadPoint readPoint(long[] tableIds) {
    return point;
  }

  @Override
  public Supplier<RowsRead> rowsRead(Statement statement, ReadPoint assumed) {
    Blueprint.Step step = blueprint.steps().get(admitted.size());
    return () ->
        new RowsRead.Newest(
            delivery.nodeFor(statement),
            step.flow() == null && step.passing() == null && step.lastValues().isEmpty());
  }

  @Override
  public Sample sample(Statement statement, Invocation invocation, ReadPoint assumed) {
    throw new RerunException.NeedsReadPoint();
  }
}
