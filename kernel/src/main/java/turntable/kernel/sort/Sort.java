package turntable.kernel.sort;

import java.util.List;
import java.util.function.ToLongFunction;
import turntable.kernel.runtime.KeyHint;
import turntable.kernel.runtime.Operator;
import turntable.kernel.runtime.Parallel;
import turntable.kernel.runtime.RowStream;
import turntable.kernel.runtime.Run;

/**
 * Sorts its input.
 *
 * @param wanted how many of the first rows the reader will take
 * @param reversed whether the input has exactly the opposite order, so that the first rows are in
 *     its last streams
 */
public record Sort(Operator input, Ordering ordering, ToLongFunction<Run> wanted, boolean reversed)
    implements Operator {
  /** The more streams a reversed input has, the less of it is read. */
  private static final int REVERSED_STREAMS = 512;

  @Override
  public List<RowStream> open(Run run, List<KeyHint> hints, int maxStreams) {
    long count = wanted.applyAsLong(run);
    if (reversed) {
      List<RowStream> streams = input.open(run, List.of(), REVERSED_STREAMS).reversed();
      return List.of(
          RowStream.concat(
              Operator.each(
                  streams, stream -> RowStream.deferred(() -> sort(run, List.of(stream), count)))));
    }
    return List.of(sort(run, input.split(run, count == Sorter.ALL ? hints : List.of()), count));
  }

  private RowStream sort(Run run, List<RowStream> streams, long count) {
    List<Sorter> sorters =
        Parallel.collect(run, streams, () -> new Sorter(run, ordering, count), Sorter::add);
    sorters.subList(1, sorters.size()).forEach(sorters.getFirst()::absorb);
    return sorters.getFirst().finish();
  }
}
