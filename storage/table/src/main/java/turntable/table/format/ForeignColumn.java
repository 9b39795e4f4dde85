package turntable.table.format;

import java.nio.ByteBuffer;
import java.util.List;
import org.jspecify.annotations.Nullable;
import turntable.lake.LakeColumn;
import turntable.parquet.Field;
import turntable.sql.type.SqlType;

/**
 * How one of an adopted table's columns is found in its files.
 *
 * @param id in the table's definition
 * @param sourceId in the source, and in the facts of files
 */
public record ForeignColumn(int id, int sourceId, StoredField field, boolean required) {
  /** A {@link Field}. {@code missingValue} is a tagged value. */
  public record StoredField(
      int id, String name, List<String> storedNames, Shape shape, byte[] missingValue) {
    static StoredField of(Field field) {
      return new StoredField(
          field.id(),
          field.name(),
          field.storedNames(),
          shapeOf(field.shape()),
          Values.toBytes(new @Nullable Object[] {field.missingValue()}));
    }

    Field toField() {
      return new Field(
          id, name, storedNames, shapeOf(shape), Values.read(ByteBuffer.wrap(missingValue)));
    }
  }

  public sealed interface Shape {
    record Scalar(SqlType type) implements Shape {}

    record ListOf(Shape element) implements Shape {}

    record MapOf(Shape key, Shape value) implements Shape {}

    record Struct(List<StoredField> fields) implements Shape {}
  }

  public static ForeignColumn of(int id, LakeColumn column) {
    return new ForeignColumn(id, column.id(), StoredField.of(column.field()), column.required());
  }

  public LakeColumn toColumn() {
    return new LakeColumn(sourceId, field.toField(), required);
  }

  private static Shape shapeOf(Field.Shape shape) {
    return switch (shape) {
      case Field.Scalar(SqlType type) -> new Shape.Scalar(type);
      case Field.ListOf(var element) -> new Shape.ListOf(shapeOf(element));
      case Field.MapOf(var key, var value) -> new Shape.MapOf(shapeOf(key), shapeOf(value));
      case Field.Struct(var fields) ->
          new Shape.Struct(fields.stream().map(StoredField::of).toList());
    };
  }

  private static Field.Shape shapeOf(Shape shape) {
    return switch (shape) {
      case Shape.Scalar(SqlType type) -> new Field.Scalar(type);
      case Shape.ListOf(var element) -> new Field.ListOf(shapeOf(element));
      case Shape.MapOf(var key, var value) -> new Field.MapOf(shapeOf(key), shapeOf(value));
      case Shape.Struct(var fields) ->
          new Field.Struct(fields.stream().map(StoredField::toField).toList());
    };
  }
}
