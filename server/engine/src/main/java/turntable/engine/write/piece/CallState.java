package turntable.engine.write.piece;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import turntable.engine.run.AgainException;
import turntable.engineapi.Flow;
import turntable.engineapi.Partnership;
import turntable.engineapi.Values;
import turntable.sql.SqlException;
import turntable.sql.SqlState;
import turntable.sql.bind.Assignments;
import turntable.sql.type.Environment;

/** The variables of the stored function that a run of a piece is in, and where it goes on. */
final class CallState {
  private List<@Nullable Object> variables = List.of();

  /** The variables that a step has set whose result has not been heard yet. */
  private final BitSet unknown = new BitSet(0);

  private int step;
  private int leap;
  private boolean guarded;

  boolean skips(int index) {
    return index < step + leap;
  }

  void enter(int index, Flow flow) {
    step = index;
    leap = 0;
    guarded = flow.guarded();
    if (flow.start() != null) {
      variables = new ArrayList<>(Values.decode(flow.start()));
      unknown.clear();
    }
  }

  boolean knowsInputsOf(Flow flow) {
    return unknown.isEmpty() || flow.inputs().stream().noneMatch(unknown::get);
  }

  void addInputs(Flow flow, Map<Integer, @Nullable Object> parameters) {
    for (int i = 0; i < flow.inputs().size(); i++) {
      parameters.put(i, variables.get(flow.inputs().get(i)));
    }
  }

  private static boolean counts(Flow flow) {
    return flow.use() == Flow.Use.STATEMENT || flow.use() == Flow.Use.STRICT;
  }

  /** The variables that a step sets. */
  static List<Integer> setBy(Flow flow) {
    List<Integer> set =
        new ArrayList<>(counts(flow) ? List.of(Flow.FOUND, Flow.ROW_COUNT) : List.of());
    flow.into().forEach(into -> set.add(into.variable()));
    return set;
  }

  /** Goes on as most calls do: the step finds one row, and no test leads to an error. */
  void guess(Flow flow) {
    if (counts(flow)) {
      setCount(1);
    }
    flow.into().forEach(into -> unknown.set(into.variable()));
    leap = likelyLeap(flow);
  }

  private static int likelyLeap(Flow flow) {
    return flow.use() == Flow.Use.TEST && flow.otherwise() >= 0 ? flow.otherwise() : flow.next();
  }

  boolean leapsAsGuessed(Flow flow) {
    return leap == likelyLeap(flow);
  }

  /** For the other writer, once the step has been left. */
  Partnership.Left left(Flow flow) {
    List<@Nullable Object> values = new ArrayList<>();
    setBy(flow).forEach(variable -> values.add(variables.get(variable)));
    return new Partnership.Left(step, leap, Values.encode(values));
  }

  /** For a step that the other writer has run. */
  void leave(Flow flow, Partnership.Left left) {
    Iterator<@Nullable Object> values = Values.decode(left.values()).iterator();
    setBy(flow).forEach(variable -> set(variable, values.next()));
    leap = left.leap();
  }

  private void setCount(long count) {
    set(Flow.FOUND, count > 0);
    set(Flow.ROW_COUNT, count);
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
      setCount(Math.max(changed, rows.size()));
    }
    for (int i = 0; i < flow.into().size(); i++) {
      Flow.Into into = flow.into().get(i);
      Object value = rows.isEmpty() ? null : rows.getFirst()[i];
      set(into.variable(), Assignments.convert(value, into.from(), into.to(), session));
    }
    leap =
        tests && (rows.isEmpty() || !Boolean.TRUE.equals(rows.getFirst()[0]))
            ? flow.otherwise()
            : flow.next();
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
