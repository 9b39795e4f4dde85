package turntable.proxy.routine;

import static java.util.Objects.requireNonNull;
import static turntable.proxy.routine.Slots.isPlain;
import static turntable.proxy.routine.Slots.require;
import static turntable.proxy.routine.Slots.unnamed;

import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import java.util.function.IntConsumer;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import turntable.engineapi.Flow;
import turntable.engineapi.Piece;
import turntable.proxy.execution.NestedRows;
import turntable.proxy.plan.CachedPlan;
import turntable.proxy.plan.RoutineCode;
import turntable.proxy.plan.RoutineCode.Meaning;
import turntable.proxy.planning.Planned;
import turntable.proxy.session.StatementHost;
import turntable.sql.SqlException;
import turntable.sql.function.Casts;
import turntable.sql.function.ScalarFunction;
import turntable.sql.plan.Expr;
import turntable.sql.plan.Exprs;
import turntable.sql.plan.Folding;
import turntable.sql.plan.Plan;
import turntable.sql.plan.Program;
import turntable.sql.plan.RoutineCall;
import turntable.sql.plan.RowsInStep;
import turntable.sql.plan.SessionValues;
import turntable.sql.schema.Routine;
import turntable.sql.syntax.Modification;
import turntable.sql.syntax.Procedural;
import turntable.sql.syntax.Procedural.Line;
import turntable.sql.syntax.Query;
import turntable.sql.syntax.RoutineChange;
import turntable.sql.syntax.Statement;
import turntable.sql.type.SqlType;
import turntable.sql.type.TypeKind;

/**
 * Turns the body of a stored function into steps that a writer can run by itself. Where the body
 * does what no step can, the steps give up, and the {@link Interpreter} starts the call afresh.
 */
abstract sealed class Unfolding permits UnfoldedCall, UnfoldedTrigger {
  /** Converting between these needs nothing of a proxy's. */
  private static final Set<TypeKind> CONVERTIBLE =
      EnumSet.of(
          TypeKind.BOOL,
          TypeKind.INT2,
          TypeKind.INT4,
          TypeKind.INT8,
          TypeKind.NUMERIC,
          TypeKind.FLOAT8,
          TypeKind.TEXT,
          TypeKind.NAME,
          TypeKind.VARCHAR,
          TypeKind.UUID,
          TypeKind.DATE,
          TypeKind.TIMESTAMP,
          TypeKind.TIMESTAMPTZ);

  private record Computation(CachedPlan plan, List<Variable> inputs) {}

  final RoutineRunner routines;
  final RoutineCall call;
  final RoutineCode code;
  final Locals frame;
  final Meanings meanings;
  final CallSteps steps;
  final Slots slots;
  final Variable found;
  private final Variable rowCount = unnamed(SqlType.INT8);

  /** Of what is being unfolded. */
  CallSteps.Site site;

  Unfolding(
      RoutineRunner routines, RoutineCall call, @Nullable Object[] arguments, CallSteps steps) {
    this.routines = routines;
    this.call = call;
    this.code = routines.session.services().plans().codeOf(call);
    this.frame = new Locals(routines.session, call, code, arguments, 0);
    this.meanings = new Meanings(routines.session, routines.planning, code, frame);
    this.slots = new Slots(frame);
    this.steps = steps;
    this.found = code.body() == null ? unnamed(SqlType.BOOL) : frame.variable(List.of("found"));
    rowCount.value = 0L;
    this.site = new CallSteps.Site(() -> "", steps.number(List.of(found, rowCount)), List.of());
  }

  /** Steps see the newest rows, and have their session's role and settings. */
  static boolean runsAsItsCaller(Routine routine) {
    return routine.isVolatile()
        && !routine.traits().securityDefiner()
        && routine.settings().isEmpty();
  }

  /** For RETURN in any of its forms. */
  abstract void returns(Procedural statement);

  /** The context of an error at this place in the body. */
  abstract String contextAt(String place);

  void moveTo(Supplier<String> place) {
    site = new CallSteps.Site(() -> contextAt(place.get()), site.found(), site.triggers());
  }

