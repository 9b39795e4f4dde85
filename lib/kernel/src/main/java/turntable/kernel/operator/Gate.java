package turntable.kernel.operator;

import java.util.List;
import turntable.kernel.eval.Evaluator;
import turntable.kernel.runtime.KeyHint;
import turntable.kernel.runtime.Operator;
import turntable.kernel.runtime.RowStream;
import turntable.kernel.runtime.Rows;
import turntable.kernel.runtime.Run;

/** Opens its input only if a condition that reads no row is true. */
public record Gate(Operator input, Evaluator condition) implements Operator {
  @Override
  public List<RowStream> open(Run run, List<KeyHint> hints, int maxStreams) {
    return condition.filter(Rows.ONE, run).size() == 0
        ? List.of(RowStream.EMPTY)
        : input.open(run, hints, maxStreams);
  }
}
