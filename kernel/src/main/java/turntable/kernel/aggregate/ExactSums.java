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
    switch (arguments[0]) {
      case Vector.Longs longs ->
          addAll(lane(0, groupCount), groups, longs.values(), longs.nulls(), size);
      case Vector.Decimals decimals ->
          addAll(
              lane(decimals.scale(), groupCount),
              groups,
              decimals.unscaled(),
              decimals.nulls(),
              size);
      default -> {
        for (int row = 0; row < size; row++) {
          addBoxed(groups[row], arguments[0].get(row));
        }
      }
    }
  }

  private void addAll(
      Lane lane, int[] groups, long[] values, boolean @Nullable [] nulls, int size) {
    long[] counts = lane.counts;
    for (int row = 0; row < size; row++) {
      if (nulls == null || !nulls[row]) {
        addTo(lane, groups[row], values[row]);
        counts[groups[row]]++;
      }
    }
  }

  private void addTo(Lane lane, int group, long value) {
    long before = lane.totals[group];
    long after = before + value;
    if (((before ^ after) & (value ^ after)) >= 0) {
      lane.totals[group] = after;
      return;
    }
    Rest rest = rest(group);
    rest.total = rest.total.add(BigDecimal.valueOf(before, lane.scale));
    lane.totals[group] = value;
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
