package turntable.sql.parse;

import java.util.regex.Pattern;

/** Writes names and strings so that the parser reads them back unchanged. */
public final class Identifiers {
  private static final Pattern PLAIN = Pattern.compile("[a-z_][a-z0-9_]*");

  private Identifiers() {}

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
