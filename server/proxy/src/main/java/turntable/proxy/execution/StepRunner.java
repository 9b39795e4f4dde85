package turntable.proxy.execution;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import turntable.engineapi.Values;
import turntable.proxy.dispatch.QueryView;
import turntable.proxy.dispatch.call.Invocation;
import turntable.proxy.dispatch.call.Runner;
import turntable.proxy.dispatch.result.HeldResult;
import turntable.proxy.dispatch.result.Result;
import turntable.proxy.plan.CachedPlan;
import turntable.proxy.plan.Refusals;
import turntable.proxy.planning.Planning.Confirmed;
import turntable.proxy.rows.RowFormat;
import turntable.proxy.session.Nesting;
import turntable.proxy.session.StatementHost;
import turntable.proxy.wire.Replies.Field;
import turntable.sql.SqlException;
import turntable.sql.SqlState;
import turntable.sql.bind.LateRows;
import turntable.sql.bind.TurnRows;
import turntable.sql.bind.WriteSteps;
import turntable.sql.memory.WorkMemory;
import turntable.sql.plan.BoundStatement;
import turntable.sql.plan.Exprs;
import turntable.sql.plan.Plan;
import turntable.sql.plan.Program;
import turntable.sql.plan.RowsInStep;
import turntable.sql.schema.Relation;
import turntable.sql.type.Environment;
import turntable.sql.type.SqlType;

/**
 * Runs a statement that has several writes, as its {@link WriteSteps}, in the session's
 * transaction.
 */
public final class StepRunner {
  /** The rows that pass between steps are sent with each one that reads them. */
  private static final long MAX_BYTES = 16 << 20;

  /** About how much larger rows are as objects than as bytes. */
  private static final int DECODED_GROWTH = 6;

  /** A probe may fail on rows that the statement never reads, or be refused by its engine. */
  private static final Set<String> PROBES_OWN_ERRORS = Set.of("0A", "21", "22", "23", "42", "55");

  private final StatementHost host;
  private final EngineCalls engines;
  private final Writes writes;
  private final Confirmed confirmed;
  private final Environment environment;
  private final List<@Nullable Object> parameters;
  private final LateLocks late;
  private final StepDraws draws;
  private final PutOffSteps putOff = new PutOffSteps();

  /** Whether its steps must keep to their turns. Engines before the third division cannot. */
  private final boolean takesTurns;

  private long bytes;
  private @Nullable Result answer;

  public StepRunner(
      StatementHost host,
      EngineCalls engines,
      Writes writes,
      Confirmed confirmed,
      List<@Nullable Object> own) {
    this.host = host;
    this.engines = engines;
    this.late = new LateLocks(host);
    this.writes = writes;
    this.confirmed = confirmed;
    this.draws = new StepDraws(host, confirmed);
    this.environment = host.environment(confirmed.entries());
    this.parameters = withNoRowsPassed(confirmed.plan(), own);
    this.takesTurns =
        confirmed.plan().steps().stream().anyMatch(step -> step.step().asks())
            && host.services().dispatcher().division().isThird()
            && StepOrder.canBeNoticed(confirmed, host);
  }

  /** The parameters of a plan's first step. */
  public static List<@Nullable Object> withNoRowsPassed(
      CachedPlan plan, List<@Nullable Object> own) {
    List<@Nullable Object> all = new ArrayList<>(own);
    all.addAll(
        Collections.nCopies(
            plan.steps().getFirst().plan().parameters().size() - own.size(), List.of()));
    return all;
  }

  /** The keys are checked once all steps have run, as at the end of any statement. */
  public Result run(AfterWrites.Queue queue, Call call) {
    Refusals.ofWrite(confirmed.plan());
    confirmed.plan().steps().forEach(step -> step.plan().constantErrors().raise(parameters));
    try (CallerSnapshot snapshot = new CallerSnapshot(host.transaction());
        draws;
        putOff) {
      Confirmed whole =
          new Confirmed(
              confirmed.plan(), host.transaction().work(), confirmed.point(), confirmed.entries());
      boolean calls =
          WriteSteps.readsBehindWrites(
                  confirmed.plan().steps().stream().map(CachedPlan.Step::step).toList())
              || confirmed.plan().steps().stream()
                  .anyMatch(step -> planOf(step, call).callsRoutines() || isLate(step));
      Runner before = (calls ? snapshot.applyTo(whole) : whole).runner();
      queue.events().beginWrite(before instanceof QueryView view ? view : null);
      try {
        return runSteps(before, queue, call);
      } catch (SqlException error) {
        draws.giveBackAfter(error, parameters, call.early() != null);
        throw error;
      }
    }
  }

