package turntable.kernel.eval;

import turntable.kernel.runtime.Rows;
import turntable.kernel.runtime.Run;
import turntable.kernel.vector.Vector;

/** IS NULL, or with {@code wantsNull} false IS NOT NULL. */
record NullTest(Evaluator operand, boolean wantsNull) implements Evaluator {
  @Override
  public Vector evaluate(Rows rows, Run run) {
    boolean[] nulls = Flags.ofNulls(operand.evaluate(rows, run));
    return new Vector.Booleans(
        wantsNull ? nulls : Flags.not(nulls, rows.size()), null, rows.size());
  }

  @Override
  public Rows filter(Rows rows, Run run) {
    return Selection.keep(rows, Flags.ofNulls(operand.evaluate(rows, run)), wantsNull);
  }

  @Override
  public boolean cannotFail() {
    return operand.cannotFail();
  }
}
