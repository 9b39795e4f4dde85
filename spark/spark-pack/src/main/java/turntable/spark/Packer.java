package turntable.spark;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.math.BigDecimal;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import turntable.sql.pack.TypeLabel;
import turntable.sql.type.CharCodec;
import turntable.sql.type.DateTimes;
import turntable.sql.type.Interval;
import turntable.sql.type.Json;
import turntable.sql.type.NonFinite;
import turntable.sql.type.RowValue;
import turntable.sql.type.SqlArrays;
import turntable.sql.type.SqlType;
import turntable.sql.type.Texts;
import turntable.sql.type.TypeKind;
import turntable.sql.type.Types;

/**
 * Writes a value as a string that sorts as PostgreSQL sorts the value, under a collation that
 * ignores case. What tells equal values apart, such as the scale of 1.0 and 1.00, is written as a
 * run of {@code x} and {@code X}, which that collation cannot see.
 */
final class Packer {
  /** Ends a list or a text, and sorts before anything that could continue it. */
  static final char END = '!';

  /** The kinds of jsonb value, in their order. */
  static final List<String> JSON_KINDS =
      List.of("null", "string", "number", "boolean", "array", "object");

  /** The longest name of a field. */
  static final int NAME_BYTES = 63;

  private static final HexFormat HEX = HexFormat.of();

  private final StringBuilder out = new StringBuilder();

  private Packer() {}

  static String pack(Object value, SqlType type) {
    Packer packer = new Packer();
    packer.typed(value, type);
    return packer.out.toString();
  }

  private void typed(@Nullable Object value, SqlType type) {
    out.append(TypeLabel.of(type.isVector() ? type : type.unmodified())).append(END);
    nullable(value, type);
  }

  private void nullable(@Nullable Object value, SqlType type) {
    out.append(value == null ? '1' : '0');
    if (value != null) {
      value(value, type);
    }
  }

  private void value(Object value, SqlType type) {
    if (type.array()) {
      List<?> array = (List<?>) value;
      SqlArrays.flatten(array).forEach(element -> nullable(element, type.element()));
      out.append(END);
      integer(SqlArrays.dimensions(array).size());
      SqlArrays.dimensions(array).forEach(this::integer);
      SqlArrays.lowerBounds(array).forEach(this::integer);
      return;
    }
    switch (type.kind()) {
      case NUMERIC -> numeric(value);
      case FLOAT4, FLOAT8 -> {
        long bits = Double.doubleToLongBits((Double) value + 0.0);
        integer(bits < 0 ? bits ^ Long.MAX_VALUE : bits);
        detail(value.equals(-0.0) ? 1 : 0, 1);
      }
      case BPCHAR -> {
        String text = Texts.withoutPadding((String) value);
        text(text);
        detail(((String) value).length() - text.length(), Integer.SIZE);
      }
      // Outside ASCII it is held as an escape, which sorts elsewhere than its byte.
      case CHAR -> integer(Byte.toUnsignedInt(CharCodec.code((String) value)));
      case INTERVAL -> interval((Interval) value);
      case JSONB -> json(Json.parse((String) value, TypeKind.JSONB), true);
      case RECORD -> {
        RowValue row = (RowValue) value;
        for (int i = 0; i < row.size(); i++) {
          typed(row.get(i), row.types().get(i));
        }
        out.append(END);
        row.names().forEach(this::name);
        for (int i = 0; i < row.size(); i++) {
          detail(row.idsOf(i).type(), Integer.SIZE);
          detail(row.idsOf(i).element(), Integer.SIZE);
        }
      }
      default -> {
        out.append(value instanceof Long ? 'i' : value instanceof String ? 't' : 'b');
        switch (value) {
          case Long number -> integer(number);
          case String text -> text(text);
          case byte[] sorted -> bytes(sorted);
          default -> bytes(Types.codec(type).toBinary(value));
        }
      }
    }
  }

  /** A class, then for a finite number its exponent and digits, complemented if it is negative. */
  private void numeric(Object value) {
    if (value instanceof NonFinite special) {
      out.append("045".charAt(special.ordinal()));
      return;
    }
    BigDecimal number = (BigDecimal) value;
    int sign = number.signum();
    out.append(2 + sign);
    if (sign != 0) {
      BigDecimal shortest = number.abs().stripTrailingZeros();
      integer((long) sign * (shortest.precision() - shortest.scale()));
      shortest
          .unscaledValue()
          .toString()
          .chars()
          .forEach(digit -> out.append((char) (sign > 0 ? digit : '0' + '9' - digit)));
      out.append(sign > 0 ? END : '~');
    }
    detail(number.scale(), Short.SIZE);
  }

  /** Intervals compare by their length, with 30 days to a month. */
  private void interval(Interval value) {
    integer(30L * value.months() + value.days() + Math.floorDiv(value.micros(), DateTimes.DAY));
    integer(Math.floorMod(value.micros(), DateTimes.DAY));
    detail(value.months(), Integer.SIZE);
    detail(value.days(), Integer.SIZE);
  }

  private void json(Json value, boolean top) {
    // PostgreSQL sorts an empty array at the top level before everything.
    boolean first = top && value instanceof Json.Items(var items, _) && items.isEmpty();
    out.append(first ? '-' : Character.forDigit(JSON_KINDS.indexOf(value.typeName()), 10));
    switch (value) {
      case Json.Text(String text, _) -> text(text);
      case Json.Literal(String text) -> {
        if (value.typeName().equals("number")) {
          numeric(new BigDecimal(text));
        } else {
          text(text);
        }
      }
      case Json.Items(var items, _) -> {
        integer(items.size());
        items.forEach(item -> json(item, false));
      }
      case Json.Fields(var fields, _) -> {
        integer(fields.size());
        for (Map.Entry<String, Json> field : fields) {
          text(field.getKey());
          json(field.getValue(), false);
        }
      }
    }
  }

  private void integer(long value) {
    out.append(HEX.toHexDigits(value ^ Long.MIN_VALUE));
  }

  private void text(String value) {
    bytes(value.getBytes(UTF_8));
  }

  /** Records compare by their fields alone, so every name looks the same to the collation. */
  private void name(String name) {
    for (byte part : Arrays.copyOf(name.getBytes(UTF_8), NAME_BYTES)) {
      detail(part, Byte.SIZE);
    }
  }

  private void bytes(byte[] value) {
    out.append(HEX.formatHex(value)).append(END);
  }

  private void detail(int value, int bits) {
    for (int bit = 0; bit < bits; bit++) {
      out.append((value >> bit & 1) == 0 ? 'x' : 'X');
    }
  }
}
