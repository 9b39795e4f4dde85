package turntable.rewrite;

import java.math.BigDecimal;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.format.DateTimeFormatter;
import java.time.temporal.ChronoUnit;
import java.util.HexFormat;
import java.util.List;
import org.jspecify.annotations.Nullable;
import turntable.sql.SqlException;
import turntable.sql.pack.FixedZone;
import turntable.sql.pack.SparkType;
import turntable.sql.pack.SparkType.Decimal;
import turntable.sql.pack.SparkType.Packed;
import turntable.sql.pack.SparkType.Simple;
import turntable.sql.pack.TypeLabel;
import turntable.sql.type.SqlArrays;
import turntable.sql.type.SqlType;
import turntable.sql.type.TypeKind;
import turntable.sql.type.Types;

/** Prints constants. */
record Literals(Context context) {
  static final Sql NULL = Sql.atom("NULL", Simple.VOID);
  private static final long FIRST_DAY = LocalDate.of(1, 1, 1).toEpochDay();
  private static final long LAST_DAY = LocalDate.of(9999, 12, 31).toEpochDay();
  private static final long MICROS_PER_DAY = 86_400_000_000L;

  Sql print(@Nullable Object value, SqlType type) {
    SparkType carrier = SparkType.computed(type);
    if (value == null) {
      return carrier instanceof Packed ? packed(type, NULL) : NULL.cast(carrier);
    }
    Sql own =
        value instanceof BigDecimal number
            ? decimal(number)
            : carrier instanceof Simple simple ? simple(value, simple) : null;
    if (own != null) {
      return own;
    }
    if (type.kind() == TypeKind.RECORD && !(type.array() && value.equals(List.of()))) {
      throw SqlException.unsupported("a constant of type record on engine B");
    }
    if (value instanceof List<?> array && SqlArrays.lowerBounds(array).contains(0)) {
      throw SqlException.unsupported("an array that starts at 0 on engine B");
    }
    String text = Types.codec(type.unmodified()).toText(value, FixedZone.UTC);
    // The least interval's own text cannot be read, as its size overflows before the sign applies.
    return packed(
        type,
        string(
            type.kind() == TypeKind.INTERVAL
                ? text.replace("-2562047788:00:54.775808", Long.MIN_VALUE + " microseconds")
                : text));
  }

  private @Nullable Sql simple(Object value, Simple type) {
    return switch (type) {
      case BOOLEAN -> Sql.atom((Boolean) value ? "TRUE" : "FALSE", type);
      case SMALLINT -> number(value + "S", type);
      case INT -> number(value.toString(), type);
      case BIGINT -> number(value + "L", type);
      case DOUBLE ->
          Double.isFinite((Double) value) && !value.equals(-0.0) ? number(value + "D", type) : null;
      case STRING -> string((String) value);
      case BINARY -> Sql.atom("X'" + HexFormat.of().formatHex((byte[]) value) + "'", type);
      case DATE ->
          isOrdinary((Long) value)
              ? Sql.atom("DATE '" + LocalDate.ofEpochDay((Long) value) + "'", type)
              : null;
      case TIMESTAMP, TIMESTAMP_NTZ -> timestamp((Long) value, type);
      case FLOAT, VOID -> null;
    };
  }

  private static @Nullable Sql timestamp(long micros, Simple type) {
    if (!isOrdinary(Math.floorDiv(micros, MICROS_PER_DAY))) {
      return null;
    }
    LocalDateTime time = LocalDate.EPOCH.atStartOfDay().plus(micros, ChronoUnit.MICROS);
    return Sql.atom(
        type.sql()
            + " '"
            + DateTimeFormatter.ISO_LOCAL_DATE_TIME.format(time).replace('T', ' ')
            + "'",
        type);
  }

  private static boolean isOrdinary(long day) {
    return day >= FIRST_DAY && day <= LAST_DAY;
  }

  private static @Nullable Sql decimal(BigDecimal value) {
    Decimal type = Decimal.ofDigits(Math.max(0, value.precision() - value.scale()), value.scale());
    return type == null
        ? null
        : number(value.toPlainString() + (value.scale() == 0 ? "BD" : ""), type);
  }

  private static Sql number(String text, SparkType type) {
    return new Sql(
        text, type, text.charAt(0) == '-' ? Sql.Precedence.OPERATOR : Sql.Precedence.ATOM);
  }

  private Sql packed(SqlType type, Sql text) {
    context.use(Rule.PACKED_VALUE);
    return Sql.atom(
        "pg_value('" + TypeLabel.of(type.unmodified()) + "', " + text.text() + ")",
        SparkType.computed(type));
  }

  Sql string(String value) {
    StringBuilder text = new StringBuilder(value.length() + 2).append('\'');
    for (int i = 0; i < value.length(); i++) {
      char c = value.charAt(i);
      if (c == '\\' || c == '\'') {
        text.append('\\').append(c);
      } else if (c < ' ' || (c == '$' && value.startsWith("{", i + 1))) {
        text.append("\\u").append(HexFormat.of().toHexDigits(c));
      } else {
        text.append(c);
      }
    }
    if (text.length() > value.length() + 1) {
      context.use(Rule.STRING_LITERAL);
    }
    return Sql.atom(text.append('\'').toString(), Simple.STRING);
  }
}
