package turntable.kernel.eval;

import turntable.kernel.runtime.Rows;
import turntable.kernel.runtime.Run;
import turntable.kernel.vector.Vector;

/** One of the input's columns. */
public record ColumnValue(int index) implements Evaluator {
  @Override
  public Vector evaluate(Rows rows, Run run) {
    return rows.column(index);
  }

  @Override
  public boolean cannotFail() {
    return true;
  }
}
