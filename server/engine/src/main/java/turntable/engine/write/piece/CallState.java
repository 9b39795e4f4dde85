package turntable.engine.write.piece;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import turntable.engine.run.AgainException;
import turntable.engineapi.Flow;
import turntable.engineapi.Values;
import turntable.sql.SqlException;
import turntable.sql.SqlState;
import turntable.sql.bind.Assignments;
import turntable.sql.type.Environment;

/** The variables of the stored function that a run of a piece is in, and where it goes on. */
final class CallState {
  private List<@Nullable Object> variables = List.of();
  private int step;
  private int leap;
  private boolean guarded;

  boolean skips(int index) {
    return index < step + leap;
  }

  /** Gives a step its parameters. */
  void enter(int index, Flow flow, Map<Integer, @Nullable Object> parameters) {
    step = index;
    leap = 0;
    guarded = flow.guarded();
    if (flow.start() != null) {
      variables = new ArrayList<>(Values.decode(flow.start()));
    }
    for (int i = 0; i < flow.inputs().size(); i++) {
      parameters.put(i, variables.get(flow.inputs().get(i)));
    }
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
    if (flow.use() == Flow.Use.STATEMENT || flow.use() == Flow.Use.STRICT) {
      long count = Math.max(changed, rows.size());
      variables.set(Flow.FOUND, count > 0);
      variables.set(Flow.ROW_COUNT, count);
    }
    for (int i = 0; i < flow.into().size(); i++) {
      Flow.Into into = flow.into().get(i);
      Object value = rows.isEmpty() ? null : rows.getFirst()[i];
      variables.set(into.variable(), Assignments.convert(value, into.from(), into.to(), session));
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
