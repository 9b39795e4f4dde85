package turntable.sql.plan;

import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import turntable.sql.function.ScalarFunction;
import turntable.sql.type.SqlType;
import turntable.sql.type.TypeKind;
import turntable.sql.type.Types;

/**
 * Which functions PostgreSQL calls while it plans: those that it declares immutable. Its settings
 * make fewer so than ours do.
 */
public final class PlanningTime {
  private static final Set<String> STABLE =
      Set.of(
          "array_to_json",
          "array_to_string",
          "concat",
          "concat_ws",
          "convert_from",
          "convert_to",
          "enum_first",
          "enum_last",
          "enum_range",
          "format",
          "format_type",
          "json_build_array",
          "json_build_object",
          "jsonb_build_array",
          "jsonb_build_object",
          "row_to_json",
          "to_char",
          "to_date",
          "to_json",
          "to_jsonb",
          "to_number");

  private PlanningTime() {}

  public static boolean computes(ScalarFunction function) {
    return function.volatility() == ScalarFunction.Volatility.IMMUTABLE
        && !STABLE.contains(function.name())
        && !passesThroughStableText(function)
        && !usesLabels(function);
  }

  /** Whether it turns an enum into text, or text into an enum. Labels can be renamed. */
  private static boolean usesLabels(ScalarFunction function) {
    SqlType result = function.result();
    return !function.name().equals("array_dims")
        && function.parameters().stream()
            .anyMatch(type -> isEnumAndText(type, result) || isEnumAndText(result, type));
  }

  private static boolean isEnumAndText(SqlType one, SqlType other) {
    return one.kind() == TypeKind.ENUM && Types.category(SqlType.of(other.kind())) == 'S';
  }

  private static boolean passesThroughStableText(ScalarFunction function) {
    if (!function.name().equals("cast") && !function.name().equals("||")) {
      return false;
    }
    List<SqlType> types = new ArrayList<>(function.parameters());
    types.add(function.result());
    return types.stream().anyMatch(type -> Types.category(type) == 'S')
        && (function.name().equals("cast") || !function.result().array())
        && types.stream().anyMatch(PlanningTime::hasStableText);
  }

  private static boolean hasStableText(SqlType type) {
    return "ACDETP".indexOf(Types.category(type)) >= 0;
  }
}
