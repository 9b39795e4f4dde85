package turntable.proxy.routine;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import turntable.metadata.Entries;
import turntable.metadata.Item;
import turntable.proxy.execution.NestedRows;
import turntable.proxy.plan.CachedPlan;
import turntable.proxy.plan.Names;
import turntable.proxy.plan.RoutineCode;
import turntable.proxy.planning.Planning;
import turntable.proxy.session.Session;
import turntable.proxy.spi.Forecast;
import turntable.proxy.transaction.TriggerEvent;
import turntable.sql.SqlException;
import turntable.sql.bind.RoutineTypes;
import turntable.sql.plan.Expr;
import turntable.sql.plan.Plans;
import turntable.sql.plan.RoutineCall;
import turntable.sql.plan.RowsInStep;
import turntable.sql.schema.Relation;
import turntable.sql.schema.Trigger;
import turntable.sql.syntax.Nodes;
import turntable.sql.syntax.Procedural;
import turntable.sql.syntax.Statement;
import turntable.sql.type.PseudoType;
import turntable.sql.type.RowShape;
import turntable.sql.type.SqlType;
import turntable.sql.type.TypeKind;

/** Reads routines' bodies without running them. */
public record BodyReader(Session session, Planning planning) {
  /**
   * For a new routine: its syntax and its variables' types, or in SQL all its names and its result.
   */
  public void check(Item item) {
    var _ =
        RoutineRunner.withSettings(
            session,
            item.routine().settings(),
            () -> {
              if ("on".equals(session.settings().find("check_function_bodies"))) {
                checkBody(item);
              }
              return true;
            });
  }

  private void checkBody(Item item) {
    try {
      RoutineCode code = new RoutineCode(item.name(), item.routine());
      if (item.routine().types().noneMatch(PseudoType::isPolymorphic)) {
        check(callOf(item), code);
      } else if (code.body() != null) {
        check(callOf(item, SqlType.INT4), code);
      }
    } catch (SqlException error) {
      throw error.without('P');
    }
  }

  private void check(RoutineCall call, RoutineCode code) {
    Locals frame = frameOf(call, code);
    Procedural.Body body = code.body();
    if (body != null) {
      if (PseudoType.isTrigger(call.routine().result())) {
        RoutineCode.TRIGGER_VARIABLES.forEach(name ->
            frame.declare(name, name.startsWith("tg_") ? SqlType.TEXT : Value.RECORD, false));
      }
      new VariableCheck(frame).check(body);
      return;
    }
    RowShape last = null;
    for (Procedural.Sql statement : code.statements()) {
      RoutineCode.Meaning meaning = new Meanings(session, planning, code, frame).of(statement);
      CachedPlan plan = meaning.tree() instanceof Statement.Plannable ? meaning.plan() : null;
      last = plan == null || plan.fields().isEmpty() ? null : NestedRows.shapeOf(plan.fields());
    }
    if (call.result().kind() != TypeKind.VOID) {
      new Results(call, frame).addConverted(last, List.of());
    }
  }

  /** Shows the visitor every statement that can be planned now, and returns the others. */
  public List<Forecast.Gap> read(RoutineCall call, Consumer<RoutineCode.Meaning> visitor) {
    return read(call, _ -> {}, visitor);
  }

  /** The same for the function of a trigger on this relation. */
  public List<Forecast.Gap> read(
      Trigger trigger, Item function, Relation relation, Consumer<RoutineCode.Meaning> visitor) {
    TriggerCall call =
        new TriggerCall(
            new TriggerEvent(
                relation.oid(), trigger, trigger.events().getFirst(), null, null, null),
            relation);
    return read(call.callOf(function), call::declareIn, visitor);
  }

  boolean keepsToItsRow(Trigger trigger, Item relation) {
    Entries entries = session.transaction().entries();
    Item function = entries.byId(trigger.action().functionId());
    if (function == null) {
      return trigger.action().functionId() == Trigger.SUPPRESS_REDUNDANT_UPDATES;
    }
    List<RoutineCode.Meaning> parts = new ArrayList<>();
    return read(trigger, function, entries.asRelation(relation), parts::add).isEmpty()
        && parts.stream().allMatch(part -> part.plan() != null && onlyComputes(part.plan()))
        && !raises(new RoutineCode(function.name(), function.routine()).body());
  }

  private static boolean onlyComputes(CachedPlan plan) {
    return plan.bound().relations().isEmpty()
        && !plan.callsRoutines()
        && plan.bound().program().queries().stream()
            .noneMatch(query ->
                Plans.anyExpression(
                    query,
                    part ->
                        RowsInStep.isLastValue(part)
                            || (part instanceof Expr.Call call && call.function().hasEffect())));
  }

  private static boolean raises(@Nullable Object node) {
    return node instanceof Procedural.Raise
        || Nodes.children(node).stream().anyMatch(BodyReader::raises);
  }

  private List<Forecast.Gap> read(
      RoutineCall call, Consumer<Locals> furnish, Consumer<RoutineCode.Meaning> visitor) {
    Entries entries = session.transaction().entries();
    Item definer = call.routine().traits().securityDefiner() ? entries.byId(call.id()) : null;
    try {
      RoutineCode code = new RoutineCode(call.name(), call.routine());
      Locals frame = frameOf(call, code);
      furnish.accept(frame);
      Supplier<List<Forecast.Gap>> walk =
          () ->
              RoutineRunner.withSettings(
                  session,
                  call.routine().settings(),
                  () ->
                      new BodyWalk(
                              call, frame, new Meanings(session, planning, code, frame), visitor)
                          .over(code));
      return definer == null ? walk.get() : session.roles().asDefinerOf(definer, entries, walk);
    } catch (SqlException error) {
      if (Raising.isFatal(error)) {
        throw error;
      }
      // Its body may have been restored with check_function_bodies off, or a setting be refused.
      return List.of(new Forecast.Gap(call.name(), 0, error));
    }
  }

  public RoutineCall callOf(Item item) {
    return callOf(item, Value.RECORD);
  }

  private RoutineCall callOf(Item item, SqlType polymorphic) {
    Names names = session.names(session.transaction().entries(), List.of());
    return RoutineTypes.call(
        item.id(),
        item.name(),
        item.routine(),
        oid ->
            PseudoType.isPolymorphic(oid)
                ? polymorphic
                : PseudoType.of(oid) != null ? Value.RECORD : RoutineTypes.resolve(oid, names));
  }

  private Locals frameOf(RoutineCall call, RoutineCode code) {
    return new Locals(session, call, code, new Object[call.types().size()], 0);
  }
}
