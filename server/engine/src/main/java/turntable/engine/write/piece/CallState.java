package turntable.engine.write.piece;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import turntable.engine.run.AgainException;
import turntable.engineapi.Flow;
import turntable.engineapi.Partnership;
import turntable.engineapi.Piece;
import turntable.engineapi.Stage;
import turntable.engineapi.Values;
import turntable.sql.SqlException;
import turntable.sql.SqlState;
import turntable.sql.bind.Assignments;
import turntable.sql.type.Environment;

/**
 * The variables of the stored function or the triggers that a run of a piece is in, and where it
 * goes on.
 */
final class CallState {
  private static final byte[] NO_VALUES = Values.encode(List.of());
  private static final byte[] ONE_FOUND = Values.encode(List.of(true, 1L));

  private List<@Nullable Object> variables = List.of();

  /** The variables that a step has set whose result has not been heard yet. */
  private final BitSet unknown = new BitSet(0);

  private int step;
  private int leap;
  private boolean guarded;

  boolean skips(int index) {
    return index < step + leap;
  }

  /** {@code start} has the flow's, decoded. */
  void enter(int index, Flow flow, @Nullable List<@Nullable Object> start) {
    step = index;
    leap = 0;
    guarded = flow.guarded();
    if (start != null) {
      variables = new ArrayList<>(start);
      unknown.clear();
    }
    for (Flow.Whole record : flow.records()) {
      variables.set(
          record.variable(),
          record.shape().row(record.fields().stream().map(variables::get).toArray()));
    }
  }

  boolean knowsInputsOf(Flow flow) {
    return unknown.isEmpty()
        || (flow.stage() == null && unknown.stream().noneMatch(variable -> reads(flow, variable)));
  }

  static boolean reads(Flow flow, int variable) {
    for (Flow.Whole record : flow.records()) {
      if (record.fields().contains(variable)) {
        return true;
      }
    }
    return flow.inputs().contains(variable);
  }

  static boolean assigns(Flow flow, int variable) {
    return flow.into().stream().anyMatch(into -> into.variable() == variable);
  }

  /** A copy of the variables, for a stage, which may read and set any. Otherwise it is empty. */
  List<@Nullable Object> ofStage(Piece.Step entered) {
    return stageOf(entered) == null ? List.of() : new ArrayList<>(variables);
  }

  /** {@code before} is from {@link #ofStage}. */
  @SuppressWarnings("ReferenceEquality")
  Map<Integer, @Nullable Object> changedSince(List<@Nullable Object> before) {
    Map<Integer, @Nullable Object> changed = new TreeMap<>();
    for (int i = 0; i < before.size(); i++) {
      if (before.get(i) != variables.get(i)) {
        changed.put(i, variables.get(i));
      }
    }
    return changed;
  }

  void setAll(Map<Integer, @Nullable Object> values) {
    values.forEach(this::set);
  }

  void addInputs(Flow flow, Map<Integer, @Nullable Object> parameters) {
    for (int i = 0; i < flow.inputs().size(); i++) {
      parameters.put(i, variables.get(flow.inputs().get(i)));
    }
  }

  private static boolean counts(Flow flow) {
    return flow.use() == Flow.Use.STATEMENT || flow.use() == Flow.Use.STRICT;
  }

  /** The variables that the step has set. {@code before} is from {@link #ofStage}. */
  List<Integer> setBy(Flow flow, List<@Nullable Object> before) {
    List<Integer> set =
        new ArrayList<>(counts(flow) ? List.of(flow.found(), flow.found() + 1) : List.of());
    flow.into().forEach(into -> set.add(into.variable()));
    set.addAll(changedSince(before).keySet());
    return set;
  }

  /** Goes on as most calls do: the step finds one row, and no test leads to an error. */
  void guess(Flow flow) {
    if (counts(flow)) {
      setCount(flow, 1);
    }
    flow.into().forEach(into -> unknown.set(into.variable()));
    Stage stage = flow.stage();
    if (stage != null) {
      unknown.set(stage.rows().stream().reduce(stage.write(), Math::min), variables.size());
    }
    leap = likelyLeap(flow);
  }

