package turntable.proxy.piece;

import static java.util.Objects.requireNonNull;

import it.unimi.dsi.fastutil.HashCommon;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import turntable.catalog.api.Entry;
import turntable.engineapi.Flow;
import turntable.engineapi.Piece;
import turntable.engineapi.Reply;
import turntable.engineapi.Stage;
import turntable.metadata.Entries;
import turntable.metadata.Premises;
import turntable.proxy.dispatch.call.Invocation;
import turntable.proxy.dispatch.piece.Courier;
import turntable.proxy.execution.Call;
import turntable.proxy.execution.EngineCalls;
import turntable.proxy.execution.StepRunner;
import turntable.proxy.plan.CachedPlan;
import turntable.proxy.plan.Condition;
import turntable.proxy.plan.Conditions;
import turntable.proxy.plan.Shortcut;
import turntable.proxy.plan.UnfoldedPlan;
import turntable.proxy.planning.EarlyPremises;
import turntable.proxy.planning.Planning;
import turntable.proxy.routine.AdvisoryStep;
import turntable.proxy.routine.BareCall;
import turntable.proxy.routine.RoutineRunner;
import turntable.proxy.routine.UnfoldedCall;
import turntable.proxy.routine.UnfoldedWrite;
import turntable.proxy.session.Session;
import turntable.sql.SqlException;
import turntable.sql.bind.WriteSteps;
import turntable.sql.plan.Plan;
import turntable.sql.plan.Program;

/** A piece's statements as the steps that a writer runs, under one state of the entries. */
final class Blueprint {
  /** {@code statement} is the place of the client's statement that it belongs to. */
  record Step(
      int statement,
      CachedPlan plan,
      Invocation invocation,
      List<Piece.KeyCheck> checks,
      Piece.@Nullable Passing passing,
      boolean last,
      Map<Integer, Long> lastValues,
      @Nullable Flow flow) {
    /** Whether an earlier step has run the same statement, as a part of the same write. */
    boolean repeats() {
      return flow != null && flow.stage() != null && flow.stage().kind() != Stage.Kind.PROPOSE;
    }
  }

  private final Conditions conditions;
  private final Session session;
  private final EngineCalls engines;
  private final RoutineRunner routines;
  private final Entries entries;
  private final List<CachedPlan> plans = new ArrayList<>();
  private final List<Step> steps = new ArrayList<>();
  private final SortedSet<Long> tableIds = new TreeSet<>();

  private final List<Sent> statements;

  /** The advisory locks, by the steps that take them. */
  private final Map<Integer, Piece.KeyLock> locks = new HashMap<>(0);

  /** The calls of stored functions and the writes with triggers, by their first steps. */
  private final NavigableMap<Integer, UnfoldedPlan> calls = new TreeMap<>();

  private Blueprint(
      List<Sent> statements,
      Conditions conditions,
      Session session,
      EngineCalls engines,
      RoutineRunner routines) {
    this.statements = statements;
    this.conditions = conditions;
    this.routines = routines;
    this.session = session;
    this.engines = engines;
    this.entries = session.transaction().entries();
  }

  /** Null unless a writer can run them all. Any error is left for its own statement to report. */
  static @Nullable Blueprint of(
      List<Sent> statements,
      Conditions conditions,
      Session session,
      Planning planning,
      EngineCalls engines,
      RoutineRunner routines) {
    Blueprint blueprint = new Blueprint(statements, conditions, session, engines, routines);
    try {
      for (Sent sent : statements) {
        if (sent.apart()) {
          session.arrive(sent.statement().text());
        }
        planning.fit(sent.statement(), sent.call().parameters());
        CachedPlan plan = planning.current(sent.statement());
        List<@Nullable Object> own = sent.statement().arguments(sent.call().parameters());
        Piece.KeyLock lock = AdvisoryStep.lockOf(plan, own, blueprint.entries, session);
        if (!(lock != null
            ? blueprint.addLock(plan, lock, AdvisoryStep.answer(planning), sent.call())
            : blueprint.add(plan, own, sent.call()))) {
          return null;
        }
      }
    } catch (SqlException _) {
      return null;
    }
    return blueprint.steps.stream().anyMatch(step -> changesRows(step.plan())) ? blueprint : null;
  }

  private static boolean changesRows(CachedPlan plan) {
    return plan.bound().program() instanceof Program.Write<Plan> write
        && !write.command().locksOnly();
  }

  Entries entries() {
    return entries;
  }

  /** One for each of the client's statements. */
  List<CachedPlan> plans() {
    return plans;
  }

