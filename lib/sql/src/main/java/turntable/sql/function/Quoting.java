package turntable.sql.function;

import java.util.ArrayList;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import turntable.sql.SqlException;
import turntable.sql.SqlState;
import turntable.sql.memory.Effort;
import turntable.sql.parse.Identifiers;
import turntable.sql.type.SqlType;
import turntable.sql.type.Texts;
import turntable.sql.type.Types;

/** Quoting of names and values as SQL, and format(), which uses it. */
final class Quoting {
  private static final Pattern SPECIFIER =
      Pattern.compile(
          "%(?:%|(?:([0-9]{1,9})\\$)?(-*)(?:([0-9]{1,9})|(\\*)(?:([0-9]{1,9})\\$)?)?(.?))",
          Pattern.DOTALL);

  private static final Pattern NAME_PART =
      Pattern.compile(
          "\\G[ \\t\\n\\r\\f]*+(?:\"((?:[^\"]++|\"\")++)\"|([A-Za-z_\\P{ASCII}][\\w$\\P{ASCII}]*+))[ \\t\\n\\r\\f]*+(\\.)?");

  private static final int STEPS_PER_SPECIFIER = 100;

  private Quoting() {}

  static void register(Registry r) {
    r.add("quote_ident(text): text", a -> Identifiers.quote(a.text(0)));
    r.add("parse_ident(text; bool): text[]", a -> nameParts(a.text(0), a.count() < 2 || a.bool(1)));
    r.showing(
        "quote_literal(any): text",
        a -> a.isNull(0) ? null : literal(TextFunctions.castToText(a, 0)));
    r.showing(
        "quote_nullable(any): text",
        a -> a.isNull(0) ? "NULL" : literal(TextFunctions.castToText(a, 0)));
    r.showing("format(text; any...): text", a -> a.isNull(0) ? null : format(a));
  }

  /** Unless {@code strict}, anything may follow the last part. */
  private static List<String> nameParts(String text, boolean strict) {
    List<String> parts = new ArrayList<>();
    Effort effort = new Effort();
    for (Matcher part = NAME_PART.matcher(text); part.find(); ) {
      effort.add(STEPS_PER_SPECIFIER);
      String quoted = part.group(1);
      parts.add(quoted != null ? quoted.replace("\"\"", "\"") : Texts.lower(part.group(2)));
      if (part.group(3) == null) {
        if (strict && part.end() < text.length()) {
          break;
        }
        return parts;
      }
    }
    throw Errors.invalid("string is not a valid identifier: \"" + text + '"');
  }

  private static String literal(String text) {
    return (text.contains("\\") ? "E" : "") + Identifiers.literal(text.replace("\\", "\\\\"));
  }

  private static String format(Arguments a) {
    Matcher specifier = SPECIFIER.matcher(a.text(0));
    StringBuilder out = new StringBuilder();
    int last = 0;
    Effort effort = new Effort();
    while (specifier.find()) {
      effort.add(STEPS_PER_SPECIFIER);
      specifier.appendReplacement(out, "");
      if (specifier.group().equals("%%")) {
        out.append('%');
        continue;
      }
      long width = specifier.group(3) == null ? 0 : Integer.parseInt(specifier.group(3));
      if (specifier.group(4) != null) {
        last = position(a, specifier.group(5), last);
        width =
            a.isNull(last)
                ? 0
                : (Long) Types.codec(SqlType.INT4).fromText(a.shown(last), a.environment());
      }
      last = position(a, specifier.group(1), last);
      String value = convert(specifier.group(6), a.isNull(last) ? null : a.shown(last));
      String padding =
          " ".repeat(Texts.checkLength(Math.max(0, Math.abs(width) - Texts.length(value))));
      out.append(width < 0 || !specifier.group(2).isEmpty() ? value + padding : padding + value);
      Texts.checkLength(out.length());
    }
    return specifier.appendTail(out).toString();
  }

  private static int position(Arguments a, @Nullable String stated, int last) {
    int position = stated == null ? last + 1 : Integer.parseInt(stated);
    if (position == 0) {
      throw Errors.invalid("format specifies argument 0, but arguments are numbered from 1");
    }
    if (position >= a.count()) {
      throw Errors.invalid("too few arguments for format()");
    }
    return position;
  }

  private static String convert(String letter, @Nullable String value) {
    return switch (letter) {
      case "s" -> value == null ? "" : value;
      case "L" -> value == null ? "NULL" : literal(value);
      case "I" -> {
        if (value == null) {
          throw new SqlException(
              SqlState.NULL_VALUE_NOT_ALLOWED,
              "null values cannot be formatted as an SQL identifier");
        }
        yield Identifiers.quote(value);
      }
      default ->
          throw Errors.invalid(
              letter.isEmpty()
                  ? "unterminated format() type specifier"
                  : "unrecognized format() type specifier \"" + letter + "\"");
    };
  }
}
