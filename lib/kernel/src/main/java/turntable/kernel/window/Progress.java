package turntable.kernel.window;

import org.jspecify.annotations.Nullable;
import turntable.sql.function.AggregateFunction;

/** What one function has seen of a partition in earlier chunks. */
record Progress(long rows, long peerGroups, AggregateFunction.@Nullable Accumulator accumulator) {
  static final Progress NONE = new Progress(0, 0, null);

  /** How many rows of its partition come before a row of the next chunk. */
  long rowsBefore(int row, Chunk chunk) {
    int start = chunk.partitions().start(row);
    return (start == 0 ? rows : 0) + row - start;
  }

  long peerGroupsBefore(int row, Chunk chunk) {
    int start = chunk.partitions().start(row);
    return (start == 0 ? peerGroups : 0) + chunk.peers().number(row) - chunk.peers().number(start);
  }

  /** The progress through the chunk's last partition. */
  Progress after(Chunk chunk, AggregateFunction.@Nullable Accumulator total) {
    int last = chunk.size() - 1;
    return new Progress(rowsBefore(last, chunk) + 1, peerGroupsBefore(last, chunk) + 1, total);
  }
}
