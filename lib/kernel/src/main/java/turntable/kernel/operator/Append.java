package turntable.kernel.operator;

import java.util.ArrayList;
import java.util.List;
import turntable.kernel.runtime.KeyHint;
import turntable.kernel.runtime.Operator;
import turntable.kernel.runtime.RowStream;
import turntable.kernel.runtime.Run;

/** The rows of one input, then those of the other. */
public record Append(Operator first, Operator second) implements Operator {
  @Override
  public List<RowStream> open(Run run, List<KeyHint> hints, int maxStreams) {
    if (maxStreams == 1) {
      RowStream later = RowStream.deferred(() -> RowStream.concat(second.open(run, hints, 1)));
      return List.of(RowStream.concat(List.of(RowStream.concat(first.open(run, hints, 1)), later)));
    }
    List<RowStream> streams = new ArrayList<>(first.open(run, hints, maxStreams / 2));
    streams.addAll(second.open(run, hints, maxStreams / 2));
    return streams;
  }
}
