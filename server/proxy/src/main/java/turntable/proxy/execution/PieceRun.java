package turntable.proxy.execution;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.function.Supplier;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import turntable.catalog.api.Engine;
import turntable.kernel.DataSource;
import turntable.kernel.MemorySource;
import turntable.kernel.Resources;
import turntable.kernel.Restriction;
import turntable.kernel.vector.Batch;
import turntable.kernel.vector.BatchStream;
import turntable.kernel.vector.Batches;
import turntable.proxy.dispatch.QueryView;
import turntable.proxy.dispatch.call.Invocation;
import turntable.proxy.dispatch.result.HeldResult;
import turntable.proxy.dispatch.result.Result;
import turntable.proxy.plan.PiecedPlan;
import turntable.proxy.planning.Planning.Confirmed;
import turntable.proxy.rows.RowFormat;
import turntable.proxy.session.StatementHost;
import turntable.sql.bind.LateRows;
import turntable.sql.bind.Pieces;
import turntable.sql.memory.WorkMemory;
import turntable.sql.plan.BoundStatement;
import turntable.sql.plan.Folding;
import turntable.sql.plan.Plan;
import turntable.sql.plan.Source;
import turntable.sql.type.Environment;
import turntable.sql.type.RowValue;
import turntable.sql.type.SqlType;

/**
 * One run of the queries that a statement's {@link Pieces} leave to the proxy. It must be closed.
 */
final class PieceRun implements AutoCloseable {
  private final StatementHost host;
  private final EngineCalls engines;
  final PiecedPlan plan;
  private final CallerSnapshot own;
  private final Confirmed confirmed;
  private final Environment environment;
  private final List<@Nullable Object> arguments;
  private final List<KeptRows> saved;
  private long heldBytes;

  /** The zone, the times and the cancellation that the statement began with. */
  private Invocation begun;

  private boolean started;
  private @Nullable StepInProxy step;

  PieceRun(
      StatementHost host,
      EngineCalls engines,
      Confirmed statement,
      List<@Nullable Object> given,
      Environment base) {
    this.host = host;
    this.engines = engines;
    this.plan = statement.plan().pieces(host.services().dispatcher().division());
    this.own = new CallerSnapshot(host.transaction());
    this.confirmed = own.applyTo(statement);
    this.environment =
        base instanceof CallerSnapshot.Around
            ? base
            : new CallerSnapshot.Around(new PresentSettings(base, host), own);
    this.arguments = new ArrayList<>(given);
    this.saved =
        plan.bound().saved().stream()
            .map(query -> new KeptRows(() -> open(query, Map.of()), this::hold))
            .toList();
    this.begun = engines.invocation(List.of(), List.of(), null).forValues();
    try {
      if (!statement.plan().firesTriggers()) {
        start();
      }
    } catch (RuntimeException failure) {
      own.close();
      throw failure;
    }
  }

  /** Reads the session, as the statement's first triggers have left it. */
  private void start() {
    if (started) {
      return;
    }
    started = true;
    if (confirmed.plan().firesTriggers()) {
      begun = engines.invocation(List.of(), List.of(), null).forValues();
    }
    List<@Nullable Object> given = new ArrayList<>(arguments);
    plan.bound()
        .steady()
        .forEach(value -> arguments.add(Folding.evaluate(value, given, environment)));
  }

  /** The whole answer of a query. */
  static Result read(
      StatementHost host, EngineCalls engines, Confirmed query, Invocation invocation) {
    try (PieceRun run =
        new PieceRun(
            host, engines, query, invocation.parameters(), host.environment(query.entries()))) {
      StepInProxy step = StepInProxy.of(invocation);
      run.tracedBy(step);
      List<@Nullable Object[]> rows =
          run.open(requireNonNull(run.plan.bound().here().rows()), Map.of())
              .shownTo(
                  step == null
                      ? null
                      : lot -> lot.forEach(row -> step.noteRow(row, Traces.now(host))))
              .atLeast(invocation.wantedRows());
      return run.answer(rows, rows.size(), invocation);
    }
  }

  void tracedBy(@Nullable StepInProxy traced) {
    step = traced;
  }

  @Nullable StepInProxy step() {
    return step;
  }

  /** Counts memory that the run keeps until its end. */
  void hold(long bytes) {
    heldBytes += bytes;
    WorkMemory.expect(heldBytes);
  }

  /** Stable functions read the statement's snapshot there. */
  Environment onSnapshot(Environment base) {
    return new CallerSnapshot.Around(base, own);
  }

