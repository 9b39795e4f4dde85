package turntable.sql.function;

import java.math.BigDecimal;
import java.math.BigInteger;
import java.math.MathContext;
import java.math.RoundingMode;
import java.util.List;
import org.jspecify.annotations.Nullable;
import turntable.sql.SqlException;
import turntable.sql.SqlState;
import turntable.sql.type.BitCodec;
import turntable.sql.type.CharCodec;
import turntable.sql.type.DateTimes;
import turntable.sql.type.Environment;
import turntable.sql.type.Floats;
import turntable.sql.type.InetCodec;
import turntable.sql.type.Integers;
import turntable.sql.type.Interval;
import turntable.sql.type.NonFinite;
import turntable.sql.type.Numerics;
import turntable.sql.type.SqlArrays;
import turntable.sql.type.SqlType;
import turntable.sql.type.Texts;
import turntable.sql.type.TypeCodec;
import turntable.sql.type.TypeKind;
import turntable.sql.type.Types;
import turntable.sql.type.ZonedTimeCodec;

/** What each cast does to a value. {@link Casts} says which ones exist. */
final class Conversions {
  @FunctionalInterface
  interface Conversion {
    @Nullable Object apply(Object value, Environment environment);
  }

  private static final long MAX_OID = 0xffff_ffffL;

  /** A float becomes a numeric with the digits that it is sure to hold. */
  private static final MathContext FLOAT4_DIGITS = new MathContext(6, RoundingMode.HALF_EVEN);

  private static final MathContext FLOAT8_DIGITS = new MathContext(15, RoundingMode.HALF_EVEN);

  private Conversions() {}

  static Conversion between(SqlType from, SqlType to, boolean truncate) {
    if (from.array() && to.array()) {
      Conversion each = between(from.element(), to.element(), truncate);
      return (value, environment) ->
          SqlArrays.map(
              to.isVector()
                  ? SqlArrays.renumbered((List<?>) value)
                  : from.isVector() ? SqlArrays.startingAt(0, (List<?>) value) : (List<?>) value,
              element -> element == null ? null : each.apply(element, environment));
    }
    if (!to.array() && Casts.isString(to.kind())) {
      return (value, environment) -> Texts.fit(asText(value, from, to, environment), to, truncate);
    }
    if (!to.array() && BitCodec.holds(to.kind())) {
      TypeCodec codec = Types.codec(to.unmodified());
      return (value, environment) ->
          value instanceof Long number
              ? BitCodec.ofNumber(number, Math.max(1, to.typmod()))
              : BitCodec.fit(
                  (byte[])
                      (value instanceof String text ? codec.fromText(text, environment) : value),
                  to,
                  truncate);
    }
    if (from.kind() == TypeKind.CHAR && to.kind() == TypeKind.INT4) {
      return (value, _) -> (long) CharCodec.code((String) value);
    }
    // The text is read before the modifier applies, so a bare number is an interval's seconds.
    if (Casts.isTextual(from.kind())
        && to.hasModifier()
        && (to.kind() == TypeKind.INTERVAL ? from.kind() != TypeKind.UNKNOWN : to.array())) {
      TypeCodec codec = Types.codec(to.unmodified());
      Conversion fit = between(to.unmodified(), to, truncate);
      return (value, environment) ->
          fit.apply(codec.fromText((String) value, environment), environment);
    }
    if (Casts.isTextual(from.kind()) || to.kind() == TypeKind.JSON || to.kind() == TypeKind.JSONB) {
      TypeCodec codec = Types.codec(to);
      boolean literal = from.kind() == TypeKind.UNKNOWN;
      return (value, environment) ->
          codec.fromText((String) value, literal ? environment.forLiterals() : environment);
    }
    if (from.kind() == TypeKind.JSONB) {
      Conversion rest = between(to.kind() == TypeKind.BOOL ? to : SqlType.NUMERIC, to, truncate);
      return (value, environment) -> rest.apply(jsonScalar((String) value, to), environment);
    }
    return toPlainType(from.kind(), to);
  }

  static String asText(Object value, SqlType from, SqlType to, Environment environment) {
    if (from.equals(SqlType.BOOL) && to.kind() != TypeKind.NAME) {
      return value.toString();
    }
    if (from.kind() == TypeKind.INET && !from.array() && to.kind() != TypeKind.NAME) {
      return InetCodec.withMask((byte[]) value);
    }
    String text = Types.codec(from).toText(value, environment);
    return from.kind() == TypeKind.BPCHAR && !from.array() && to.kind() != TypeKind.BPCHAR
        ? Texts.withoutPadding(text)
        : text;
  }

  private static Conversion toPlainType(TypeKind from, SqlType to) {
    return switch (to.kind()) {
      case BOOL -> (value, _) -> value instanceof Long number ? number != 0 : value;
      case INT2, INT4, INT8 ->
          (value, _) ->
              Casts.isObjectId(from) && to.kind() == TypeKind.INT4
                  ? ((Long) value).intValue() + 0L
                  : toInteger(value, to.kind());
      case FLOAT4, FLOAT8 -> (value, _) -> toFloat(value, to.kind());
      case NUMERIC -> (value, _) -> Numerics.fit(toNumeric(value, from), to);
      case CHAR -> (value, _) -> toChar((Long) value);
      case OID, REGCLASS, REGTYPE, REGPROC, REGPROCEDURE, REGNAMESPACE ->
          (value, _) -> toObjectId((Long) value, from);
      case DATE -> (value, environment) -> DateTimes.date(local((Long) value, from, environment));
      case TIMETZ -> (value, environment) -> toZonedTime((Long) value, from, environment);
      case TIME -> (value, environment) -> toTime(value, from, to, environment);
      case TIMESTAMP ->
          (value, environment) ->
              DateTimes.fit(
                  DateTimes.checkUnlessInfinite(local((Long) value, from, environment)), to);
      case TIMESTAMPTZ ->
          (value, environment) ->
              DateTimes.fit(
                  from == TypeKind.TIMESTAMPTZ
                      ? (Long) value
                      : DateTimes.toInstant(
                          local((Long) value, from, environment), environment.timeZone()),
                  to);
      case INTERVAL ->
          (value, _) ->
              DateTimes.fit(
                  value instanceof Long time ? new Interval(0, 0, time) : (Interval) value, to);
      default -> (value, _) -> value;
    };
  }

