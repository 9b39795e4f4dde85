package turntable.kernel.sort;

import java.util.List;
import java.util.function.ToLongFunction;
import turntable.kernel.runtime.KeyHint;
import turntable.kernel.runtime.Operator;
import turntable.kernel.runtime.Parallel;
import turntable.kernel.runtime.RowStream;
import turntable.kernel.runtime.Run;

/** Sorts its input, of which the reader will take only the first {@code wanted} rows. */
public record Sort(Operator input, Ordering ordering, ToLongFunction<Run> wanted)
    implements Operator {
  @Override
  public List<RowStream> open(Run run, List<KeyHint> hints, int maxStreams) {
    long count = wanted.applyAsLong(run);
    List<RowStream> streams = input.split(run, count == Sorter.ALL ? hints : List.of());
    List<Sorter> sorters =
        Parallel.collect(run, streams, () -> new Sorter(run, ordering, count), Sorter::add);
    sorters.subList(1, sorters.size()).forEach(sorters.getFirst()::absorb);
    return List.of(sorters.getFirst().finish());
  }
}
