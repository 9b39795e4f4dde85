package turntable.proxy.execution;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Set;
import java.util.function.BiFunction;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;
import turntable.proxy.dispatch.call.Invocation;
import turntable.proxy.dispatch.fleet.Supplies;
import turntable.proxy.dispatch.result.Result;
import turntable.proxy.planning.Planning.Confirmed;
import turntable.proxy.session.StatementHost;
import turntable.proxy.trigger.EventQueue;
import turntable.sql.memory.ValueSizes;
import turntable.sql.plan.Plan;
import turntable.sql.plan.Program;
import turntable.sql.schema.Definition;

/**
 * A write that calls stored routines. A writer never calls back, so the proxy computes the changes
 * and sends them in lots.
 */
final class CallingWrite {
  @SuppressWarnings("ArrayRecordComponent")
  private record Computed(@Nullable Object[] asSent, long notices) implements PiecedWrite.Unsent {}

  private final PiecedWrite write;
  private final Program.Write<Plan> program;
  private final StatementHost host;

  /** Changes wait here for their rows' locks, and then among the unsent. */
  private final WaitingRows<Computed> unlocked;

  private final WaitingRows<Computed> unsent;
  private final Set<List<@Nullable Object>> upserted = new HashSet<>();
  private long statementsSeen;
  private long noticesSeen;
  private long count;

  private CallingWrite(StatementHost host, PiecedWrite write) {
    this.host = host;
    this.unlocked = new WaitingRows<>(host, this::lock);
    this.unsent = new WaitingRows<>(host, this::send);
    this.statementsSeen = host.nesting().statements();
    this.noticesSeen = host.notices().mark();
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
        host,
        engines,
        confirmed,
        invocation,
        writer,
        null,
        write -> writeAll(host, write, invocation.supplied()));
  }

  /** Returns how many rows it has written. */
  static long writeAll(StatementHost host, PiecedWrite write, @Nullable Supplies supplied) {
    write.confirmed.plan().statement().requireNoTriggers();
    return write.pieces.here().onConflict() == null
        ? new CallingWrite(host, write).writeAll(supplied)
        : upsertAll(host, write, supplied);
  }

  /** A DO UPDATE that the proxy computes goes the way that it would among triggers. */
  private static long upsertAll(
      StatementHost host, PiecedWrite write, @Nullable Supplies supplied) {
    EventQueue none = new EventQueue(host);
    try {
      return new TriggeredWrite(host, write, none).writeAll(supplied);
    } finally {
      none.endStatement();
    }
  }

  private long writeAll(@Nullable Supplies supplied) {
    if (write.pieces.here().rows() != null || write.computesPicked()) {
      try (unlocked;
          unsent;
          ValueRows rows = write.changes(supplied)) {
        write.whileOpen(
            unlocked::flush,
            this::flush,
            () -> write.forEachLot(rows, lot -> lot.forEach(this::take)));
      }
    }
    if (!write.hasSent()) {
      send(List.of());
    }
    return count;
  }

  private void take(@Nullable Object[] change) {
    long notices = host.notices().mark();
    if (write.pieces.here().recheck() == null) {
      pass(change, notices, () -> {});
    } else {
      unlocked.add(new Computed(change, notices), change);
    }
    if (write.rowByRow) {
      flush();
    } else if (host.nesting().statements() != statementsSeen
        || (notices != noticesSeen && write.pieces.here().violations() != null)) {
      // A routine has acted on this row, which must be settled before the next one's is called.
      unlocked.flush();
    }
    statementsSeen = host.nesting().statements();
    noticesSeen = host.notices().mark();
  }

  private void flush() {
    unlocked.flush();
    unsent.flush();
  }

  /** Passes on the changes that still apply, each to the newest state of its locked row. */
  private void lock(List<Computed> lot) {
    IdentityHashMap<@Nullable Object[], Long> marks = new IdentityHashMap<>();
    lot.forEach(each -> marks.put(each.asSent(), each.notices()));
    write.forEachLocked(
        lot.stream().<@Nullable Object[]>map(Computed::asSent).toList(),
        UnaryOperator.identity(),
        (change, untouched) ->
            pass(change, marks.getOrDefault(change, host.notices().mark()), untouched));
  }

  private void pass(@Nullable Object[] change, long notices, Runnable requireUntouched) {
    long unchecked = host.notices().mark();
    write.requireChecks(change, this::flush);
    requireUntouched.run();
    write.noteChanged(change);
    long checked = host.notices().mark();
    unsent.add(new Computed(change, checked == unchecked ? notices : checked), change);
  }

  private void send(List<Computed> lot) {
    write.write(lot, (_, result) -> noteWritten(result));
  }

  private void noteWritten(Result result) {
    for (@Nullable Object[] row : ValueRows.of(result).all()) {
      if (program.onConflict() != null && program.onConflict().update() != null) {
        write.requireChecks(asInsert(row), this::flush);
        requireFirstUpsertOf(row);
      }
      write.keep(row);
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
