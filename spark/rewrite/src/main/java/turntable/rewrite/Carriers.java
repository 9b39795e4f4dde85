package turntable.rewrite;

import java.util.List;
import org.jspecify.annotations.Nullable;
import turntable.sql.pack.SparkType;
import turntable.sql.pack.SparkType.Decimal;
import turntable.sql.pack.SparkType.Packed;
import turntable.sql.pack.SparkType.Simple;
import turntable.sql.pack.TypeLabel;
import turntable.sql.type.SqlType;

/** Brings values that meet onto one Spark type, without changing any of them. */
record Carriers(Context context) {
  /** The carrier for values of one PostgreSQL type that flow into one result. */
  static SparkType merged(SqlType type, List<Sql> values) {
    SparkType general = SparkType.computed(type);
    Decimal common = general.equals(SparkType.Packed.NUMERIC) ? commonDecimal(values) : null;
    // Spark would print every value at the largest scale, and PostgreSQL keeps each one's own.
    boolean sameScale =
        common != null
            && values.stream()
                .allMatch(value ->
                    !(value.type() instanceof Decimal own) || own.scale() == common.scale());
    return common != null && sameScale ? common : general;
  }

  /** Prepares values for comparison with each other. */
  List<Sql> comparable(List<Sql> values) {
    SparkType packed = null;
    for (Sql value : values) {
      if (value.type() instanceof Packed) {
        packed = value.type();
        break;
      }
    }
    if (packed == null
        && values.stream().anyMatch(value -> value.type() instanceof Decimal)
        && commonDecimal(values) == null) {
      packed = SparkType.Packed.NUMERIC;
    }
    return packed == null ? values : convert(values, packed);
  }

  /** The decimal that holds all the values exactly, if they are decimals and there is one. */
  static @Nullable Decimal commonDecimal(List<Sql> values) {
    int whole = -1;
    int scale = 0;
    for (Sql value : values) {
      if (value.type() instanceof Decimal decimal) {
        whole = Math.max(whole, decimal.wholeDigits());
        scale = Math.max(scale, decimal.scale());
      } else if (value.type() != Simple.VOID) {
        return null;
      }
    }
    return Decimal.ofDigits(whole, scale);
  }

  List<Sql> convert(List<Sql> values, SparkType target) {
    return values.stream().map(value -> convert(value, target)).toList();
  }

  Sql convert(Sql value, SparkType target) {
    if (!needsConversion(value.type(), target)) {
      return value;
    }
    if (value.type() instanceof Packed || target instanceof Packed) {
      context.use(Rule.PACKED_VALUE);
      return Sql.atom(
          "pg_as('" + TypeLabel.of(target.inMemory()) + "', " + value.text() + ")", target);
    }
    return value.cast(target);
  }

  /** Spark itself widens a decimal, and gives a bare NULL the type of its neighbours. */
  static boolean needsConversion(SparkType from, SparkType to) {
    return !from.equals(to)
        && from != Simple.VOID
        && !(from instanceof Decimal && to instanceof Decimal);
  }
}
