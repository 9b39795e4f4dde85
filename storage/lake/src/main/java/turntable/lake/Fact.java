package turntable.lake;

import java.math.BigDecimal;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.UUID;
import org.apache.iceberg.util.BucketUtil;
import org.jspecify.annotations.Nullable;
import turntable.kernel.Restriction;
import turntable.parquet.Bounds;
import turntable.sql.type.DateTimes;
import turntable.sql.type.SqlType;
import turntable.sql.type.Types;

/** What metadata says of one column of a file. */
public sealed interface Fact {
  /** False only if no row of the file satisfies the restriction. */
  boolean allows(Restriction restriction, SqlType type);

  /** A partition's value. Every row has it, and the file need not hold the column. */
  record Constant(@Nullable Object value) implements Fact {
    @Override
    public boolean allows(Restriction restriction, SqlType type) {
      return value != null && Bounds.admits(restriction, value, Types.codec(type));
    }
  }

  record OnlyNulls() implements Fact {
    @Override
    public boolean allows(Restriction restriction, SqlType type) {
      return false;
    }
  }

  record Within(Bounds bounds) implements Fact {
    @Override
    public boolean allows(Restriction restriction, SqlType type) {
      return bounds.mayHold(restriction, Types.codec(type));
    }
  }

  /** Every value falls in this one of {@code count} buckets, by Iceberg's hash. */
  record Bucket(int number, int count) implements Fact {
    @Override
    public boolean allows(Restriction restriction, SqlType type) {
      return !(restriction instanceof Restriction.OneOf(int _, List<Object> values))
          || values.stream().anyMatch(value -> mayHold(value, type));
    }

    private boolean mayHold(Object value, SqlType type) {
      return switch (value) {
        // A file has an infinity as another number.
        case Long whole -> !DateTimes.isFinite(whole) || has(BucketUtil.hash((long) whole));
        case String text -> has(BucketUtil.hash(text));
        case UUID id -> has(BucketUtil.hash(id));
        case byte[] bytes -> has(BucketUtil.hash(ByteBuffer.wrap(bytes)));
        case BigDecimal decimal ->
            decimal.stripTrailingZeros().scale() <= type.scale()
                && has(BucketUtil.hash(decimal.setScale(type.scale())));
        default -> true;
      };
    }

    private boolean has(int hash) {
      return (hash & Integer.MAX_VALUE) % count == number;
    }
  }
}
