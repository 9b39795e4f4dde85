package turntable.kernel.vector;

import static java.util.Objects.requireNonNull;

import java.util.UUID;
import turntable.sql.memory.Effort;
import turntable.sql.memory.ValueSizes;
import turntable.sql.type.SqlType;
import turntable.sql.type.TypeCodec;

/** Compares a row of one vector with a row of another. Neither row may be NULL. */
@FunctionalInterface
public interface RowOrder {
  int compare(int left, int right);

  static RowOrder of(Vector left, Vector right, TypeCodec codec) {
    if (left instanceof Vector.Longs a && right instanceof Vector.Longs b) {
      return ofLongs(a.values(), b.values());
    }
    if (left instanceof Vector.Decimals a
        && right instanceof Vector.Decimals b
        && a.scale() == b.scale()) {
      return ofLongs(a.unscaled(), b.unscaled());
    }
    if (left instanceof Vector.Doubles a && right instanceof Vector.Doubles b) {
      // Adding zero makes -0 equal to 0; Double.compare already puts NaN last.
      return (i, j) -> Double.compare(a.values()[i] + 0.0, b.values()[j] + 0.0);
    }
    Effort effort = new Effort();
    return (i, j) -> {
      Object value = requireNonNull(left.get(i));
      effort.add(ValueSizes.of(value));
      return codec.compare(value, requireNonNull(right.get(j)));
    };
  }

  private static RowOrder ofLongs(long[] left, long[] right) {
    return (i, j) -> Long.compare(left[i], right[j]);
  }

  /** Whether two values of the type are equal in SQL exactly when they are in Java. */
  static boolean hasPlainEquality(SqlType type) {
    return !type.array()
        && switch (type.kind()) {
          case BOOL, TEXT, VARCHAR, NAME, UUID -> true;
          default -> false;
        };
  }
}
