package turntable.lake.source;

import java.util.List;
import org.apache.iceberg.mapping.MappedField;
import org.apache.iceberg.mapping.NameMapping;
import org.apache.iceberg.types.Type;
import org.apache.iceberg.types.Types;
import turntable.parquet.Field;
import turntable.sql.SqlException;
import turntable.sql.type.SqlType;
import turntable.sql.type.TypeKind;

/** Iceberg's fields with PostgreSQL's types, and the names that files without ids have for them. */
record IcebergFields(NameMapping mapping) {
  Field of(Types.NestedField field) {
    MappedField mapped = mapping.find(field.fieldId());
    // Defaults came with version 3, but PyIceberg also writes them into older tables.
    Object initial = field.initialDefault();
    return new Field(
        field.fieldId(),
        field.name(),
        mapped == null ? List.of() : mapped.names().stream().sorted().toList(),
        shapeOf(field.type(), field.name()),
        initial == null ? null : IcebergFacts.valueOf(field.type(), initial));
  }

  private Field.Shape shapeOf(Type type, String name) {
    return switch (type) {
      case Types.StructType struct ->
          new Field.Struct(struct.fields().stream().map(this::of).toList());
      case Types.ListType list -> new Field.ListOf(shapeOf(list.elementType(), name));
      case Types.MapType map ->
          new Field.MapOf(shapeOf(map.keyType(), name), shapeOf(map.valueType(), name));
      default -> new Field.Scalar(scalar(type, name));
    };
  }

  private static SqlType scalar(Type type, String name) {
    return switch (type) {
      case Types.BooleanType _ -> SqlType.BOOL;
      case Types.IntegerType _ -> SqlType.INT4;
      case Types.LongType _ -> SqlType.INT8;
      case Types.FloatType _ -> SqlType.of(TypeKind.FLOAT4);
      case Types.DoubleType _ -> SqlType.FLOAT8;
      case Types.DecimalType decimal
          when decimal.scale() >= 0 && decimal.scale() <= decimal.precision() ->
          SqlType.numeric(decimal.precision(), decimal.scale());
      case Types.DateType _ -> SqlType.DATE;
      case Types.TimeType _ -> SqlType.of(TypeKind.TIME);
      case Types.TimestampType time ->
          time.shouldAdjustToUTC() ? SqlType.TIMESTAMPTZ : SqlType.TIMESTAMP;
      case Types.StringType _ -> SqlType.TEXT;
      case Types.UUIDType _ -> SqlType.of(TypeKind.UUID);
      case Types.FixedType _, Types.BinaryType _ -> SqlType.of(TypeKind.BYTEA);
      default ->
          throw SqlException.unsupported("the column \"" + name + "\" of Iceberg's type " + type);
    };
  }
}
