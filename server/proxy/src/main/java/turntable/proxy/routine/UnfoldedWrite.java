package turntable.proxy.routine;

import static java.util.Objects.requireNonNull;
import static turntable.proxy.routine.Slots.require;
import static turntable.proxy.routine.Slots.unnamed;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.IntConsumer;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import turntable.catalog.api.Entry;
import turntable.engineapi.Flow;
import turntable.engineapi.Stage;
import turntable.metadata.Entries;
import turntable.metadata.Item;
import turntable.proxy.constraint.KeySides;
import turntable.proxy.plan.CachedPlan;
import turntable.proxy.plan.NameContext;
import turntable.proxy.plan.UnfoldedPlan;
import turntable.proxy.session.Session;
import turntable.proxy.transaction.TriggerEvent;
import turntable.proxy.trigger.EventQueue;
import turntable.proxy.trigger.Firing;
import turntable.sql.plan.Expr;
import turntable.sql.plan.Plan;
import turntable.sql.plan.Plans;
import turntable.sql.plan.Program;
import turntable.sql.plan.RowsInStep;
import turntable.sql.plan.Source;
import turntable.sql.schema.Definition;
import turntable.sql.schema.Relation;
import turntable.sql.schema.Trigger;
import turntable.sql.schema.Trigger.Event;
import turntable.sql.schema.Trigger.Timing;
import turntable.sql.syntax.Procedural;
import turntable.sql.type.SqlType;

/**
 * A write and its row triggers as steps, in PostgreSQL's order. Each row goes through its BEFORE
 * triggers and is written. Then each has its foreign keys checked and its AFTER triggers fired.
 * Steps lead only forward, so they are repeated for as many rows as the write is expected to have.
 */
public final class UnfoldedWrite {
  /**
   * The variables of one row, which start at {@code first}.
   *
   * @param unwatched the new columns of foreign keys that the write does not check, as it keeps
   *     them
   */
  record Row(
      Event event,
      int first,
      List<Variable> newColumns,
      List<Variable> oldColumns,
      List<Variable> unwatched) {}

  /** An AFTER trigger of a written row. {@code due} tells if its condition held, if it has one. */
  private record Pending(Trigger trigger, UnfoldedTrigger body, @Nullable Variable due) {}

  private record Written(Row row, List<Pending> triggers) {}

  /**
   * All that the steps of a client's write rest on beside its plan, unless they are personal.
   *
   * @param entries their stamp
   * @param rows how many it is expected to write
   */
  private record Basis(Object entries, NameContext scope, long roleId, int rows) {}

  private final RoutineRunner routines;
  private final Session session;
  private final CallSteps steps;
  private final CallSteps.Work work;
  private final CallSteps.Work stages;
  private final Program.Write<Plan> program;
  private final Program.Fires fires;
  private final Item table;
  private final Relation relation;
  private final int state;
  private final int firstStep;
  private final List<Written> written = new ArrayList<>(1);

  private UnfoldedWrite(RoutineRunner routines, CallSteps steps, CallSteps.Work given) {
    this.routines = routines;
    this.session = routines.session;
    this.steps = steps;
    this.work = given;
    this.program = (Program.Write<Plan>) given.plan().bound().program();
    this.fires = requireNonNull(program.fires());
    require(given.plan().agreesWith(steps.entries()));
    this.table = requireNonNull(steps.entries().byId(fires.namedId()));
    require(hasOnlyPlainTriggers() && goesRowByRow());
    this.relation = steps.entries().asRelation(table);
    CachedPlan plain = routines.planning.withoutTriggers(given.plan());
    require(given.own() != null || Unfolding.runsOnWriter(plain));
    this.stages =
        new CallSteps.Work(
            plain,
            given.inputs(),
            given.records(),
            given.own(),
            List.of(),
            Flow.Use.VALUE,
            given.site());
    this.state = steps.number(blank(Stage.OF_WRITE));
    this.firstStep = steps.size();
  }

  /** For a client's own write. Null if it cannot run as steps. */
  public static @Nullable UnfoldedPlan of(
      RoutineRunner routines, CachedPlan plan, List<@Nullable Object> arguments, Entries entries) {
    Session session = routines.session;
    if (!mayUnfold(plan, session)) {
      return null;
    }
    Basis basis =
        new Basis(
            entries.stamp(),
            session.scope(),
            session.roles().currentUser().id(),
            ExpectedRows.of(((Program.Write<Plan>) plan.bound().program()).changes(), arguments));
    UnfoldedPlan shared = plan.unfolded(basis);
    if (shared == null) {
      CallSteps steps = stepsOf(routines, plan, arguments, entries);
      if (steps == null) {
        return null;
      }
      if (steps.isPersonal()) {
        return steps.finish();
      }
      shared = steps.finishForAll();
      // The statements of its triggers were bound under the newest entries.
      if (session.transaction().entries().stamp().equals(entries.stamp())) {
        plan.keepUnfolded(basis, shared);
      }
    }
    return shared.withArguments(arguments);
  }

