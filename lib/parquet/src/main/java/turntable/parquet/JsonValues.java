package turntable.parquet;

import java.math.BigDecimal;
import java.time.ZoneOffset;
import java.util.HexFormat;
import turntable.sql.type.DateTimeText;
import turntable.sql.type.Floats;
import turntable.sql.type.Interval;
import turntable.sql.type.IntervalStyle;
import turntable.sql.type.Json;
import turntable.sql.type.TypeKind;

/** A file's values as {@code to_jsonb} gives them in UTC, so that no session's settings matter. */
final class JsonValues {
  private JsonValues() {}

  /** About how many characters a value's JSON has beyond the value's own size. */
  static long growthOf(Object value) {
    return switch (value) {
      case String text ->
          text.chars().mapToLong(c -> c < ' ' ? 5 : c == '"' || c == '\\' ? 1 : 0).sum();
      case byte[] bytes -> bytes.length;
      case BigDecimal number -> number.scale();
      // It is written without an exponent.
      case Double number when number != 0 -> Math.abs(Math.getExponent(number)) / 3;
      default -> 0;
    };
  }

  static Json ofMissing(Field field) {
    Object value = field.missingValue();
    return value == null ? Json.Literal.NULL : of(value, field.type().kind());
  }

  static Json of(Object value, TypeKind kind) {
    return switch (kind) {
      case BOOL, INT2, INT4, INT8 -> new Json.Literal(value.toString());
      case NUMERIC -> new Json.Literal(((BigDecimal) value).toPlainString());
      case FLOAT4, FLOAT8 -> {
        String text = Floats.toText((Double) value, kind);
        yield Double.isFinite((Double) value)
            ? Json.parse(text, TypeKind.JSONB)
            : Json.string(text);
      }
      case DATE, TIME, TIMESTAMP, TIMESTAMPTZ ->
          Json.string(DateTimeText.of((Long) value, kind, ZoneOffset.UTC, true));
      case INTERVAL -> Json.string(IntervalStyle.POSTGRES.show((Interval) value));
      case BYTEA -> Json.string("\\x" + HexFormat.of().formatHex((byte[]) value));
      default -> Json.string(value.toString());
    };
  }
}
