package turntable.sql.parse;

import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import turntable.sql.syntax.QualifiedName;

/**
 * What a routine's statements need that SQL has no words for. Engine A binds a statement's text
 * again, so each is written as a call in a schema that no user can make.
 */
public final class RoutineForms {
  public static final String SCHEMA = "pg_routine";
  public static final String CALL = "CALL ";
  public static final String WITH_ELEMENT = "[] := ";

  private static final Pattern OVERLOAD = Pattern.compile(SCHEMA + "_([1-9][0-9]{0,17})");

  private RoutineForms() {}

  /**
   * A name that means one overload, whatever others there are. Its id stands in the place of the
   * database, which an engine does not otherwise read.
   */
  public static String overload(long id, String schema, String name) {
    return SCHEMA + "_" + id + "." + Identifiers.quote(schema, name);
  }

  /** Null unless these are the parts of an {@link #overload}. */
  static @Nullable QualifiedName overloadIn(List<String> parts, int position) {
    if (parts.size() != 3) {
      return null;
    }
    Matcher id = OVERLOAD.matcher(parts.getFirst());
    return id.matches()
        ? new QualifiedName(
            parts.get(1), parts.get(2), position, false, Long.parseLong(id.group(1)))
        : null;
  }

  /** A query whose one value is the call of a procedure, such as {@code p(1)}. */
  public static String procedureCall(String call) {
    return "SELECT " + form(CALL, call);
  }

  /** An array or a JSON value after an assignment to one of its elements. */
  public static String withElement(String container, List<String> subscripts, String value) {
    return form(WITH_ELEMENT, container + ", " + value + ", " + String.join(", ", subscripts));
  }

  /** A value that gives its column this name. Named arguments make it a record of those fields. */
  public static String form(String name, String arguments) {
    return SCHEMA + "." + Identifiers.quote(name) + "(" + arguments + ")";
  }
}
