package turntable.sql.function;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import java.util.List;
import org.jspecify.annotations.Nullable;
import turntable.sql.SqlException;
import turntable.sql.SqlState;
import turntable.sql.function.jsonpath.JsonPath;
import turntable.sql.type.Json;

/**
 * The functions and operators that take a JSON path. It is given as text, since there is no type
 * for it.
 */
final class JsonPathFunctions {
  /** The characters of the paths that are kept parsed. */
  private static final int CACHED_CHARACTERS = 200_000;

  private final Cache<String, JsonPath> parsed =
      Caffeine.newBuilder()
          .executor(Runnable::run)
          .maximumWeight(CACHED_CHARACTERS)
          .<String, JsonPath>weigher((text, _) -> text.length())
          .build();

  void register(Registry r) {
    String parameters = "(jsonb, text; jsonb, bool): ";
    r.table(
        "jsonb_path_query" + parameters + "jsonb",
        a -> query(a, isSilent(a)).stream().map(Json::text).iterator());
    r.add(
        "jsonb_path_query_array" + parameters + "jsonb",
        a -> Json.array(query(a, isSilent(a))).text());
    r.add(
        "jsonb_path_query_first" + parameters + "jsonb",
        a -> query(a, isSilent(a)).stream().findFirst().map(Json::text).orElse(null));
    r.add("jsonb_path_exists" + parameters + "bool", a -> exists(a, isSilent(a)));
    r.add("jsonb_path_match" + parameters + "bool", a -> match(a, isSilent(a)));
    r.add("@?(jsonb, text): bool", a -> exists(a, true));
    r.add("@@(jsonb, text): bool", a -> match(a, true));
  }

  private static boolean isSilent(Arguments a) {
    return a.count() > 3 && a.bool(3);
  }

  private List<Json> query(Arguments a, boolean silent) {
    return parsed
        .get(a.text(1), JsonPath::parse)
        .query(JsonFunctions.json(a, 0), variables(a), silent, a.environment());
  }

  private @Nullable Boolean exists(Arguments a, boolean silent) {
    return parsed
        .get(a.text(1), JsonPath::parse)
        .exists(JsonFunctions.json(a, 0), variables(a), silent, a.environment());
  }

  private @Nullable Boolean match(Arguments a, boolean silent) {
    List<Json> found = query(a, silent);
    String type = found.size() == 1 ? found.getFirst().typeName() : "";
    if (!silent && !type.equals("boolean") && !type.equals("null")) {
      throw new SqlException(
          SqlState.SINGLETON_SQL_JSON_ITEM_REQUIRED, "single boolean result is expected");
    }
    return type.equals("boolean") ? Boolean.valueOf(found.getFirst().text()) : null;
  }

  private static Json.Fields variables(Arguments a) {
    if ((a.count() > 2 ? JsonFunctions.json(a, 2) : Json.object(List.of()))
        instanceof Json.Fields object) {
      return object;
    }
    throw Errors.invalid("\"vars\" argument is not an object");
  }
}
