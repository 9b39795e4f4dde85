package turntable.sql.parse;

import java.util.ArrayList;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import turntable.sql.SqlException;
import turntable.sql.SqlState;
import turntable.sql.type.SqlType;
import turntable.sql.type.Texts;
import turntable.sql.type.TypeKind;

/** Writes names and strings so that the parser reads them back unchanged. */
public final class Identifiers {
  private static final Pattern PLAIN = Pattern.compile("[a-z_][a-z0-9_]*");

  public static final int MAX_BYTES = 63;

  private static final Pattern PART =
      Pattern.compile("\\G\\s*+(\"(?:[^\"]++|\"\")*+\"|[^\\s.\"][^\\s.]*+)\\s*+(\\.|\\z)");

  /** What {@code regclass} takes for an id, and so must never find a name. */
  private static final Pattern ID = Pattern.compile("-|[0-9]+");

  private Identifiers() {}

  /** Cuts a name to the length that PostgreSQL keeps. */
  public static String truncate(String name) {
    return name.length() * 3L <= MAX_BYTES
        ? name
        : Texts.fit(name, SqlType.of(TypeKind.NAME), true);
  }

  /** The parts of a dotted name that is given as a string. */
  static List<String> split(String text) {
    List<String> parts = new ArrayList<>();
    Matcher part = PART.matcher(text);
    while (!ID.matcher(text).matches() && part.find()) {
      String name = part.group(1);
      parts.add(
          truncate(
              name.startsWith("\"")
                  ? name.substring(1, name.length() - 1).replace("\"\"", "\"")
                  : Texts.lower(name)));
      if (part.group(2).isEmpty()) {
        return parts;
      }
    }
    throw new SqlException(SqlState.INVALID_NAME, "invalid name syntax");
  }

  /** Quotes only where needed, as PostgreSQL's quote_ident does. */
  public static String quote(String name) {
    return PLAIN.matcher(name).matches() && !Keywords.needsQuotes(name)
        ? name
        : '"' + name.replace("\"", "\"\"") + '"';
  }

  public static String quote(String schema, String name) {
    return quote(schema) + "." + quote(name);
  }

  public static String literal(String text) {
    return "'" + text.replace("'", "''") + "'";
  }
}
