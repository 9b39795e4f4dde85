package turntable.proxy.execution;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BiFunction;
import org.jspecify.annotations.Nullable;
import turntable.kernel.CountedRows;
import turntable.proxy.dispatch.call.Invocation;
import turntable.proxy.dispatch.sequence.Draws;
import turntable.proxy.plan.CachedPlan;
import turntable.proxy.session.StatementHost;
import turntable.sql.type.DrawLog;
import turntable.sql.type.SequenceRef;

/**
 * A step that the proxy computes row by row, and that may call routines, so it cannot run again.
 * Each row that it asks of an earlier step counts as a draw from a made-up sequence. So the {@link
 * Traces} of its own rows have that count, and it goes back with them if one fails.
 */
final class StepInProxy implements TracedStep {
  private static final AtomicLong LAST_MADE_UP = new AtomicLong();

  private final StatementHost host;
  private final Invocation invocation;
  private final long noticesBefore;

  /** By parameter. No real sequence has a negative id. */
  private final Map<Integer, Long> madeUp = new HashMap<>();

  private final List<Traces> ofRows = new ArrayList<>();
  private @Nullable Traces ofEnd;

  private final BiFunction<CachedPlan, Invocation, StepOnEngine> onEngine;

  /** Unless null, a writer has computed its changes, and has returned {@link #written}. */
  private @Nullable StepOnEngine onWriter;

  private final List<List<@Nullable Object>> written = new ArrayList<>();

  StepInProxy(
      StatementHost host,
      Invocation given,
      List<Integer> counted,
      BiFunction<CachedPlan, Invocation, StepOnEngine> onEngine) {
    this.host = host;
    this.onEngine = onEngine;
    this.noticesBefore = host.notices().mark();
    DrawLog log = host.transaction().sequences().log();
    List<@Nullable Object> arguments = new ArrayList<>(given.parameters());
    for (int index : counted) {
      if (arguments.get(index) instanceof List<?> rows && !(rows instanceof PutOffSteps.Asked)) {
        long id = LAST_MADE_UP.decrementAndGet();
        madeUp.put(index, id);
        arguments.set(
            index,
            new CountedRows(
                rows, row -> log.add(new DrawLog.Run(id, new SequenceRef.Drawn(row, 1, 1), 0))));
      }
    }
    this.invocation = given.with(arguments).telling(new Known(given.draws(), this));
  }

  private record Known(Draws base, StepInProxy step) implements Draws.Forwarding {}

  /** Null unless the call is that of such a step. */
  static @Nullable StepInProxy of(Invocation invocation) {
    return invocation.draws() instanceof Known known ? known.step() : null;
  }

  /** Call it for each row that it will return, as that is before any RETURNING. */
  void noteRow(@Nullable Object[] row, Traces traces) {
    if (onWriter == null) {
      ofRows.add(traces);
    } else {
      written.add(Arrays.asList(row));
    }
  }

  /** The call for a piece that computes all its changes, and leaves only RETURNING to the proxy. */
  Invocation leaveToWriter(CachedPlan piece, Invocation call) {
    onWriter = onEngine.apply(piece, call);
    return onWriter.invocation();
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
    if (onWriter != null
        && written.size() >= rows.size()
        && ofEnd != null
        && ofEnd.notices() == noticesBefore) {
      return onWriter.after(written.subList(0, rows.size()));
    }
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
    return new Reach(unneeded, askedBy(reached));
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
    return asked;
  }

  void forgetCounts() {
    madeUp.values().forEach(host.transaction().sequences().log()::forget);
  }
}
