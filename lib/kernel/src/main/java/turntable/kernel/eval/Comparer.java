package turntable.kernel.eval;

import java.util.Objects;
import org.jspecify.annotations.Nullable;
import turntable.kernel.vector.RowOrder;
import turntable.kernel.vector.Vector;
import turntable.kernel.vector.Vectors;
import turntable.sql.plan.Expr.Comparison;
import turntable.sql.type.SqlType;
import turntable.sql.type.TypeCodec;
import turntable.sql.type.Types;

/** One comparison between values of one type. */
public record Comparer(Comparison comparison, TypeCodec codec, boolean plainEquality) {
  public static Comparer of(Comparison comparison, SqlType type) {
    return new Comparer(comparison, Types.codec(type), RowOrder.hasPlainEquality(type));
  }

  Vector.Booleans compare(Vector left, Vector right) {
    int size = left.size();
    boolean[] leftNulls = Vectors.nulls(left);
    boolean[] rightNulls = Vectors.nulls(right);
    boolean[] nulls = Flags.either(leftNulls, rightNulls, size);
    boolean[] results = compareValues(left, right, nulls);
    if (nulls == null
        || (comparison != Comparison.DISTINCT && comparison != Comparison.NOT_DISTINCT)) {
      return new Vector.Booleans(results, nulls, size);
    }
    for (int row = 0; row < size; row++) {
      if (nulls[row]) {
        results[row] = comparison.holds(left.isNull(row) == right.isNull(row) ? 0 : 1);
      }
    }
    return new Vector.Booleans(results, null, size);
  }

  /** The comparison of one value with ANY or ALL of the candidates, in three-valued logic. */
  @Nullable Boolean quantify(
      boolean all, @Nullable Object value, Iterable<? extends @Nullable Object> candidates) {
    boolean unknown = false;
    for (Object candidate : candidates) {
      if (value == null || candidate == null) {
        unknown = true;
      } else if (comparison.holds(codec.compare(value, candidate)) != all) {
        return !all;
      }
    }
    return unknown ? null : all;
  }

  private boolean[] compareValues(Vector left, Vector right, boolean @Nullable [] nulls) {
    int size = left.size();
    if (left instanceof Vector.Longs a && right instanceof Vector.Longs b) {
      return compareLongs(a.values(), b.values(), size);
    }
    if (left instanceof Vector.Decimals a && right instanceof Vector.Decimals b) {
      int scale = Math.max(a.scale(), b.scale());
      long[] x = LongLoops.rescale(a.unscaled(), a.scale(), scale, size);
      long[] y = LongLoops.rescale(b.unscaled(), b.scale(), scale, size);
      if (x != null && y != null) {
        return compareLongs(x, y, size);
      }
    }
    boolean[] results = new boolean[size];
    if (plainEquality
        && comparison.holds(-1) == comparison.holds(1)
        && left instanceof Vector.Boxed a
        && right instanceof Vector.Boxed b) {
      boolean wanted = comparison.holds(0);
      for (int row = 0; row < size; row++) {
        results[row] = Objects.equals(a.get(row), b.get(row)) == wanted;
      }
      return results;
    }
    RowOrder order = RowOrder.of(left, right, codec);
    for (int row = 0; row < size; row++) {
      results[row] = (nulls == null || !nulls[row]) && comparison.holds(order.compare(row, row));
    }
    return results;
  }

  private boolean[] compareLongs(long[] left, long[] right, int size) {
    return switch (comparison) {
      case EQUAL, NOT_DISTINCT -> equal(left, right, true, size);
      case NOT_EQUAL, DISTINCT -> equal(left, right, false, size);
      case LESS -> less(left, right, true, size);
      case GREATER_OR_EQUAL -> less(left, right, false, size);
      case GREATER -> less(right, left, true, size);
      case LESS_OR_EQUAL -> less(right, left, false, size);
    };
  }

  private static boolean[] equal(long[] a, long[] b, boolean wanted, int size) {
    boolean[] results = new boolean[size];
    for (int row = 0; row < size; row++) {
      results[row] = (a[row] == b[row]) == wanted;
    }
    return results;
  }

  private static boolean[] less(long[] a, long[] b, boolean wanted, int size) {
    boolean[] results = new boolean[size];
    for (int row = 0; row < size; row++) {
      results[row] = (a[row] < b[row]) == wanted;
    }
    return results;
  }
}
