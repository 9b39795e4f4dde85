package turntable.kernel.operator;

import java.util.List;
import turntable.kernel.eval.Evaluator;
import turntable.kernel.runtime.KeyHint;
import turntable.kernel.runtime.Operator;
import turntable.kernel.runtime.RowStream;
import turntable.kernel.runtime.Run;

/** Keeps the rows for which a condition is true. */
public record Filter(Operator input, Evaluator condition, Pace pace) implements Operator {
  @Override
  public Operator lending() {
    return pace == Pace.FREE ? new Filter(input.lending(), condition, pace) : this;
  }

  @Override
  public List<RowStream> open(Run run, List<KeyHint> hints, int maxStreams) {
    return Operator.each(
        input.open(run, hints, pace.limit(maxStreams)),
        stream -> pace.apply(stream, rows -> condition.filter(rows, run)));
  }
}
