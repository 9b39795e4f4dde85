package turntable.kernel.operator;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import turntable.kernel.runtime.KeyHint;
import turntable.kernel.runtime.Operator;
import turntable.kernel.runtime.RowStream;
import turntable.kernel.runtime.Rows;
import turntable.kernel.runtime.Run;
import turntable.kernel.vector.Batch;
import turntable.kernel.vector.Batches;

/**
 * Runs its right side again for each row of its left.
 *
 * @param bound the left columns that the right side reads
 * @param padding for a left join, the row of NULLs that stands in for no rows
 */
public record Lateral(
    Operator left, Operator right, int[] bound, int rightSlots, @Nullable Batch padding, Pace pace)
    implements Operator {
  @Override
  public List<RowStream> open(Run run, List<KeyHint> hints, int maxStreams) {
    return Operator.each(
        left.open(run, List.of(), pace.limit(maxStreams)),
        stream -> stream.flatMap(rows -> new Expansion(run, rows)));
  }

  /**
   * Gathers the right side's rows for several left rows into one batch. The batches grow, in case
   * the reader wants little.
   */
  private final class Expansion implements RowStream {
    private final Run run;
    private final Rows outer;
    private final Batch bindings;
    private RowStream inner = EMPTY;
    private int row = -1;
    private boolean matched = true;
    private int enough = 1;

    Expansion(Run run, Rows outer) {
      this.run = run;
      this.outer = outer;
      this.bindings = outer.select(bound).toBatch();
    }

    @Override
    public @Nullable Rows next() {
      List<Batch> parts = new ArrayList<>();
      IntArrayList owners = new IntArrayList();
      for (Batch part = nextPart();
          part != null;
          part = owners.size() < enough ? nextPart() : null) {
        parts.add(part);
        for (int i = 0; i < part.size(); i++) {
          owners.add(row);
        }
      }
      enough = pace == Pace.ROW_BY_ROW ? 1 : Math.min(2 * enough, Batches.ROWS);
      return parts.isEmpty()
          ? null
          : outer.pick(owners.elements(), owners.size()).beside(Rows.of(Batches.concat(parts)));
    }

    private @Nullable Batch nextPart() {
      while (true) {
        Rows rows = inner.next();
        if (rows != null || (!matched && padding != null)) {
          matched = true;
          return rows == null ? padding : rows.toBatch();
        }
        if (row + 1 == outer.size()) {
          return null;
        }
        run.environment().checkCancelled();
        matched = false;
        inner = run.stream(right, Batches.row(bindings, ++row), rightSlots);
      }
    }
  }
}
