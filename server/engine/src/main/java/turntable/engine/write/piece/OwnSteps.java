package turntable.engine.write.piece;

import static java.util.Objects.requireNonNull;

import it.unimi.dsi.fastutil.longs.LongArraySet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import turntable.engine.run.AgainException;
import turntable.engine.run.Execution;
import turntable.engine.run.PlannedQuery;
import turntable.engine.run.Services;
import turntable.engine.write.rows.Changes;
import turntable.engineapi.Flow;
import turntable.engineapi.LockMode;
import turntable.engineapi.Partnership.Output;
import turntable.engineapi.Piece;
import turntable.engineapi.Reply;
import turntable.kernel.vector.Batch;
import turntable.kernel.vector.BatchStream;
import turntable.kernel.vector.Batches;
import turntable.sql.SqlException;
import turntable.sql.plan.Program;
import turntable.sql.type.SqlType;
import turntable.table.Row;

/** Computes this writer's steps for one {@link PieceRun}, and keeps what they give. */
final class OwnSteps {
  private final Services services;
  private final PieceRun run;
  private final Arrival arrival;
  private final List<Piece.Step> steps;
  private final RunTables tables;
  private final Counterpart other;
  private final Children children;
  private final CallState call;
  private final PassedRows passed;
  private final long firstStamp;
  private final LongSet stamps = new LongArraySet();
  private final List<Row> written = new ArrayList<>();
  private final List<Output> outputs = new ArrayList<>();

  /** The step that is running, or that ran last. */
  private int index = -1;

  OwnSteps(
      PieceRun run,
      RunTables tables,
      Counterpart other,
      Children children,
      CallState call,
      PassedRows passed) {
    this.services = run.services();
    this.run = run;
    this.arrival = run.arrival();
    this.steps = arrival.piece().steps();
    this.tables = tables;
    this.other = other;
    this.children = children;
    this.call = call;
    this.passed = passed;
    this.firstStamp = services.ids().range(steps.size());
  }

  int last() {
    return index;
  }

  List<Output> outputs() {
    return outputs;
  }

  boolean hasWritten(long stamp) {
    return stamps.contains(stamp);
  }

  void run(int stepIndex) {
    index = stepIndex;
    Piece.Step step = steps.get(index);
    Execution execution = arrival.step(index);
    Flow shared = arrival.piece().partner() == null ? null : step.flow();
    List<@Nullable Object> before = shared == null ? List.of() : call.ofStage(step);
    StagedWrite staged = call.stageOf(step);
    Piece.Answer answer = null;
    try {
      answer =
          switch (execution.statement().program()) {
            case Program.Read<PlannedQuery> read -> {
              StepResult result =
                  run.resultOf(parametersOf(step), bound -> read(bound, read.query()));
              yield answer(execution, 0, result.rows(), read.query());
            }
            case Program.Write<PlannedQuery> program when staged != null ->
                runStage(step, staged, execution, program);
            case Program.Write<PlannedQuery> program -> {
              StepWrite write = write(step, execution, program, StepWrite.Proposer.WHOLE_STATEMENT);
              children.note(execution.relation(program.target()).id(), step.checks(), write.keys());
              yield answer(execution, write.count(), write.returned(), program.returning());
            }
          };
    } finally {
      outputs.add(new Output(index, answer, run.drawn()));
    }
    if (shared != null) {
      tell(shared, call.setBy(shared, before));
    }
  }

  /** Whatever the leader tells takes another turn, so it keeps what the partner does not need. */
  private void tell(Flow flow, List<Integer> set) {
    List<Integer> needed = arrival.isAtPartner() ? set : arrival.readAtPartner(index, set);
    if (arrival.isAtPartner() || !needed.isEmpty() || !call.isAsGuessed(flow)) {
      other.tell(call.left(needed));
    }
  }

  private static StepResult read(Execution execution, PlannedQuery query) {
    try (BatchStream rows = execution.open(query)) {
      return new StepResult(Batches.drain(rows), null, 0, Map.of());
    }
  }

  private Piece.@Nullable Answer runStage(
      Piece.Step step,
      StagedWrite staged,
      Execution execution,
      Program.Write<PlannedQuery> program) {
    Flow flow = requireNonNull(step.flow());
    switch (staged.stage().kind()) {
      case PROPOSE -> {
        var _ =
            write(step, execution, program, (writing, rows, _) -> staged.proposeAll(writing, rows));
        call.goOn(flow, staged.holds());
      }
      case WRITE ->
          call.goOn(flow, staged.note(write(step, execution, program, staged::proposeOne)));
      case CHECK_KEYS -> {
        PieceTable table = tables.get(execution.relation(program.target()).id());
        children.note(
            table.writer().tableId(),
            step.checks(),
            staged.keys(table.writer().layout(), table::find));
        call.goOn(flow, true);
      }
      case TEST -> call.goOn(flow, staged.holds());
      case END -> {
        PlannedQuery returning = program.returning();
        return answer(execution, staged.count(), staged.returned(returning), returning);
      }
    }
    return null;
  }

