package turntable.kernel.aggregate;

import static java.util.Objects.requireNonNull;

import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import turntable.kernel.eval.LongLoops;
import turntable.kernel.runtime.RowStream;
import turntable.kernel.vector.Vector;
import turntable.kernel.vector.VectorBuilder;
import turntable.kernel.vector.Vectors;
import turntable.sql.function.AggregateFunction;
import turntable.sql.memory.ValueSizes;
import turntable.sql.type.Environment;
import turntable.sql.type.NonFinite;

/**
 * Sums and averages of integers and numerics. Values are totalled in longs, apart for each scale,
 * and only what overflows is boxed.
 */
final class ExactSums implements States.Mergeable {
  private static final int REST_BYTES = 96;

  /** A lane has room for every group, so values of yet other scales are boxed. */
  private static final int MAX_LANES = 4;

  /** The totals of the values that have one scale. */
  private static final class Lane {
    final int scale;
    long[] totals = {};
    long[] counts = {};

    Lane(int scale) {
      this.scale = scale;
    }

    /** Stops before a row that would overflow its total, and returns where it stopped. */
    int addAll(int[] groups, long[] values, int @Nullable [] places, int start, int end) {
      long[] sums = totals;
      long[] rows = counts;
      for (int row = start; row < end; row++) {
        int group = groups[row];
        long value = values[places == null ? row : places[row]];
        if (overflows(sums[group], value)) {
          return row;
        }
        sums[group] += value;
        rows[group]++;
      }
      return end;
    }

    /** As addAll. A NULL adds zero, since a branch would be mispredicted. */
    int addPresent(
        int[] groups, long[] values, boolean[] nulls, int @Nullable [] places, int start, int end) {
      long[] sums = totals;
      long[] rows = counts;
      for (int row = start; row < end; row++) {
        int group = groups[row];
        int place = places == null ? row : places[row];
        long present = (nulls[place] ? 1 : 0) ^ 1;
        long value = values[place] & -present;
        if (overflows(sums[group], value)) {
          return row;
        }
        sums[group] += value;
        rows[group] += present;
      }
      return end;
    }

    Lane sized(int groupCount) {
      totals = States.sized(totals, groupCount);
      counts = States.sized(counts, groupCount);
      return this;
    }
  }

  /** What one group holds outside the lanes. */
  private static final class Rest {
    BigDecimal total = BigDecimal.ZERO;
    long count;

    /** The size of the longest term, which is nearly that of the total. */
    long bytes;

    final Set<NonFinite> specials = EnumSet.noneOf(NonFinite.class);
  }

  private final AggregateFunction function;
  private final Environment environment;
  private final List<Lane> lanes = new ArrayList<>(2);
  private @Nullable Object[] rests = {};
  private long restBytes;

  /** False once a value has been too large for {@link Subtotals}. */
  private boolean mayBeSmall = true;

  ExactSums(AggregateFunction function, Environment environment) {
    this.function = function;
    this.environment = environment;
  }

  @Override
  public void add(int[] groups, int groupCount, Vector[] arguments, int size) {
    add(groups, groupCount, arguments[0], null, size);
  }

  /** Adds the values at some places, or without a list the first ones. */
  void add(int[] groups, int groupCount, Vector vector, int @Nullable [] places, int size) {
    long[] values = Vectors.longs(vector);
    int scale = vector instanceof Vector.Decimals decimals ? decimals.scale() : 0;
    Lane lane = values == null ? null : lane(scale, groupCount);
    if (values == null || lane == null) {
      for (int row = 0; row < size; row++) {
        addBoxed(groups[row], vector.get(places == null ? row : places[row]));
      }
      return;
    }

    boolean[] nulls = Vectors.nulls(vector);
    if (mayBeSmall && Subtotals.suit(groupCount, size)) {
      long[] subtotals = Subtotals.of(groups, groupCount, values, nulls, places, size);
      if (subtotals != null) {
        for (int group = 0; group < groupCount; group++) {
          addTo(lane, group, Subtotals.sum(subtotals[group]));
          lane.counts[group] += Subtotals.count(subtotals[group]);
        }
        return;
      }
      mayBeSmall = false;
    }
    for (int row = 0; row < size; ) {
      row =
          nulls == null
              ? lane.addAll(groups, values, places, row, size)
              : lane.addPresent(groups, values, nulls, places, row, size);
      if (row < size) {
        setAside(lane, groups[row]);
      }
    }
  }

  private void addTo(Lane lane, int group, long value) {
    if (overflows(lane.totals[group], value)) {
      setAside(lane, group);
    }
    lane.totals[group] += value;
  }

  private static boolean overflows(long total, long value) {
    return ((total ^ (total + value)) & (value ^ (total + value))) < 0;
  }

  private void setAside(Lane lane, int group) {
    addToRest(group, BigDecimal.valueOf(lane.totals[group], lane.scale), 0);
    lane.totals[group] = 0;
  }

  private void addBoxed(int group, @Nullable Object value) {
    if (value instanceof BigDecimal decimal) {
      addToRest(group, decimal, 1);
    } else if (value instanceof Long integer) {
      addToRest(group, BigDecimal.valueOf(integer), 1);
    } else if (value != null) {
      rest(group).specials.add((NonFinite) value);
    }
  }

