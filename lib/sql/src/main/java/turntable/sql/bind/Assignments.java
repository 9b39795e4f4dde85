package turntable.sql.bind;

import java.util.List;
import org.jspecify.annotations.Nullable;
import turntable.sql.function.Casts;
import turntable.sql.function.ScalarFunction;
import turntable.sql.type.Environment;
import turntable.sql.type.NamedType;
import turntable.sql.type.RowShape;
import turntable.sql.type.RowValue;
import turntable.sql.type.SqlType;
import turntable.sql.type.Types;

/** Converts values whose types are known only at run time, as PL/pgSQL's assignments do. */
public final class Assignments {
  private Assignments() {}

  /** Uses the cast that an assignment may use, and without one goes by way of text. */
  public static @Nullable Object convert(
      @Nullable Object value, SqlType from, SqlType to, Environment environment) {
    if (from.equals(to)) {
      return value;
    }
    if (to.named() instanceof NamedType.Domain) {
      @Nullable Object[] base = {convert(value, from, to.plain(), environment)};
      return DomainCast.to(to).body().apply(base, environment);
    }
    if (value == null) {
      return null;
    }
    if (to.named() instanceof NamedType.Row row
        && !to.array()
        && value instanceof RowValue record) {
      return toShape(record, RowShape.of(row, environment), to, environment);
    }
    ScalarFunction cast =
        to.named() instanceof NamedType.Row ? null : Casts.find(from, to, Casts.Context.ASSIGNMENT);
    if (cast != null) {
      return cast.body().apply(new Object[] {value}, environment);
    }
    String text = Types.codec(from).toText(value, environment);
    return to.named() instanceof NamedType.Row
        ? Types.codec(to).fromText(text, environment)
        : convert(text, SqlType.UNKNOWN, to, environment);
  }

  private static RowValue toShape(
      RowValue record, RowShape shape, SqlType type, Environment environment) {
    RowCasts.requireWidth(record.size(), shape.size(), type);
    return fill(shape, record, record.types(), environment);
  }

  /** A record whose fields take these values in order. Any further fields are NULL. */
  public static RowValue fill(
      RowShape shape, List<@Nullable Object> values, List<SqlType> types, Environment environment) {
    @Nullable Object[] fields = new Object[shape.size()];
    for (int i = 0; i < fields.length; i++) {
      boolean given = i < values.size();
      fields[i] =
          convert(
              given ? values.get(i) : null,
              given ? types.get(i) : SqlType.UNKNOWN,
              shape.types().get(i),
              environment);
    }
    return shape.row(fields);
  }
}
