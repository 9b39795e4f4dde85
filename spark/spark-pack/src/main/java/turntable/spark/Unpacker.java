package turntable.spark;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import java.math.BigDecimal;
import java.math.RoundingMode;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import turntable.sql.pack.TypeLabel;
import turntable.sql.type.BitCodec;
import turntable.sql.type.CharCodec;
import turntable.sql.type.DateTimes;
import turntable.sql.type.Interval;
import turntable.sql.type.Json;
import turntable.sql.type.NonFinite;
import turntable.sql.type.Numerics;
import turntable.sql.type.RowValue;
import turntable.sql.type.SqlArrays;
import turntable.sql.type.SqlType;
import turntable.sql.type.TypeKind;
import turntable.sql.type.Types;

/** Reads what {@link Packer} writes. */
final class Unpacker {
  record Value(Object value, SqlType type) {}

  private final String in;
  private int position;

  private Unpacker(String in) {
    this.in = in;
  }

  static Value unpack(String packed) {
    Unpacker unpacker = new Unpacker(packed);
    SqlType type = TypeLabel.parse(unpacker.until(Packer.END));
    return new Value(requireNonNull(unpacker.nullable(type)), type);
  }

  private @Nullable Object nullable(SqlType type) {
    return next() == '1' ? null : type.array() ? array(type.element()) : value(type);
  }

  private Object array(SqlType element) {
    List<@Nullable Object> items = new ArrayList<>();
    while (!atEnd()) {
      items.add(nullable(element));
    }
    List<Integer> lengths = LongStream.range(0, integer()).mapToObj(_ -> (int) integer()).toList();
    List<Integer> starts = lengths.stream().map(_ -> (int) integer()).toList();
    for (int level = lengths.size() - 1; level > 0; level--) {
      List<@Nullable Object> rows = new ArrayList<>();
      for (int from = 0; from < items.size(); from += lengths.get(level)) {
        rows.add(
            SqlArrays.startingAt(
                starts.get(level), items.subList(from, from + lengths.get(level))));
      }
      items = rows;
    }
    return starts.isEmpty() ? List.of() : SqlArrays.startingAt(starts.getFirst(), items);
  }

  private Object value(SqlType type) {
    return switch (type.kind()) {
      case NUMERIC -> numeric();
      case FLOAT4, FLOAT8 -> {
        long bits = integer();
        yield detail(1) == 1
            ? -0.0
            : Double.longBitsToDouble(bits < 0 ? bits ^ Long.MAX_VALUE : bits);
      }
      case BPCHAR -> text() + " ".repeat(detail(Integer.SIZE));
      case INTERVAL -> {
        long wholeDays = integer();
        long time = integer();
        int months = detail(Integer.SIZE);
        int days = detail(Integer.SIZE);
        yield new Interval(months, days, (wholeDays - 30L * months - days) * DateTimes.DAY + time);
      }
      case CHAR -> CharCodec.of((byte) integer());
      case JSONB -> json().text();
      case RECORD -> row();
      default ->
          switch (next()) {
            case 'i' -> integer();
            case 't' -> text();
            default ->
                type.kind() == TypeKind.INET || BitCodec.holds(type.kind())
                    ? bytes()
                    : Types.codec(type).fromBinary(bytes());
          };
    };
  }

  private RowValue row() {
    List<SqlType> types = new ArrayList<>();
    List<@Nullable Object> values = new ArrayList<>();
    while (!atEnd()) {
      types.add(TypeLabel.parse(until(Packer.END)));
      values.add(nullable(types.getLast()));
    }
    List<String> names = types.stream().map(_ -> name()).toList();
    List<RowValue.TypeIds> ids =
        types.stream()
            .map(_ -> new RowValue.TypeIds(detail(Integer.SIZE), detail(Integer.SIZE)))
            .toList();
    return new RowValue(names, types, ids, values.toArray());
  }

  private Object numeric() {
    char kind = next();
    if ("045".indexOf(kind) >= 0) {
      return NonFinite.values()["045".indexOf(kind)];
    }
    int sign = kind - '2';
    BigDecimal number = BigDecimal.ZERO;
    if (sign != 0) {
      int exponent = (int) (sign * integer());
      StringBuilder digits = new StringBuilder(sign > 0 ? "." : "-.");
      until(sign > 0 ? Packer.END : '~')
          .chars()
          .forEach(digit -> digits.append((char) (sign > 0 ? digit : '0' + '9' - digit)));
      number = new BigDecimal(digits.toString()).scaleByPowerOfTen(exponent);
    }
    return number.setScale(detail(Short.SIZE), RoundingMode.UNNECESSARY);
  }

  private Json json() {
    char kind = next();
    return switch (kind == '-' ? "array" : Packer.JSON_KINDS.get(kind - '0')) {
      case "string" -> Json.string(text());
      case "number" -> new Json.Literal(Numerics.toText(numeric()));
      case "array" -> Json.array(LongStream.range(0, integer()).mapToObj(_ -> json()).toList());
      case "object" ->
          Json.object(
              LongStream.range(0, integer()).mapToObj(_ -> Map.entry(text(), json())).toList());
      default -> new Json.Literal(text());
    };
  }

  private long integer() {
    position += 2 * Long.BYTES;
    return HexFormat.fromHexDigitsToLong(in, position - 2 * Long.BYTES, position) ^ Long.MIN_VALUE;
  }

  private String text() {
    return new String(bytes(), UTF_8);
  }

  private String name() {
    byte[] name = new byte[Packer.NAME_BYTES];
    for (int i = 0; i < name.length; i++) {
      name[i] = (byte) detail(Byte.SIZE);
    }
    return new String(name, UTF_8).replace("\0", "");
  }

  private byte[] bytes() {
    return HexFormat.of().parseHex(until(Packer.END));
  }

  private int detail(int bits) {
    int value = 0;
    for (int bit = 0; bit < bits; bit++) {
      value |= (next() == 'X' ? 1 : 0) << bit;
    }
    return value;
  }

  private String until(char end) {
    int start = position;
    position = in.indexOf(end, start) + 1;
    return in.substring(start, position - 1);
  }

  private boolean atEnd() {
    boolean end = in.charAt(position) == Packer.END;
    position += end ? 1 : 0;
    return end;
  }

  private char next() {
    return in.charAt(position++);
  }
}
