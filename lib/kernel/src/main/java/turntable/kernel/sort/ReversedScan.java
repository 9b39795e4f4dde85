package turntable.kernel.sort;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.function.ToLongFunction;
import java.util.stream.IntStream;
import turntable.kernel.runtime.KeyHint;
import turntable.kernel.runtime.Operator;
import turntable.kernel.runtime.RowStream;
import turntable.kernel.runtime.Rows;
import turntable.kernel.runtime.Run;

/**
 * The first rows of the opposite order to the input's. It reads the input's streams from the last,
 * and only as many as the reader needs.
 */
public record ReversedScan(Operator input, Ordering ordering, ToLongFunction<Run> wanted)
    implements Operator {
  /** The more streams the input has, the less of it is read. */
  private static final int STREAMS = 512;

  /** More rows than this go through a sorter, which can spill. */
  private static final int MAX_KEPT_ROWS = 10_000;

  @Override
  public List<RowStream> open(Run run, List<KeyHint> hints, int maxStreams) {
    long count = wanted.applyAsLong(run);
    if (count > MAX_KEPT_ROWS) {
      return new Sort(input, ordering, wanted).open(run, hints, maxStreams);
    }
    List<RowStream> streams = input.open(run, List.of(), STREAMS).reversed();
    return List.of(
        RowStream.concat(
            Operator.each(
                streams, stream -> RowStream.deferred(() -> lastRowsReversed(stream, count)))));
  }

  private static RowStream lastRowsReversed(RowStream stream, long count) {
    Deque<Rows> kept = new ArrayDeque<>();
    long size = 0;
    for (Rows rows = stream.next(); rows != null; rows = stream.next()) {
      kept.addFirst(rows);
      size += rows.size();
      while (kept.size() > 1 && size - kept.getLast().size() >= count) {
        size -= kept.removeLast().size();
      }
    }
    RowStream backwards = kept::poll;
    return backwards.map(rows ->
        rows.pick(
            IntStream.range(0, rows.size()).map(row -> rows.size() - 1 - row).toArray(),
            rows.size()));
  }
}
