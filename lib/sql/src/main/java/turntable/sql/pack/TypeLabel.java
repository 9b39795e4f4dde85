package turntable.sql.pack;

import java.util.Base64;
import java.util.List;
import java.util.Locale;
import turntable.sql.type.NamedType;
import turntable.sql.type.SqlType;
import turntable.sql.type.TypeBytes;
import turntable.sql.type.TypeKind;
import turntable.sql.type.Types;

/**
 * The names by which calls of the pack state a PostgreSQL type, such as {@code numeric(12,2)[]}.
 */
public final class TypeLabel {
  /** Starts the label of an enum or a domain, which holds its whole definition. */
  private static final String DECLARED = "@";

  private TypeLabel() {}

  public static String of(SqlType type) {
    if (type.named() instanceof NamedType.Declared) {
      return DECLARED + Base64.getUrlEncoder().encodeToString(TypeBytes.of(type));
    }
    if (type.isVector()) {
      return Types.catalogName(type);
    }
    String name = type.kind().name().toLowerCase(Locale.ROOT);
    if (type.hasModifier()) {
      name +=
          switch (type.kind()) {
            case NUMERIC -> "(" + type.precision() + "," + type.scale() + ")";
            case VARCHAR, BPCHAR -> "(" + type.length() + ")";
            default -> "(" + type.typmod() + ")";
          };
    }
    return type.array() ? name + "[]" : name;
  }

  public static SqlType parse(String text) {
    if (text.startsWith(DECLARED)) {
      return TypeBytes.read(Base64.getUrlDecoder().decode(text.substring(DECLARED.length())));
    }
    if (text.endsWith("[]")) {
      return parse(text.substring(0, text.length() - 2)).asArray();
    }
    if (text.endsWith("vector")) {
      return Types.named(text, List.of());
    }
    int open = text.indexOf('(');
    TypeKind kind =
        TypeKind.valueOf((open < 0 ? text : text.substring(0, open)).toUpperCase(Locale.ROOT));
    if (open < 0) {
      return SqlType.of(kind);
    }
    int comma = text.indexOf(',');
    int last = Integer.parseInt(text.substring(Math.max(open, comma) + 1, text.length() - 1));
    return switch (kind) {
      case NUMERIC -> SqlType.numeric(Integer.parseInt(text.substring(open + 1, comma)), last);
      case VARCHAR, BPCHAR -> SqlType.ofLength(kind, last);
      default -> new SqlType(kind, last, false);
    };
  }
}
