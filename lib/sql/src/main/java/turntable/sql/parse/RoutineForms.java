package turntable.sql.parse;

import java.util.List;

/**
 * What a routine's statements need that SQL has no words for. Engine A binds a statement's text
 * again, so each is written as a call in a schema that no user can make.
 */
public final class RoutineForms {
  public static final String SCHEMA = "pg_routine";
  public static final String CALL = "CALL ";
  public static final String WITH_ELEMENT = "[] := ";

  private RoutineForms() {}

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