  private static int likelyLeap(Flow flow) {
    return flow.stage() == null && flow.use() == Flow.Use.TEST && flow.otherwise() >= 0
        ? flow.otherwise()
        : flow.next();
  }

  /** Whether a guess would do no harm. That of a stage leaves many variables unknown. */
  boolean isAsGuessed(Flow flow) {
    return flow.stage() == null && leap == likelyLeap(flow);
  }

  /** Whether {@link #guess} has done all that {@link #leave(Partnership.Left)} would. */
  static boolean wasGuessedRight(Flow flow, Partnership.Left left) {
    return flow.stage() == null
        && flow.into().isEmpty()
        && left.leap() == likelyLeap(flow)
        && Arrays.equals(left.values(), counts(flow) ? ONE_FOUND : NO_VALUES);
  }

  /** For the other writer, once the step has been left. */
  Partnership.Left left(List<Integer> set) {
    List<@Nullable Object> values = new ArrayList<>();
    set.forEach(variable -> values.add(variables.get(variable)));
    return new Partnership.Left(step, leap, set, Values.encode(values));
  }

  /** For a step that the other writer has run. */
  void leave(Partnership.Left left) {
    Iterator<@Nullable Object> values = Values.decode(left.values()).iterator();
    left.variables().forEach(variable -> set(variable, values.next()));
    leap = left.leap();
  }

  private void setCount(Flow flow, long count) {
    set(flow.found(), count > 0);
    set(flow.found() + 1, count);
  }

  private void set(int variable, @Nullable Object value) {
    variables.set(variable, value);
    unknown.clear(variable);
  }

  /** Takes what the step gave. {@code changed} is how many rows it wrote. */
  void leave(Flow flow, long changed, List<@Nullable Object[]> rows, Environment session) {
    boolean tests = flow.use() == Flow.Use.TEST;
    if (rows.size() > 1 && (tests || !flow.into().isEmpty())) {
      // PostgreSQL would have stopped before it locked them all.
      throw AgainException.stepByStep();
    }
    if (rows.isEmpty() && flow.use() == Flow.Use.STRICT) {
      throw new SqlException(SqlState.NO_DATA_FOUND, "query returned no rows");
    }
    if (counts(flow)) {
      setCount(flow, Math.max(changed, rows.size()));
    }
    for (int i = 0; i < flow.into().size(); i++) {
      Flow.Into into = flow.into().get(i);
      Object value = rows.isEmpty() ? null : rows.getFirst()[i];
      set(into.variable(), Assignments.convert(value, into.from(), into.to(), session));
    }
    goOn(flow, !tests || (!rows.isEmpty() && Boolean.TRUE.equals(rows.getFirst()[0])));
  }

  void goOn(Flow flow, boolean holds) {
    leap = holds ? flow.next() : flow.otherwise();
  }

  /** Null unless the step, which has been entered, is a part of a write with triggers. */
  @Nullable StagedWrite stageOf(Piece.Step entered) {
    Stage stage = entered.flow() == null ? null : entered.flow().stage();
    return stage == null ? null : new StagedWrite(stage, variables);
  }

  /** Call it once the step's foreign keys have been checked. */
  void throwIfExited() {
    if (leap == Flow.GIVE_UP) {
      throw AgainException.stepByStep();
    }
    if (leap < 0) {
      throw new SqlException(SqlState.RAISE_EXCEPTION, "a function raised an error");
    }
  }

  /** For a step whose foreign key has failed, so that the call has not gone on after all. */
  void stay() {
    leap = 0;
  }

  boolean handlesErrorsOf(int index) {
    return guarded && index == step && leap >= 0;
  }

  Flow.Halt halt() {
    return new Flow.Halt(step, Math.min(leap, 0), Values.encode(variables));
  }
}
