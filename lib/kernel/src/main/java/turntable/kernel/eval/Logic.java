package turntable.kernel.eval;

import java.util.Arrays;
import java.util.List;
import turntable.kernel.runtime.Rows;
import turntable.kernel.runtime.Run;
import turntable.kernel.vector.Vector;

/** AND and OR. Each term sees only the rows that the terms before it left undecided. */
record Logic(boolean isAnd, List<Evaluator> terms) implements Evaluator {
  @SuppressWarnings("ShortCircuitBoolean") // A branch here would be mispredicted.
  @Override
  public Vector evaluate(Rows rows, Run run) {
    boolean[] values = new boolean[rows.size()];
    boolean[] nulls = new boolean[rows.size()];
    Arrays.fill(values, isAnd);
    int[] places = Rows.sequence(0, rows.size());
    Rows undecided = rows;
    for (int term = 0; term < terms.size() && undecided.size() > 0; term++) {
      var result = (Vector.Booleans) terms.get(term).evaluate(undecided, run);
      int[] open = new int[result.size()];
      int count = 0;
      for (int i = 0; i < open.length; i++) {
        boolean isNull = result.isNull(i);
        boolean decides = !isNull & (result.values()[i] != isAnd);
        int place = places[i];
        values[place] = decides != isAnd;
        nulls[place] = !decides & (nulls[place] | isNull);
        open[count] = i;
        places[count] = place;
        count += decides ? 0 : 1;
      }
      undecided = undecided.keep(open, count);
    }
    return new Vector.Booleans(values, nulls, rows.size());
  }

  @Override
  public Rows filter(Rows rows, Run run) {
    if (!isAnd && cannotFail()) {
      boolean[] passed = null;
      for (Evaluator term : terms) {
        passed = Flags.either(passed, Selection.isTrue(term.evaluate(rows, run)), rows.size());
      }
      return Selection.keep(rows, passed == null ? new boolean[rows.size()] : passed, true);
    }
    if (!isAnd) {
      return Evaluator.super.filter(rows, run);
    }
    Rows left = rows;
    for (int term = 0; term < terms.size() && left.size() > 0; term++) {
      left = terms.get(term).filter(left, run);
    }
    return left;
  }

  @Override
  public boolean cannotFail() {
    for (Evaluator term : terms) {
      if (!term.cannotFail()) {
        return false;
      }
    }
    return true;
  }

  static Evaluator not(Evaluator operand) {
    if (operand instanceof NullTest test) {
      return new NullTest(test.operand(), !test.wantsNull());
    }
    return (rows, run) -> {
      var result = (Vector.Booleans) operand.evaluate(rows, run);
      return new Vector.Booleans(
          Flags.not(result.values(), rows.size()), result.nulls(), rows.size());
    };
  }
}
