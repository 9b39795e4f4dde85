package turntable.sql.type;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.Comparator;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * A parsed JSON document. {@link #text} is its source if it came from json, and the canonical form
 * for jsonb.
 */
public sealed interface Json {

  /** Object keys in jsonb go shortest first. */
  Comparator<String> KEY_ORDER =
      Comparator.<String>comparingInt(key -> key.getBytes(UTF_8).length)
          .thenComparing(Texts::compare);

  String text();

  /** Null, true, false or a number. */
  record Literal(String text) implements Json {
    public static final Literal NULL = new Literal("null");
  }

  record Text(String value, String text) implements Json {}

  record Items(List<Json> items, @Nullable String source) implements Json {
    @Override
    public String text() {
      return source != null ? source : Texts.join(items.stream().map(Json::text), ", ", "[", "]");
    }
  }

  record Fields(List<Map.Entry<String, Json>> fields, @Nullable String source) implements Json {
    @Override
    public String text() {
      return source != null
          ? source
          : Texts.join(
              fields.stream().map(field -> quote(field.getKey()) + ": " + field.getValue().text()),
              ", ",
              "{",
              "}");
    }

    /** The last field of that name. */
    public @Nullable Json get(String key) {
      for (Map.Entry<String, Json> field : fields.reversed()) {
        if (field.getKey().equals(key)) {
          return field.getValue();
        }
      }
      return null;
    }
  }

  static Json parse(String text, TypeKind kind) {
    return new JsonParser(text, kind == TypeKind.JSONB, true).document();
  }

  /**
   * For callers that read no string's value. The type json keeps escapes that stand for no
   * character.
   */
  static Json outline(String text, TypeKind kind) {
    return new JsonParser(text, kind == TypeKind.JSONB, kind == TypeKind.JSONB).document();
  }

  static Json string(String value) {
    return new Text(value, quote(value));
  }

  static Json array(List<Json> items) {
    return new Items(items, null);
  }

  /** A jsonb object: sorted, with the last of equal keys kept. */
  static Json object(List<Map.Entry<String, Json>> fields) {
    Map<String, Json> sorted = new TreeMap<>(KEY_ORDER);
    fields.forEach(field -> sorted.put(field.getKey(), field.getValue()));
    return new Fields(List.copyOf(sorted.entrySet()), null);
  }

  /** What json_typeof says. */
  default String typeName() {
    return switch (this) {
      case Text _ -> "string";
      case Items _ -> "array";
      case Fields _ -> "object";
      case Literal(String text) ->
          switch (text) {
            case "null" -> "null";
            case "true", "false" -> "boolean";
            default -> "number";
          };
    };
  }

  static String quote(String value) {
    StringBuilder out = new StringBuilder(value.length() + 2).append('"');
    for (int i = 0; i < value.length(); i++) {
      char c = value.charAt(i);
      int escape = "\"\\\b\f\n\r\t".indexOf(c);
      if (escape >= 0) {
        out.append('\\').append("\"\\bfnrt".charAt(escape));
      } else if (c < ' ') {
        out.append("\\u").append(HexFormat.of().toHexDigits(c));
      } else {
        out.append(c);
      }
    }
    return out.append('"').toString();
  }
}