  void lines(List<Line> lines) {
    CallSteps.Site outer = site;
    for (Line line : lines) {
      moveTo(() -> Interpreter.place(call, line, routines.session));
      steps.attempt(() -> statement(line.statement()));
    }
    site = outer;
  }

  private void statement(Procedural statement) {
    switch (statement) {
      case Procedural.Block block -> frame.within(block.label(), () -> block(block));
      case Procedural.Choose choice -> choose(choice);
      case Procedural.Assign assign ->
          add(assign.value(), List.of(slots.find(assign.target())), Flow.Use.VALUE);
      case Procedural.Return _, Procedural.ReturnNext _, Procedural.ReturnQuery _ ->
          returns(statement);
      case Procedural.Run run -> run(run);
      case Procedural.Perform(var sql) -> perform(sql);
      case Procedural.GetDiagnostics get -> get.items().forEach(this::diagnostic);
      case Procedural.Raise raise -> raise(raise);
      case Procedural.Assert assertion ->
          choose(
              new Procedural.Choose(
                  null, List.of(new Procedural.Branch(asserted(assertion), List.of())), null));
      default -> steps.giveUp();
    }
  }

  private void perform(Procedural.Sql query) {
    Piece.KeyLock lock = advisoryLockOf(meanings.of(query));
    if (lock == null) {
      var _ = add(query, List.of(), Flow.Use.STATEMENT);
    } else {
      var _ = add(AdvisoryStep.answer(routines.planning), List.of(), List.of(), Flow.Use.STATEMENT);
      steps.lockAtLastStep(lock);
    }
  }

  /** Null unless its key is known now. A trigger's rows and FOUND never are. */
  private Piece.@Nullable KeyLock advisoryLockOf(Meaning query) {
    CachedPlan plan = query.plan();
    if (plan == null || !plan.needsProxy() || !site.triggers().isEmpty()) {
      return null;
    }
    List<Variable> inputs = inputsOf(query);
    if (inputs.contains(found) || inputs.stream().anyMatch(steps::assigns)) {
      return null;
    }
    steps.noteConsulted(plan);
    return AdvisoryStep.lockOf(plan, CallSteps.valuesOf(inputs), steps.entries(), routines.session);
  }

  private void run(Procedural.Run run) {
    require(!run.source().dynamic());
    Meaning meaning = meanings.of(run.source().sql());
    CachedPlan plan = planOf(meaning);
    require(
        run.into().isEmpty()
            ? meaning.tree() instanceof Modification && plan.fields().isEmpty()
            : !plan.fields().isEmpty());
    var _ =
        add(
            plan,
            inputsOf(meaning),
            slots.into(run.into(), NestedRows.shapeOf(plan.fields())),
            run.strict() ? Flow.Use.STRICT : Flow.Use.STATEMENT);
  }

  void set(Variable target, Object value) {
    Variable constant = unnamed(target.declared);
    constant.value = value;
    copy(List.of(constant), List.of(target));
  }

  void copy(List<Variable> from, List<Variable> to) {
    var _ = add(select(listOf(from), from), from, to, Flow.Use.VALUE);
  }

  private Procedural.Sql asserted(Procedural.Assert assertion) {
    steps.notePersonal();
    require(Raising.checksAssertions(routines.session));
    return assertion.condition();
  }

  private boolean block(Procedural.Block block) {
    for (Procedural.Declaration declaration : block.declarations()) {
      require(!(declaration instanceof Procedural.Cursor));
      if (declaration instanceof Procedural.Variable variable) {
        declare(variable);
      } else {
        frame.declare(declaration);
      }
    }
    if (block.handlers().isEmpty()) {
      lines(block.body());
    } else {
      steps.guard(() -> lines(block.body()));
    }
    return true;
  }

  private void declare(Procedural.Variable written) {
    if (written.type() instanceof RoutineChange.SameAs) {
      steps.noteNamedType();
    }
    // Its own name still means an outer variable here.
    Computation initial = written.initial() == null ? null : valueOf(written.initial());
    Variable variable = frame.declare(written);
    require(!variable.notNull && (isPlain(variable.declared) || Value.isRecord(variable.declared)));
    if (variable.declared.named() != null) {
      steps.noteNamedType();
    }
    if (initial != null) {
      var _ = add(initial.plan(), initial.inputs(), List.of(variable), Flow.Use.VALUE);
    }
  }

