package turntable.kernel.eval;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import turntable.kernel.runtime.Rows;
import turntable.kernel.runtime.Run;
import turntable.kernel.vector.Form;
import turntable.kernel.vector.Vector;
import turntable.kernel.vector.Vectors;

/**
 * CASE and COALESCE. A branch takes the rows for which its condition is true or, if it has none,
 * for which its result is not NULL. It is evaluated only over the rows that reach it.
 */
record Choice(List<Branch> branches, Evaluator otherwise, Form form) implements Evaluator {
  record Branch(@Nullable Evaluator condition, Evaluator result) {}

  @Override
  public Vector evaluate(Rows rows, Run run) {
    return Portion.merge(pieces(rows, run), form, rows.size());
  }

  @Override
  public List<Portion> pieces(Rows rows, Run run) {
    List<Portion> pieces = new ArrayList<>();
    Rows left = rows;
    int[] places = null;
    for (Branch branch : branches) {
      Evaluator condition = branch.condition;
      Vector tested = (condition == null ? branch.result : condition).evaluate(left, run);
      boolean[] flags = condition == null ? Flags.ofNulls(tested) : Selection.isTrue(tested);
      Selection taken = Selection.among(left, flags, condition != null);
      if (taken.count() == left.size()) {
        pieces.add(
            new Portion(condition == null ? tested : branch.result.evaluate(left, run), places));
        return pieces;
      }
      if (taken.count() > 0) {
        Vector values =
            condition == null
                ? Vectors.gather(tested, taken.rows(), taken.count(), left.scratch())
                : branch.result.evaluate(taken.of(left), run);
        Selection rest = Selection.among(left, flags, condition == null);
        pieces.add(new Portion(values, places == null ? taken.rows() : taken.of(places)));
        places = places == null ? rest.rows() : rest.of(places);
        left = rest.of(left);
      }
    }
    pieces.add(new Portion(otherwise.evaluate(left, run), places));
    return pieces;
  }
}
