package turntable.sql.type;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.math.BigDecimal;
import java.util.List;
import java.util.function.ToLongFunction;
import java.util.stream.Stream;

/** Json and jsonb. SQL gives only jsonb an order; json is ordered by its text for internal use. */
record JsonCodec(TypeKind kind) implements TypeCodec {
  private static final List<String> TYPE_ORDER =
      List.of("null", "string", "number", "boolean", "array", "object");
  private static final byte JSONB_VERSION = 1;

  @Override
  public int compare(Object left, Object right) {
    if (kind == TypeKind.JSON || left.equals(right)) {
      return Texts.compare((String) left, (String) right);
    }
    Json a = parse(left);
    Json b = parse(right);
    // A quirk that PostgreSQL keeps: at the top level, an empty array is below every scalar.
    if (left.equals("[]") || right.equals("[]")) {
      return left.equals("[]") ? -1 : 1;
    }
    return order(a, b);
  }

  private static int order(Json left, Json right) {
    int order = TYPE_ORDER.indexOf(left.typeName()) - TYPE_ORDER.indexOf(right.typeName());
    if (order != 0) {
      return order;
    }
    if (left instanceof Json.Text a && right instanceof Json.Text b) {
      return Texts.compare(a.value(), b.value());
    }
    if (left instanceof Json.Literal(String text)) {
      return left.typeName().equals("number")
          ? new BigDecimal(text).compareTo(new BigDecimal(right.text()))
          : text.compareTo(right.text());
    }
    List<Json> a = members(left);
    List<Json> b = members(right);
    order = a.size() - b.size();
    for (int i = 0; order == 0 && i < a.size(); i++) {
      order = order(a.get(i), b.get(i));
    }
    return order;
  }

  /** An array's items, or an object's keys and values in turn. */
  private static List<Json> members(Json json) {
    return switch (json) {
      case Json.Items array -> array.items();
      case Json.Fields object ->
          object.fields().stream()
              .flatMap(field -> Stream.of(Json.string(field.getKey()), field.getValue()))
              .toList();
      case Json.Literal _, Json.Text _ -> List.of();
    };
  }

  @Override
  public long hash(Object value) {
    return hash(value, number -> Types.codec(SqlType.NUMERIC).hash(new BigDecimal(number)));
  }

  @Override
  public long lastingHash(Object value) {
    return hash(value, number -> Double.doubleToLongBits(Double.parseDouble(number)));
  }

  private long hash(Object value, ToLongFunction<String> ofNumber) {
    return kind == TypeKind.JSON ? Wire.mix(value.hashCode()) : hashTree(parse(value), ofNumber);
  }

  private static long hashTree(Json json, ToLongFunction<String> ofNumber) {
    long hash =
        switch (json.typeName()) {
          case "number" -> ofNumber.applyAsLong(json.text());
          case "array", "object" -> 0;
          default -> json.text().hashCode();
        };
    for (Json member : members(json)) {
      hash = Wire.mix(hash) + hashTree(member, ofNumber);
    }
    return Wire.mix(hash);
  }

  private static Json parse(Object value) {
    return Json.parse((String) value, TypeKind.JSONB);
  }

  @Override
  public String toText(Object value, Environment environment) {
    return (String) value;
  }

  @Override
  public Object fromText(String text, Environment environment) {
    return validated(text);
  }

  private String validated(String text) {
    Json json = Json.outline(text, kind);
    return kind == TypeKind.JSONB ? json.text() : text;
  }

  @Override
  public byte[] toBinary(Object value) {
    return ((kind == TypeKind.JSONB ? Character.toString(JSONB_VERSION) : "") + value)
        .getBytes(UTF_8);
  }

  @Override
  public Object fromBinary(byte[] bytes) {
    if (kind == TypeKind.JSONB && (bytes.length == 0 || bytes[0] != JSONB_VERSION)) {
      throw Wire.badBinary();
    }
    return validated(Texts.decode(bytes).substring(kind == TypeKind.JSONB ? 1 : 0));
  }
}
