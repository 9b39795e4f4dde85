package turntable.engine.write.piece;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import turntable.engine.run.AgainException;
import turntable.engine.run.PlannedQuery;
import turntable.engine.write.apply.LockedRows;
import turntable.engine.write.apply.RowWrite;
import turntable.engine.write.apply.WriteRun;
import turntable.engine.write.rows.Layout;
import turntable.engine.write.rows.Proposal;
import turntable.engine.write.rows.RowKey;
import turntable.engineapi.KeyReport;
import turntable.engineapi.LockMode;
import turntable.engineapi.Stage;
import turntable.engineapi.Values;
import turntable.kernel.vector.Batch;
import turntable.kernel.vector.Batches;
import turntable.sql.plan.Program;
import turntable.table.Row;

/** A write with triggers at one of its stages. All its state is in the call's variables. */
record StagedWrite(Stage stage, List<@Nullable Object> variables) {
  private static final List<Program.Action> ACTIONS = List.of(Program.Action.values());

  /** Whether the stage's variable is set. For a row, that says that it has been proposed. */
  boolean holds() {
    Object value = ofRow(Stage.ACTION);
    return value != null && !value.equals(false);
  }

  /** For {@link Stage.Kind#PROPOSE}. Nothing is written yet. */
  List<Proposal> proposeAll(WriteRun run, LockedRows rows) {
    List<Proposal> proposals = run.proposals(run.open());
    if (proposals.size() > stage.rows().size()) {
      throw AgainException.stepByStep();
    }
    if (proposals.size() > 1 && !proposals.getFirst().inserts()) {
      proposals = inOrder(proposals, run, rows);
    }
    variables.set(stage.write() + Stage.COUNT, 0L);
    variables.set(stage.write() + Stage.FIRST_STAMP, run.stamp());
    for (int i = 0; i < proposals.size(); i++) {
      keep(proposals.get(i), stage.rows().get(i), run.layout(), rows);
    }
    return List.of();
  }

  /**
   * As a proxy would fire their triggers. It alone deals with keys that make way for each other.
   */
  private static List<Proposal> inOrder(List<Proposal> proposals, WriteRun run, LockedRows rows) {
    Layout layout = run.layout();
    if (proposals.stream().map(Proposal::id).distinct().count() < proposals.size()
        || !proposals.stream()
            .allMatch(each ->
                layout.haveSameKeyColumns(
                    storedOf(each, rows), each.toRow(each.id(), 0, layout)))) {
      throw AgainException.stepByStep();
    }
    return run.program().recheck() == null
        ? proposals.stream().sorted(Proposal.AS_WRITTEN).toList()
        : proposals;
  }

  private static Row storedOf(Proposal proposal, LockedRows rows) {
    return requireNonNull(rows.peek(proposal.oldKey()));
  }

  private void keep(Proposal proposal, int row, Layout layout, LockedRows rows) {
    int width = layout.columns();
    List<@Nullable Object> changed = Arrays.asList(proposal.changed());
    variables.set(row + Stage.ACTION, (long) proposal.action().ordinal());
    variables.set(row + Stage.ID, proposal.id());
    variables.set(row + Stage.STAMP, proposal.stamp());
    if (changed.size() > width) {
      variables.set(row + Stage.EXTRAS, Values.encode(changed.subList(width, changed.size())));
    }
    setColumns(row + Stage.COLUMNS, proposal.changed(), width);
    if (!proposal.inserts()) {
      LockMode mode =
          proposal.action() == Program.Action.DELETE ? LockMode.CHANGE_KEY : LockMode.CHANGE;
      rows.take(proposal.oldKey(), mode).keep(mode);
      setColumns(row + Stage.COLUMNS + width, storedOf(proposal, rows).values(), width);
    }
  }

  private void setColumns(int first, @Nullable Object[] values, int width) {
    for (int i = 0; i < width; i++) {
      variables.set(first + i, values[i]);
    }
  }

