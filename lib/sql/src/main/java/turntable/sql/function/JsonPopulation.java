package turntable.sql.function;

import java.util.Objects;
import org.jspecify.annotations.Nullable;
import turntable.sql.type.Environment;
import turntable.sql.type.Json;
import turntable.sql.type.NamedType;
import turntable.sql.type.RowShape;
import turntable.sql.type.RowValue;
import turntable.sql.type.SqlType;
import turntable.sql.type.TypeKind;
import turntable.sql.type.Types;

/** Fills records of a named type from JSON objects. Only a proxy knows the type's fields. */
public record JsonPopulation(NamedType.Row type, TypeKind json, boolean set)
    implements ScalarFunction.ProxyBody {
  @Override
  public @Nullable Object apply(@Nullable Object[] arguments, Environment environment) {
    RowValue base = (RowValue) arguments[0];
    if (!(arguments[1] instanceof String text)) {
      return set ? null : base;
    }
    Json document = Json.parse(text, json);
    if (!set) {
      return filled(type, base, document, environment);
    }
    if (!(document instanceof Json.Items array)) {
      throw Errors.invalid("cannot make a set of records from a JSON " + document.typeName());
    }
    return array.items().stream().map(each -> filled(type, base, each, environment)).toList();
  }

  /** A field that the object lacks keeps its value in {@code base}. */
  private static RowValue filled(
      NamedType.Row type, @Nullable RowValue base, Json json, Environment environment) {
    environment.checkCancelled();
    Json.Fields object = JsonRecordFunctions.asObject(json);
    RowShape shape = RowShape.of(type, environment);
    @Nullable Object[] values = base == null ? new Object[shape.size()] : base.toArray();
    for (int i = 0; i < values.length; i++) {
      Json given = object.get(shape.names().get(i));
      if (given != null || base == null) {
        values[i] =
            field(
                shape.types().get(i),
                values[i],
                Objects.requireNonNullElse(given, Json.Literal.NULL),
                environment);
      }
    }
    return shape.row(values);
  }

  private static @Nullable Object field(
      SqlType type, @Nullable Object before, Json json, Environment environment) {
    return environment
        .service(RowShape.Finder.class)
        .read(text(type, before, json, environment), type);
  }

  /** What the type is to read. A string is a literal of any type but JSON. */
  private static @Nullable String text(
      SqlType type, @Nullable Object before, Json json, Environment environment) {
    if (json.equals(Json.Literal.NULL)) {
      return null;
    }
    if (!type.array() && (type.kind() == TypeKind.JSON || type.kind() == TypeKind.JSONB)) {
      return json instanceof Json.Text string ? Json.quote(string.value()) : json.text();
    }
    if (json instanceof Json.Text literal) {
      return literal.value();
    }
    if (type.array()) {
      return JsonRecordFunctions.arrayLiteral(
          json, item -> text(type.element(), null, item, environment));
    }
    return type.named() instanceof NamedType.Row row
        ? Types.codec(type).toText(filled(row, (RowValue) before, json, environment), environment)
        : json.text();
  }
}