  private static boolean mayUnfold(CachedPlan write, Session session) {
    return write.steps().isEmpty()
        && session.services().dispatcher().courier().carriesTriggers()
        && session.transaction().applying() == null;
  }

  private static @Nullable CallSteps stepsOf(
      RoutineRunner routines, CachedPlan plan, List<@Nullable Object> arguments, Entries entries) {
    CallSteps steps = new CallSteps(entries);
    CallSteps.Site site = new CallSteps.Site(() -> "", 0, List.of());
    try {
      add(
          routines,
          steps,
          new CallSteps.Work(
              plan, List.of(), List.of(), arguments, List.of(), Flow.Use.ANSWER, site));
      return steps;
    } catch (Slots.BeyondStepsException _) {
      return null;
    }
  }

  static void add(RoutineRunner routines, CallSteps steps, CallSteps.Work write) {
    require(mayUnfold(write.plan(), routines.session));
    new UnfoldedWrite(routines, steps, write).unfold();
  }

  private static List<Variable> blank(int count) {
    return Stream.generate(() -> unnamed(SqlType.UNKNOWN)).limit(count).toList();
  }

  private boolean hasOnlyPlainTriggers() {
    if (table.kind() != Entry.Kind.TABLE
        || table.partitioning() != null
        || work.plan().scope().watched().contains(table.id())) {
      return false;
    }
    // Generated columns are computed with the changes, before any trigger.
    boolean generates =
        table.table().columns().stream().anyMatch(Definition.TableColumn::generated);
    return table.triggers().stream()
        .filter(each ->
            each.mode().firesIn(session.transaction().isReplica())
                && !Collections.disjoint(each.events(), fires.events()))
        .allMatch(each ->
            each.forEachRow()
                && !each.isDeferrable()
                && !each.action().hasTables()
                && each.action().functionId() != Trigger.SUPPRESS_REDUNDANT_UPDATES
                && !(generates && (each.timing() == Timing.BEFORE || !each.columnIds().isEmpty())));
  }

  /** Whatever is computed after the first trigger must not be able to tell. */
  private boolean goesRowByRow() {
    return program.command() != Program.Command.MERGE
        && program.subqueryLock() == null
        && !program.enclosed()
        && Stream.of(
                Stream.ofNullable(program.returning()),
                Stream.ofNullable(program.violations()),
                Stream.ofNullable(updateOnConflict()))
            .flatMap(queries -> queries)
            .allMatch(this::keepsToItsRow);
  }

  private @Nullable Plan updateOnConflict() {
    return program.onConflict() == null ? null : program.onConflict().update();
  }

  private boolean keepsToItsRow(Plan query) {
    List<Source.Role> read = new ArrayList<>(1);
    Plans.forEach(
        query,
        node -> {
          if (node instanceof Plan.Scan scan) {
            read.add(work.plan().bound().sources().get(scan.slot()).role());
          }
        });
    return List.of(Source.Role.CHANGED, Source.Role.CONFLICTS).containsAll(read)
        && !Plans.anyExpression(
            query,
            node ->
                RowsInStep.isLastValue(node)
                    || (node instanceof Expr.Call call && call.function().hasEffect()));
  }

  private void unfold() {
    int count = ExpectedRows.of(program.changes(), work.arguments());
    require(count <= CallSteps.MAX_STEPS);
    Event event = Event.valueOf(program.command().name());
    List<Row> rows = Stream.generate(() -> newRow(event)).limit(count).toList();
    Stage propose = new Stage(Stage.Kind.PROPOSE, state, rows.stream().map(Row::first).toList());
    List<IntConsumer> none = new ArrayList<>();
    // In PostgreSQL an earlier row's trigger may fail first.
    steps.guard(() -> none.addAll(steps.add(stages, propose, -1)));

    boolean lone = count == 1 && updateOnConflict() == null;
    List<IntConsumer> unwritten = new ArrayList<>();
    for (Row row : rows) {
      steps.resume(unwritten);
      unwritten.clear();
      List<IntConsumer> absent = row.equals(rows.getFirst()) ? List.of() : test(row.first());
      unwritten.addAll(absent);
      Runnable turn = () -> unwritten.addAll(write(row));
      if (!row.equals(rows.getLast()) && CallSteps.usesSequences(stages.plan())) {
        steps.afterEarlyDraws(turn);
      } else {
        turn.run();
      }
    }
    if (!lone) {
      steps.resume(unwritten);
      unwritten.clear();
    }
    written.forEach(row -> finish(row, lone));
    // Otherwise the writer would only be asked to give up.
    require(steps.isReachable());
    steps.resume(unwritten);
    steps.resume(none);
    var _ =
        steps.add(
            new CallSteps.Work(
                stages.plan(), List.of(), List.of(), null, work.into(), work.use(), work.site()),
            new Stage(Stage.Kind.END, state, List.of()),
            firstStep);
  }