  /** For {@link Stage.Kind#WRITE}: the row's change, as its triggers have left it. */
  List<Proposal> proposeOne(WriteRun run, LockedRows rows, RowWrite write) {
    Layout layout = run.layout();
    List<@Nullable Object> changed = new ArrayList<>(columns(0, layout));
    if (ofRow(Stage.EXTRAS) instanceof byte[] extras) {
      changed.addAll(Values.decode(extras));
    }
    RowKey key = action() == Program.Action.INSERT ? null : keyOf(layout.columns(), layout);
    if (key != null) {
      requireUntouched(rows.peek(key));
    } else if (stage.rows().size() > 1) {
      write.leaveUpdatesTo(update -> keep(update, stage.rows().getLast(), layout, rows));
    }
    return List.of(
        new Proposal(action(), number(Stage.ID), number(Stage.STAMP), key, changed.toArray()));
  }

  /**
   * A proxy has the words for an upsert that meets a row of its own statement. {@code met} is one
   * of its own piece.
   */
  void requireOlderOccupant(@Nullable Row met) {
    if (met != null
        && stage.kind() == Stage.Kind.WRITE
        && stage.rows().size() > 1
        && met.stamp() >= (Long) requireNonNull(variables.get(stage.write() + Stage.FIRST_STAMP))) {
      throw AgainException.stepByStep();
    }
  }

  private void requireUntouched(@Nullable Row stored) {
    if (stored == null
        || stored.id() != number(Stage.ID)
        || stored.stamp() != number(Stage.STAMP)) {
      throw AgainException.stepByStep();
    }
  }

  /** Returns whether the row was written. */
  boolean note(StepWrite write) {
    if (write.count() == 0) {
      return false;
    }
    int row = stage.rows().getFirst();
    variables.set(stage.write() + Stage.COUNT, count() + write.count());
    if (!write.returned().isEmpty()) {
      List<@Nullable Object[]> all = new ArrayList<>(returnedRows());
      all.addAll(Batches.rows(Batches.stream(write.returned())));
      variables.set(
          stage.write() + Stage.RETURNED, Values.encodeRows(all.iterator(), Integer.MAX_VALUE));
    }
    for (Row written : write.effect().rows()) {
      if (!written.deleted()) {
        variables.set(row + Stage.ID, written.id());
        variables.set(row + Stage.STAMP, written.stamp());
      }
    }
    List<@Nullable Object> keys = new ArrayList<>();
    write.keys().forEach(report -> keys.add(report.keys()));
    variables.set(row + Stage.KEYS, Values.encode(keys));
    return true;
  }

  /**
   * What the row has done to each foreign key. A trigger that changed it since may have undone
   * that.
   */
  List<KeyReport> keys(Layout layout, Function<RowKey, @Nullable Row> finder) {
    if (action() != Program.Action.DELETE) {
      requireUntouched(finder.apply(keyOf(0, layout)));
    }
    return Values.decode((byte[]) requireNonNull(ofRow(Stage.KEYS))).stream()
        .map(keys -> new KeyReport((byte[]) requireNonNull(keys), List.of(), null, null))
        .toList();
  }

  long count() {
    return (Long) requireNonNull(variables.get(stage.write() + Stage.COUNT));
  }

  List<Batch> returned(@Nullable PlannedQuery returning) {
    List<@Nullable Object[]> rows = returnedRows();
    return rows.isEmpty()
        ? List.of()
        : List.of(Batches.of(requireNonNull(returning).types(), rows));
  }

  private List<@Nullable Object[]> returnedRows() {
    return variables.get(stage.write() + Stage.RETURNED) instanceof byte[] rows
        ? Values.decodeRows(rows)
        : List.of();
  }

  private RowKey keyOf(int firstColumn, Layout layout) {
    return layout.primaryKey(
        new Row(number(Stage.ID), 0, false, columns(firstColumn, layout).toArray()));
  }

  private List<@Nullable Object> columns(int first, Layout layout) {
    int start = stage.rows().getFirst() + Stage.COLUMNS + first;
    return variables.subList(start, start + layout.columns());
  }

  private Program.Action action() {
    return ACTIONS.get((int) number(Stage.ACTION));
  }

  private long number(int variable) {
    return (Long) requireNonNull(ofRow(variable));
  }

  private @Nullable Object ofRow(int variable) {
    return variables.get(stage.rows().getFirst() + variable);
  }
}