  /**
   * Queries and stable functions read through {@code before}, so that they see no step's changes.
   */
  private Result runSteps(Runner before, AfterWrites.Queue queue, Call call) {
    List<CachedPlan.Step> steps = confirmed.plan().steps();
    for (int i = 0; i < steps.size(); i++) {
      CachedPlan.Step step = steps.get(i);
      // A probe would make the steps that are put off run out of turn.
      if (!takesTurns && !isNeeded(step, before, queue)) {
        continue;
      }
      if (takesTurns && step.step().turn() != WriteSteps.Turn.AT_ONCE) {
        boolean changes = step.plan().writes() && !step.step().locksOnly();
        putOff.add(step.step().feeds(), changes, () -> rowsInTurn(step, before, queue, call));
        continue;
      }
      if (answer != null && step.plan().writes()) {
        putOff.finishWritesAfter(step.step().feeds());
      }
      Runnable work = () -> runStep(step, before, queue, call);
      if (isLate(step)) {
        late.putOff(step, work);
        continue;
      }
      if (step.plan().bound().program() instanceof Program.Write<Plan> write
          && !write.command().locksOnly()
          && mayAskAfterChanges(write, steps.subList(i + 1, steps.size()))) {
        late.takeAllOn(requireNonNull(step.plan().statement().target()).id());
      }
      if (step.plan().callsRoutines() || (takesTurns && step.step().asks())) {
        runUnseenBy(steps.subList(i + 1, steps.size()), before, () -> late.around(work));
      } else {
        work.run();
      }
    }
    putOff.finishWritesAfter(-1);
    return requireNonNull(answer);
  }

  /** As {@link PutOffSteps} has them. */
  private ValueRows rowsInTurn(
      CachedPlan.Step step, Runner before, AfterWrites.Queue queue, Call call) {
    CachedPlan plan = planOf(step, call);
    if (plan.writes() && !step.step().locksOnly()) {
      late.takeAllOn(requireNonNull(plan.statement().target()).id());
    }
    if (step.step().turn() == WriteSteps.Turn.WHEN_ASKED
        || !(plan.isInProxy() || plan.callsRoutines())) {
      runStep(step, before, queue, call);
      return ValueRows.endingIn(
          inOneColumn((List<?>) requireNonNull(parameters.get(step.step().feeds()))), null);
    }
    Confirmed own = new Confirmed(plan, before, confirmed.point(), confirmed.entries());
    List<@Nullable Object> arguments =
        draws
            .beginInTurns(step, own, engines.invocation(argumentsOf(plan), List.of(), null))
            .parameters();
    ValueRows rows =
        plan.writes()
            ? writes.stageInTurns(own, arguments, queue)
            : new LocalQuery(host, engines, own).values(arguments, environment);
    List<SqlType> types = step.plan().fields().stream().map(field -> field.type().plain()).toList();
    int width = step.step().width();
    return rows.map(lot -> {
      if (step.step().touches() >= 0) {
        append(step.step().touches(), lot, step.plan().fields(), width, types.size());
      }
      return inOneColumn(WriteSteps.asPassed(lot, types, 0, width));
    });
  }

  private static List<@Nullable Object[]> inOneColumn(List<?> passed) {
    return passed.stream().<@Nullable Object[]>map(row -> new Object[] {row}).toList();
  }

  private static boolean mayAskAfterChanges(
      Program.Write<Plan> write, List<CachedPlan.Step> later) {
    Plan returning = write.returning();
    return write.onConflict() != null
        || (returning != null && !LateRows.readBy(List.of(returning)).isEmpty())
        || later.stream().anyMatch(step -> !step.plan().lateParameters().isEmpty());
  }

  private boolean isLate(CachedPlan.Step step) {
    return confirmed.plan().steps().stream()
        .anyMatch(reader -> reader.plan().lateParameters().contains(step.step().feeds()));
  }