  /**
   * Null if it may not run. A function such as currval looks up what it names only when it is
   * called.
   */
  @Nullable Premises premises() {
    Set<CachedPlan> all = new LinkedHashSet<>(plans);
    steps.stream().filter(step -> step.flow() != null).forEach(step -> all.add(step.plan()));
    Set<Long> ids = new LinkedHashSet<>(tableIds);
    for (UnfoldedPlan call : calls.values()) {
      all.addAll(call.consulted());
      ids.addAll(call.functionIds());
    }
    Premises noted =
        EarlyPremises.of(
            List.copyOf(all), ids.stream().mapToLong(Long::longValue).toArray(), entries, session);
    return noted == null
            || (all.stream().allMatch(plan -> plan.sessionValues().calls().isEmpty())
                && calls.values().stream().noneMatch(UnfoldedPlan::namesTypes))
        ? noted
        : Premises.allOf(entries);
  }

  /** What the client is told of the failure of its piece. */
  SqlException errorOf(Reply.Ran ran) {
    Piece.Orphan orphan = ran.orphan();
    SqlException failure =
        orphan == null
            ? requireNonNull(ran.failure()).toException()
            : KeyChecks.errorOf(orphan, entries, session);
    Flow.Halt halt = ran.halt();
    if (halt == null) {
      return failure;
    }
    Map.Entry<Integer, UnfoldedPlan> call = requireNonNull(calls.floorEntry(halt.step()));
    return call.getValue().wording().errorAt(halt, call.getKey(), failure);
  }

  List<Step> steps() {
    return steps;
  }

  boolean isGuarded(Step step) {
    return statements.get(step.statement()).guarded();
  }

  Piece.@Nullable KeyLock lockAt(int step) {
    return locks.get(step);
  }

  /** All applications share the table of advisory locks, which must not draw theirs together. */
  long[] companionIds() {
    return locks.isEmpty()
        ? tableIds()
        : Arrays.stream(tableIds())
            .filter(id -> locks.values().stream().noneMatch(lock -> lock.tableId() == id))
            .toArray();
  }

  /** In rising order. New rows are seldom waited for, so they count only if there are no others. */
  long[] contendedIds() {
    long[] ids =
        targetsOf(write ->
            write.command() != Program.Command.INSERT
                || (write.onConflict() != null && write.onConflict().update() != null));
    return ids.length > 0 ? ids : targetsOf(_ -> true);
  }

  private long[] targetsOf(Predicate<Program.Write<Plan>> counts) {
    return steps.stream()
        .filter(step ->
            step.plan().bound().program() instanceof Program.Write<Plan> write
                && counts.test(write))
        .mapToLong(step -> requireNonNull(step.plan().statement().target()).id())
        .distinct()
        .sorted()
        .toArray();
  }

  long[] tableIds() {
    return tableIds.stream().mapToLong(Long::longValue).toArray();
  }

  /** The same for pieces that differ only in their parameters. */
  long shape() {
    long shape = tableIds.hashCode();
    for (CachedPlan plan : plans) {
      shape = HashCommon.murmurHash3(shape) + plan.statement().shape();
    }
    return shape;
  }

  /** A view's lock is not at the writer. */
  private boolean isOnTables(CachedPlan plan) {
    return plan.agreesWith(entries)
        && plan.lookups().stream()
            .noneMatch(name -> name.found() != null && name.found().kind() == Entry.Kind.VIEW);
  }

  /** For a call or a write with triggers. {@code kind} is the same for all that unfold alike. */
  private boolean addUnfolded(long kind, Supplier<@Nullable UnfoldedPlan> unfold, Call call) {
    Courier courier = session.services().dispatcher().courier();
    if (!courier.isWorthTrying(kind)) {
      return false;
    }
    UnfoldedPlan body = unfold.get();
    List<UnfoldedPlan.Step> parts = body == null ? List.of() : body.steps();
    boolean suited =
        steps.size() + parts.size() <= OnePiece.MAX_STATEMENTS
            && parts.stream().anyMatch(part -> changesRows(part.plan()));
    courier.noteSuited(kind, suited);
    if (body == null || !suited || !body.consulted().stream().allMatch(this::isOnTables)) {
      return false;
    }
    int first = steps.size();
    calls.put(first, body);
    for (UnfoldedPlan.Step part : parts) {
      List<Boolean> binary = part.flow().use() == Flow.Use.ANSWER ? call.binary() : List.of();
      if (part.lock() != null) {
        lockAtNextStep(part.lock());
      }
      if (part.repeats() >= 0) {
        addStage(steps.get(first + part.repeats()), part.flow(), binary);
      } else if (!isOnTables(part.plan())
          || !addStep(
              part.plan(), part.arguments(), binary, null, true, part.flow(), part.depth())) {
        return false;
      }
    }
    return true;
  }

