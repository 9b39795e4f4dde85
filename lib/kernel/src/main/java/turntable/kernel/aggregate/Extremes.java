package turntable.kernel.aggregate;

import static java.util.Objects.requireNonNull;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;
import turntable.kernel.runtime.RowStream;
import turntable.kernel.runtime.Rows;
import turntable.kernel.runtime.Run;
import turntable.kernel.spill.SpillFile;
import turntable.kernel.vector.Batch;
import turntable.kernel.vector.Batches;
import turntable.kernel.vector.RowOrder;
import turntable.kernel.vector.Vector;
import turntable.kernel.vector.VectorBuilder;
import turntable.kernel.vector.Vectors;
import turntable.sql.function.AggregateFunction;
import turntable.sql.memory.ValueSizes;
import turntable.sql.type.SqlType;
import turntable.sql.type.TypeCodec;
import turntable.sql.type.Types;

/**
 * Minimums or maximums. It finds each group's best row within a batch first, so it boxes one value
 * for each group and not for each row.
 */
final class Extremes implements States.Mergeable {
  private static final int BYTES_PER_GROUP = 16;

  /** A smaller value would save little by going to disk. */
  private static final int LEAST_SPILLED_BYTES = 100;

  private static final long BYTES_READ_AT_ONCE = 1 << 20;

  /** Stands in {@code best} for a value that is in the file. */
  private record Spilled(long position) {}

  private final SqlType type;
  private final TypeCodec codec;
  private final int direction;
  private @Nullable Object[] best = {};
  private long valueBytes;
  private @Nullable SpillFile file;

  /** For each group, one more than its best row in the batch being added; zero between batches. */
  private long[] bestRows = {};

  Extremes(AggregateFunction function) {
    type = function.result();
    codec = Types.codec(type);
    direction = function.intrinsic() == AggregateFunction.Intrinsic.MAX ? 1 : -1;
  }

  @Override
  public void add(int[] groups, int groupCount, Vector[] arguments, int size) {
    best = States.sized(best, groupCount);
    bestRows = States.sized(bestRows, groupCount);
    Vector values = arguments[0];
    boolean[] nulls = Vectors.nulls(values);
    long[] numbers = Vectors.longs(values);
    if (numbers != null && groupCount <= size) {
      findBestRows(groups, groupCount, numbers, nulls, size);
      for (int group = 0; group < groupCount; group++) {
        if (bestRows[group] > 0) {
          offer(group, values.get((int) bestRows[group] - 1));
          bestRows[group] = 0;
        }
      }
      return;
    }
    RowOrder order = RowOrder.of(values, values, codec);
    for (int row = 0; row < size; row++) {
      int leader = (int) bestRows[groups[row]] - 1;
      if ((nulls == null || !nulls[row]) && (leader < 0 || beats(order.compare(row, leader)))) {
        bestRows[groups[row]] = row + 1L;
      }
    }
    for (int row = 0; row < size; row++) {
      if (bestRows[groups[row]] == row + 1L) {
        bestRows[groups[row]] = 0;
        offer(groups[row], values.get(row));
      }
    }
  }

  private void findBestRows(
      int[] groups, int groupCount, long[] values, boolean @Nullable [] nulls, int size) {
    long[] ranks = new long[groupCount];
    Arrays.fill(ranks, Long.MIN_VALUE);
    long flip = direction > 0 ? 0 : -1;
    for (int row = 0; row < size; row++) {
      long rank = values[row] ^ flip;
      if (rank >= ranks[groups[row]] && (nulls == null || !nulls[row])) {
        ranks[groups[row]] = rank;
        bestRows[groups[row]] = row + 1L;
      }
    }
  }

  /** Of equal values, such as 1.0 and 1.00, PostgreSQL keeps the later. */
  private boolean beats(int order) {
    return direction * Integer.signum(order) >= 0;
  }

  private void offer(int group, @Nullable Object value) {
    Object leader = best[group];
    if (value != null && (leader == null || beats(codec.compare(value, read(leader))))) {
      best[group] = value;
      valueBytes += ValueSizes.of(value) - ValueSizes.of(leader);
    }
  }

  @Override
  public void merge(Mergeable other, int start, int[] groups, int groupCount) {
    mergeSaved(other.save(start, start + groups.length), groups, groupCount);
  }

  @Override
  public Vector save(int start, int end) {
    best = States.sized(best, end);
    return new Vector.Boxed(Arrays.copyOfRange(best, start, end), end - start);
  }

  @Override
  public void mergeSaved(Vector saved, int[] groups, int groupCount) {
    best = States.sized(best, groupCount);
    for (int row = 0; row < saved.size(); row++) {
      offer(groups[row], saved.get(row));
    }
  }

  @Override
  public RowStream results(int groupCount) {
    best = States.sized(best, groupCount);
    return new RowStream() {
      private int group;

      @Override
      public @Nullable Rows next() {
        int most = Math.min(Batches.ROWS, groupCount - group);
        VectorBuilder values = new VectorBuilder(type, most);
        for (long bytesRead = 0; values.size() < most && bytesRead < BYTES_READ_AT_ONCE; group++) {
          Object value = best[group];
          if (value instanceof Spilled) {
            value = read(value);
            bytesRead += ValueSizes.of(value);
          }
          values.append(value);
        }
        if (most == 0 && file != null) {
          file.delete();
          file = null;
        }
        Vector column = values.build();
        return most == 0 ? null : new Rows(new Vector[] {column}, column.size());
      }
    };
  }

  @Override
  public void spillValues(Run run) {
    for (int group = 0; group < best.length; group++) {
      long bytes = ValueSizes.of(best[group]);
      if (bytes >= LEAST_SPILLED_BYTES) {
        if (file == null) {
          file = new SpillFile(run);
        }
        Spilled place = new Spilled(file.end());
        file.write(new Batch(new Vector[] {save(group, group + 1)}, 1));
        best[group] = place;
        valueBytes += ValueSizes.of(place) - bytes;
      }
    }
  }

  private Object read(Object held) {
    return held instanceof Spilled(long position)
        ? requireNonNull(requireNonNull(file).read(position).batch().columns()[0].get(0))
        : held;
  }

  @Override
  public long bytes() {
    return (long) BYTES_PER_GROUP * best.length + valueBytes;
  }
}