  /** Those that earlier steps give. */
  private Map<Integer, ?> parametersOf(Piece.Step step) {
    Flow flow = step.flow();
    if (step.lastValues().isEmpty() && (flow == null || flow.inputs().isEmpty())) {
      return passed.parameters();
    }
    if (arrival.piece().partner() != null
        && step.lastValues().containsValue(Piece.Step.ANY_SEQUENCE)) {
      throw new AgainException(Reply.Why.WOULD_WAIT);
    }
    Map<Integer, @Nullable Object> all = new HashMap<>(passed.parameters());
    if (flow != null) {
      call.addInputs(flow, all);
    }
    step.lastValues()
        .forEach((parameter, sequence) ->
            all.put(
                parameter,
                outputs.reversed().stream()
                    .flatMap(output -> output.drawn().reversed().stream())
                    .filter(last ->
                        sequence == Piece.Step.ANY_SEQUENCE || sequence == last.sequenceId())
                    .findFirst()
                    .orElseThrow(() -> new AgainException(Reply.Why.WOULD_WAIT))
                    .value()));
    return all;
  }

  /** Null if the rows are only for later steps. */
  private Piece.@Nullable Answer answer(
      Execution execution, long count, List<Batch> rows, @Nullable PlannedQuery query) {
    Flow flow = steps.get(index).flow();
    if (flow != null) {
      try {
        call.leave(flow, count, Batches.rows(Batches.stream(rows)), execution.session());
      } catch (SqlException error) {
        // PostgreSQL checks the statement's foreign keys before it assigns its results.
        throw children.hasUnchecked() ? AgainException.stepByStep() : error;
      }
      if (flow.use() != Flow.Use.ANSWER) {
        return null;
      }
    }
    List<SqlType> types = query == null ? List.of() : query.types();
    Piece.Passing passing = steps.get(index).passing();
    boolean shown = !rows.isEmpty();
    if (passing != null) {
      List<@Nullable Object[]> values = Batches.rows(Batches.stream(rows));
      passed.add(passing, values);
      if (arrival.piece().partner() != null && passing.feeds() >= 0) {
        other.pass(index, values);
      }
      if (passing.feeds() >= 0) {
        return null;
      }
      if (passing.touches() >= 0) {
        shown &= passing.width() > 0;
        types = types.subList(0, passing.width());
      }
    }
    return new Piece.Answer(
        count, shown ? execution.answer(Batches.stream(rows), types) : Reply.Rows.NONE);
  }

  private StepWrite write(
      Piece.Step step,
      Execution execution,
      Program.Write<PlannedQuery> program,
      StepWrite.Proposer proposer) {
    PieceTable table = tables.get(execution.relation(program.target()).id());
    tables.lock(
        2 * index,
        table,
        null,
        program.command().locksOnly() ? LockMode.ROW_SHARE : LockMode.ROW_EXCLUSIVE);
    StepResult result =
        run.resultOf(parametersOf(step), bound -> compute(step, bound, table, proposer));
    call.setAll(result.variables());
    StepWrite write = requireNonNull(result.write());
    stamps.add(result.stamp());
    written.addAll(write.effect().rows());
    if (!Changes.isSmall(written)) {
      throw AgainException.stepByStep();
    }
    write.effect().locks().forEach((key, mode) -> tables.lock(2 * index, table, key, mode));
    table.add(write.effect(), write.operation(), step.call().shape());
    children.noteWritten(table.writer().tableId(), write);
    return write;
  }

  private StepResult compute(
      Piece.Step step, Execution execution, PieceTable table, StepWrite.Proposer proposer) {
    long stamp = firstStamp + index;
    List<@Nullable Object> before = call.ofStage(step);
    Program.Command command =
        ((Program.Write<PlannedQuery>) execution.statement().program()).command();
    long id = table.writer().tableId();
    StepWrite write =
        StepWrite.of(
            services,
            arrival.job(),
            step,
            execution,
            table,
            key -> run.lookForWrite(id, key, command),
            stamp,
            proposer);
    return new StepResult(write.returned(), write, stamp, call.changedSince(before));
  }
}