  private void addStage(Step first, Flow flow, List<Boolean> binary) {
    Invocation invocation =
        binary.isEmpty()
            ? first.invocation()
            : engines.invocation(first.invocation().parameters(), binary, null);
    steps.add(
        new Step(
            first.statement(),
            first.plan(),
            invocation,
            first.checks(),
            null,
            true,
            Map.of(),
            flow));
  }

  private void lockAtNextStep(Piece.KeyLock lock) {
    locks.put(steps.size(), lock);
    tableIds.add(lock.tableId());
  }

  private boolean addLock(CachedPlan plan, Piece.KeyLock lock, CachedPlan answer, Call call) {
    plans.add(plan);
    lockAtNextStep(lock);
    return isOnTables(plan) && addStep(answer, List.of(), call.binary(), null, true, null, 0);
  }

  private boolean add(CachedPlan plan, List<@Nullable Object> own, Call call) {
    if (!isOnTables(plan)) {
      return false;
    }
    plans.add(plan);
    if (plan.firesTriggers()) {
      return addUnfolded(
          plan.statement().shape(), () -> UnfoldedWrite.of(routines, plan, own, entries), call);
    }
    BareCall function = plan.callsRoutines() && plan.steps().isEmpty() ? BareCall.in(plan) : null;
    if (function != null) {
      return addUnfolded(
          function.routine().id(), () -> UnfoldedCall.of(routines, function, own, entries), call);
    }
    if (plan.steps().isEmpty()) {
      return addStep(plan, own, call.binary(), null, true, null, 0);
    }
    if (!WriteSteps.fitInAPiece(plan.steps().stream().map(CachedPlan.Step::step).toList())) {
      return false;
    }
    List<@Nullable Object> all = StepRunner.withNoRowsPassed(plan, own);
    for (int i = 0; i < plan.steps().size(); i++) {
      CachedPlan part = plan.steps().get(i).plan();
      WriteSteps.Step step = plan.steps().get(i).step();
      Piece.Passing passing =
          new Piece.Passing(
              step.feeds(),
              step.touches(),
              step.width(),
              part.fields().stream().map(field -> field.type().plain()).toList());
      if (!addStep(part, all, call.binary(), passing, i == plan.steps().size() - 1, null, 0)) {
        return false;
      }
    }
    return true;
  }

  private boolean addStep(
      CachedPlan plan,
      List<@Nullable Object> arguments,
      List<Boolean> binary,
      Piece.@Nullable Passing passing,
      boolean last,
      @Nullable Flow flow,
      int triggerDepth) {
    List<Piece.KeyCheck> checks = suits(plan) ? KeyChecks.of(plan, entries, session) : null;
    if (checks == null || (passing != null && !plan.sessionValues().calls().isEmpty())) {
      return false;
    }
    plan.constantErrors().raise(arguments);
    for (long id : plan.statement().tableIds()) {
      tableIds.add(id);
    }
    for (Piece.KeyCheck check : checks) {
      if (!check.watch().referenced()) {
        tableIds.add(check.parentId());
      }
    }
    boolean plain = plan.sessionValues().calls().isEmpty();
    Map<Long, Long> standIns = plain ? Map.of() : LaterDraws.standIns(steps);
    List<@Nullable Object> all =
        plain ? arguments : withSessionValues(plan, arguments, standIns, triggerDepth);
    Map<Integer, Long> lastValues = LaterDraws.among(all, plan.sessionValues().calls(), standIns);
    if (lastValues == null) {
      return false;
    }
    steps.add(
        new Step(
            plans.size() - 1,
            plan,
            engines.invocation(all, binary, null),
            checks,
            passing,
            last,
            lastValues,
            flow));
    return true;
  }

  private List<@Nullable Object> withSessionValues(
      CachedPlan plan, List<@Nullable Object> own, Map<Long, Long> standIns, int triggerDepth) {
    List<@Nullable Object> all = new ArrayList<>();
    session
        .host()
        .nesting()
        .atTriggerDepth(
            triggerDepth,
            () ->
                all.addAll(
                    session
                        .drawn()
                        .asIfDrawn(standIns, () -> engines.withSessionValues(plan, entries, own))));
    return all;
  }

  private boolean suits(CachedPlan plan) {
    boolean verified = session.services().drift().verifies(plan.statement());
    return plan.route()
        .allows(
            plan.writes() ? Shortcut.WRITE_IN_PIECE : Shortcut.READ_IN_PIECE,
            conditions.with(Condition.VERIFIED_TABLE, verified));
  }
}
