package turntable.sql.function;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import turntable.sql.SqlException;
import turntable.sql.SqlState;
import turntable.sql.type.Json;
import turntable.sql.type.Json.Fields;
import turntable.sql.type.Json.Items;
import turntable.sql.type.SqlArrays;

/** The value of a column after {@code SET column[subscript] = value}. */
final class ElementEdits {
  /** How far past its end an array may be set, which bounds the NULLs between. */
  private static final int MAX_GAP = 1_000_000;

  private ElementEdits() {}

  static void register(Registry r) {
    r.nullAware("pg_set_element(anyarray, int4, anyelement): anyarray", ElementEdits::inArray);
    // Each step is a subscript's text, after a letter that tells an integer from a string.
    r.nullAware(
        "pg_set_member(jsonb, text[], jsonb): jsonb",
        a -> {
          if (a.isNull(1)
              || SqlArrays.flatten(a.array(1)).stream()
                  .anyMatch(step -> !(step instanceof String text) || text.isEmpty())) {
            throw nullSubscript();
          }
          return inJson(
                  a.isNull(0) ? null : JsonFunctions.json(a, 0),
                  JsonFunctions.strings(a.array(1)).toList(),
                  a.isNull(2) ? Json.Literal.NULL : JsonFunctions.json(a, 2),
                  true)
              .text();
        });
  }

  private static List<?> inArray(Arguments a) {
    if (a.isNull(1)) {
      throw nullSubscript();
    }
    List<@Nullable Object> elements = new ArrayList<>(a.isNull(0) ? List.of() : a.array(0));
    if (!elements.isEmpty() && elements.getFirst() instanceof List) {
      throw new SqlException(SqlState.ARRAY_SUBSCRIPT_ERROR, "wrong number of array subscripts");
    }
    if (a.int4(1) < 1
        || (elements.isEmpty() ? a.int4(1) > 1 : SqlArrays.lowerBound(a.array(0)) != 1)) {
      throw SqlArrays.unusualLowerBound();
    }
    pad(elements, a.int4(1) - 1, null);
    elements.set(a.int4(1) - 1, a.nullable(2));
    return SqlArrays.of(elements);
  }

  /**
   * What is missing on the way is made: an array before an integer, else an object. At the top only
   * a subscript of type integer counts as one.
   */
  private static Json inJson(@Nullable Json old, List<String> path, Json value, boolean top) {
    if (path.isEmpty()) {
      return value;
    }
    String key = path.getFirst().substring(1);
    Integer index = JsonFunctions.subscript(key);
    List<String> rest = path.subList(1, path.size());
    Json container =
        old != null
            ? old
            : (top ? path.getFirst().startsWith("i") : index != null)
                ? Json.array(List.of())
                : Json.object(List.of());
    if (container instanceof Fields object) {
      return Json.object(
          Stream.concat(
                  object.fields().stream(),
                  Stream.of(Map.entry(key, inJson(object.get(key), rest, value, false))))
              .toList());
    }
    if (!(container instanceof Items array)) {
      throw Errors.invalid("cannot replace existing key");
    }
    if (index == null) {
      throw new SqlException(
          SqlState.INVALID_TEXT_REPRESENTATION, "path element is not an integer: \"" + key + '"');
    }
    List<Json> items = new ArrayList<>(array.items());
    int place = index < 0 ? items.size() + index : index;
    if (place < 0) {
      throw Errors.invalid("path element is out of range: " + index);
    }
    Json item = inJson(place < items.size() ? items.get(place) : null, rest, value, false);
    pad(items, place, Json.Literal.NULL);
    items.set(place, item);
    return Json.array(items);
  }

  private static <T extends @Nullable Object> void pad(List<T> items, int place, T filler) {
    if (place - items.size() > MAX_GAP) {
      throw new SqlException(
          SqlState.PROGRAM_LIMIT_EXCEEDED,
          "an array can be set at most " + MAX_GAP + " places past its end");
    }
    items.addAll(Collections.nCopies(Math.max(0, place + 1 - items.size()), filler));
  }

  private static SqlException nullSubscript() {
    return new SqlException(
        SqlState.NULL_VALUE_NOT_ALLOWED, "a subscript in an assignment must not be null");
  }
}
