package turntable.proxy.routine;

import static java.util.Objects.requireNonNull;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import turntable.metadata.Entries;
import turntable.metadata.Item;
import turntable.net.EagerThreads;
import turntable.proxy.dispatch.QueryView;
import turntable.proxy.dispatch.retry.RerunException;
import turntable.proxy.dispatch.retry.RetryBudget;
import turntable.proxy.execution.CallerSnapshot;
import turntable.proxy.execution.Executor;
import turntable.proxy.plan.CachedPlan;
import turntable.proxy.plan.RoutineCode;
import turntable.proxy.planning.Planning;
import turntable.proxy.session.Nesting;
import turntable.proxy.session.Session;
import turntable.proxy.session.SessionSettings;
import turntable.proxy.settings.Settings;
import turntable.proxy.transaction.Conflicts;
import turntable.proxy.transaction.PlaceInTransaction;
import turntable.proxy.transaction.TransactionView.Sight;
import turntable.proxy.transaction.TriggerEvent;
import turntable.sql.SqlException;
import turntable.sql.SqlState;
import turntable.sql.bind.RoutineTypes;
import turntable.sql.memory.WorkMemory;
import turntable.sql.parse.RoutineForms;
import turntable.sql.plan.Expr;
import turntable.sql.plan.Folding;
import turntable.sql.plan.RoutineCall;
import turntable.sql.schema.Routine;
import turntable.sql.schema.Trigger;
import turntable.sql.syntax.Procedural;
import turntable.sql.type.Environment;
import turntable.sql.type.RowValue;
import turntable.sql.type.SqlType;
import turntable.sql.type.TypeKind;

/**
 * Runs one session's calls: each with its role, its settings and its snapshot, to a limited depth.
 */
public final class RoutineRunner implements Nesting.Routines {
  /** More calls in SQL than PostgreSQL's default stack has room for. */
  private static final int MAX_DEPTH = 3_700;

  /** A call in PL/pgSQL takes at least as much of that stack as so many in SQL. */
  private static final int PROCEDURAL_DEPTH = 4;

  /** So many levels take a small part of what a virtual thread may put aside at once. */
  private static final int LEVELS_PER_TURN = 4;

  private static final String BLOCK = "inline_code_block";

  final Session session;
  final Planning planning;
  final Executor executor;
  final Commands commands;
  final Commits commits;

  /** The calls in PL/pgSQL that are under way, innermost first. */
  final Deque<Interpreter> interpreters = new ArrayDeque<>(0);

  private final Deque<Locals> frames = new ArrayDeque<>(0);

  public RoutineRunner(Session session, Planning planning, Executor executor, Commands commands) {
    this.session = session;
    this.planning = planning;
    this.executor = executor;
    this.commands = commands;
    this.commits = new Commits(session, commands);
  }

  @Override
  public boolean isInside() {
    return !frames.isEmpty();
  }

  String newCursorName() {
    return "<unnamed portal " + session.nextCursorNumber() + ">";
  }

  @Override
  public Runnable takeOver(String cursor) {
    return commands.portals().takeOver(cursor);
  }

  @Override
  public @Nullable Object call(
      RoutineCall planned, @Nullable Object[] arguments, Environment caller) {
    RoutineCall call = withPresentBody(planned);
    RoutineCode code = session.services().plans().codeOf(call);
    if (call.portion() == RoutineCall.Portion.NEXT_ROW) {
      return run(
          call,
          code,
          new Object[call.inputTypes().size()],
          null,
          false,
          frame -> SqlBody.resumeIn(frame, requireNonNull(arguments[0])));
    }
    if (call.routine().isVolatile()) {
      return run(call, code, arguments, null, false);
    }
    if (caller instanceof CallerSnapshot.Around(_, CallerSnapshot snapshot)
        && session.transaction().view().sight() == Sight.ISOLATED) {
      return snapshot
          .results()
          .of(call, arguments, session.host(), () -> run(call, code, arguments, snapshot, false));
    }
    try (CallerSnapshot own = new CallerSnapshot(session.transaction())) {
      return run(call, code, arguments, own, false);
    }
  }

  @Override
  public boolean keepsToItsRow(Trigger trigger, Item relation) {
    return new BodyReader(session, planning).keepsToItsRow(trigger, relation);
  }

  @Override
  public @Nullable Object @Nullable [] fire(
      TriggerEvent event, Item relation, @Nullable Supplier<QueryView> rows) {
    Entries entries = session.transaction().entries();
    Item function = entries.byId(event.trigger().action().functionId());
    if (function == null) {
      throw Conflicts.definitionChanged();
    }
    TriggerCall trigger = new TriggerCall(event, entries.asRelation(relation));
    RoutineCall call = trigger.callOf(function);
    try (CallerSnapshot own =
        call.routine().isVolatile() ? null : new CallerSnapshot(session.transaction(), rows)) {
      return run(
                  call,
                  session.services().plans().codeOf(call),
                  new Object[0],
                  own,
                  false,
                  trigger::declareIn)
              instanceof RowValue row
          ? row.toArray()
          : null;
    }
  }

  /** Runs a CALL or a DO. It is told whether it may end transactions, as a client's own may. */
  public <T extends @Nullable Object> T asStatement(
      PlaceInTransaction place, Function<Boolean, T> statement) {
    return isInside() || session.transaction().inAnyBlock()
        ? statement.apply(false)
        : commits.around(place, () -> statement.apply(true));
  }

  public void runBlock(String body, boolean mayCommit) {
    RoutineCall block = blockOf(body);
    var _ = run(block, new RoutineCode(BLOCK, block.routine()), new Object[0], null, mayCommit);
  }

