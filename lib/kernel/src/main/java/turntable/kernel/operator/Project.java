package turntable.kernel.operator;

import java.util.List;
import turntable.kernel.eval.Evaluator;
import turntable.kernel.runtime.KeyHint;
import turntable.kernel.runtime.Operator;
import turntable.kernel.runtime.RowStream;
import turntable.kernel.runtime.Rows;
import turntable.kernel.runtime.Run;

/** Computes columns and passes others on. */
public final class Project implements Operator {
  private final Operator input;
  private final int inputWidth;
  private final List<Evaluator> computed;
  private final Pace pace;
  private final int[] origins;

  /** For each output, its place among the input's columns followed by the computed ones. */
  private final int[] places;

  /** {@code origins} has each output's place in the input, or -1 for the next computed column. */
  public Project(
      Operator input, int inputWidth, int[] origins, List<Evaluator> computed, Pace pace) {
    this.input = input;
    this.inputWidth = inputWidth;
    this.origins = origins;
    this.computed = computed;
    this.pace = pace;
    places = origins.clone();
    for (int i = 0, next = inputWidth; i < places.length; i++) {
      if (places[i] < 0) {
        places[i] = next++;
      }
    }
  }

  @Override
  public Operator lending() {
    return pace == Pace.FREE
        ? new Project(input.lending(), inputWidth, origins, computed, pace)
        : this;
  }

  @Override
  public List<RowStream> open(Run run, List<KeyHint> hints, int maxStreams) {
    List<RowStream> streams =
        input.open(run, KeyHint.through(hints, origins), pace.limit(maxStreams));
    if (computed.isEmpty()) {
      return Operator.each(streams, stream -> stream.map(rows -> rows.select(places)));
    }
    return Operator.each(
        streams,
        stream ->
            pace.apply(
                stream,
                rows -> {
                  Rows results = new Rows(Evaluator.evaluateAll(computed, rows, run), rows.size());
                  return rows.beside(results).select(places);
                }));
  }
}
