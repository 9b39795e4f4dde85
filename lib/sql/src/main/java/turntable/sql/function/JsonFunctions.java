package turntable.sql.function;

import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import turntable.sql.memory.Effort;
import turntable.sql.type.Json;
import turntable.sql.type.Json.Fields;
import turntable.sql.type.Json.Items;
import turntable.sql.type.SqlArrays;
import turntable.sql.type.SqlType;
import turntable.sql.type.Texts;
import turntable.sql.type.TypeKind;
import turntable.sql.type.Types;

/** Looks into json and jsonb values. */
@SuppressWarnings("BadInstanceof") // A pattern names a value that may be null.
final class JsonFunctions {
  private static final int STEPS_TO_COMPARE = 256;

  private JsonFunctions() {}

  static void register(Registry r) {
    for (String type : List.of("json", "jsonb")) {
      registerAccess(r, type, type, Json::text);
      registerAccess(r, type, "text", JsonFunctions::unquoted);
      r.add(type + "_typeof(" + type + "): text", a -> outline(a).typeName());
      r.add(type + "_array_length(" + type + "): int4", a -> (long) items(outline(a)).size());
      r.table(
          type + "_object_keys(" + type + "): text",
          a -> fields(a).stream().map(Map.Entry::getKey).iterator());
    }
    r.add(
        "@> or jsonb_contains(jsonb, jsonb): bool",
        a -> contains(json(a, 0), json(a, 1), true, new Effort()));
    r.add(
        "<@ or jsonb_contained(jsonb, jsonb): bool",
        a -> contains(json(a, 1), json(a, 0), true, new Effort()));
    r.add("? or jsonb_exists(jsonb, text): bool", a -> keys(json(a, 0)).contains(a.text(1)));
    r.add(
        "?| or jsonb_exists_any(jsonb, text[]): bool",
        a -> strings(a.array(1)).anyMatch(keys(json(a, 0))::contains));
    r.add(
        "?& or jsonb_exists_all(jsonb, text[]): bool",
        a -> strings(a.array(1)).allMatch(keys(json(a, 0))::contains));
    r.add("jsonb_pretty(jsonb): text", a -> pretty(json(a, 0), "\n"));
  }

  /** Each way of reaching a member comes twice: giving JSON, and giving text. */
  private static void registerAccess(
      Registry r, String type, String result, Function<Json, @Nullable String> show) {
    String arrow = result.equals("text") ? ">>" : ">";
    String suffix = result.equals("text") ? "_text" : "";
    Function<@Nullable Json, @Nullable String> shown =
        found -> found == null ? null : show.apply(found);
    r.add(
        "-" + arrow + "(" + type + ", text): " + result,
        a -> shown.apply(json(a, 0) instanceof Fields object ? object.get(a.text(1)) : null));
    r.add("-" + arrow + "(" + type + ", int4): " + result, a -> shown.apply(item(a)));
    r.add(
        "#" + arrow + "(" + type + ", text[]): " + result,
        a -> shown.apply(follow(json(a, 0), SqlArrays.flatten(a.array(1)))));
    r.add(
        type + "_extract_path" + suffix + "(" + type + ", text...): " + result,
        a -> shown.apply(follow(json(a, 0), Arrays.asList(a.values()).subList(1, a.count()))));
    r.put(
        type + "_array_elements" + suffix + "(" + type + "): " + result,
        new Registry.Table(
            List.of("value"),
            List.of(),
            true,
            a ->
                SqlArrays.map(
                        items(suffix.isEmpty() ? outline(a) : json(a, 0)),
                        item -> shown.apply((Json) item))
                    .iterator()));
    r.put(
        type + "_each" + suffix + "(" + type + "): text",
        new Registry.Table(
            List.of("key", "value"),
            List.of(Types.named(result, List.of())),
            true,
            a ->
                fields(a).stream()
                    .map(field -> new Object[] {field.getKey(), show.apply(field.getValue())})
                    .iterator()));
  }

  static Json json(Arguments a, int index) {
    return Json.parse(a.text(index), a.type(index).kind());
  }

