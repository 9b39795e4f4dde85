package turntable.table.read;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;
import turntable.kernel.Restriction;
import turntable.table.format.KeyOrder;
import turntable.table.format.Schema;
import turntable.table.format.Segment;

/** Consecutive keys. Each end is a prefix of a key, so an empty end that is included is open. */
public record KeyRange(
    KeyOrder order, Object[] low, boolean lowIncluded, Object[] high, boolean highIncluded) {
  /** Further key columns stop narrowing a scan when they would make more ranges than this. */
  private static final int MAX_COMBINATIONS = 10_000;

  private static final Object[] OPEN = {};

  public static KeyRange all(KeyOrder order) {
    return new KeyRange(order, OPEN, true, OPEN, true);
  }

  public static KeyRange of(KeyOrder order, Segment segment) {
    return new KeyRange(
        order, order.key(segment.firstKey()), true, order.key(segment.lastKey()), true);
  }

  /** Ranges, in order and apart, that hold every row that the restrictions allow. */
  public static List<KeyRange> covering(Schema schema, List<Restriction> restrictions) {
    KeyOrder order = schema.order();
    List<KeyRange> ranges = List.of(all(order));
    for (int field : schema.keyFields()) {
      List<Object> values = fewestValues(field, restrictions);
      List<KeyRange> narrower = new ArrayList<>();
      if (values == null
          || (ranges.size() > 1 && (long) ranges.size() * values.size() > MAX_COMBINATIONS)) {
        for (KeyRange prefix : ranges) {
          narrower.add(prefix.bounded(field, restrictions));
        }
        return narrower;
      }
      for (KeyRange prefix : ranges) {
        for (Object value : values) {
          Object[] longer = extend(prefix.low, value);
          narrower.add(new KeyRange(order, longer, true, longer, true));
        }
      }
      ranges = narrower;
    }
    return ranges;
  }

  private static @Nullable List<Object> fewestValues(int field, List<Restriction> restrictions) {
    List<Object> fewest = null;
    for (Restriction restriction : restrictions) {
      if (restriction.field() == field
          && restriction instanceof Restriction.OneOf(int _, List<Object> values)
          && (fewest == null || values.size() < fewest.size())) {
        fewest = values;
      }
    }
    return fewest;
  }

  /** Narrows the keys that share a prefix by the ranges on the column after it. */
  private KeyRange bounded(int field, List<Restriction> restrictions) {
    KeyRange range = this;
    for (Restriction restriction : restrictions) {
      if (restriction.field() == field && restriction instanceof Restriction.Range bounds) {
        if (bounds.low() != null) {
          Object[] end = extend(low, bounds.low());
          if (range.low.length == low.length || !range.isBelow(end)) {
            range = range.from(end, bounds.lowIncluded());
          }
        }
        if (bounds.high() != null) {
          Object[] end = extend(high, bounds.high());
          if (range.high.length == high.length || !range.isAbove(end)) {
            range = range.to(end, bounds.highIncluded());
          }
        }
      }
    }
    return range;
  }

  private static Object[] extend(Object[] prefix, Object value) {
    Object[] longer = Arrays.copyOf(prefix, prefix.length + 1);
    longer[prefix.length] = value;
    return longer;
  }

  public KeyRange from(Object[] key, boolean included) {
    return new KeyRange(order, key, included, high, highIncluded);
  }

  public KeyRange to(Object[] key, boolean included) {
    return new KeyRange(order, low, lowIncluded, key, included);
  }

  boolean isBelow(Object[] key) {
    return isBelow(order.compare(key, low));
  }

  /** Given how a key compares with the low end. */
  public boolean isBelow(int side) {
    return side < 0 || (side == 0 && !lowIncluded);
  }

  boolean isAbove(Object[] key) {
    return isAbove(order.compare(key, high));
  }

  /** Given how a key compares with the high end. */
  public boolean isAbove(int side) {
    return side > 0 || (side == 0 && !highIncluded);
  }

  private boolean startsAfter(Segment segment) {
    return isBelow(order.compare(segment.lastKey(), 0, low));
  }

  private boolean endsBefore(Segment segment) {
    return isAbove(order.compare(segment.firstKey(), 0, high));
  }

  boolean isOneKey() {
    return lowIncluded
        && highIncluded
        && low.length == order.width()
        && high.length == low.length
        && order.compare(low, high) == 0;
  }

  public boolean overlaps(Segment segment) {
    return !startsAfter(segment) && !endsBefore(segment);
  }

  /** Those of these consecutive segments that reach into the range. */
  public List<Segment> overlapping(List<Segment> segments) {
    int start = firstOverlapping(segments);
    return segments.subList(start, endOfOverlap(segments, start));
  }

  public int firstOverlapping(List<Segment> segments) {
    return KeyOrder.countWhile(0, segments.size(), i -> startsAfter(segments.get(i)));
  }

  public int endOfOverlap(List<Segment> segments, int start) {
    return KeyOrder.countWhile(start, segments.size(), i -> !endsBefore(segments.get(i)));
  }
}