  void beforeChange() {
    LateRows.beforeChange(arguments);
  }

  QueryView view() {
    return (QueryView) confirmed.runner();
  }

  Result answer(List<@Nullable Object[]> rows, long count, Invocation invocation) {
    RowFormat format =
        invocation.asValues()
            ? null
            : new RowFormat(
                Call.inFormats(confirmed.plan().fields(), invocation.binary()), environment);
    return new HeldResult(
        rows.isEmpty() ? List.of() : List.of(ValueRows.encode(rows, format)), count, Engine.A);
  }

  /** {@code given} has the rows of the slots that are neither pieces nor system views. */
  ValueRows open(Plan query, Map<Source.Role, DataSource> given) {
    start();
    Map<Integer, DataSource> opened = new HashMap<>();
    IntFunction<DataSource> data = slot -> opened.computeIfAbsent(slot, _ -> source(slot, given));
    long[] tables = confirmed.plan().statement().tableIds();
    ValueRows rows =
        host.nesting()
            .whileUsing(
                tables,
                () ->
                    ValueRows.of(
                        plan.prepared(
                                query,
                                host.services().kernel(),
                                slot -> data.apply(slot).estimatedRows())
                            .open(data, arguments, environment)));
    // A session is for one thread.
    return new ValueRows(
        () ->
            Resources.withoutHelpers(() ->
                    host.nesting().whileUsing(tables, () -> Optional.ofNullable(rows.lots().get())))
                .orElse(null),
        rows::close);
  }

  /** For a piece that takes these rows of changes, which break this check. */
  Invocation invocation(List<RowValue> rows, @Nullable String brokenCheck) {
    start();
    List<@Nullable Object> all = new ArrayList<>(arguments);
    all.add(rows);
    all.add(brokenCheck);
    Invocation invocation = begun.with(all);
    // A write reads where its tables are.
    return confirmed.plan().writes() ? invocation.unforced() : invocation;
  }

  private DataSource source(int slot, Map<Source.Role, DataSource> given) {
    BoundStatement whole = confirmed.plan().bound();
    List<Integer> turns = plan.bound().turns();
    int turn = slot - whole.sources().size();
    if (turn >= 0 && turn < turns.size()) {
      PutOffSteps.Asked asked = (PutOffSteps.Asked) requireNonNull(arguments.get(turns.get(turn)));
      return new Lots(plan.bound().sources().get(slot).types(), 1, asked.rows);
    }
    int added = turn - turns.size();
    if (added >= 0 && added < saved.size()) {
      return new Lots(
          plan.bound().sources().get(slot).types(), Batches.ROWS, saved.get(added)::fromStart);
    }
    if (added >= 0) {
      Confirmed piece =
          new Confirmed(
              plan.sent().get(added - saved.size()),
              confirmed.runner(),
              confirmed.point(),
              confirmed.entries());
      long rows =
          LongStream.of(piece.plan().statement().tableIds())
              .mapToObj(requireNonNull(piece.point()).tables()::get)
              .mapToLong(head -> head == null ? Batches.ROWS : head.rows())
              .sum();
      return new Lots(plan.bound().sources().get(slot).types(), rows, () -> rowsOf(piece));
    }
    Source.Role role = whole.sources().get(slot).role();
    return role == Source.Role.SYSTEM
        ? LocalQuery.systemView(whole.relations().get(slot), host, environment)
        : given.getOrDefault(role, new MemorySource(List.of()));
  }

  private ValueRows rowsOf(Confirmed piece) {
    Function<Invocation, ValueRows> open = call -> ValueRows.of(engines.dispatchPart(piece, call));
    Invocation call = invocation(List.of(), null);
    return step == null ? open.apply(call) : step.rowsOf(piece.plan(), call, open);
  }

  /** Rows that come as values. */
  record Lots(List<SqlType> types, long estimatedRows, Supplier<ValueRows> open)
      implements DataSource {
    @Override
    public List<BatchStream> scan(int[] fields, List<Restriction> restrictions, int maxStreams) {
      ValueRows rows = open.get();
      return List.of(
          new BatchStream() {
            @Override
            public @Nullable Batch next() {
              List<@Nullable Object[]> lot = rows.lots().get();
              return lot == null ? null : Batches.select(Batches.of(types, lot), fields);
            }

            @Override
            public void close() {
              rows.close();
            }
          });
    }
  }

  @Override
  public void close() {
    saved.forEach(KeptRows::close);
    own.close();
  }
}
