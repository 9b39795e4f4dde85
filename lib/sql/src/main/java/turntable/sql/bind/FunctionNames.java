package turntable.sql.bind;

import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import turntable.sql.type.SqlType;
import turntable.sql.type.TypeKind;

/** What a call's name alone says. */
public final class FunctionNames {
  private static final Map<String, String> SYNONYMS =
      Map.of(
          "current_timestamp",
          "now",
          "user",
          "current_user",
          "current_role",
          "current_user",
          "current_catalog",
          "current_database");

  /** The library's functions that stand for some syntax, and have no name in PostgreSQL. */
  private static final Set<String> PARTS_OF_SYNTAX =
      Set.of(
          "array",
          "greatest",
          "least",
          "pg_field_array",
          "pg_field_json",
          "pg_field_text",
          "pg_first_row",
          "pg_json_to_record",
          "pg_json_to_recordset",
          "pg_jsonb_to_record",
          "pg_jsonb_to_recordset",
          "pg_only_row",
          "pg_only_value",
          "pg_percentile",
          "pg_set_element",
          "pg_set_member",
          "pg_unless_failed",
          "pg_without_collation");

  private static final Map<String, Integer> ANY_TYPE_FROM =
      Map.of(
          "concat",
          0,
          "concat_ws",
          1,
          "format",
          1,
          "json_build_array",
          0,
          "jsonb_build_array",
          0,
          "json_build_object",
          0,
          "jsonb_build_object",
          0,
          "num_nulls",
          0,
          "num_nonnulls",
          0,
          "pg_typeof",
          0);

  private FunctionNames() {}

  /**
   * The type of a parameter in a cast that is written as a call, such as {@code date($1)}, where
   * PostgreSQL picks one of the functions of that name.
   */
  static @Nullable SqlType preferredSource(String typeName) {
    return switch (typeName) {
      case "date", "timestamp", "timetz" -> SqlType.TIMESTAMPTZ;
      case "interval" -> SqlType.of(TypeKind.TIME);
      case "oid" -> SqlType.INT8;
      default -> null;
    };
  }

  /** The name under which the function library knows a built-in function. */
  public static String inLibrary(String name) {
    // The library has the operators too, which no call can name.
    return Character.isJavaIdentifierPart(name.charAt(0)) && !PARTS_OF_SYNTAX.contains(name)
        ? SYNONYMS.getOrDefault(name, name)
        : '"' + name + '"';
  }

  /** The index from which its arguments may have any type; the largest int if none may. */
  public static int firstOfAnyType(String name) {
    return ANY_TYPE_FROM.getOrDefault(name, Integer.MAX_VALUE);
  }
}