  static long toInteger(Object value, TypeKind kind) {
    return Integers.check(
        switch (value) {
          case Boolean flag -> flag ? 1 : 0;
          case byte[] bits -> BitCodec.toNumber(bits, kind);
          case Double number -> {
            double rounded = Math.rint(number);
            if (!(rounded >= -0x1p63 && rounded < 0x1p63)) {
              throw Integers.outOfRange(kind);
            }
            yield (long) rounded;
          }
          case BigDecimal number -> {
            BigInteger rounded = number.setScale(0, RoundingMode.HALF_UP).unscaledValue();
            if (rounded.bitLength() >= Long.SIZE) {
              throw Integers.outOfRange(kind);
            }
            yield rounded.longValue();
          }
          case NonFinite special ->
              throw new SqlException(
                  SqlState.FEATURE_NOT_SUPPORTED,
                  "cannot convert "
                      + (special == NonFinite.NAN ? "NaN" : "infinity")
                      + " to "
                      + Types.displayName(SqlType.of(kind)));
          default -> (Long) value;
        },
        kind);
  }

  static double toFloat(Object value, TypeKind kind) {
    if (value instanceof NonFinite special) {
      return special.toDouble();
    }
    Number number = (Number) value;
    double converted = kind == TypeKind.FLOAT4 ? number.floatValue() : number.doubleValue();
    if (converted != 0 && Double.isFinite(converted)) {
      return converted;
    }
    if (number instanceof BigDecimal decimal) {
      return Floats.parse(decimal.toPlainString(), kind);
    }
    if (Floats.compare(converted, number.doubleValue()) != 0) {
      throw converted == 0 ? Floats.underflow() : Floats.overflow();
    }
    return converted;
  }

  static Object toNumeric(Object value, TypeKind from) {
    if (value instanceof Double number) {
      return Double.isFinite(number)
          ? Numerics.checked(
              new BigDecimal(number, from == TypeKind.FLOAT4 ? FLOAT4_DIGITS : FLOAT8_DIGITS)
                  .stripTrailingZeros())
          : NonFinite.of(number);
    }
    return value instanceof Long number ? BigDecimal.valueOf(number) : value;
  }

  private static String toChar(long code) {
    if (code != (byte) code) {
      throw Integers.outOfRange(TypeKind.CHAR);
    }
    return CharCodec.of((byte) code);
  }

  private static long toObjectId(long value, TypeKind from) {
    if (from == TypeKind.INT8 && (value < 0 || value > MAX_OID)) {
      throw new SqlException(SqlState.NUMERIC_VALUE_OUT_OF_RANGE, "OID out of range");
    }
    return value & MAX_OID;
  }

  private static long local(long value, TypeKind from, Environment environment) {
    return from == TypeKind.DATE
        ? DateTimes.midnight(value)
        : from == TypeKind.TIMESTAMPTZ ? DateTimes.toLocal(value, environment.timeZone()) : value;
  }

  private static @Nullable Long toTime(
      Object value, TypeKind from, SqlType to, Environment environment) {
    if (value instanceof Interval interval) {
      return DateTimes.fit(DateTimes.timeOfDay(interval.micros()), to);
    }
    if (from == TypeKind.TIMETZ) {
      return DateTimes.fit(ZonedTimeCodec.time((Long) value), to);
    }
    long moment = local((Long) value, from, environment);
    if (!DateTimes.isFinite(moment)) {
      return null;
    }
    return DateTimes.fit(from == TypeKind.TIME ? moment : DateTimes.timeOfDay(moment), to);
  }

  private static @Nullable Long toZonedTime(long value, TypeKind from, Environment environment) {
    if (from == TypeKind.TIME) {
      return ZonedTimeCodec.today(value, environment);
    }
    return DateTimes.isFinite(value)
        ? Long.valueOf(
            ZonedTimeCodec.of(
                DateTimes.timeOfDay(local(value, from, environment)),
                DateTimes.offsetAt(value, environment.timeZone())))
        : null;
  }

  /** Canonical jsonb shows its kind in its first character. */
  private static Object jsonScalar(String json, SqlType to) {
    String kind =
        switch (json.charAt(0)) {
          case '{' -> "object";
          case '[' -> "array";
          case '"' -> "string";
          case 'n' -> "null";
          case 't', 'f' -> "boolean";
          default -> "numeric";
        };
    if (!kind.equals(to.kind() == TypeKind.BOOL ? "boolean" : "numeric")) {
      throw new SqlException(
          SqlState.INVALID_PARAMETER_VALUE,
          "cannot cast jsonb " + kind + " to type " + CommonTypes.name(to));
    }
    return to.kind() == TypeKind.BOOL ? json.equals("true") : Numerics.parse(json);
  }
}
