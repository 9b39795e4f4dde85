package turntable.kernel.aggregate;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;
import turntable.kernel.eval.Selection;
import turntable.kernel.hash.KeyTable;
import turntable.kernel.runtime.Reservation;
import turntable.kernel.runtime.RowStream;
import turntable.kernel.runtime.Rows;
import turntable.kernel.runtime.Run;
import turntable.kernel.sort.Sorter;
import turntable.kernel.vector.Vector;

/**
 * Gives other states their rows in order, or without repeats. Rows wait in a sorter, except that an
 * aggregate which cares for no order drops repeats by hash while memory lasts.
 */
final class ArrangedStates implements States {
  private final States target;
  private final Aggregation call;
  private final Sorter sorter;
  private final Reservation memory;
  private final @Nullable KeyTable seen;
  private boolean full;

  ArrangedStates(States target, Aggregation call, Run run) {
    this.target = target;
    this.call = call;
    this.memory = new Reservation(run);
    sorter = new Sorter(run, call.arrangement(), Sorter.ALL);
    seen =
        call.distinct() && target instanceof Mergeable
            ? new KeyTable(call.groupAndArgumentTypes(), true)
            : null;
  }

  /** The arguments are followed by the sort keys. */
  @Override
  public void add(int[] groups, int groupCount, Vector[] arguments, int size) {
    long[] numbers = new long[size];
    Arrays.setAll(numbers, row -> groups[row]);
    Rows rows =
        new Rows(new Vector[] {new Vector.Longs(numbers, null, size)}, size)
            .beside(new Rows(arguments, size));
    if (seen == null) {
      sorter.add(rows);
    } else if (full) {
      sorter.add(Selection.whereFound(seen.ids(rows, false), false).of(rows));
    } else {
      pass(seen.addNew(rows), groupCount);
      full = !memory.tryHold(seen.bytes());
    }
  }

  private void pass(Rows rows, int groupCount) {
    long[] numbers = ((Vector.Longs) rows.column(0)).values();
    int[] groups = new int[rows.size()];
    Arrays.setAll(groups, row -> (int) numbers[row]);
    target.add(
        groups,
        groupCount,
        rows.select(Rows.sequence(1, call.arguments().size())).toBatch().columns(),
        rows.size());
  }

  @Override
  public Vector finish(int groupCount) {
    memory.release();
    RowStream sorted = sorter.finish();
    (call.distinct() ? sorted.map(call.arrangement().firstOfEachRun()) : sorted)
        .forEach(rows -> {
          pass(rows, groupCount);
          memory.hold(target.bytes(), "the values of an aggregate");
        });
    memory.release();
    return target.finish(groupCount);
  }

  @Override
  public long bytes() {
    return target.bytes();
  }
}
