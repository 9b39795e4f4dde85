package turntable.kernel.window;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import turntable.kernel.runtime.KeyHint;
import turntable.kernel.runtime.Operator;
import turntable.kernel.runtime.Reservation;
import turntable.kernel.runtime.RowStream;
import turntable.kernel.runtime.Rows;
import turntable.kernel.runtime.Run;
import turntable.kernel.sort.Ordering;
import turntable.kernel.vector.Batch;
import turntable.kernel.vector.Batches;
import turntable.kernel.vector.RowOrder;
import turntable.kernel.vector.Vector;

/**
 * Appends window functions' results to input that is sorted by partition and then by the window's
 * order.
 */
public record Window(
    Operator input, Ordering partition, Ordering order, List<WindowFunction> functions)
    implements Operator {
  /** For each row: the indexes of its partition, peers and frame, and a boxed value or two. */
  private static final int WORKING_BYTES = 128;

  @Override
  public List<RowStream> open(Run run, List<KeyHint> hints, int maxStreams) {
    return List.of(RowStream.chain(new Chunks(run)::next));
  }

  /** Cuts the input into runs of whole partitions. */
  private final class Chunks {
    private final Run run;
    private final RowStream sorted;
    private final Reservation memory;
    private final List<Batch> pending = new ArrayList<>();
    private long pendingBytes;

    Chunks(Run run) {
      this.run = run;
      this.sorted = input.open(run);
      this.memory = new Reservation(run);
    }

    @Nullable RowStream next() {
      for (Rows rows = sorted.next(); rows != null; rows = sorted.next()) {
        int start = lastPartitionStart(rows);
        if (start > 0) {
          keep(rows.slice(0, start));
        }
        RowStream finished = start >= 0 && !pending.isEmpty() ? compute() : null;
        keep(start > 0 ? rows.slice(start, rows.size() - start) : rows);
        if (finished != null) {
          return finished;
        }
      }
      return pending.isEmpty() ? null : compute().then(memory::release);
    }

    /** Where the last partition starts in these rows, or -1 if it started earlier. */
    private int lastPartitionStart(Rows rows) {
      RowOrder within = partition.between(rows, rows);
      int start = rows.size() - 1;
      while (start > 0 && within.compare(start - 1, start) == 0) {
        start--;
      }
      if (start > 0 || pending.isEmpty()) {
        return start;
      }
      return partition.between(Rows.of(pending.getLast()), rows).compare(0, 0) == 0 ? -1 : 0;
    }

    private void keep(Rows rows) {
      pending.add(rows.toBatch());
      pendingBytes += 2 * Batches.bytes(pending.getLast()) + (long) WORKING_BYTES * rows.size();
      memory.hold(pendingBytes, "one window partition");
    }

    private RowStream compute() {
      Rows rows = Rows.of(Batches.concat(pending));
      pending.clear();
      pendingBytes = 0;
      Chunk chunk = new Chunk(rows, run, Spans.of(rows, partition, null), order);
      Vector[] results =
          functions.stream().map(function -> function.compute(chunk)).toArray(Vector[]::new);
      return RowStream.of(rows.beside(new Rows(results, rows.size())));
    }
  }
}
