package turntable.kernel.window;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.BinaryOperator;
import java.util.stream.Stream;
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

  /** Cuts the input into chunks, never between rows that some function must see together. */
  private final class Chunks {
    private final Run run;
    private final RowStream sorted;
    private final Reservation memory;
    private final List<Batch> pending = new ArrayList<>();
    private final Reach reach =
        functions.stream()
            .map(WindowFunction::reach)
            .reduce(Reach.ROW, BinaryOperator.maxBy(Comparator.naturalOrder()));
    private final Ordering together =
        reach == Reach.PEERS
            ? new Ordering(Stream.concat(partition.keys().stream(), order.keys().stream()).toList())
            : partition;
    private final Progress[] progress = new Progress[functions.size()];
    private @Nullable Rows previous;
    private long pendingBytes;

    Chunks(Run run) {
      this.run = run;
      this.sorted = input.open(run);
      this.memory = new Reservation(run);
    }

    @Nullable RowStream next() {
      for (Rows rows = sorted.next(); rows != null; rows = sorted.next()) {
        int start = lastCut(rows);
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

    /** The last of these rows before which a chunk may end, or -1. */
    private int lastCut(Rows rows) {
      if (reach == Reach.ROW) {
        return rows.size() - 1;
      }
      RowOrder within = together.between(rows, rows);
      int start = rows.size() - 1;
      while (start > 0 && within.compare(start - 1, start) == 0) {
        start--;
      }
      if (start > 0 || pending.isEmpty()) {
        return start;
      }
      return together.between(Rows.of(pending.getLast()), rows).compare(0, 0) == 0 ? -1 : 0;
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
      boolean continues = previous != null && partition.between(previous, rows).compare(0, 0) == 0;
      previous = Rows.of(Batches.slice(rows.toBatch(), rows.size() - 1, 1));
      Vector[] results = new Vector[progress.length];
      for (int i = 0; i < results.length; i++) {
        WindowFunction.Computed computed =
            functions.get(i).compute(chunk, continues ? progress[i] : Progress.NONE);
        results[i] = computed.values();
        progress[i] = computed.progress();
      }
      return RowStream.of(rows.beside(new Rows(results, rows.size())));
    }
  }
}