  private void addToRest(int group, BigDecimal total, long count) {
    Rest rest = rest(group);
    long bytes = Math.max(rest.bytes, ValueSizes.of(total) + Math.abs(total.scale()) / 2);
    restBytes += bytes - rest.bytes;
    rest.bytes = bytes;
    rest.total = rest.total.add(total);
    rest.count += count;
  }

  private @Nullable Lane lane(int scale, int groupCount) {
    for (Lane lane : lanes) {
      if (lane.scale == scale) {
        return lane.sized(groupCount);
      }
    }
    if (lanes.size() == MAX_LANES) {
      return null;
    }
    lanes.add(new Lane(scale));
    return lanes.getLast().sized(groupCount);
  }

  private Rest rest(int group) {
    rests = States.sized(rests, group + 1);
    if (rests[group] instanceof Rest rest) {
      return rest;
    }
    Rest rest = new Rest();
    rests[group] = rest;
    restBytes += REST_BYTES;
    return rest;
  }

  @Override
  public void merge(Mergeable other, int start, int[] groups, int groupCount) {
    var sums = (ExactSums) other;
    for (Lane theirs : sums.lanes) {
      Lane lane = lane(theirs.scale, groupCount);
      for (int i = 0; i < Math.min(groups.length, theirs.totals.length - start); i++) {
        long total = theirs.totals[start + i];
        long count = theirs.counts[start + i];
        if (lane != null) {
          addTo(lane, groups[i], total);
          lane.counts[groups[i]] += count;
        } else if (count > 0) {
          addToRest(groups[i], BigDecimal.valueOf(total, theirs.scale), count);
        }
      }
    }
    for (int i = 0; i < Math.min(groups.length, sums.rests.length - start); i++) {
      if (sums.rests[start + i] instanceof Rest theirs) {
        addToRest(groups[i], theirs.total, theirs.count);
        rest(groups[i]).specials.addAll(theirs.specials);
      }
    }
  }

  /** For each group a list: the total, the count, and any values that are not finite. */
  @Override
  public Vector save(int start, int end) {
    @Nullable Object[] saved = new Object[end - start];
    for (int group = start; group < end; group++) {
      Rest whole = whole(group);
      List<Object> parts = new ArrayList<>(List.of(whole.total, whole.count));
      parts.addAll(whole.specials);
      saved[group - start] = parts;
    }
    return new Vector.Boxed(saved, saved.length);
  }

  @Override
  public void mergeSaved(Vector saved, int[] groups, int groupCount) {
    for (int row = 0; row < saved.size(); row++) {
      List<?> parts = (List<?>) requireNonNull(saved.get(row));
      addToRest(groups[row], (BigDecimal) parts.get(0), (Long) parts.get(1));
      for (Object special : parts.subList(2, parts.size())) {
        addBoxed(groups[row], special);
      }
    }
  }

  @Override
  public RowStream results(int groupCount) {
    return States.inBatches(groupCount, this::finish);
  }

  private Vector finish(int start, int end) {
    int count = end - start;
    if (function.intrinsic() == AggregateFunction.Intrinsic.SUM
        && lanes.size() == 1
        && rests.length <= start) {
      Lane lane = lanes.getFirst().sized(end);
      boolean[] nulls = new boolean[count];
      for (int i = 0; i < count; i++) {
        nulls[i] = lane.counts[start + i] == 0;
      }
      Vector sums =
          LongLoops.typed(
              Arrays.copyOfRange(lane.totals, start, end),
              lane.scale,
              nulls,
              count,
              function.result());
      if (sums != null) {
        return sums;
      }
    }
    VectorBuilder results = new VectorBuilder(function.result(), count);
    for (int group = start; group < end; group++) {
      results.append(result(whole(group)));
    }
    return results.build();
  }

  /** All that a group holds, in the lanes and outside them. */
  private Rest whole(int group) {
    Rest whole = new Rest();
    if (group < rests.length && rests[group] instanceof Rest rest) {
      whole.total = rest.total;
      whole.count = rest.count;
      whole.specials.addAll(rest.specials);
    }
    for (Lane lane : lanes) {
      if (group < lane.counts.length && lane.counts[group] > 0) {
        whole.total = whole.total.add(BigDecimal.valueOf(lane.totals[group], lane.scale));
        whole.count += lane.counts[group];
      }
    }
    return whole;
  }

  private @Nullable Object result(Rest rest) {
    AggregateFunction.Accumulator accumulator = function.accumulator().get();
    if (rest.count > 0) {
      accumulator.addTotal(rest.total, rest.count);
    }
    rest.specials.forEach(special -> accumulator.add(new Object[] {special}, environment));
    return accumulator.result(environment);
  }

  @Override
  public long bytes() {
    long bytes = (long) ValueSizes.REFERENCE_BYTES * rests.length + restBytes;
    for (Lane lane : lanes) {
      bytes += 2L * Long.BYTES * lane.totals.length;
    }
    return bytes;
  }
}
