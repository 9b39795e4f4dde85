package turntable.kernel.window;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import turntable.kernel.operator.Pace;
import turntable.kernel.runtime.KeyHint;
import turntable.kernel.runtime.Operator;
import turntable.kernel.runtime.RowStream;
import turntable.kernel.runtime.Rows;
import turntable.kernel.runtime.Run;
import turntable.kernel.vector.Batch;
import turntable.kernel.vector.Batches;

/**
 * A window over input that makes its rows one by one, since making them has an effect. It gives
 * each row as soon as the rows so far settle its results. Its functions must not be volatile: they
 * are computed over the start of the partition again for each row.
 */
public record LazyWindow(Window window) implements Operator {
  /** Past this the repeated work outweighs a draw, and the partition is read as usual. */
  private static final int MAX_ROWS = Batches.ROWS;

  private static final long MAX_BYTES = 4 << 20;

  @Override
  public List<RowStream> open(Run run, List<KeyHint> hints, int maxStreams) {
    return List.of(RowStream.chain(new Partitions(run)::next));
  }

  private final class Partitions {
    private final Run run;
    private RowStream input;

    /** The present partition so far, and how many of its rows have been given. */
    private @Nullable Batch read;

    private int given;

    Partitions(Run run) {
      this.run = run;
      this.input = window.input().open(run).flatMap(Pace::singly);
    }

    @Nullable RowStream next() {
      while (read == null || given == read.size() || !isSettled(read)) {
        Rows more = input.next();
        Batch before = read;
        if (more == null) {
          return before == null ? null : finish(before, RowStream.EMPTY);
        }
        Batch row = more.toBatch();
        if (before != null
            && window.partition().between(Rows.of(before), more).compare(0, 0) != 0) {
          RowStream rest = finish(before, RowStream.EMPTY);
          read = row;
          return rest;
        }
        read = before == null ? row : Batches.concat(List.of(before, row));
        if (read.size() == MAX_ROWS || Batches.bytes(read) > MAX_BYTES) {
          RowStream rest = input;
          input = RowStream.EMPTY;
          return finish(read, rest);
        }
      }
      List<Rows> next = new ArrayList<>();
      results(read, RowStream.EMPTY, given++).forEach(next::add);
      return RowStream.of(next.getFirst().slice(0, 1));
    }

    private boolean isSettled(Batch rows) {
      Chunk chunk = new Chunk(run, window.partition(), window.order());
      chunk.add(rows);
      boolean settled = window.functions().stream().allMatch(each -> each.isSettled(chunk, given));
      chunk.release();
      return settled;
    }

    private RowStream finish(Batch rows, RowStream rest) {
      RowStream results = results(rows, rest, given);
      read = null;
      given = 0;
      return results;
    }

    private RowStream results(Batch rows, RowStream rest, int skipped) {
      Operator all =
          Operator.serial(_ -> RowStream.concat(List.of(RowStream.of(Rows.of(rows)), rest)));
      int[] toSkip = {skipped};
      return new Window(all, window.partition(), window.order(), window.functions())
          .open(run)
          .map(some -> {
            int start = Math.min(toSkip[0], some.size());
            toSkip[0] -= start;
            return some.slice(start, some.size() - start);
          });
    }
  }
}
