package turntable.proxy.routine;

import static java.util.Objects.requireNonNull;
import static turntable.proxy.routine.Slots.isPlain;
import static turntable.proxy.routine.Slots.require;
import static turntable.proxy.routine.Slots.unnamed;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import java.util.function.IntConsumer;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import turntable.engineapi.Flow;
import turntable.proxy.execution.NestedRows;
import turntable.proxy.plan.CachedPlan;
import turntable.proxy.plan.RoutineCode;
import turntable.proxy.plan.RoutineCode.Meaning;
import turntable.proxy.planning.Planned;
import turntable.proxy.session.StatementContext;
import turntable.sql.SqlException;
import turntable.sql.function.Casts;
import turntable.sql.plan.Expr;
import turntable.sql.plan.Exprs;
import turntable.sql.plan.Plan;
import turntable.sql.plan.Program;
import turntable.sql.plan.RoutineCall;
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
 * Turns one call of a stored function into steps that a writer can run by itself. Where the body
 * does what no step can, the steps give up, and the {@link Interpreter} starts the call afresh.
 */
public final class Unfolding {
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
          TypeKind.VARCHAR,
          TypeKind.UUID,
          TypeKind.DATE,
          TypeKind.TIMESTAMP,
          TypeKind.TIMESTAMPTZ);

  private final RoutineRunner routines;
  private final BareCall query;
  private final RoutineCall call;
  private final RoutineCode code;
  private final Locals frame;
  private final Meanings meanings;
  private final CallSteps steps;
  private final Slots slots;

  /** What RETURN gives, or the one row of a set so far. */
  private final List<Variable> results;

  private final Variable hasRow = unnamed(SqlType.BOOL);

  /** For the context of an error in what is being unfolded. */
  private Supplier<String> place = () -> "";

  private Unfolding(RoutineRunner routines, BareCall query, @Nullable Object[] arguments) {
    this.routines = routines;
    this.query = query;
    this.call = query.routine();
    this.code = routines.session.services().plans().codeOf(call);
    this.frame = new Locals(routines.session, call, code, arguments, 0);
    this.meanings = new Meanings(routines.session, routines.planning, code, frame);
    this.slots = new Slots(frame);
    this.results =
        (isVoid()
                ? List.<SqlType>of()
                : call.fields() == null ? List.of(call.result()) : call.fields().types())
            .stream().map(Slots::unnamed).toList();
    this.steps =
        new CallSteps(
            code.body() == null ? unnamed(SqlType.BOOL) : frame.variable(List.of("found")));
  }

  /** Null if the function cannot run as steps. It may throw what the call would. */
  public static @Nullable CallSteps of(
      RoutineRunner routines, BareCall query, List<@Nullable Object> parameters) {
    Routine routine = query.routine().routine();
    if (!routine.isVolatile()
        || routine.traits().securityDefiner()
        || !routine.settings().isEmpty()
        || !query.routine().types().stream().allMatch(Slots::isPlain)) {
      return null;
    }
    @Nullable Object[] arguments =
        RoutineRunner.argumentsOf(query.expr(), parameters, new StatementContext(routines.session));
    if (routine.traits().strict() && Arrays.asList(arguments).contains(null)) {
      return null;
    }
    Unfolding unfolding = new Unfolding(routines, query, arguments);
    unfolding.attempt(unfolding::body);
    return unfolding.steps;
  }

  /** An error in a statement counts only if the call gets there. */
  private void attempt(Runnable part) {
    try {
      if (steps.isReachable()) {
        part.run();
      }
    } catch (Slots.BeyondStepsException | SqlException _) {
      steps.giveUp();
    }
  }

  private void body() {
    Procedural.Body body = code.body();
    if (body == null) {
      statements(code.statements());
    } else {
      lines(List.of(body.block()));
      attempt(() -> answer(frame.outputs()));
    }
  }

  private void statements(List<Procedural.Sql> all) {
    require(!all.isEmpty());
    for (int i = 1; i <= all.size(); i++) {
      int number = i;
      place = () -> SqlBody.place(call, number);
      var _ = add(all.get(i - 1), i == all.size() ? results : List.of(), Flow.Use.STATEMENT);
    }
    if (call.routine().returnsSet() && !isVoid()) {
      copy(List.of(steps.found()), List.of(hasRow));
    }
    answer(results);
  }

  private void lines(List<Line> lines) {
    Supplier<String> outer = place;
    for (Line line : lines) {
      place = () -> Interpreter.place(call, line, routines.session);
      attempt(() -> statement(line.statement()));
    }
    place = outer;
  }

  private void statement(Procedural statement) {
    switch (statement) {
      case Procedural.Block block -> frame.within(block.label(), () -> block(block));
      case Procedural.Choose choice -> choose(choice);
      case Procedural.Assign assign ->
          add(assign.value(), List.of(slots.find(assign.target())), Flow.Use.VALUE);
      case Procedural.Return(var value) when value == null -> answer(frame.outputs());
      case Procedural.Return(var value) -> {
        require(isScalar());
        var _ = add(requireNonNull(value), results, Flow.Use.VALUE);
        answer(results);
      }
      case Procedural.Run run -> run(run);
      case Procedural.ReturnNext(var value) -> returnNext(value);
      case Procedural.ReturnQuery(var source) -> returnQuery(source);
      case Procedural.Perform(var sql) -> add(sql, List.of(), Flow.Use.STATEMENT);
      case Procedural.GetDiagnostics get -> get.items().forEach(this::diagnostic);
      case Procedural.Raise raise -> raise(raise);
      case Procedural.Assert assertion ->
          choose(
              new Procedural.Choose(
                  null, List.of(new Procedural.Branch(asserted(assertion), List.of())), null));
      default -> steps.giveUp();
    }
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

  private void returnNext(Procedural.@Nullable Sql value) {
    giveUpAtSecondRow();
    if (value == null) {
      copy(frame.outputs(), results);
    } else {
      require(isScalar());
      var _ = add(value, results, Flow.Use.VALUE);
    }
    set(hasRow, true);
  }

  private void set(Variable target, Object value) {
    Variable constant = unnamed(target.declared);
    constant.value = value;
    copy(List.of(constant), List.of(target));
  }

  private void returnQuery(Procedural.Source source) {
    require(
        !source.dynamic()
            && typesOf(results)
                .equals(NestedRows.shapeOf(planOf(meanings.of(source.sql())).fields()).types()));
    giveUpAtSecondRow();
    var _ = add(source.sql(), results, Flow.Use.STATEMENT);
    copy(List.of(steps.found()), List.of(hasRow));
  }

  private void giveUpAtSecondRow() {
    require(!results.isEmpty());
    List<IntConsumer> first =
        add(select("$1", List.of(hasRow)), List.of(hasRow), List.of(), Flow.Use.TEST);
    steps.giveUp();
    steps.resume(first);
  }

  private void copy(List<Variable> from, List<Variable> to) {
    var _ = add(select(listOf(from), from), from, to, Flow.Use.VALUE);
  }

  private Procedural.Sql asserted(Procedural.Assert assertion) {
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
    Meaning initial = written.initial() == null ? null : meanings.of(written.initial());
    List<Variable> inputs = initial == null ? List.of() : inputsOf(initial);
    Variable variable = frame.declare(written);
    require(!variable.notNull && (isPlain(variable.declared) || Value.isRecord(variable.declared)));
    if (variable.declared.named() != null) {
      steps.noteNamedType();
    }
    if (initial != null) {
      countRowOf(initial);
      var _ = add(planOf(initial), inputs, List.of(variable), Flow.Use.VALUE);
    }
  }

  private void choose(Procedural.Choose choice) {
    require(choice.operand() == null);
    List<IntConsumer> after = new ArrayList<>();
    for (Procedural.Branch branch : choice.branches()) {
      attempt(() -> {
        List<IntConsumer> otherwise = add(branch.condition(), List.of(), Flow.Use.TEST);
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
    copy(List.of(steps.rowCount()), List.of(slots.find(wanted.target())));
  }

  /** The proxy words the error afterwards, when the call's rows are gone. */
  private void raise(Procedural.Raise raise) {
    require(
        raise.level().equals("exception")
            && raise.arguments().stream().allMatch(this::isHarmless)
            && raise.options().values().stream().allMatch(this::isHarmless));
    Locals.Level level = frame.level();
    Supplier<String> here = place;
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

  private void answer(List<Variable> unlessSet) {
    boolean set = call.routine().returnsSet();
    List<Variable> row = set ? results : unlessSet;
    if (isVoid()) {
      // On the wire, void is an empty text. A function in SQL returns NULL for it.
      row = List.of(unnamed(SqlType.TEXT));
      row.getFirst().value = code.body() == null ? null : "";
    }
    require(!row.isEmpty());
    List<Integer> columns = query.columns();
    List<Variable> shown = columns == null ? row : columns.stream().map(row::get).toList();
    boolean whole = columns == null && row.size() > 1;
    String list = whole ? "ROW(" + listOf(shown) + ")" : listOf(shown);
    List<Variable> inputs = new ArrayList<>(shown);
    if (set) {
      inputs.add(hasRow);
      list += " WHERE $" + inputs.size();
    } else if (whole && code.body() == null) {
      // Without a row the record itself is NULL, and not just its fields.
      inputs.add(steps.found());
      list = "CASE WHEN $" + inputs.size() + " THEN " + list + " END";
    }
    var _ = add(select(list, inputs), inputs, List.of(), Flow.Use.ANSWER);
  }

  private boolean isScalar() {
    return call.fields() == null && !isVoid();
  }

  private boolean isVoid() {
    return call.result().kind() == TypeKind.VOID;
  }

  private CachedPlan select(String rest, List<Variable> inputs) {
    return requireNonNull(
        routines.planning.plan(Planned.Recipe.of("SELECT " + rest, typesOf(inputs))).plan());
  }

  private static String listOf(List<Variable> variables) {
    return IntStream.rangeClosed(1, variables.size())
        .mapToObj(i -> "$" + i)
        .collect(Collectors.joining(", "));
  }

  private static List<SqlType> typesOf(List<Variable> variables) {
    return variables.stream().map(variable -> variable.declared).toList();
  }

  private List<IntConsumer> add(Procedural.Sql sql, List<Variable> into, Flow.Use use) {
    Meaning meaning = meanings.of(sql);
    if (use != Flow.Use.STATEMENT) {
      countRowOf(meaning);
    }
    return add(planOf(meaning), inputsOf(meaning), into, use);
  }

  /** A step that computes a value counts no rows, so it must be sure to have one. */
  private void countRowOf(Meaning expression) {
    if (meanings.countsRows(expression.tree(), expression.plan())) {
      require(
          expression.tree() instanceof Query written
              && written.isOnlyList()
              && planOf(expression).bound().program()
                  instanceof Program.Read<Plan>(Plan.Project(Plan.Values _, _)));
      set(steps.rowCount(), 1L);
    }
  }

  private List<IntConsumer> add(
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
          isPlain(from)
              && isPlain(target.declared)
              && (from.equals(target.declared) || converts(from, target.declared)));
      into.add(new Flow.Into(steps.numberOf(target), from, target.declared));
    }
    return steps.add(plan, inputs, into, use, place);
  }

  /** Only PL/pgSQL converts by way of text. */
  private boolean converts(SqlType from, SqlType to) {
    return CONVERTIBLE.contains(from.kind())
        && CONVERTIBLE.contains(to.kind())
        && (code.body() != null || Casts.find(from, to, Casts.Context.ASSIGNMENT) != null);
  }

  private static CachedPlan planOf(Meaning meaning) {
    CachedPlan plan = meaning.plan();
    require(
        meaning.tree() instanceof Statement.Plannable
            && plan != null
            && plan.steps().isEmpty()
            && !plan.needsProxy()
            && !plan.callsRoutines()
            && plan.sessionValues().calls().stream()
                .noneMatch(each -> Exprs.any(each, Expr.Parameter.class::isInstance)));
    return requireNonNull(plan);
  }

  private List<Variable> inputsOf(Meaning meaning) {
    return meaning.rewritten().parameters().stream().map(slots::find).toList();
  }
}
