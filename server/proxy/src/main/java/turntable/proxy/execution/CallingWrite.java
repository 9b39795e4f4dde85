package turntable.proxy.execution;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BiFunction;
import org.jspecify.annotations.Nullable;
import turntable.proxy.dispatch.call.Invocation;
import turntable.proxy.dispatch.fleet.Supplies;
import turntable.proxy.dispatch.result.Result;
import turntable.proxy.planning.Planning.Confirmed;
import turntable.proxy.session.Session;
import turntable.sql.memory.ValueSizes;
import turntable.sql.plan.Plan;
import turntable.sql.plan.Program;
import turntable.sql.schema.Definition;

/**
 * A write that calls stored routines. A writer never calls back, so the proxy computes the changes
 * and sends them in lots.
 */
final class CallingWrite {
  private final PiecedWrite write;
  private final Program.Write<Plan> program;
  private final List<@Nullable Object[]> unsent = new ArrayList<>();
  private final Set<List<@Nullable Object>> upserted = new HashSet<>();
  private long unsentBytes;
  private long count;

  private CallingWrite(PiecedWrite write) {
    this.write = write;
    this.program = write.program;
  }

  /** {@code writer} runs one piece in the transaction. */
  static Result run(
      Session session,
      EngineCalls engines,
      Confirmed confirmed,
      Invocation invocation,
      BiFunction<Confirmed, Invocation, Result> writer) {
    confirmed.plan().statement().requireNoTriggers();
    return PiecedWrite.run(
        session,
        engines,
        confirmed,
        invocation,
        writer,
        write -> new CallingWrite(write).writeAll(invocation.supplied()));
  }

  private long writeAll(@Nullable Supplies supplied) {
    if (write.pieces.here().rows() != null) {
      try (ValueRows rows = write.changes(supplied)) {
        write.whileOpen(
            this::flush,
            () -> {
              for (List<@Nullable Object[]> lot; (lot = rows.lots().get()) != null; ) {
                lot.forEach(this::take);
              }
            });
      }
      flush();
    }
    if (!write.hasSent()) {
      send(List.of());
    }
    return count;
  }

  private void take(@Nullable Object[] change) {
    if (change[PiecedWrite.ROW_ID] == null) {
      write.requireChecks(change, this::flush);
    }
    unsent.add(change);
    unsentBytes += ValueSizes.of(Arrays.asList(change));
    if (write.rowByRow
        || unsent.size() >= PiecedWrite.LOT_ROWS
        || unsentBytes >= PiecedWrite.LOT_BYTES) {
      flush();
    }
  }

  private void flush() {
    List<@Nullable Object[]> lot = new ArrayList<>(unsent);
    unsent.clear();
    unsentBytes = 0;
    if (write.pieces.here().recheck() != null) {
      lot = locked(lot);
    }
    if (!lot.isEmpty()) {
      send(lot);
    }
  }

  /**
   * The changes that still apply once their rows are locked, each to the newest state of its row.
   */
  private List<@Nullable Object[]> locked(List<@Nullable Object[]> lot) {
    Map<@Nullable Object, @Nullable Object[]> newest = write.lock(lot);
    List<@Nullable Object[]> current = new ArrayList<>();
    for (@Nullable Object[] change : lot) {
      Object id = change[PiecedWrite.ROW_ID];
      @Nullable Object[] now = write.current(change, newest.get(id));
      if (now != null) {
        if (id != null) {
          write.requireChecks(now, this::flush);
        }
        current.add(now);
        write.noteChanged(now);
      }
    }
    return current;
  }

  private void send(List<@Nullable Object[]> changes) {
    Result result = write.send(write.pieces.write(), changes);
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
