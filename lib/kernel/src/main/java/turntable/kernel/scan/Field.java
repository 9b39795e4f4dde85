package turntable.kernel.scan;

import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import turntable.kernel.Restriction;
import turntable.kernel.Restriction.OneOf;
import turntable.kernel.Restriction.Range;
import turntable.sql.type.TypeCodec;

/** One field of a source, and the algebra of restrictions on it. Null stands for no restriction. */
public record Field(int index, TypeCodec codec) {
  Restriction oneOf(List<Object> sortedValues) {
    return new OneOf(index, sortedValues);
  }

  Restriction oneOfAny(List<? extends @Nullable Object> values) {
    Set<Object> sorted = new TreeSet<>(codec::compare);
    for (Object value : values) {
      if (value != null) {
        sorted.add(value);
      }
    }
    return oneOf(List.copyOf(sorted));
  }

  static boolean isEmpty(@Nullable Restriction restriction) {
    return restriction instanceof OneOf oneOf && oneOf.values().isEmpty();
  }

  @Nullable Restriction intersect(@Nullable Restriction left, @Nullable Restriction right) {
    if (left == null || right == null) {
      return left == null ? right : left;
    }
    if (left instanceof OneOf listed) {
      return oneOf(listed.values().stream().filter(value -> contains(right, value)).toList());
    }
    if (right instanceof OneOf) {
      return intersect(right, left);
    }
    Range both = combine((Range) left, (Range) right, true);
    int order =
        both.low() == null || both.high() == null ? -1 : codec.compare(both.low(), both.high());
    return order > 0 || (order == 0 && !(both.lowIncluded() && both.highIncluded()))
        ? oneOf(List.of())
        : both;
  }

  /** A restriction that covers both, and perhaps the values between them. */
  @Nullable Restriction union(Restriction left, @Nullable Restriction right) {
    if (right == null || isEmpty(left)) {
      return right;
    }
    if (isEmpty(right)) {
      return left;
    }
    if (left instanceof OneOf a && right instanceof OneOf b) {
      return oneOfAny(Stream.concat(a.values().stream(), b.values().stream()).toList());
    }
    Range hull = combine(hull(left), hull(right), false);
    return hull.low() == null && hull.high() == null ? null : hull;
  }

  Range hull(Restriction restriction) {
    return switch (restriction) {
      case Range range -> range;
      case OneOf listed ->
          new Range(index, listed.values().getFirst(), true, listed.values().getLast(), true);
    };
  }

  private Range combine(Range a, Range b, boolean tighter) {
    Range low =
        (tightness(a.low(), a.lowIncluded(), b.low(), b.lowIncluded(), 1) > 0) == tighter ? a : b;
    Range high =
        (tightness(a.high(), a.highIncluded(), b.high(), b.highIncluded(), -1) > 0) == tighter
            ? a
            : b;
    return new Range(index, low.low(), low.lowIncluded(), high.high(), high.highIncluded());
  }

  /**
   * Positive if the first end lets fewer values through. {@code direction} is 1 for low ends and -1
   * for high ones.
   */
  private int tightness(
      @Nullable Object a, boolean aIncluded, @Nullable Object b, boolean bIncluded, int direction) {
    if (a == null || b == null) {
      return Boolean.compare(a != null, b != null);
    }
    int order = direction * Integer.signum(codec.compare(a, b));
    return order != 0 ? order : Boolean.compare(bIncluded, aIncluded);
  }

  /** Whether every value that {@code inner} allows is one that {@code outer} does. */
  public boolean covers(Restriction outer, Restriction inner) {
    return switch (inner) {
      case OneOf listed -> listed.values().stream().allMatch(value -> contains(outer, value));
      case Range a ->
          outer instanceof Range b
              && tightness(a.low(), a.lowIncluded(), b.low(), b.lowIncluded(), 1) >= 0
              && tightness(a.high(), a.highIncluded(), b.high(), b.highIncluded(), -1) >= 0;
    };
  }

  private boolean contains(Restriction restriction, Object value) {
    return switch (restriction) {
      case OneOf listed -> Collections.binarySearch(listed.values(), value, codec::compare) >= 0;
      case Range range ->
          tightness(value, true, range.low(), range.lowIncluded(), 1) >= 0
              && tightness(value, true, range.high(), range.highIncluded(), -1) >= 0;
    };
  }
}
