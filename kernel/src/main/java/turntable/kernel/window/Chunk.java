package turntable.kernel.window;

import turntable.kernel.eval.Evaluator;
import turntable.kernel.runtime.Rows;
import turntable.kernel.runtime.Run;
import turntable.kernel.sort.Ordering;
import turntable.kernel.vector.Vector;

/**
 * Consecutive sorted rows, which are whole partitions unless every function has a lesser {@link
 * Reach}.
 */
record Chunk(Rows rows, Run run, Spans partitions, Ordering order, Spans peers) {
  Chunk(Rows rows, Run run, Spans partitions, Ordering order) {
    this(rows, run, partitions, order, Spans.of(rows, order, partitions));
  }

  int size() {
    return rows.size();
  }

  Vector evaluate(Evaluator evaluator) {
    return evaluator.evaluate(rows, run);
  }
}