  /**
   * Watches what a step's routines write. A later step that goes to its writer as it is would see
   * that, and any other must not take such a row for one that is gone.
   */
  private void runUnseenBy(List<CachedPlan.Step> later, Runner before, Runnable step) {
    Nesting nesting = host.nesting();
    long calls = nesting.calls();
    Set<Long> written = new HashSet<>();
    Runnable watched = step;
    for (long id :
        later.stream()
            .flatMapToLong(each -> LongStream.of(each.plan().statement().tableIds()))
            .distinct()
            .toArray()) {
      Runnable inner = watched;
      Runnable onChange =
          () -> {
            if (nesting.calls() > calls) {
              written.add(id);
            }
          };
      watched = () -> nesting.whileWriting(id, () -> {}, () -> {}, onChange, inner);
    }
    watched.run();
    if (before instanceof QueryView view) {
      written.forEach(view::noteOvertaken);
    }
    for (Relation table : later.stream().flatMap(StepRunner::readByWriter).toList()) {
      if (written.contains(table.id())) {
        throw SqlException.unsupported(
            "reading table \""
                + table.name()
                + "\" after a function in another part of the statement has written it");
      }
    }
  }

  /** False for a lock that the statement never gets to. */
  private boolean isNeeded(CachedPlan.Step step, Runner before, AfterWrites.Queue queue) {
    CachedPlan probe = step.probe();
    if (probe == null) {
      return true;
    }
    try (Result result =
        dispatch(null, probe, before, queue, List.of(true), Long.MAX_VALUE, null)) {
      boolean found = false;
      for (Result.Chunk chunk = result.next(); chunk != null; chunk = result.next()) {
        found |= chunk.rows() > 0;
      }
      return found;
    } catch (SqlException error) {
      if (!PROBES_OWN_ERRORS.contains(error.state().code().substring(0, 2))) {
        throw error;
      }
      return true;
    }
  }

  private static Stream<Relation> readByWriter(CachedPlan.Step step) {
    BoundStatement statement = step.step().statement();
    return statement.program() instanceof Program.Write<?> write && !step.plan().callsRoutines()
        ? statement.relations().stream().skip(write.command() == Program.Command.INSERT ? 1 : 0)
        : Stream.empty();
  }

  private void runStep(CachedPlan.Step step, Runner before, AfterWrites.Queue queue, Call call) {
    boolean main = step.step().feeds() < 0;
    boolean asItIs = main && step.step().touches() < 0;
    List<Boolean> binary =
        !main ? List.of(true) : asItIs && !call.asValues() ? call.binary() : null;
    try (Result result =
        dispatch(
            step,
            planOf(step, call),
            before,
            queue,
            binary,
            main && call.asValues() ? call.firstRows() : Long.MAX_VALUE,
            earlyOf(step, call))) {
      List<Result.Chunk> chunks = new ArrayList<>();
      for (Result.Chunk chunk = result.next(); chunk != null; chunk = result.next()) {
        charge(chunk);
        chunks.add(chunk);
      }
      if (!asItIs) {
        chunks = pass(step, chunks, call);
      }
      answer = main ? new HeldResult(chunks, result.count(), result.engine()) : answer;
    }
    draws.end(step);
  }

  private CachedPlan planOf(CachedPlan.Step step, Call call) {
    CachedPlan plan = step.plan();
    // Only a step as it was bound refuses a currval that an earlier step has spoilt.
    boolean mayMove =
        plan.sessionValues().calls().stream()
            .noneMatch(each -> Exprs.any(each, RowsInStep::isLastValue));
    return (takesTurns && step.step().asks())
            || (mayMove
                && (late.anyWaitsFor(plan) || (plan.writes() && earlyOf(step, call) != null)))
        ? plan.inProxy()
        : plan;
  }

  private static @Nullable Consumer<List<@Nullable Object[]>> earlyOf(
      CachedPlan.Step step, Call call) {
    Consumer<List<@Nullable Object[]>> early = call.early();
    return early == null || step.step().feeds() >= 0
        ? null
        : lot ->
            early.accept(
                lot.stream()
                    .<@Nullable Object[]>map(row -> Arrays.copyOf(row, step.step().width()))
                    .toList());
  }

  /** Without formats, the rows come as values. {@code traced} is null for a probe. */
  private Result dispatch(
      CachedPlan.@Nullable Step traced,
      CachedPlan plan,
      Runner before,
      AfterWrites.Queue queue,
      @Nullable List<Boolean> binary,
      long wanted,
      @Nullable Consumer<List<@Nullable Object[]>> early) {
    if (!plan.isInProxy()) {
      plan.lateParameters().forEach(late::take);
    }
    Confirmed step =
        new Confirmed(
            plan,
            plan.callsRoutines() || !plan.writes() ? before : host.transaction().work(),
            confirmed.point(),
            confirmed.entries());
    List<@Nullable Object> arguments = argumentsOf(plan);
    Invocation invocation =
        binary == null
            ? engines.invocation(arguments, List.of(), null).forValues().wanting(wanted)
            : engines.invocation(arguments, binary, null);
    invocation = traced == null ? invocation : draws.begin(traced, step, invocation);
    if (!plan.writes()) {
      Result result = engines.dispatchStep(step, invocation);
      return early == null ? result : Writes.shown(result, early);
    }
    return writes.stage(step, invocation, queue, early);
  }

