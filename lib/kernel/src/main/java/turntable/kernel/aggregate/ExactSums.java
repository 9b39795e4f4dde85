package turntable.kernel.aggregate;

import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import turntable.kernel.eval.LongLoops;
import turntable.kernel.vector.Vector;
import turntable.kernel.vector.VectorBuilder;
import turntable.kernel.vector.Vectors;
import turntable.sql.function.AggregateFunction;
import turntable.sql.type.Environment;
import turntable.sql.type.NonFinite;

/**
 * Sums and averages of integers and numerics. Values are totalled in longs, apart for each scale,
 * and only what overflows is boxed.
 */
final class ExactSums implements States.Mergeable {
  private static final int BOXED_BYTES = 48;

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
    final Set<NonFinite> specials = EnumSet.noneOf(NonFinite.class);
  }

  private final AggregateFunction function;
  private final Environment environment;
  private final List<Lane> lanes = new ArrayList<>();
  private @Nullable Object[] rests = {};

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
    if (values == null) {
      for (int row = 0; row < size; row++) {
        addBoxed(groups[row], vector.get(places == null ? row : places[row]));
      }
      return;
    }
    Lane lane = lane(vector instanceof Vector.Decimals decimals ? decimals.scale() : 0, groupCount);
    boolean[] nulls = Vectors.nulls(vector);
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
    Rest rest = rest(group);
    rest.total = rest.total.add(BigDecimal.valueOf(lane.totals[group], lane.scale));
    lane.totals[group] = 0;
  }

  private void addBoxed(int group, @Nullable Object value) {
    if (value instanceof BigDecimal decimal) {
      Rest rest = rest(group);
      rest.total = rest.total.add(decimal);
      rest.count++;
    } else if (value != null) {
      rest(group).specials.add((NonFinite) value);
    }
  }

  private Lane lane(int scale, int groupCount) {
    for (Lane lane : lanes) {
      if (lane.scale == scale) {
        return lane.sized(groupCount);
      }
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
    return rest;
  }

  @Override
  public void merge(Mergeable other, int[] groups, int groupCount) {
    var sums = (ExactSums) other;
    for (Lane theirs : sums.lanes) {
      Lane lane = lane(theirs.scale, groupCount);
      for (int group = 0; group < Math.min(groups.length, theirs.totals.length); group++) {
        addTo(lane, groups[group], theirs.totals[group]);
        lane.counts[groups[group]] += theirs.counts[group];
      }
    }
    for (int group = 0; group < sums.rests.length; group++) {
      if (sums.rests[group] instanceof Rest theirs) {
        Rest rest = rest(groups[group]);
        rest.total = rest.total.add(theirs.total);
        rest.count += theirs.count;
        rest.specials.addAll(theirs.specials);
      }
    }
  }

  @Override
  public Vector finish(int groupCount) {
    lanes.forEach(lane -> lane.sized(groupCount));
    if (function.intrinsic() == AggregateFunction.Intrinsic.SUM
        && lanes.size() == 1
        && rests.length == 0) {
      Lane lane = lanes.getFirst();
      boolean[] nulls = new boolean[groupCount];
      for (int group = 0; group < groupCount; group++) {
        nulls[group] = lane.counts[group] == 0;
      }
      Vector sums = LongLoops.typed(lane.totals, lane.scale, nulls, groupCount, function.result());
      if (sums != null) {
        return sums;
      }
    }
    VectorBuilder results = new VectorBuilder(function.result(), groupCount);
    for (int group = 0; group < groupCount; group++) {
      results.append(result(group));
    }
    return results.build();
  }

  private @Nullable Object result(int group) {
    Rest rest = group < rests.length && rests[group] instanceof Rest held ? held : new Rest();
    for (Lane lane : lanes) {
      if (lane.counts[group] > 0) {
        rest.total = rest.total.add(BigDecimal.valueOf(lane.totals[group], lane.scale));
        rest.count += lane.counts[group];
      }
    }
    AggregateFunction.Accumulator accumulator = function.accumulator().get();
    if (rest.count > 0) {
      accumulator.addTotal(rest.total, rest.count);
    }
    rest.specials.forEach(special -> accumulator.add(new Object[] {special}, environment));
    return accumulator.result(environment);
  }

  @Override
  public long bytes() {
    long bytes = (long) BOXED_BYTES * rests.length;
    for (Lane lane : lanes) {
      bytes += 2L * Long.BYTES * lane.totals.length;
    }
    return bytes;
  }
}
