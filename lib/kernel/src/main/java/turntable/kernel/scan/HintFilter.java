package turntable.kernel.scan;

import java.util.List;
import java.util.function.UnaryOperator;
import turntable.kernel.eval.Selection;
import turntable.kernel.runtime.KeyHint;
import turntable.kernel.runtime.Operator;
import turntable.kernel.runtime.RowStream;
import turntable.kernel.runtime.Rows;
import turntable.kernel.runtime.Run;

/**
 * Drops the rows that a join further up will drop, before other work is spent on them. It gives up
 * on a hint that drops few.
 */
public record HintFilter(Operator input) implements Operator {
  private static final int TRIAL_ROWS = 4096;

  /** Below this, the test costs more than it can save. */
  private static final int MIN_BATCH_ROWS = 32;

  @Override
  public Operator lending() {
    return new HintFilter(input.lending());
  }

  @Override
  public List<RowStream> open(Run run, List<KeyHint> hints, int maxStreams) {
    List<RowStream> streams = input.open(run, hints, maxStreams);
    for (KeyHint hint : hints) {
      streams = Operator.each(streams, stream -> stream.map(new Trial(hint)));
    }
    return streams;
  }

  private static final class Trial implements UnaryOperator<Rows> {
    private final KeyHint hint;
    private long tested;
    private long passed;

    Trial(KeyHint hint) {
      this.hint = hint;
    }

    @Override
    public Rows apply(Rows rows) {
      if (rows.size() < MIN_BATCH_ROWS || (tested >= TRIAL_ROWS && passed > tested / 2)) {
        return rows;
      }
      Selection found =
          Selection.where(hint.keys().mayContain(rows.column(hint.column())), true, rows.size());
      tested += rows.size();
      passed += found.count();
      return found.of(rows);
    }
  }
}
