package turntable.kernel.hash;

import java.util.Objects;
import org.jspecify.annotations.Nullable;
import turntable.kernel.vector.RowOrder;
import turntable.sql.memory.Effort;
import turntable.sql.memory.ValueSizes;
import turntable.sql.type.SqlType;
import turntable.sql.type.TypeCodec;
import turntable.sql.type.Types;

/**
 * A type's equality of boxed values, under which NULL equals NULL. Where Java's is the same it is
 * used, as a string remembers its hash.
 */
record Equality(TypeCodec codec, boolean plain) {
  static Equality of(SqlType type) {
    return new Equality(Types.codec(type), RowOrder.hasPlainEquality(type));
  }

  int hash(@Nullable Object value) {
    if (plain && value instanceof String text) {
      return text.hashCode();
    }
    return (value == null || plain) ? Objects.hashCode(value) : Long.hashCode(codec.hash(value));
  }

  /** About what it takes to hash or compare the value, in the steps of an {@link Effort}. */
  long steps(@Nullable Object value) {
    return plain ? ValueSizes.OBJECT_BYTES : ValueSizes.of(value);
  }

  boolean holds(@Nullable Object left, @Nullable Object right) {
    if (left instanceof String text && text.equals(right)) {
      return true;
    }
    return (plain || left == null || right == null)
        ? Objects.equals(left, right)
        : codec.compare(left, right) == 0;
  }
}
