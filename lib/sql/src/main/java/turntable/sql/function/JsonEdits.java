package turntable.sql.function;

import static turntable.sql.function.JsonFunctions.json;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import turntable.sql.SqlException;
import turntable.sql.SqlState;
import turntable.sql.type.Json;
import turntable.sql.type.Json.Fields;
import turntable.sql.type.Json.Items;
import turntable.sql.type.SqlArrays;
import turntable.sql.type.TypeKind;

/** Makes changed copies of jsonb values. */
final class JsonEdits {
  private enum Action {
    REPLACE,
    REPLACE_OR_ADD,
    INSERT_BEFORE,
    INSERT_AFTER,
    DELETE
  }

  private record Edit(List<?> path, Action action, Json value) {
    Json applyToDocument(Json document) {
      return !adds() && document.text().equals("[]") ? document : apply(container(document), 0);
    }

    private Json apply(Json json, int depth) {
      if (depth == path.size()) {
        return json;
      }
      if (!(path.get(depth) instanceof String step)) {
        throw new SqlException(
            SqlState.NULL_VALUE_NOT_ALLOWED,
            "path element at position " + (depth + 1) + " is null");
      }
      return json instanceof Fields object
          ? inObject(object, step, depth)
          : json instanceof Items array ? inArray(array, step, depth) : json;
    }

    private Json inObject(Fields object, String key, int depth) {
      Json old = object.get(key);
      boolean last = depth + 1 == path.size();
      if (old == null && (!last || !adds())) {
        return object;
      }
      if (last && action == Action.DELETE) {
        return without(object, Set.of(key));
      }
      if (last && old != null && inserts()) {
        throw Errors.invalid("cannot replace existing key");
      }
      return concat(
          object,
          Json.object(
              List.of(Map.entry(key, last || old == null ? value : apply(old, depth + 1)))));
    }

    private Json inArray(Items array, String step, int depth) {
      Integer subscript = JsonFunctions.subscript(step);
      if (subscript == null) {
        throw new SqlException(
            SqlState.INVALID_TEXT_REPRESENTATION,
            "path element at position " + (depth + 1) + " is not an integer: \"" + step + "\"");
      }
      List<Json> items = new ArrayList<>(array.items());
      int index = subscript < 0 ? items.size() + subscript : subscript;
      boolean last = depth + 1 == path.size();
      if (index < 0 || index >= items.size()) {
        if (last && adds()) {
          items.add(index < 0 ? 0 : items.size(), value);
        }
      } else if (last && action == Action.DELETE) {
        items.remove(index);
      } else if (last && inserts()) {
        items.add(action == Action.INSERT_AFTER ? index + 1 : index, value);
      } else {
        items.set(index, last ? value : apply(items.get(index), depth + 1));
      }
      return Json.array(items);
    }

    private boolean inserts() {
      return action == Action.INSERT_BEFORE || action == Action.INSERT_AFTER;
    }

    private boolean adds() {
      return inserts() || action == Action.REPLACE_OR_ADD;
    }
  }

  private JsonEdits() {}

  static void register(Registry r) {
    r.add("|| or jsonb_concat(jsonb, jsonb): jsonb", a -> concat(json(a, 0), json(a, 1)).text());
    r.add("-(jsonb, text): jsonb", a -> without(json(a, 0), Set.of(a.text(1))).text());
    r.add(
        "-(jsonb, text[]): jsonb",
        a ->
            without(json(a, 0), JsonFunctions.strings(steps(a)).collect(Collectors.toSet()))
                .text());
    r.add(
        "-(jsonb, int4): jsonb",
        a -> {
          if (json(a, 0) instanceof Fields) {
            throw Errors.invalid("cannot delete from object using integer index");
          }
          return edit(a, List.of(a.shown(1)), Action.DELETE);
        });
    r.add("#-(jsonb, text[]): jsonb", a -> edit(a, steps(a), Action.DELETE));
    r.add("jsonb_set(jsonb, text[], jsonb; bool): jsonb", a -> edit(a, steps(a), setting(a)));
    r.nullAware("jsonb_set_lax(jsonb, text[], jsonb; bool, text): jsonb", JsonEdits::setLax);
    r.add(
        "jsonb_insert(jsonb, text[], jsonb; bool): jsonb",
        a ->
            edit(
                a,
                steps(a),
                a.count() > 3 && a.bool(3) ? Action.INSERT_AFTER : Action.INSERT_BEFORE));
    r.add("json_strip_nulls(json): json", a -> withoutNulls(json(a, 0)));
    r.add(
        "jsonb_strip_nulls(jsonb): jsonb",
        a -> Json.parse(withoutNulls(json(a, 0)), TypeKind.JSONB).text());
  }