  private void choose(Procedural.Choose choice) {
    require(choice.operand() == null);
    List<IntConsumer> after = new ArrayList<>();
    for (Procedural.Branch branch : choice.branches()) {
      steps.attempt(() -> {
        List<IntConsumer> otherwise = test(branch.condition());
        slots.inBranch(() -> lines(branch.body()));
        after.addAll(steps.suspend());
        steps.resume(otherwise);
      });
    }
    if (choice.otherwise() == null) {
      steps.giveUp();
    } else {
      slots.inBranch(() -> lines(requireNonNull(choice.otherwise())));
    }
    steps.resume(after);
  }

  private void diagnostic(Procedural.Diagnostic wanted) {
    require(wanted.item().equals("row_count"));
    copy(List.of(rowCount), List.of(slots.find(wanted.target())));
  }

  /** The proxy words the error afterwards, when the call's rows are gone. */
  private void raise(Procedural.Raise raise) {
    require(
        raise.level().equals("exception")
            && raise.arguments().stream().allMatch(this::isHarmless)
            && raise.options().values().stream().allMatch(this::isHarmless));
    Locals.Level level = frame.level();
    Supplier<String> here = site.place();
    Runnable assemble = slots.assembler();
    steps.raise(() ->
        frame.within(
            level,
            null,
            () -> {
              assemble.run();
              try {
                new Raising(routines.session, frame, new SqlRunner(routines, code, frame, null))
                    .raise(raise);
              } catch (SqlException error) {
                return Raising.inContext(error, here.get());
              }
              throw new IllegalStateException("RAISE EXCEPTION raised nothing");
            }));
  }

  private boolean isHarmless(Procedural.Sql sql) {
    Expr value = Meanings.onlyValue(planOf(meanings.of(sql)));
    return value != null && BareCall.isHarmless(value);
  }

  CachedPlan select(String rest, List<Variable> inputs) {
    return requireNonNull(
        routines.planning.plan(Planned.Recipe.of("SELECT " + rest, typesOf(inputs))).plan());
  }

  static String listOf(List<Variable> variables) {
    return IntStream.rangeClosed(1, variables.size())
        .mapToObj(i -> "$" + i)
        .collect(Collectors.joining(", "));
  }

  static List<SqlType> typesOf(List<Variable> variables) {
    return variables.stream().map(variable -> variable.declared).toList();
  }

  List<IntConsumer> add(Procedural.Sql sql, List<Variable> into, Flow.Use use) {
    Computation step = use == Flow.Use.STATEMENT ? asWritten(meanings.of(sql)) : valueOf(sql);
    return add(step.plan(), step.inputs(), into, use);
  }

  private Computation asWritten(Meaning meaning) {
    return new Computation(planOf(meaning), inputsOf(meaning));
  }

  /** A writer cannot compute what needs the session, such as current_user, but can be given it. */
  private Computation valueOf(Procedural.Sql expression) {
    Meaning meaning = meanings.of(expression);
    Variable known =
        meaning.plan() != null && meaning.plan().needsProxy() ? knownValueOf(meaning) : null;
    if (known != null) {
      return new Computation(select("$1", List.of(known)), List.of(known));
    }
    countRowOf(meaning);
    return asWritten(meaning);
  }

  /** Returns the ways on which it does not hold. A branch that cannot be taken gets no steps. */
  List<IntConsumer> test(Procedural.Sql condition) {
    Variable known = knownValueOf(meanings.of(condition));
    if (known == null || !known.declared.equals(SqlType.BOOL)) {
      return add(condition, List.of(), Flow.Use.TEST);
    }
    return Boolean.TRUE.equals(known.value) ? List.of() : steps.suspend();
  }

