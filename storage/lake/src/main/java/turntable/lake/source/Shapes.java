package turntable.lake.source;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import turntable.parquet.Field;
import turntable.parquet.Field.ListOf;
import turntable.parquet.Field.MapOf;
import turntable.parquet.Field.Scalar;
import turntable.parquet.Field.Shape;
import turntable.parquet.Field.Struct;
import turntable.sql.SqlException;
import turntable.sql.type.SqlType;
import turntable.sql.type.TypeKind;

/** Finds the columns that hold all of a folder's files, whose schemas may have grown over time. */
final class Shapes {
  static final Shape OF_NULLS = new Scalar(SqlType.UNKNOWN);
  private static final List<List<TypeKind>> WIDENINGS =
      List.of(
          List.of(TypeKind.INT2, TypeKind.INT4, TypeKind.INT8),
          List.of(TypeKind.FLOAT4, TypeKind.FLOAT8));

  private Shapes() {}

  /** Fields go by name, in the order of their first appearance. */
  static List<Field> union(List<Field> known, List<Field> more) {
    if (known.equals(more)) {
      return known;
    }
    Map<String, Shape> shapes = new LinkedHashMap<>();
    known.forEach(field -> shapes.put(field.name(), field.shape()));
    more.forEach(
        field -> shapes.merge(field.name(), field.shape(), (a, b) -> wider(a, b, field.name())));
    return shapes.entrySet().stream()
        .map(each -> Field.named(each.getKey(), each.getValue()))
        .toList();
  }

  static boolean goesWith(Field field, List<Field> others) {
    try {
      union(List.of(field), others);
      return true;
    } catch (SqlException _) {
      return false;
    }
  }

  private static Shape wider(Shape left, Shape right, String name) {
    if (left.equals(right) || right.equals(OF_NULLS) || left.equals(OF_NULLS)) {
      return left.equals(OF_NULLS) ? right : left;
    }
    return switch (left) {
      case Scalar a when right instanceof Scalar b -> new Scalar(wider(a.type(), b.type(), name));
      case ListOf a when right instanceof ListOf b ->
          new ListOf(wider(a.element(), b.element(), name));
      case MapOf a when right instanceof MapOf b ->
          new MapOf(wider(a.key(), b.key(), name), wider(a.value(), b.value(), name));
      case Struct a when right instanceof Struct b -> new Struct(union(a.fields(), b.fields()));
      default -> throw conflict(name);
    };
  }

  private static SqlType wider(SqlType left, SqlType right, String name) {
    for (List<TypeKind> kinds : WIDENINGS) {
      if (kinds.contains(left.kind()) && kinds.contains(right.kind())) {
        return kinds.indexOf(left.kind()) > kinds.indexOf(right.kind()) ? left : right;
      }
    }
    if (isDecimal(left) && isDecimal(right) && left.scale() == right.scale()) {
      return left.precision() > right.precision() ? left : right;
    }
    throw conflict(name);
  }

  private static boolean isDecimal(SqlType type) {
    return type.kind() == TypeKind.NUMERIC && type.hasModifier();
  }

  private static SqlException conflict(String name) {
    return SqlException.unsupported(
        "the column \"" + name + "\", whose type does not go with that in other files,");
  }

  /** What has only ever been NULL becomes text. */
  static Field settled(Field field) {
    return Field.named(field.name(), settled(field.shape()));
  }

  private static Shape settled(Shape shape) {
    return switch (shape) {
      case Scalar _ -> shape.equals(OF_NULLS) ? new Scalar(SqlType.TEXT) : shape;
      case ListOf(Shape element) -> new ListOf(settled(element));
      case MapOf(Shape key, Shape value) -> new MapOf(settled(key), settled(value));
      case Struct(List<Field> fields) -> new Struct(fields.stream().map(Shapes::settled).toList());
    };
  }
}