  static Stream<String> strings(List<?> array) {
    return SqlArrays.flatten(array).stream().filter(Objects::nonNull).map(String.class::cast);
  }

  static @Nullable String unquoted(Json json) {
    return json instanceof Json.Text string
        ? string.value()
        : json.equals(Json.Literal.NULL) ? null : json.text();
  }

  private static Json outline(Arguments a) {
    return Json.outline(a.text(0), a.type(0).kind());
  }

  private static List<Json> items(Json json) {
    if (json instanceof Items array) {
      return array.items();
    }
    throw Errors.invalid("cannot get the elements of a JSON " + json.typeName());
  }

  private static List<Map.Entry<String, Json>> fields(Arguments a) {
    if (json(a, 0) instanceof Fields object) {
      return object.fields();
    }
    throw Errors.invalid("cannot get the fields of a JSON " + json(a, 0).typeName());
  }

  /** A jsonb scalar acts as an array of itself. */
  private static @Nullable Json item(Arguments a) {
    Json json = json(a, 0);
    return item(
        json instanceof Items array
            ? array.items()
            : json instanceof Fields || a.type(0).kind() == TypeKind.JSON
                ? List.of()
                : List.of(json),
        a.int4(1));
  }

  private static @Nullable Json item(List<Json> items, int index) {
    return index >= items.size() || index < -items.size()
        ? null
        : items.get(Math.floorMod(index, items.size()));
  }

  static @Nullable Integer subscript(String step) {
    try {
      return step.matches("\\s*[+-]?[0-9]+") ? Integer.valueOf(step.strip()) : null;
    } catch (NumberFormatException _) {
      return null;
    }
  }

  private static @Nullable Json follow(Json start, List<?> path) {
    Json current = start;
    for (Object element : path) {
      if (!(element instanceof String step)) {
        return null;
      }
      current =
          current instanceof Fields object
              ? object.get(step)
              : current instanceof Items array && subscript(step) instanceof Integer index
                  ? item(array.items(), index)
                  : null;
    }
    return current;
  }

  private static Set<String> keys(Json json) {
    if (json instanceof Fields object) {
      return object.fields().stream().map(Map.Entry::getKey).collect(Collectors.toSet());
    }
    return (json instanceof Items array ? array.items().stream() : Stream.of(json))
        .filter(Json.Text.class::isInstance)
        .map(text -> ((Json.Text) text).value())
        .collect(Collectors.toSet());
  }

  /** Only at the top may an array contain a bare scalar. */
  private static boolean contains(Json whole, Json part, boolean top, Effort effort) {
    effort.add(STEPS_TO_COMPARE + (whole instanceof Fields object ? object.fields().size() : 0));
    return switch (part) {
      case Fields wanted ->
          whole instanceof Fields object
              && wanted.fields().stream()
                  .allMatch(field ->
                      object.get(field.getKey()) instanceof Json value
                          && contains(value, field.getValue(), false, effort));
      case Items wanted ->
          whole instanceof Items array
              && wanted.items().stream()
                  .allMatch(item ->
                      array.items().stream()
                          .anyMatch(candidate -> contains(candidate, item, false, effort)));
      case Json.Text _, Json.Literal _ ->
          whole instanceof Items
              ? top && contains(whole, Json.array(List.of(part)), false, effort)
              : whole.typeName().equals(part.typeName())
                  && Types.codec(SqlType.of(TypeKind.JSONB)).compare(whole.text(), part.text())
                      == 0;
    };
  }

  private static String pretty(Json json, String newline) {
    String inner = newline + "    ";
    return switch (json) {
      case Items array ->
          Texts.join(
              array.items().stream().map(item -> inner + pretty(item, inner)),
              ",",
              "[",
              newline + "]");
      case Fields object ->
          Texts.join(
              object.fields().stream()
                  .map(field ->
                      inner + Json.quote(field.getKey()) + ": " + pretty(field.getValue(), inner)),
              ",",
              "{",
              newline + "}");
      case Json.Text _, Json.Literal _ -> json.text();
    };
  }
}
