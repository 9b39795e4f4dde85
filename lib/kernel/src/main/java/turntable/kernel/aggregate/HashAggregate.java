package turntable.kernel.aggregate;

import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import org.jspecify.annotations.Nullable;
import turntable.kernel.operator.Pace;
import turntable.kernel.runtime.KeyHint;
import turntable.kernel.runtime.Operator;
import turntable.kernel.runtime.Parallel;
import turntable.kernel.runtime.RowStream;
import turntable.kernel.runtime.Rows;
import turntable.kernel.runtime.Run;
import turntable.kernel.vector.Batch;
import turntable.sql.type.SqlType;

/**
 * Groups its input by its first columns, and returns the keys followed by the aggregates. Groups
 * come in order of first appearance unless they spill.
 *
 * @param keysOfNoRows the groups that exist even if the input is empty, as an empty grouping set
 *     does
 */
public record HashAggregate(
    Operator input,
    List<SqlType> keyTypes,
    List<Aggregation> calls,
    @Nullable Batch keysOfNoRows,
    Pace pace)
    implements Operator {
  @Override
  public List<RowStream> open(Run run, List<KeyHint> hints, int maxStreams) {
    Groups first = new Groups(this, run, 0);
    int most = pace.limit(run.resources().maxStreams());
    List<KeyHint> keyHints = KeyHint.through(hints, Rows.sequence(0, keyTypes.size()));
    AtomicBoolean used = new AtomicBoolean();
    List<RowStream> inputs = input.open(run, keyHints, most > 1 && first.canMerge() ? most : 1);
    List<Groups> partials =
        Parallel.collect(
            run,
            pace == Pace.ROW_BY_ROW
                ? Operator.each(inputs, rows -> rows.flatMap(Pace::singly))
                : inputs,
            () -> used.getAndSet(true) ? new Groups(this, run, 0) : first,
            Groups::add,
            Groups::leave);
    Groups all = partials.getFirst();
    if (partials.size() > 1 && !all.tryMerge(partials.subList(1, partials.size()))) {
      return List.of(Overflow.group(partials.stream().map(Groups::moveToDisk).toList()));
    }
    if (all.isEmpty() && keysOfNoRows != null) {
      all.addEmpty(Rows.of(keysOfNoRows));
    }
    return List.of(all.finish());
  }
}
