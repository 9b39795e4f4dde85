package turntable.parquet;

import java.util.Collections;
import java.util.List;
import turntable.kernel.Restriction;
import turntable.sql.type.TypeCodec;

/** No value of a column is outside these, not counting NULLs. */
public record Bounds(Object least, Object greatest) {
  public Bounds union(Bounds other, TypeCodec codec) {
    return new Bounds(
        codec.compare(least, other.least) <= 0 ? least : other.least,
        codec.compare(greatest, other.greatest) >= 0 ? greatest : other.greatest);
  }

  /** False only if no value between the bounds satisfies the restriction. */
  public boolean mayHold(Restriction restriction, TypeCodec codec) {
    return switch (restriction) {
      case Restriction.OneOf(int _, List<Object> values) -> {
        int found = Collections.binarySearch(values, least, codec::compare);
        int next = -found - 1;
        yield found >= 0
            || (next < values.size() && codec.compare(values.get(next), greatest) <= 0);
      }
      case Restriction.Range range ->
          (range.low() == null
                  || codec.compare(greatest, range.low()) >= (range.lowIncluded() ? 0 : 1))
              && (range.high() == null
                  || codec.compare(range.high(), least) >= (range.highIncluded() ? 0 : 1));
    };
  }

  /** Whether one value may satisfy the restriction. */
  public static boolean admits(Restriction restriction, Object value, TypeCodec codec) {
    return new Bounds(value, value).mayHold(restriction, codec);
  }

  /**
   * From a writer's bounds of floats, which leave out NaN though it is the greatest value here.
   * Some writers let a NaN spoil them instead.
   */
  public static Bounds ofFloats(double least, double greatest) {
    boolean spoilt = Double.isNaN(least) || Double.isNaN(greatest);
    return new Bounds(spoilt ? Double.NEGATIVE_INFINITY : least, Double.NaN);
  }
}
