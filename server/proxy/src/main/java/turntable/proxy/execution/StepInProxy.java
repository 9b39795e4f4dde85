package turntable.proxy.execution;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.function.IntConsumer;
import org.jspecify.annotations.Nullable;
import turntable.kernel.CountedRows;
import turntable.proxy.dispatch.call.Invocation;
import turntable.proxy.dispatch.sequence.Draws;
import turntable.proxy.plan.CachedPlan;
import turntable.proxy.session.StatementHost;
import turntable.sql.bind.StepInputs;
import turntable.sql.bind.WriteSteps;
import turntable.sql.plan.Plan;
import turntable.sql.plan.Program;
import turntable.sql.type.DrawLog;
import turntable.sql.type.SequenceRef;

/**
 * A step that the proxy computes row by row, and that may call routines, so it cannot run again.
 * Each row that it asks of an earlier step, or of a {@link TracedPiece}, counts as a draw from a
 * made-up sequence. So the {@link Traces} of its own rows have that count, and it goes back with
 * them if one fails.
 */
final class StepInProxy implements TracedStep {
  /** No real sequence has a negative id. */
  private static final AtomicLong LAST_MADE_UP = new AtomicLong();

  private record Known(Draws base, StepInProxy step) implements Draws.Forwarding {}

  private record TracedRows(TracedPiece rows, long madeUp, List<Integer> inputs) {}

  private final StatementHost host;
  private final WriteSteps.Step step;
  private final Invocation invocation;
  private final BiFunction<CachedPlan, Invocation, StepOnEngine> onEngine;

  /** By parameter. */
  private final Map<Integer, Long> madeUp = new HashMap<>();

  private final List<TracedRows> pieces = new ArrayList<>();
  private final List<Traces> ofRows = new ArrayList<>();
  private @Nullable Traces ofEnd;

  /** Unless null, a writer has computed its changes, and has returned {@link #written}. */
  private @Nullable StepOnEngine onWriter;

  private final List<List<@Nullable Object>> written = new ArrayList<>();

  StepInProxy(
      StatementHost host,
      WriteSteps.Step step,
      Invocation given,
      List<Integer> counted,
      BiFunction<CachedPlan, Invocation, StepOnEngine> onEngine) {
    this.host = host;
    this.step = step;
    this.onEngine = onEngine;
    List<@Nullable Object> arguments = new ArrayList<>(given.parameters());
    for (int index : counted) {
      if (arguments.get(index) instanceof List<?> rows && !(rows instanceof PutOffSteps.Asked)) {
        long id = LAST_MADE_UP.decrementAndGet();
        madeUp.put(index, id);
        IntConsumer counter = counterOf(id);
        arguments.set(index, new CountedRows(rows, _ -> counter.accept(1)));
      }
    }
    this.invocation = given.with(arguments).telling(new Known(given.draws(), this));
  }

  private IntConsumer counterOf(long id) {
    DrawLog log = host.transaction().sequences().log();
    long[] next = {1};
    return rows -> {
      log.add(new DrawLog.Run(id, new SequenceRef.Drawn(next[0], 1, rows), 0));
      next[0] += rows;
    };
  }

  /** Null unless the call is that of such a step. */
  static @Nullable StepInProxy of(Invocation invocation) {
    return invocation.draws() instanceof Known known ? known.step() : null;
  }

  boolean feedsOthers() {
    return step.feeds() >= 0;
  }

  /** Whether it matters at which row it fails. */
  boolean countsRows() {
    return !madeUp.isEmpty();
  }

  /** Call it for each row that it will return, as that is before any RETURNING. */
  void noteRow(@Nullable Object[] row, Traces traces) {
    if (feedsOthers()) {
      ofRows.add(traces);
      if (onWriter != null) {
        written.add(Arrays.asList(row));
      }
    }
  }

  /** The call for a piece that computes all its changes, and leaves only RETURNING to the proxy. */
  Invocation leaveToWriter(CachedPlan piece, Invocation call) {
    onWriter = onEngine.apply(piece, call);
    return onWriter.invocation();
  }

  /**
   * Opens a piece that only reads. An update or a delete keeps its lots, which it locks at once.
   */
  ValueRows rowsOf(CachedPlan piece, Invocation call, Function<Invocation, ValueRows> open) {
    List<Integer> inputs =
        countsRows()
            ? StepInputs.readBy(piece.bound()).stream().filter(madeUp::containsKey).toList()
            : List.of();
    if (inputs.isEmpty()) {
      return open.apply(call);
    }
    long id = LAST_MADE_UP.decrementAndGet();
    StepOnEngine run = onEngine.apply(piece, call);
    TracedPiece rows = new TracedPiece(run, counterOf(id));
    pieces.add(new TracedRows(rows, id, inputs));
    return rows.counted(
        open.apply(run.invocation()),
        !(step.statement().program() instanceof Program.Write<Plan> write)
            || write.command() == Program.Command.INSERT);
  }

  @Override
  public Invocation invocation() {
    return invocation;
  }

  @Override
  public void end() {
    ofEnd = Traces.now(host);
  }

  @Override
  public Reach atFailure() {
    return onWriter != null
        ? onWriter.atFailure()
        : new Reach(Map.of(), askedBy(host.drawn().mark()));
  }

  /** A notice that a later row has raised may have shown that row's values. */
  @Override
  public Reach after(List<?> rows) {
    if (ofEnd == null || ofRows.size() < rows.size()) {
      return Reach.UNKNOWN;
    }
    Map<Long, Long> reached = new HashMap<>();
    long notices = 0;
    for (Traces row : ofRows.subList(0, rows.size())) {
      row.draws().forEach((id, taken) -> reached.merge(id, taken, Math::max));
      notices = Math.max(notices, row.notices());
    }
    if (notices != ofEnd.notices()) {
      return Reach.UNKNOWN;
    }
    Map<Long, Long> unneeded = new HashMap<>(ofEnd.draws());
    unneeded.replaceAll((id, all) -> all - reached.getOrDefault(id, 0L));
    if (onWriter == null) {
      return new Reach(unneeded, askedBy(reached));
    }
    // A write is not left to its writer if RETURNING could draw from the same sequence.
    Reach ofWriter = onWriter.after(written.subList(0, rows.size()));
    unneeded.putAll(ofWriter.unneeded());
    return new Reach(unneeded, ofWriter.asked());
  }

  @Override
  public Reach atEnd(@Nullable List<?> rows) {
    return ofEnd == null || onWriter != null
        ? Reach.UNKNOWN
        : new Reach(Map.of(), askedBy(ofEnd.draws()));
  }

  private Map<Integer, Integer> askedBy(Map<Long, Long> mark) {
    Map<Integer, Integer> asked = new HashMap<>();
    madeUp.forEach((index, id) -> asked.put(index, mark.getOrDefault(id, 0L).intValue()));
    for (TracedRows piece : pieces) {
      int rows = mark.getOrDefault(piece.madeUp(), 0L).intValue();
      if (rows > 0) {
        Map<Integer, Integer> own = piece.rows().askedBy(rows);
        piece
            .inputs()
            .forEach(index -> asked.merge(index, own.getOrDefault(index, Reach.ALL), Math::max));
      }
    }
    return asked;
  }

  void forgetCounts() {
    DrawLog log = host.transaction().sequences().log();
    madeUp.values().forEach(log::forget);
    pieces.forEach(piece -> log.forget(piece.madeUp()));
  }
}
