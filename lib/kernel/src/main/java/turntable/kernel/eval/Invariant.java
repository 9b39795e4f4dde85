package turntable.kernel.eval;

import org.jspecify.annotations.Nullable;
import turntable.kernel.runtime.Rows;
import turntable.kernel.runtime.Run;
import turntable.kernel.runtime.Slot;
import turntable.kernel.vector.Vector;
import turntable.kernel.vector.Vectors;

/** An expression that reads no row. It is computed once in a run, when the first row needs it. */
record Invariant(Evaluator expression, Slot slot, boolean cannotFail) implements Evaluator {
  @Override
  public Vector evaluate(Rows rows, Run run) {
    return repeated(rows.size(), run);
  }

  Vector repeated(int count, Run run) {
    Vector known = known(run);
    if (known.size() < count) {
      known = Vectors.repeat(known, 0, count);
      run.put(slot, known);
    }
    return Vectors.slice(known, 0, count);
  }

  @Override
  public @Nullable Object value(Run run) {
    return known(run).get(0);
  }

  private Vector known(Run run) {
    if (run.peek(slot) instanceof Vector known) {
      return known;
    }
    Vector computed = expression.evaluate(Rows.ONE, run.at(slot.depth()));
    run.put(slot, computed);
    return computed;
  }
}