  public static RoutineCall blockOf(String body) {
    Routine.Traits traits = Routine.Traits.usual(false);
    return new RoutineCall(
        0,
        BLOCK,
        new Routine(
            false,
            Routine.Language.PLPGSQL,
            List.of(),
            RoutineTypes.VOID,
            false,
            traits,
            List.of(),
            body,
            null),
        List.of(),
        SqlType.of(TypeKind.VOID),
        null);
  }

  /** Takes the plan of {@link RoutineForms#procedureCall}. */
  public static Expr.Call procedureIn(CachedPlan plan) {
    return (Expr.Call) requireNonNull(Meanings.onlyValue(plan));
  }

  public static @Nullable Object[] argumentsOf(
      Expr.Call call, List<@Nullable Object> parameters, Environment environment) {
    return call.arguments().stream()
        .map(argument -> Folding.evaluate(argument, parameters, environment))
        .toArray();
  }

  /** Returns its outputs, if it has any. */
  public @Nullable RowValue callProcedure(
      Expr.Call procedure, @Nullable Object[] arguments, boolean mayCommit) {
    RoutineCall call = withPresentBody((RoutineCall) procedure.function().body());
    return run(call, session.services().plans().codeOf(call), arguments, null, mayCommit)
            instanceof RowValue outputs
        ? outputs
        : null;
  }

  private @Nullable Object run(
      RoutineCall call,
      RoutineCode code,
      @Nullable Object[] arguments,
      @Nullable CallerSnapshot snapshot,
      boolean mayCommit) {
    return run(call, code, arguments, snapshot, mayCommit, _ -> {});
  }

  private @Nullable Object run(
      RoutineCall call,
      RoutineCode code,
      @Nullable Object[] arguments,
      @Nullable CallerSnapshot snapshot,
      boolean mayCommit,
      Consumer<Locals> furnish) {
    session.nesting().requireNoTrial();
    requireStack();
    Routine routine = call.routine();
    Locals frame =
        new Locals(
            session, call, code, arguments, frames.isEmpty() ? 0 : frames.getFirst().bytes());
    furnish.accept(frame);
    SqlRunner sql = new SqlRunner(this, code, frame, snapshot);
    Procedural.Body body = code.body();
    boolean plain = !routine.traits().securityDefiner() && routine.settings().isEmpty();
    Supplier<@Nullable Object> work =
        () ->
            body == null
                ? new SqlBody(this, call, frame, sql).run(code.statements())
                : new Interpreter(this, call, frame, sql, mayCommit && plain).run(body);
    Supplier<@Nullable Object> asDeclared =
        plain ? work : () -> asDefiner(call, () -> withSettings(session, routine.settings(), work));
    Supplier<@Nullable Object> unwatched =
        session.cancellation().<@Nullable Object>unprofiled(asDeclared);
    frames.push(frame);
    try {
      return session
          .transaction()
          .view()
          .<@Nullable Object>seeing(
              Sight.ISOLATED, () -> WorkMemory.<@Nullable Object>nested(unwatched));
    } catch (RerunException rerun) {
      // No statement around it can start again.
      throw RetryBudget.refusal("could not serialize access: " + rerun.getMessage());
    } finally {
      frames.pop();
    }
  }

  /** A plan may outlive a definer's body, which must not run as whoever owns the routine now. */
  private RoutineCall withPresentBody(RoutineCall call) {
    Item now =
        call.routine().traits().securityDefiner()
            ? session.transaction().entries().byId(call.id())
            : null;
    return now == null || now.routine().equals(call.routine())
        ? call
        : new RoutineCall(
            call.id(),
            now.name(),
            now.routine(),
            call.types(),
            call.result(),
            call.fields(),
            call.portion());
  }

  private @Nullable Object asDefiner(RoutineCall call, Supplier<@Nullable Object> work) {
    if (!call.routine().traits().securityDefiner()) {
      return work.get();
    }
    Entries entries = session.transaction().entries();
    Item routine = entries.byId(call.id());
    if (routine == null || !routine.routine().equals(call.routine())) {
      throw Conflicts.definitionChanged();
    }
    if (session.transaction().past().isEntered()) {
      session.transaction().past().requireDefiner(session.roles().currentUser().id(), routine);
    }
    return session.roles().asDefinerOf(routine, entries, work);
  }

  /** A plain SET inside the routine outlasts it, as in PostgreSQL. */
  static <T extends @Nullable Object> T withSettings(
      Session session, List<String> clauses, Supplier<T> work) {
    Settings settings = session.settings();
    Settings.State before = settings.save();
    List<String[]> pairs = clauses.stream().map(clause -> clause.split("=", 2)).toList();
    try {
      pairs.forEach(pair -> new SessionSettings(session).set(pair[0], pair[1], true));
      return work.get();
    } finally {
      pairs.forEach(pair -> settings.undoLocal(Settings.keyOf(pair[0]), before));
    }
  }

  /**
   * Only the count limits the depth. A virtual thread that gives way moves its frames to the heap,
   * so its stack never fills. It must do so often: under G1, any wait with over half a region of
   * new frames throws a StackOverflowError.
   */
  private void requireStack() {
    if (frames.size() + (PROCEDURAL_DEPTH - 1) * interpreters.size() >= MAX_DEPTH) {
      throw new SqlException(SqlState.STATEMENT_TOO_COMPLEX, "stack depth limit exceeded")
          .from(SqlException.Origin.POSTGRES);
    }
    if (frames.size() % LEVELS_PER_TURN == LEVELS_PER_TURN - 1) {
      EagerThreads.giveWay();
    }
  }
}