  private List<@Nullable Object> argumentsOf(CachedPlan plan) {
    // A step that runs now may touch rows, and draw values that currval then shows.
    Map<Integer, List<?>> inTurn = new HashMap<>();
    for (int index : takesTurns ? TurnRows.readBy(plan.bound()) : List.<Integer>of()) {
      inTurn.put(index, plan.isInProxy() ? putOff.asked(index) : putOff.all(index));
    }
    List<@Nullable Object> arguments =
        plan.sessionValues().calls().isEmpty()
            ? new ArrayList<>(parameters)
            : host.environment(confirmed.entries())
                .withSessionValues(parameters, plan.sessionValues(), drawnBetweenRowsOf(plan));
    if (plan.isInProxy()) {
      plan.lateParameters()
          .forEach(index ->
              arguments.set(
                  index,
                  new LateRows(
                      () -> lateRows(index),
                      () -> late.takeAllOn(requireNonNull(plan.statement().target()).id()))));
    }
    inTurn.forEach(arguments::set);
    return arguments;
  }

  private Object lateRows(int parameter) {
    late.take(parameter);
    return requireNonNull(parameters.get(parameter));
  }

  /** A step has ended before the next begins, so the value that it drew for each row is gone. */
  private List<Relation> drawnBetweenRowsOf(CachedPlan reader) {
    Set<Integer> inStep =
        new HashSet<>(RowsInStep.withLastValues(reader.sessionValues().statement().program()));
    List<Relation> drawn = new ArrayList<>();
    for (CachedPlan.Step step : confirmed.plan().steps().reversed()) {
      int feeds = step.step().feeds();
      if (inStep.contains(feeds)) {
        inStep.addAll(RowsInStep.withRowsOf(step.step().statement().program()));
        if (parameters.get(feeds) instanceof List<?> rows && rows.size() > 1) {
          drawn.addAll(step.plan().sessionValues().drawnFrom());
        }
      }
    }
    return drawn;
  }

  private void charge(Result.Chunk chunk) {
    bytes += chunk.dataRows().length;
    if (bytes > MAX_BYTES) {
      throw new SqlException(
          SqlState.PROGRAM_LIMIT_EXCEEDED,
          "the parts of a statement with several writes can return at most "
              + (MAX_BYTES >> 20)
              + " MB");
    }
    WorkMemory.expect(DECODED_GROWTH * bytes);
  }

  /** Hands a step's rows to the later ones. Returns the client's rows, if they are these. */
  private List<Result.Chunk> pass(CachedPlan.Step step, List<Result.Chunk> chunks, Call call) {
    List<Field> fields = step.plan().fields();
    RowFormat format = new RowFormat(Call.inFormats(fields, List.of(true)), environment);
    List<@Nullable Object[]> rows =
        chunks.stream()
            .flatMap(chunk ->
                (step.step().feeds() < 0
                        ? Values.decodeRows(chunk.dataRows())
                        : format.decode(chunk))
                    .stream())
            .toList();
    int width = step.step().width();
    if (step.step().touches() >= 0) {
      append(step.step().touches(), rows, fields, width, fields.size());
    }
    if (step.step().feeds() >= 0) {
      append(step.step().feeds(), rows, fields, 0, width);
      return List.of();
    }
    return width == 0 || rows.isEmpty()
        ? List.of()
        : List.of(
            ValueRows.encode(
                rows,
                call.asValues()
                    ? null
                    : new RowFormat(
                        Call.inFormats(fields.subList(0, width), call.binary()), environment)));
  }

  private void append(
      int parameter, List<@Nullable Object[]> rows, List<Field> fields, int from, int to) {
    List<SqlType> types = fields.stream().map(field -> field.type().plain()).toList();
    parameters.set(
        parameter,
        Stream.concat(
                ((List<?>) requireNonNull(parameters.get(parameter))).stream(),
                WriteSteps.asPassed(rows, types, from, to).stream())
            .toList());
  }
}
