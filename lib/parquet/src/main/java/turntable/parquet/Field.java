package turntable.parquet;

import java.util.List;
import org.jspecify.annotations.Nullable;
import turntable.sql.type.SqlType;
import turntable.sql.type.TypeKind;

/**
 * A column, or a part of one, as a table has it now. A file may have it under another name, in a
 * narrower type, or not at all.
 *
 * @param id finds it in a file that has field ids; {@link #NO_ID} to go by name in any file
 * @param storedNames find it otherwise
 * @param missingValue what a scalar is in a file that lacks it
 */
public record Field(
    int id, String name, List<String> storedNames, Shape shape, @Nullable Object missingValue) {
  public static final int NO_ID = -1;
  public static final SqlType JSONB = SqlType.of(TypeKind.JSONB);

  public sealed interface Shape {}

  public record Scalar(SqlType type) implements Shape {}

  public record ListOf(Shape element) implements Shape {}

  public record MapOf(Shape key, Shape value) implements Shape {}

  public record Struct(List<Field> fields) implements Shape {}

  public Field {
    storedNames = List.copyOf(storedNames);
  }

  public Field(int id, String name, List<String> storedNames, Shape shape) {
    this(id, name, storedNames, shape, null);
  }

  public static Field named(String name, Shape shape) {
    return new Field(NO_ID, name, List.of(name), shape);
  }

  /** A list is an array. Maps, structs and lists within lists, which may be ragged, are jsonb. */
  public SqlType type() {
    return switch (shape) {
      case Scalar(SqlType type) -> type;
      case ListOf(Scalar(SqlType element)) -> element.asArray();
      case ListOf _ -> JSONB.asArray();
      case MapOf _, Struct _ -> JSONB;
    };
  }
}