  private static String edit(Arguments a, List<?> path, Action action) {
    return new Edit(
            path, action, action == Action.DELETE || a.isNull(2) ? Json.Literal.NULL : json(a, 2))
        .applyToDocument(json(a, 0))
        .text();
  }

  private static Json container(Json json) {
    if (json instanceof Fields || json instanceof Items) {
      return json;
    }
    throw Errors.invalid("cannot change a path in a scalar");
  }

  private static Json concat(Json left, Json right) {
    if (left instanceof Fields first && right instanceof Fields second) {
      return Json.object(Stream.concat(first.fields().stream(), second.fields().stream()).toList());
    }
    return Json.array(
        Stream.of(left, right)
            .flatMap(side -> side instanceof Items array ? array.items().stream() : Stream.of(side))
            .toList());
  }

  private static Json without(Json json, Set<String> keys) {
    if (container(json) instanceof Items array) {
      return Json.array(
          array.items().stream()
              .filter(item -> !(item instanceof Json.Text text && keys.contains(text.value())))
              .toList());
    }
    return Json.object(
        ((Fields) json).fields().stream().filter(field -> !keys.contains(field.getKey())).toList());
  }

  private static String withoutNulls(Json json) {
    return switch (json) {
      case Items array ->
          array.items().stream()
              .map(JsonEdits::withoutNulls)
              .collect(Collectors.joining(",", "[", "]"));
      case Fields object ->
          object.fields().stream()
              .filter(field -> !field.getValue().equals(Json.Literal.NULL))
              .map(field -> Json.quote(field.getKey()) + ":" + withoutNulls(field.getValue()))
              .collect(Collectors.joining(",", "{", "}"));
      case Json.Text string -> Json.quote(string.value());
      case Json.Literal literal -> literal.text();
    };
  }

  private static List<?> steps(Arguments a) {
    if (SqlArrays.dimensions(a.array(1)).size() > 1) {
      throw new SqlException(SqlState.ARRAY_SUBSCRIPT_ERROR, "wrong number of array subscripts");
    }
    return a.array(1);
  }

  private static Action setting(Arguments a) {
    return a.count() > 3 && !a.bool(3) ? Action.REPLACE : Action.REPLACE_OR_ADD;
  }

  private static @Nullable String setLax(Arguments a) {
    if (a.isNull(0) || a.isNull(1) || (a.count() > 3 && a.isNull(3))) {
      return null;
    }
    String treatment =
        a.count() > 4 && a.isNull(4)
            ? ""
            : a.isNull(2) ? a.textOr(4, "use_json_null") : "use_json_null";
    return switch (treatment) {
      case "use_json_null" -> edit(a, steps(a), setting(a));
      case "delete_key" -> edit(a, steps(a), Action.DELETE);
      case "return_target" -> a.text(0);
      case "raise_exception" ->
          throw new SqlException(SqlState.NULL_VALUE_NOT_ALLOWED, "JSON value must not be null");
      default ->
          throw Errors.invalid(
              "null_value_treatment must be \"delete_key\", \"return_target\", \"use_json_null\", or \"raise_exception\"");
    };
  }
}
