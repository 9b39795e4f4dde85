package turntable.sql.function;

import java.util.List;
import java.util.StringJoiner;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import turntable.sql.SqlException;
import turntable.sql.SqlState;
import turntable.sql.type.DateTimeText;
import turntable.sql.type.Environment;
import turntable.sql.type.Json;
import turntable.sql.type.RowValue;
import turntable.sql.type.SqlArrays;
import turntable.sql.type.SqlType;
import turntable.sql.type.Texts;
import turntable.sql.type.TypeKind;
import turntable.sql.type.Types;

/**
 * Turns SQL values into JSON. Each function has its own spacing; for jsonb the text is then made
 * canonical.
 */
final class JsonBuilders {
  private JsonBuilders() {}

  static void register(Registry r) {
    for (TypeKind kind : List.of(TypeKind.JSON, TypeKind.JSONB)) {
      String type = Types.catalogName(SqlType.of(kind));
      UnaryOperator<String> finish =
          text -> kind == TypeKind.JSON ? text : Json.parse(text, kind).text();
      r.showing(
          "to_T(anyelement): T".replace("T", type),
          a -> a.isNull(0) ? null : finish.apply(of(a, 0)));
      r.showing(
          "T_build_array(; any...): T".replace("T", type),
          a ->
              finish.apply(
                  IntStream.range(0, a.count())
                      .mapToObj(i -> of(a, i))
                      .collect(Collectors.joining(", ", "[", "]"))));
      r.showing(
          "T_build_object(; any...): T".replace("T", type), a -> finish.apply(buildObject(a)));
      r.add("T_object(text[]; text[]): T".replace("T", type), a -> finish.apply(fromPairs(a)));
      r.aggregate(
          "T_agg(anyelement): T".replace("T", type),
          types -> new Collecting(types, true, rows -> finish.apply(aggregate(rows))));
      r.aggregate(
          "T_object_agg(any, any): T".replace("T", type),
          types ->
              new Collecting(
                  types,
                  true,
                  rows ->
                      finish.apply(
                          rows.stream()
                              .map(row -> field(row, 0))
                              .collect(Collectors.joining(", ", "{ ", " }")))));
    }
    r.showing("row_to_json(record; bool): json", JsonBuilders::composite);
    r.showing("array_to_json(anyarray; bool): json", JsonBuilders::composite);
  }

  /** If asked, it starts a line for each outermost member. */
  private static @Nullable String composite(Arguments a) {
    return a.anyNull()
        ? null
        : members(
            (List<?>) a.get(0),
            a.type(0).element(),
            a.count() > 1 && a.bool(1) ? ",\n " : ",",
            a.environment());
  }

  private static String members(
      List<?> value, SqlType type, String separator, Environment environment) {
    return value instanceof RowValue row
        ? IntStream.range(0, row.size())
            .mapToObj(i ->
                Json.quote(row.names().get(i))
                    + ":"
                    + of(row.get(i), row.types().get(i).element(), environment))
            .collect(Collectors.joining(separator, "{", "}"))
        : value.stream()
            .map(element -> of(element, type, environment))
            .collect(Collectors.joining(separator, "[", "]"));
  }

  private static String aggregate(List<Arguments> rows) {
    StringBuilder out = new StringBuilder();
    for (Arguments row : rows) {
      out.append(out.isEmpty() ? "[" : row.nullable(0) instanceof List ? ", \n " : ", ")
          .append(of(row, 0));
      Texts.checkLength(out.length());
    }
    return out.append(']').toString();
  }

  private static String buildObject(Arguments a) {
    if (a.count() % 2 != 0) {
      throw Errors.invalid("argument list must have even number of elements");
    }
    return IntStream.range(0, a.count() / 2)
        .mapToObj(pair -> field(a, 2 * pair))
        .collect(Collectors.joining(", ", "{", "}"));
  }

  /** Keys and values come in turn in one array, or from two arrays. */
  private static String fromPairs(Arguments a) {
    List<?> first = SqlArrays.flatten(a.array(0));
    int pairs = a.count() > 1 ? first.size() : first.size() / 2;
    List<Integer> shape = SqlArrays.dimensions(a.array(0));
    boolean paired =
        a.count() > 1
            ? shape.size() <= 1 && shape.equals(SqlArrays.dimensions(a.array(1)))
            : shape.size() <= 1 ? first.size() % 2 == 0 : shape.equals(List.of(pairs, 2));
    if (!paired) {
      throw new SqlException(SqlState.ARRAY_SUBSCRIPT_ERROR, "each key must have one value");
    }
    StringJoiner out = new StringJoiner(", ", "{", "}");
    for (int i = 0; i < pairs; i++) {
      if (!(first.get(a.count() > 1 ? i : 2 * i) instanceof String key)) {
        throw new SqlException(
            SqlState.NULL_VALUE_NOT_ALLOWED, "null value not allowed for object key");
      }
      out.add(
          Json.quote(key)
              + " : "
              + of(
                  a.count() > 1 ? a.array(1).get(i) : first.get(2 * i + 1),
                  SqlType.TEXT,
                  a.environment()));
    }
    return out.toString();
  }

  private static String field(Arguments a, int index) {
    if (a.isNull(index)) {
      throw Errors.invalid("field name must not be null");
    }
    if (a.get(index) instanceof List || isJson(a.type(index))) {
      throw Errors.invalid("key value must be scalar, not array, composite, or json");
    }
    String key = of(a, index);
    return (key.startsWith("\"") ? key : Json.quote(key)) + " : " + of(a, index + 1);
  }

  private static boolean isJson(SqlType type) {
    return type.kind() == TypeKind.JSON || type.kind() == TypeKind.JSONB;
  }

  private static String of(Arguments a, int index) {
    return of(a.nullable(index), a.type(index).element(), a.environment());
  }

  private static String of(@Nullable Object value, SqlType type, Environment environment) {
    return switch (value) {
      case null -> "null";
      case Boolean flag -> flag.toString();
      case List<?> composite -> members(composite, type, ",", environment);
      case Long moment when Types.category(type) == 'D' && type.kind() != TypeKind.TIMETZ ->
          Json.quote(DateTimeText.of(moment, type.kind(), environment.timeZone(), true));
      default -> {
        String text = Types.codec(type).toText(value, environment);
        yield isJson(type)
                || (Casts.isNumber(type.kind()) && Texts.isDigit(text.charAt(text.length() - 1)))
            ? text
            : Json.quote(text);
      }
    };
  }
}
