package turntable.sql.parse;

import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import turntable.sql.SqlException;
import turntable.sql.SqlState;
import turntable.sql.syntax.QualifiedName;
import turntable.sql.syntax.TypeName;

/** Type names, with the standard's spellings of several words. */
final class TypeParser {
  private static final int MAX_FLOAT4_BITS = 24;
  private static final int MAX_FLOAT8_BITS = 53;
  private static final List<String> INTERVAL_FIELDS =
      List.of("year", "month", "day", "hour", "minute", "second");
  private static final Set<String> INTERVAL_RANGES =
      Set.of(
          "year to month",
          "day to hour",
          "day to minute",
          "day to second",
          "hour to minute",
          "hour to second",
          "minute to second");

  private TypeParser() {}

  static TypeName type(Tokens in) {
    TypeName type = standardType(in, false);
    if (type == null) {
      type = namedType(in);
    }
    boolean array = in.accept("array");
    while (in.accept("[")) {
      if (!in.at("]")) {
        in.expect(Token.Kind.NUMBER);
      }
      in.expect("]");
      array = true;
    }
    return array ? new TypeName(type.name(), type.modifiers(), type.intervalFields(), true) : type;
  }

  private static TypeName namedType(Tokens in) {
    int position = in.position();
    if (in.at(Token.Kind.WORD) && !Keywords.canNameFunction(in.peek().text())) {
      throw in.unexpected();
    }
    List<String> parts = new ArrayList<>();
    do {
      parts.add(in.label());
    } while (in.accept("."));
    return new TypeName(in.asTypeName(in.qualified(parts, position)), modifiers(in), null, false);
  }

  /**
   * Reads a type spelled with keywords, or returns null and reads nothing.
   *
   * @param literal whether a string follows, in which case {@code char} has no implied length
   */
  static @Nullable TypeName standardType(Tokens in, boolean literal) {
    int position = in.position();
    int mark = in.mark();
    String word = in.next().symbol();
    TypeName type =
        switch (word) {
          case "smallint" -> builtIn("int2", List.of(), position);
          case "int", "integer" -> builtIn("int4", List.of(), position);
          case "bigint" -> builtIn("int8", List.of(), position);
          case "real" -> builtIn("float4", List.of(), position);
          case "boolean" -> builtIn("bool", List.of(), position);
          case "double" -> in.accept("precision") ? builtIn("float8", List.of(), position) : null;
          case "float" -> builtIn(floatOfPrecision(modifiers(in)), List.of(), position);
          case "dec", "decimal", "numeric" -> builtIn("numeric", modifiers(in), position);
          case "bit" -> {
            boolean varying = in.accept("varying");
            List<Integer> length = modifiers(in);
            yield builtIn(
                varying ? "varbit" : "bit",
                length.isEmpty() && !varying && !literal ? List.of(1) : length,
                position);
          }
          case "varchar" -> builtIn("varchar", modifiers(in), position);
          case "char", "character", "nchar" -> character(in, literal, position);
          case "national" ->
              in.acceptAny("char", "character").isEmpty() ? null : character(in, literal, position);
          case "time", "timestamp" -> dateTime(in, word, position);
          case "interval" ->
              in.at("(")
                  ? builtIn("interval", modifiers(in), position)
                  : intervalFields(in, position);
          default -> null;
        };
    if (type == null) {
      in.reset(mark);
    }
    return type;
  }

  static TypeName builtIn(String name, List<Integer> modifiers, int position) {
    return new TypeName(new QualifiedName("pg_catalog", name, position), modifiers, null, false);
  }

  static List<Integer> modifiers(Tokens in) {
    return in.at("(")
        ? in.parenthesizedList(
            t -> Math.clamp(t.signedInteger(), Integer.MIN_VALUE, Integer.MAX_VALUE))
        : List.of();
  }

  private static String floatOfPrecision(List<Integer> modifiers) {
    int bits = modifiers.isEmpty() ? MAX_FLOAT8_BITS : modifiers.getFirst();
    if (bits < 1 || bits > MAX_FLOAT8_BITS) {
      throw new SqlException(
          SqlState.INVALID_PARAMETER_VALUE,
          "precision for type float must be "
              + (bits < 1 ? "at least 1 bit" : "less than 54 bits"));
    }
    return bits <= MAX_FLOAT4_BITS ? "float4" : "float8";
  }

  private static TypeName character(Tokens in, boolean literal, int position) {
    if (in.accept("varying")) {
      return builtIn("varchar", modifiers(in), position);
    }
    return builtIn("bpchar", in.at("(") || literal ? modifiers(in) : List.of(1), position);
  }

  private static TypeName dateTime(Tokens in, String name, int position) {
    List<Integer> precision = modifiers(in);
    boolean zoned = !in.accept("without", "time", "zone") && in.accept("with", "time", "zone");
    return builtIn(zoned ? name + "tz" : name, precision, position);
  }

  /** Reads the optional fields of an interval, which follow the string in a literal. */
  static TypeName intervalFields(Tokens in, int position) {
    String fields = INTERVAL_FIELDS.contains(in.peek().symbol()) ? in.next().text() : null;
    if (fields != null && in.accept("to")) {
      fields += " to " + in.peek().symbol();
      if (!INTERVAL_RANGES.contains(fields)) {
        throw in.unexpected();
      }
      in.next();
    }
    List<Integer> precision =
        fields != null && fields.endsWith("second") ? modifiers(in) : List.of();
    return new TypeName(
        new QualifiedName("pg_catalog", "interval", position), precision, fields, false);
  }
}