  /** Null unless the expression depends on nothing that a step could change. */
  private @Nullable Variable knownValueOf(Meaning expression) {
    CachedPlan plan = expression.plan();
    Expr value = plan == null ? null : Meanings.onlyValue(plan);
    if (plan == null || value == null || meanings.countsRows(expression.tree(), plan)) {
      return null;
    }
    List<Variable> inputs = inputsOf(expression);
    if (!inputs.stream().allMatch(slots::isFixed)
        || plan.callsRoutines()
        || plan.bound().volatility() == ScalarFunction.Volatility.VOLATILE
        || Exprs.any(value, RowsInStep::isLastValue)
        || (plan.needsProxy() && SessionValues.of(plan.bound()).calls().isEmpty())) {
      return null;
    }
    steps.noteConsulted(plan);
    if (plan.needsProxy()) {
      steps.noteNamedType();
    }
    if (plan.needsProxy() || plan.bound().volatility() != ScalarFunction.Volatility.IMMUTABLE) {
      steps.notePersonal();
    }
    Variable known = unnamed(plan.fields().getFirst().type());
    StatementHost host = routines.session.host();
    host.nesting()
        .atTriggerDepth(
            site.triggers().size(),
            () ->
                known.value =
                    Folding.evaluate(
                        value, CallSteps.valuesOf(inputs), host.environment(steps.entries())));
    return known;
  }

  /** A step that computes a value counts no rows, so it must be sure to have one. */
  private void countRowOf(Meaning expression) {
    if (meanings.countsRows(expression.tree(), expression.plan())) {
      require(
          expression.tree() instanceof Query written
              && written.isOnlyList()
              && planOf(expression).bound().program()
                  instanceof Program.Read<Plan>(Plan.Project(Plan.Values _, _)));
      set(rowCount, 1L);
    }
  }

  List<IntConsumer> add(
      CachedPlan plan, List<Variable> inputs, List<Variable> targets, Flow.Use use) {
    List<SqlType> columns = plan.fields().stream().map(field -> field.type()).toList();
    require(
        use == Flow.Use.TEST
            ? columns.equals(List.of(SqlType.BOOL))
            : targets.isEmpty() || targets.size() == columns.size());
    List<Flow.Into> into = new ArrayList<>(targets.size());
    for (Variable target : targets) {
      SqlType from = columns.get(into.size());
      require(
          slots.mayAssign(target)
              && isPlain(from)
              && isPlain(target.declared)
              && (from.equals(target.declared) || converts(from, target.declared)));
      into.add(new Flow.Into(steps.numberOf(target), from, target.declared));
    }
    List<Flow.Whole> records = new ArrayList<>(0);
    for (Variable input : inputs) {
      List<Variable> fields = slots.columnsOf(input);
      if (fields != null) {
        records.add(
            new Flow.Whole(
                steps.numberOf(input),
                input.fields(),
                fields.stream().map(steps::numberOf).toList()));
      }
    }
    CallSteps.Work work = new CallSteps.Work(plan, inputs, records, null, into, use, site);
    if (!plan.firesTriggers()) {
      return steps.add(work, null, -1);
    }
    require(use != Flow.Use.TEST);
    UnfoldedWrite.add(routines, steps, work);
    return List.of();
  }

  /** Only PL/pgSQL converts by way of text. */
  private boolean converts(SqlType from, SqlType to) {
    return CONVERTIBLE.contains(from.kind())
        && CONVERTIBLE.contains(to.kind())
        && (code.body() != null || Casts.find(from, to, Casts.Context.ASSIGNMENT) != null);
  }

  static CachedPlan planOf(Meaning meaning) {
    CachedPlan plan = meaning.plan();
    require(
        meaning.tree() instanceof Statement.Plannable
            && plan != null
            && plan.steps().isEmpty()
            && (plan.firesTriggers() || runsOnWriter(plan)));
    return requireNonNull(plan);
  }

  static boolean runsOnWriter(CachedPlan plan) {
    return !plan.needsProxy()
        && !plan.callsRoutines()
        && plan.sessionValues().calls().stream()
            .noneMatch(each -> Exprs.any(each, Expr.Parameter.class::isInstance));
  }

  List<Variable> inputsOf(Meaning meaning) {
    return meaning.rewritten().parameters().stream().map(slots::read).toList();
  }
}
