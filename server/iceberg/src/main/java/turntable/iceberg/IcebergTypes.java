package turntable.iceberg;

import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.Map;
import java.util.UUID;
import org.apache.iceberg.Schema;
import org.apache.iceberg.TableProperties;
import org.apache.iceberg.types.Conversions;
import org.apache.iceberg.types.Type;
import org.apache.iceberg.types.Types;
import turntable.sql.SqlException;
import turntable.sql.schema.Definition;
import turntable.sql.type.SqlType;

/**
 * Each column's type in Iceberg, which holds all its values exactly, or a refusal that names it.
 */
final class IcebergTypes {
  private static final int MAX_DIGITS = 38;
  private static final int LONG_DIGITS = 18;

  private IcebergTypes() {}

  static Schema schemaOf(Definition.Table table) {
    return new Schema(
        table.columns().stream()
            .map(column ->
                column.notNull()
                    ? Types.NestedField.required(column.id(), column.name(), typeOf(column))
                    : Types.NestedField.optional(column.id(), column.name(), typeOf(column)))
            .toList());
  }

  /** Spark's vectorised reader fails on decimals that are stored as bytes of varying length. */
  static Map<String, String> propertiesFor(Schema schema) {
    return schema.columns().stream()
            .anyMatch(column ->
                column.type() instanceof Types.DecimalType decimal
                    && decimal.precision() > LONG_DIGITS)
        ? Map.of(TableProperties.PARQUET_VECTORIZATION_ENABLED, "false")
        : Map.of();
  }

  private static Type typeOf(Definition.TableColumn column) {
    SqlType type = column.type();
    if (type.array()) {
      throw refusal(column);
    }
    return switch (type.kind()) {
      case BOOL -> Types.BooleanType.get();
      case INT2, INT4 -> Types.IntegerType.get();
      case INT8, OID -> Types.LongType.get();
      case FLOAT4, FLOAT8 -> Types.DoubleType.get();
      case NUMERIC -> {
        if (!type.hasModifier()
            || type.precision() > MAX_DIGITS
            || type.scale() > type.precision()) {
          throw refusal(column);
        }
        yield Types.DecimalType.of(type.precision(), type.scale());
      }
      case TEXT, VARCHAR, BPCHAR, NAME, JSON, JSONB, UUID -> Types.StringType.get();
      case BYTEA -> Types.BinaryType.get();
      case DATE -> Types.DateType.get();
      case TIME -> Types.TimeType.get();
      case TIMESTAMP -> Types.TimestampType.withoutZone();
      case TIMESTAMPTZ -> Types.TimestampType.withZone();
      case INTERVAL,
          CHAR,
          REGCLASS,
          REGTYPE,
          REGPROC,
          REGPROCEDURE,
          REGNAMESPACE,
          VOID,
          RECORD,
          UNKNOWN,
          ENUM,
          TIMETZ,
          INET,
          BIT,
          VARBIT ->
          throw refusal(column);
    };
  }

  private static SqlException refusal(Definition.TableColumn column) {
    return SqlException.unsupported(
        "showing column \""
            + column.name()
            + "\" of type "
            + turntable.sql.type.Types.displayName(column.type())
            + " to Iceberg readers");
  }

  /** Bounds by column id, in Iceberg's binary form. */
  static Map<Integer, ByteBuffer> bounds(Schema schema, Map<Integer, Object> values) {
    Map<Integer, ByteBuffer> bounds = new HashMap<>();
    values.forEach((id, value) -> {
      Type type = schema.findType(id);
      boolean narrow = type.typeId() == Type.TypeID.INTEGER || type.typeId() == Type.TypeID.DATE;
      bounds.put(
          id,
          Conversions.toByteBuffer(type, narrow ? (Object) Math.toIntExact((Long) value) : value));
    });
    return bounds;
  }
}
