package turntable.sql.parse;

import java.util.regex.Pattern;
import turntable.sql.type.SqlType;
import turntable.sql.type.Texts;
import turntable.sql.type.TypeKind;

/** Writes names and strings so that the parser reads them back unchanged. */
public final class Identifiers {
  private static final Pattern PLAIN = Pattern.compile("[a-z_][a-z0-9_]*");

  public static final int MAX_BYTES = 63;

  private Identifiers() {}

  /** Cuts a name to the length that PostgreSQL keeps. */
  public static String truncate(String name) {
    return name.length() * 3L <= MAX_BYTES
        ? name
        : Texts.fit(name, SqlType.of(TypeKind.NAME), true);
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
