package turntable.kernel.eval;

import java.util.List;
import org.jspecify.annotations.Nullable;
import turntable.kernel.runtime.Rows;
import turntable.kernel.runtime.Run;
import turntable.kernel.vector.Vector;

/**
 * A compiled expression. It is never evaluated over no rows, so it fails only if some row reaches
 * it.
 */
@FunctionalInterface
public interface Evaluator {
  Vector evaluate(Rows rows, Run run);

  /** The rows for which this condition is true. */
  default Rows filter(Rows rows, Run run) {
    return Selection.keep(rows, Selection.isTrue(evaluate(rows, run)), true);
  }

  /**
   * The result before it is merged into one vector. Numerics of different scales stay Decimals only
   * while they are apart.
   */
  default List<Portion> pieces(Rows rows, Run run) {
    return List.of(new Portion(evaluate(rows, run), null));
  }

  /**
   * Whether it is cheap and raises no error, so that it may be evaluated over rows that do not need
   * it.
   */
  default boolean cannotFail() {
    return false;
  }

  /** The value of an expression that reads no row. */
  default @Nullable Object value(Run run) {
    return evaluate(Rows.ONE, run).get(0);
  }

  static Vector[] evaluateAll(List<Evaluator> evaluators, Rows rows, Run run) {
    Vector[] vectors = new Vector[evaluators.size()];
    for (int i = 0; i < vectors.length; i++) {
      vectors[i] = evaluators.get(i).evaluate(rows, run);
    }
    return vectors;
  }
}
