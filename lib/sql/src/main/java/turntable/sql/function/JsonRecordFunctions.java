package turntable.sql.function;

import static java.util.Objects.requireNonNull;

import java.util.Collections;
import java.util.List;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import turntable.sql.SqlException;
import turntable.sql.SqlState;
import turntable.sql.type.Environment;
import turntable.sql.type.Json;
import turntable.sql.type.Json.Fields;
import turntable.sql.type.Json.Items;
import turntable.sql.type.NamedType;
import turntable.sql.type.RowShape;
import turntable.sql.type.RowValue;
import turntable.sql.type.SqlType;
import turntable.sql.type.TypeKind;
import turntable.sql.type.Types;

/**
 * What the binder makes {@code json_to_record} and its kin from: the objects that are rows, and a
 * field as the text that its column's type reads.
 */
public final class JsonRecordFunctions {
  private JsonRecordFunctions() {}

  static void register(Registry r) {
    for (String type : List.of("json", "jsonb")) {
      r.put(
          "pg_T_to_record(T): T".replace("T", type),
          new Registry.Table(
              List.of("object"),
              List.of(),
              false,
              a ->
                  Collections.singleton(a.isNull(0) ? null : object(JsonFunctions.json(a, 0)))
                      .iterator()));
      r.table(
          "pg_T_to_recordset(T): T".replace("T", type),
          a -> {
            if (!(JsonFunctions.json(a, 0) instanceof Items array)) {
              throw Errors.invalid(
                  "argument of " + type + "_to_recordset must be an array of objects");
            }
            return array.items().stream().map(JsonRecordFunctions::object).toList().iterator();
          });
      r.add("pg_field_json(" + type + ", text): text", a -> field(a, JsonRecordFunctions::asJson));
      r.add("pg_field_text(" + type + ", text): text", a -> field(a, JsonFunctions::unquoted));
      r.add(
          "pg_field_array(" + type + ", text): text",
          a -> field(a, json -> literal(json, SqlType.TEXT.asArray(), a.environment())));
    }
  }

  /**
   * Makes a field's JSON the text of a row, or of an array of rows. Only a proxy knows their
   * fields.
   */
  public static ScalarFunction asRows(SqlType type) {
    return new ScalarFunction(
        "JSON as " + Types.oid(type),
        List.of(SqlType.TEXT),
        SqlType.TEXT,
        ScalarFunction.Volatility.SESSION,
        true,
        ScalarFunction.Intrinsic.NONE,
        (values, environment) ->
            literal(
                JsonFunctions.json(
                    new Arguments(values, List.of(SqlType.of(TypeKind.JSON)), environment), 0),
                type,
                environment));
  }

  /** {@code json_populate_record}: a row, with the fields that an object has in their places. */
  public static ScalarFunction populating(SqlType row, SqlType json) {
    List<SqlType> parameters = List.of(row, json);
    return new ScalarFunction(
        "JSON into " + Types.oid(row),
        parameters,
        row,
        ScalarFunction.Volatility.SESSION,
        false,
        ScalarFunction.Intrinsic.NONE,
        (ScalarFunction.ProxyBody)
            (values, environment) ->
                values[1] == null
                    ? values[0]
                    : populate(
                        (RowValue) values[0],
                        (NamedType.Row) requireNonNull(row.named()),
                        fields(
                            JsonFunctions.json(new Arguments(values, parameters, environment), 1)),
                        environment));
  }

  private static RowValue populate(
      @Nullable RowValue base, NamedType.Row row, Fields object, Environment environment) {
    RowShape shape = RowShape.of(row, environment);
    @Nullable Object[] values = new Object[shape.size()];
    for (int i = 0; i < values.length; i++) {
      Json given = object.get(shape.names().get(i));
      SqlType type = shape.types().get(i);
      Object old = base == null || i >= base.size() ? null : base.get(i);
      if (given == null && base != null) {
        values[i] = old;
      } else if (given instanceof Fields inner
          && !type.array()
          && type.named() instanceof NamedType.Row nested) {
        values[i] = populate((RowValue) old, nested, inner, environment);
      } else {
        values[i] =
            environment
                .service(RowShape.Finder.class)
                .read(literal(given, type, environment), type);
      }
    }
    return new RowValue(shape.names(), shape.types(), values);
  }

  private static @Nullable String literal(
      @Nullable Json json, SqlType type, Environment environment) {
    if (json == null || json.equals(Json.Literal.NULL)) {
      return null;
    }
    if (type.array() && !(json instanceof Json.Text)) {
      return isHollow(json)
          ? "{}"
          : arrayLiteral(json, item -> literal(item, type.element(), environment));
    }
    if (json instanceof Fields object && type.named() instanceof NamedType.Row row) {
      RowShape shape = RowShape.of(row, environment);
      return IntStream.range(0, shape.size())
          .<@Nullable String>mapToObj(
              i -> literal(object.get(shape.names().get(i)), shape.types().get(i), environment))
          .map(text -> text == null ? "" : element(text))
          .collect(Collectors.joining(",", "(", ")"));
    }
    return !type.array() && (type.kind() == TypeKind.JSON || type.kind() == TypeKind.JSONB)
        ? asJson(json)
        : JsonFunctions.unquoted(json);
  }

  /** PostgreSQL writes a string anew, and keeps the text of anything else. */
  private static String asJson(Json json) {
    return json instanceof Json.Text string ? Json.quote(string.value()) : json.text();
  }

  private static String object(Json json) {
    return fields(json).text();
  }

  private static Fields fields(Json json) {
    if (!(json instanceof Fields object)) {
      throw Errors.invalid("cannot make a record from a JSON " + json.typeName());
    }
    return object;
  }

  private static @Nullable String field(Arguments a, Function<Json, @Nullable String> text) {
    Json value = JsonFunctions.json(a, 0) instanceof Fields object ? object.get(a.text(1)) : null;
    return value == null || value.equals(Json.Literal.NULL) ? null : text.apply(value);
  }

  private static String arrayLiteral(Json json, Function<Json, @Nullable String> text) {
    if (!(json instanceof Items array)) {
      throw new SqlException(SqlState.INVALID_TEXT_REPRESENTATION, "expected JSON array");
    }
    boolean nested = !array.items().isEmpty() && array.items().getFirst() instanceof Items;
    return array.items().stream()
        .map(item -> nested ? arrayLiteral(item, text) : element(text.apply(item)))
        .collect(Collectors.joining(",", "{", "}"));
  }

  /** Whether it is lists of one shape around no element, which make the empty array. */
  private static boolean isHollow(Json json) {
    return json instanceof Items(List<Json> items, _)
        && items.stream().allMatch(JsonRecordFunctions::isHollow)
        && items.stream().map(JsonRecordFunctions::shape).distinct().count() < 2;
  }

  private static List<?> shape(Json lists) {
    return ((Items) lists).items().stream().map(JsonRecordFunctions::shape).toList();
  }

  private static String element(@Nullable String text) {
    return text == null ? "NULL" : '"' + text.replace("\\", "\\\\").replace("\"", "\\\"") + '"';
  }
}
