package turntable.proxy.execution;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Set;
import java.util.function.BiFunction;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;
import turntable.proxy.dispatch.call.Invocation;
import turntable.proxy.dispatch.result.Result;
import turntable.proxy.planning.Planning.Confirmed;
import turntable.proxy.session.StatementHost;
import turntable.sql.memory.ValueSizes;
import turntable.sql.plan.Plan;
import turntable.sql.plan.Program;
import turntable.sql.schema.Definition;

/**
 * A write that calls stored routines. A writer never calls back, so the proxy computes the changes
 * and sends them in lots.
 */
final class CallingWrite implements ChangeSink {
  @SuppressWarnings("ArrayRecordComponent")
  private record Computed(@Nullable Object[] asSent, Traces traces) implements PiecedWrite.Unsent {}

  private final PiecedWrite write;
  private final Program.Write<Plan> program;
  private final StatementHost host;

  /** Changes wait here for their rows' locks, and then among the unsent. */
  private final WaitingRows<Computed> unlocked;

  private final WaitingRows<Computed> unsent;
  private final Set<List<@Nullable Object>> upserted = new HashSet<>();
  private long statementsSeen;
  private Traces tracesSeen;
  private long count;

  private CallingWrite(StatementHost host, PiecedWrite write) {
    this.host = host;
    this.unlocked = new WaitingRows<>(host, this::lockLot);
    this.unsent = new WaitingRows<>(host, this::send);
    this.statementsSeen = host.nesting().statements();
    this.tracesSeen = Traces.now(host);
    this.write = write;
    this.program = write.program;
  }

  /** {@code writer} runs one piece in the transaction. */
  static Result run(
      StatementHost host,
      EngineCalls engines,
      Confirmed confirmed,
      Invocation invocation,
      BiFunction<Confirmed, Invocation, Result> writer) {
    return PiecedWrite.run(
        host, engines, confirmed, invocation, writer, null, write -> sinkFor(host, write));
  }

  /** A DO UPDATE that the proxy computes goes the way that it would among triggers. */
  static ChangeSink sinkFor(StatementHost host, PiecedWrite write) {
    write.confirmed.plan().statement().requireNoTriggers();
    return write.pieces.here().onConflict() == null
        ? new CallingWrite(host, write)
        : new TriggeredWrite(host, write, null);
  }

  @Override
  public void begin() {}

  @Override
  public void take(List<@Nullable Object[]> lot) {
    lot.forEach(this::takeOne);
  }

  @Override
  public void lock() {
    unlocked.flush();
  }

  @Override
  public void close() {
    unsent.close();
    unlocked.close();
  }

  /** If the writer computes the changes, it has been sent nothing yet. */
  @Override
  public long end() {
    if (!write.hasSent()) {
      send(List.of());
    }
    return count;
  }

  private void takeOne(@Nullable Object[] change) {
    Traces traces = Traces.now(host);
    if (write.pieces.here().recheck() == null) {
      pass(change, traces, () -> {});
    } else {
      unlocked.add(new Computed(change, traces), change);
    }
    if (write.rowByRow) {
      flush();
    } else if (host.nesting().statements() != statementsSeen
        || (!traces.equals(tracesSeen) && write.pieces.here().violations() != null)) {
      // A routine has acted on this row, which must be settled before the next one's is called.
      unlocked.flush();
    }
    statementsSeen = host.nesting().statements();
    tracesSeen = Traces.now(host);
  }

  @Override
  public void flush() {
    unlocked.flush();
    unsent.flush();
  }

  /** Passes on the changes that still apply, each to the newest state of its locked row. */
  private void lockLot(List<Computed> lot) {
    IdentityHashMap<@Nullable Object[], Traces> marks = new IdentityHashMap<>();
    lot.forEach(each -> marks.put(each.asSent(), each.traces()));
    write.forEachLocked(
        lot.stream().<@Nullable Object[]>map(Computed::asSent).toList(),
        UnaryOperator.identity(),
        (change, untouched) ->
            pass(change, marks.getOrDefault(change, Traces.now(host)), untouched));
  }

  private void pass(@Nullable Object[] change, Traces traces, Runnable requireUntouched) {
    Traces unchecked = Traces.now(host);
    write.requireChecks(change, this::flush);
    requireUntouched.run();
    write.noteChanged(change);
    Traces checked = Traces.now(host);
    unsent.add(new Computed(change, checked.equals(unchecked) ? traces : checked), change);
  }

  private void send(List<Computed> lot) {
    write.write(lot, this::noteWritten);
  }

  private void noteWritten(List<Computed> lot, Result result) {
    List<@Nullable Object[]> rows = ValueRows.of(result).all();
    Iterator<Traces> traces = write.tracesOf(lot, rows).iterator();
    for (@Nullable Object[] row : rows) {
      if (program.onConflict() != null && program.onConflict().update() != null) {
        write.requireChecks(asInsert(row), this::flush);
        requireFirstUpsertOf(row);
      }
      write.keep(row, traces.next());
    }
    count += result.count();
  }

  /** The writer can tell this only within one lot. */
  private void requireFirstUpsertOf(@Nullable Object[] row) {
    List<Integer> arbiter = requireNonNull(requireNonNull(program.onConflict()).arbiter());
    List<Integer> ids =
        write.table.definition().columns().stream().map(Definition.TableColumn::id).toList();
    List<Integer> places = arbiter.stream().filter(ids::contains).map(ids::indexOf).toList();
    List<@Nullable Object> key = new ArrayList<>();
    (places.isEmpty() ? write.target.key() : places).forEach(place -> key.add(row[place]));
    if (key.isEmpty() || key.contains(null) || write.overtaken() > 0) {
      return;
    }
    if (!upserted.add(key)) {
      throw PiecedWrite.affectedTwice("ON CONFLICT DO UPDATE");
    }
    write.hold(ValueSizes.OBJECT_BYTES + ValueSizes.of(key));
  }

  private @Nullable Object[] asInsert(@Nullable Object[] row) {
    @Nullable Object[] change = new Object[write.firstColumn() + row.length];
    change[PiecedWrite.ACTION] = (long) Program.Action.INSERT.ordinal();
    System.arraycopy(row, 0, change, write.firstColumn(), row.length);
    return change;
  }
}
