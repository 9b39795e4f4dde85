package turntable.parquet;

import java.math.BigDecimal;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;
import turntable.parquet.FileType.Kind;
import turntable.sql.SqlException;
import turntable.sql.SqlState;
import turntable.sql.schema.Definition;
import turntable.sql.type.NonFinite;
import turntable.sql.type.SqlArrays;
import turntable.sql.type.SqlType;
import turntable.sql.type.Texts;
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

  /** What to read, and how to convert each value of it that is not NULL. */
  record Load(Output output, UnaryOperator<Object> convert) {}

  static Load of(
      ParquetFile file, int number, Definition.TableColumn target, ParquetRows.Parser parser) {
    FileColumn column = file.columns().get(number);
    Field field = file.field(number);
    if (field.shape() instanceof Field.Scalar(SqlType stored)
        && stored.kind() == TypeKind.NUMERIC) {
      // Some writers exceed the precision that they declare, and only the column's matters.
      field = Field.named(field.name(), new Field.Scalar(SqlType.NUMERIC));
    }
    SqlType type = target.type();
    boolean isList = field.shape() instanceof Field.ListOf;
    UnaryOperator<Object> convert;
    if (isList && type.array()) {
      UnaryOperator<Object> each =
          between(column.children().getFirst(), file, type.element(), parser);
      convert =
          each == null
              ? null
              : list -> SqlArrays.map((List<?>) list, one -> one == null ? null : each.apply(one));
    } else {
      convert = between(column, file, type, parser);
    }
    if (convert == null) {
      throw new SqlException(
          SqlState.DATATYPE_MISMATCH,
          "column \""
              + target.name()
              + "\" is of type "
              + Types.displayName(type)
              + " but the file's is "
              + describe(column, file));
    }
    return new Load(new Output.Stored(field, isList && !type.array()), convert);
  }

  private static String describe(FileColumn column, ParquetFile file) {
    return switch (column.form()) {
      case LEAF -> FileType.of(column, file.oldCalendar()).kind().name().toLowerCase(Locale.ROOT);
      case LIST -> "list of " + describe(column.children().getFirst(), file);
      case MAP, STRUCT, UNKNOWN -> column.form().name().toLowerCase(Locale.ROOT);
    };
  }

  /** A nested value arrives as jsonb. Null if the types do not go together. */
  private static @Nullable UnaryOperator<Object> between(
      FileColumn column, ParquetFile file, SqlType type, ParquetRows.Parser parser) {
    TypeCodec codec = Types.codec(type);
    TypeKind to = type.array() ? TypeKind.UNKNOWN : type.kind();
    if (column.form() != FileColumn.Form.LEAF) {
      return to == TypeKind.JSONB || to == TypeKind.JSON ? value -> value : null;
    }
    FileType from = FileType.of(column, file.oldCalendar());
    if (from.kind() == Kind.NULL || (from.kind() == Kind.BINARY && to == TypeKind.BYTEA)) {
      return value -> value;
    }
    if (from.kind() == Kind.STRING) {
      return value -> parser.apply(codec, (String) value);
    }
    if (from.kind() == Kind.BINARY && TEXTS.contains(to)) {
      return value -> parser.apply(codec, Texts.decode((byte[]) value));
    }
    if (from.kind() == Kind.NUMBER && NUMBERS.contains(to)) {
      return from.type().kind() == TypeKind.FLOAT4
          ? value -> number(((Double) value).floatValue(), type)
          : value -> number((Number) value, type);
    }
    return isSame(from.kind(), to) ? value -> unchanged(value, codec, type) : null;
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
