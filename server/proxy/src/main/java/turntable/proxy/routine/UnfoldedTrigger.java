package turntable.proxy.routine;

import static java.util.Objects.requireNonNull;
import static turntable.proxy.routine.Slots.require;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.IntConsumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import turntable.metadata.Item;
import turntable.proxy.plan.RoutineCode;
import turntable.sql.parse.Parser;
import turntable.sql.schema.Trigger;
import turntable.sql.syntax.Expression;
import turntable.sql.syntax.Procedural;
import turntable.sql.syntax.Query;

/** One trigger's firing for one row, as steps. */
final class UnfoldedTrigger extends Unfolding {
  /** A trigger that goes on firing itself is left to the interpreter. */
  private static final int MAX_RECURSION = 2;

  private final Trigger trigger;
  private final UnfoldedWrite.Row row;
  private final CallSteps.Site write;
  private final Variable oldRow;
  private final Variable newRow;
  private final List<IntConsumer> passing = new ArrayList<>(1);
  private final List<IntConsumer> skipping = new ArrayList<>(0);

  /** {@code write} is where the statement that fires it stands. */
  UnfoldedTrigger(
      RoutineRunner routines,
      CallSteps steps,
      TriggerCall firing,
      Item function,
      UnfoldedWrite.Row row,
      CallSteps.Site write) {
    super(routines, firing.callOf(function), new Object[0], steps);
    this.trigger = firing.event().trigger();
    this.row = row;
    this.write = write;
    steps.noteFunction(function.id());
    firing.declareIn(frame);
    oldRow = frame.variable(List.of("old"));
    newRow = frame.variable(List.of("new"));
    RoutineCode.TRIGGER_VARIABLES.stream()
        .map(name -> frame.variable(List.of(name)))
        .filter(each -> !isPresent(each))
        .forEach(slots::fix);
    // Other triggers have the same variables, so only a change that is passed on may be made.
    if (isPresent(oldRow)) {
      slots.bind(oldRow, row.oldColumns(), row.oldColumns());
    }
    if (isPresent(newRow)) {
      slots.bind(
          newRow,
          row.newColumns(),
          trigger.timing() == Trigger.Timing.BEFORE ? row.unwatched() : row.newColumns());
    }
    site = new CallSteps.Site(write.place(), site.found(), write.triggers());
  }

  private boolean isPresent(Variable record) {
    return (record.equals(oldRow) && row.event() != Trigger.Event.INSERT)
        || (record.equals(newRow) && row.event() != Trigger.Event.DELETE);
  }

  /** Adds the function's body. Returns the ways on which the row is to be left alone. */
  List<IntConsumer> fire() {
    site =
        new CallSteps.Site(
            write.place(),
            site.found(),
            Stream.concat(write.triggers().stream(), Stream.of(trigger)).toList());
    steps.attempt(() -> {
      require(
          runsAsItsCaller(call.routine())
              && code.body() != null
              && Collections.frequency(write.triggers(), trigger) < MAX_RECURSION);
      lines(List.of(requireNonNull(code.body()).block()));
    });
    // It has come to its end without RETURN.
    steps.giveUp();
    steps.resume(passing);
    return skipping;
  }

  @Override
  String contextAt(String place) {
    String outer = write.place().get();
    return outer.isEmpty() ? place : place + "\n" + outer;
  }

  @Override
  void returns(Procedural statement) {
    if (!(statement instanceof Procedural.Return(Procedural.Sql sql))) {
      throw new Slots.BeyondStepsException();
    }
    Variable returned =
        rowOf(
            Parser.parseStatement(sql.text()) instanceof Query query
                ? query.onlyExpression()
                : null);
    if (trigger.timing() == Trigger.Timing.BEFORE && returned == null) {
      skipping.addAll(steps.suspend());
      return;
    }
    if (trigger.timing() == Trigger.Timing.BEFORE && oldRow.equals(returned) && isPresent(newRow)) {
      copy(row.oldColumns(), row.newColumns());
    }
    passing.addAll(steps.suspend());
  }

  /** OLD, NEW or null. */
  private @Nullable Variable rowOf(@Nullable Expression value) {
    return switch (value) {
      case Expression.Literal literal when literal.kind() == Expression.LiteralKind.NULL -> null;
      case Expression.ColumnName(var name, _) -> {
        Variable record = frame.whole(name);
        require(oldRow.equals(record) || newRow.equals(record));
        yield isPresent(requireNonNull(record)) ? record : null;
      }
      case Expression.SpecialForm(var form, var operands, _)
          when form == Expression.Form.COALESCE ->
          operands.stream().flatMap(each -> Stream.ofNullable(rowOf(each))).toList().stream()
              .findFirst()
              .orElse(null);
      case null, default -> throw new Slots.BeyondStepsException();
    };
  }
}
