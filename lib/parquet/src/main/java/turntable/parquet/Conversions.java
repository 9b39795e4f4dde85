package turntable.parquet;

import java.math.BigDecimal;
import java.util.Locale;
import java.util.Set;
import java.util.UUID;
import java.util.function.UnaryOperator;
import turntable.parquet.FileType.Kind;
import turntable.sql.SqlException;
import turntable.sql.SqlState;
import turntable.sql.schema.Definition;
import turntable.sql.type.NonFinite;
import turntable.sql.type.SqlType;
import turntable.sql.type.TypeCodec;
import turntable.sql.type.TypeKind;
import turntable.sql.type.Types;

/** Turns a file's values into a column's. Nothing is rounded, and no time zone is guessed. */
final class Conversions {
  private static final Set<TypeKind> NUMBERS =
      Set.of(
          TypeKind.INT2,
          TypeKind.INT4,
          TypeKind.INT8,
          TypeKind.NUMERIC,
          TypeKind.FLOAT4,
          TypeKind.FLOAT8);
  private static final Set<TypeKind> TEXTS =
      Set.of(TypeKind.TEXT, TypeKind.VARCHAR, TypeKind.BPCHAR);

  private Conversions() {}

  static UnaryOperator<Object> between(
      FileType from, Definition.TableColumn column, ParquetRows.Host host) {
    SqlType type = column.type();
    TypeCodec codec = Types.codec(type);
    UnaryOperator<Object> convert;
    if (from.kind() == Kind.NULL
        || (!type.array() && type.kind() == TypeKind.BYTEA && from.kind() == Kind.BINARY)) {
      convert = value -> value;
    } else if (from.kind() == Kind.STRING
        || (from.kind() == Kind.BINARY && !type.array() && TEXTS.contains(type.kind()))) {
      convert = value -> host.parse(codec, host.text((byte[]) value));
    } else if (from.kind() == Kind.NUMBER && !type.array() && NUMBERS.contains(type.kind())) {
      convert = value -> number((Number) value, type);
    } else if (!type.array() && isSame(from.kind(), type.kind())) {
      convert = value -> unchanged(value, codec, type);
    } else {
      throw new SqlException(
          SqlState.DATATYPE_MISMATCH,
          "column \""
              + column.name()
              + "\" is of type "
              + Types.displayName(type)
              + " but the file's is "
              + from.kind().name().toLowerCase(Locale.ROOT));
    }
    return stored -> convert.apply(from.decode().apply(stored));
  }

  private static boolean isSame(Kind from, TypeKind to) {
    return switch (from) {
      case BOOLEAN -> to == TypeKind.BOOL;
      case UUID -> to == TypeKind.UUID;
      case DATE -> to == TypeKind.DATE;
      case TIME -> to == TypeKind.TIME;
      case TIMESTAMP -> to == TypeKind.TIMESTAMP;
      case TIMESTAMPTZ -> to == TypeKind.TIMESTAMPTZ;
      case INT96 -> to == TypeKind.TIMESTAMP || to == TypeKind.TIMESTAMPTZ;
      case INTERVAL -> to == TypeKind.INTERVAL;
      case NUMBER, STRING, BINARY, NULL -> false;
    };
  }

  /** Reading the binary form checks a value's range, and rounds it as the type's modifier says. */
  private static Object unchanged(Object value, TypeCodec codec, SqlType type) {
    if (!codec.fromBinary(codec.toBinary(value)).equals(value)) {
      throw new SqlException(
          SqlState.DATETIME_FIELD_OVERFLOW,
          "the value does not fit exactly in type " + Types.displayName(type));
    }
    return value;
  }

  private static Object number(Number value, SqlType type) {
    boolean floating = value instanceof Double || value instanceof Float;
    try {
      return switch (type.kind()) {
        case FLOAT4, FLOAT8 -> {
          Number nearest =
              type.kind() == TypeKind.FLOAT4
                  ? (Number) value.floatValue()
                  : (Number) value.doubleValue();
          if (floating
              ? Double.compare(nearest.doubleValue(), value.doubleValue()) != 0
              : decimal(nearest).compareTo(decimal(value)) != 0) {
            throw inexact(value, type);
          }
          yield nearest.doubleValue();
        }
        case NUMERIC ->
            floating && !Double.isFinite(value.doubleValue())
                ? Types.codec(type)
                    .fromBinary(Types.codec(type).toBinary(NonFinite.of(value.doubleValue())))
                : fitted(decimal(value), type);
        default -> {
          long whole = value instanceof Long number ? number : decimal(value).longValueExact();
          if (whole
              != (type.kind() == TypeKind.INT2
                  ? (short) whole
                  : type.kind() == TypeKind.INT4 ? (int) whole : whole)) {
            throw inexact(value, type);
          }
          yield whole;
        }
      };
    } catch (ArithmeticException | NumberFormatException _) {
      throw inexact(value, type);
    }
  }

  /** A float with a fraction stands for the shortest decimal that gives it, such as 0.1. */
  private static BigDecimal decimal(Number value) {
    return switch (value) {
      case BigDecimal number -> number;
      case Long number -> BigDecimal.valueOf(number);
      default ->
          value.doubleValue() == Math.rint(value.doubleValue())
              ? new BigDecimal(value.doubleValue())
              : new BigDecimal(value.toString()).stripTrailingZeros();
    };
  }

  private static Object fitted(BigDecimal number, SqlType type) {
    TypeCodec codec = Types.codec(type);
    boolean fits =
        !type.hasModifier()
            || (number.scale() == type.scale() && number.precision() <= type.precision());
    BigDecimal fitted = fits ? number : (BigDecimal) codec.fromBinary(codec.toBinary(number));
    if (fitted.compareTo(number) != 0) {
      throw inexact(number, type);
    }
    return fitted;
  }

  private static SqlException inexact(Number value, SqlType type) {
    return new SqlException(
        SqlState.NUMERIC_VALUE_OUT_OF_RANGE,
        "value " + value + " does not fit exactly in type " + Types.displayName(type));
  }
}