  private Row newRow(Event event) {
    Supplier<List<Variable>> columns =
        () -> relation.definition().columns().stream().map(each -> unnamed(each.type())).toList();
    List<Variable> fresh = columns.get();
    List<Variable> unwatched =
        program.command() == Program.Command.UPDATE
            ? KeySides.keptColumns(stages.plan(), steps.entries()).stream().map(fresh::get).toList()
            : List.of();
    Row row = new Row(event, steps.number(blank(Stage.COLUMNS)), fresh, columns.get(), unwatched);
    var _ = steps.number(row.newColumns());
    var _ = steps.number(row.oldColumns());
    return row;
  }

  /** Returns the ways on which the row is left alone. */
  private List<IntConsumer> write(Row row) {
    List<IntConsumer> skipped = new ArrayList<>();
    for (Trigger trigger : triggers(Timing.BEFORE, row.event())) {
      steps.attempt(() -> {
        UnfoldedTrigger body = firing(trigger, row);
        Procedural.Sql condition = conditionOf(trigger);
        List<IntConsumer> notDue = condition == null ? List.of() : body.test(condition);
        skipped.addAll(body.fire());
        steps.resume(notDue);
      });
    }
    if (!steps.isReachable()) {
      return skipped;
    }
    Row update =
        row.event() == Event.INSERT && updateOnConflict() != null ? newRow(Event.UPDATE) : null;
    List<IntConsumer> inConflict =
        stage(
            Stage.Kind.WRITE,
            update == null ? List.of(row.first()) : List.of(row.first(), update.first()));
    written.add(
        new Written(
            row, triggers(Timing.AFTER, row.event()).stream().map(it -> queue(it, row)).toList()));
    if (update == null) {
      skipped.addAll(inConflict);
    } else {
      List<IntConsumer> inserted = steps.suspend();
      steps.resume(inConflict);
      skipped.addAll(test(update.first()));
      skipped.addAll(write(update));
      steps.resume(inserted);
    }
    return skipped;
  }

  /** Its condition is tested as soon as the row is written. */
  private Pending queue(Trigger trigger, Row row) {
    UnfoldedTrigger body = firing(trigger, row);
    Procedural.Sql condition = conditionOf(trigger);
    if (condition == null) {
      return new Pending(trigger, body, null);
    }
    Variable due = unnamed(SqlType.BOOL);
    var _ = body.add(condition, List.of(due), Flow.Use.VALUE);
    return new Pending(trigger, body, due);
  }

  /** {@code surely} says that no way leads here unless the row was written. */
  private void finish(Written row, boolean surely) {
    boolean checksKeys =
        !KeySides.of(stages.plan(), steps.entries(), session.transaction()).isEmpty();
    if (!steps.isReachable() || (!checksKeys && row.triggers().isEmpty())) {
      return;
    }
    List<IntConsumer> unwritten = surely ? List.of() : test(row.row().first() + Stage.KEYS);
    row.triggers().stream().filter(it -> EventQueue.precedesKeys(it.trigger())).forEach(this::fire);
    if (checksKeys && steps.isReachable()) {
      var _ = stage(Stage.Kind.CHECK_KEYS, List.of(row.row().first()));
    }
    row.triggers().stream()
        .filter(it -> !EventQueue.precedesKeys(it.trigger()))
        .forEach(this::fire);
    steps.resume(unwritten);
  }

  private void fire(Pending pending) {
    steps.attempt(() -> {
      Variable due = pending.due();
      List<IntConsumer> notDue = due == null ? List.of() : test(steps.numberOf(due));
      var _ = pending.body().fire();
      steps.resume(notDue);
    });
  }

  private List<Trigger> triggers(Timing timing, Event event) {
    return Firing.of(table, timing, event, true, session.transaction().isReplica())
        .filter(each ->
            event != Event.UPDATE
                || each.columnIds().isEmpty()
                || !Collections.disjoint(each.columnIds(), fires.setColumnIds()))
        .toList();
  }

  private UnfoldedTrigger firing(Trigger trigger, Row row) {
    Item function = steps.entries().byId(trigger.action().functionId());
    require(function != null);
    TriggerEvent event = new TriggerEvent(table.oid(), trigger, row.event(), null, null, null);
    return new UnfoldedTrigger(
        routines,
        steps,
        new TriggerCall(event, relation),
        requireNonNull(function),
        row,
        work.site());
  }

  private Procedural.@Nullable Sql conditionOf(Trigger trigger) {
    if (trigger.action().condition() == null) {
      return null;
    }
    String text =
        work.plan()
            .pieces(session.services().dispatcher().division())
            .formulas(steps.entries())
            .conditionText(trigger, table, () -> session.names(steps.entries(), List.of()));
    return new Procedural.Sql("SELECT " + text, -1);
  }

  private List<IntConsumer> test(int variable) {
    return stage(Stage.Kind.TEST, List.of(variable));
  }

  private List<IntConsumer> stage(Stage.Kind kind, List<Integer> rows) {
    return steps.add(stages, new Stage(kind, state, rows), firstStep);
  }
}
