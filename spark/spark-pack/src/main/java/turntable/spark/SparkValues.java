package turntable.spark;

import java.math.BigDecimal;
import java.math.RoundingMode;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.spark.sql.catalyst.InternalRow;
import org.apache.spark.sql.types.DataType;
import org.apache.spark.sql.types.DataTypes;
import org.apache.spark.sql.types.Decimal;
import org.apache.spark.sql.types.DecimalType;
import org.apache.spark.sql.types.StringType$;
import org.apache.spark.sql.types.StructField;
import org.apache.spark.sql.types.StructType;
import org.apache.spark.unsafe.types.UTF8String;
import org.jspecify.annotations.Nullable;
import scala.collection.immutable.Seq;
import scala.jdk.javaapi.CollectionConverters;
import turntable.kernel.vector.Batches;
import turntable.sql.SqlException;
import turntable.sql.SqlState;
import turntable.sql.pack.SparkType;
import turntable.sql.pack.SparkType.Simple;
import turntable.sql.plan.Expr;
import turntable.sql.type.SqlType;

/** Converts between our values and the ones inside Spark's rows. */
public final class SparkValues {
  private static final int BATCH_BYTES = 1 << 20;
  private static final DataType PACKED = StringType$.MODULE$.apply("UTF8_LCASE");

  private static final Map<DataType, SqlType> SIMPLE_TYPES =
      Stream.of(Simple.values())
          .collect(Collectors.toUnmodifiableMap(SparkValues::dataType, Simple::inMemory));

  private SparkValues() {}

  public static <T> Seq<T> seq(List<T> items) {
    return CollectionConverters.asScala(items).toList();
  }

  public static DataType dataType(SparkType type) {
    return switch (type) {
      case SparkType.Packed _ -> PACKED;
      case SparkType.Decimal(int precision, int scale) ->
          DataTypes.createDecimalType(precision, scale);
      case Simple.STRING -> DataTypes.StringType;
      case Simple _ -> DataType.fromDDL(type.sql());
    };
  }

  public static StructType struct(IntFunction<String> names, List<SparkType> types) {
    return new StructType(
        IntStream.range(0, types.size())
            .mapToObj(
                i -> DataTypes.createStructField(names.apply(i), dataType(types.get(i)), true))
            .toArray(StructField[]::new));
  }

  public static @Nullable Object toSpark(@Nullable Object value, SparkType type) {
    if (value == null) {
      return null;
    }
    return switch (type) {
      case SparkType.Packed(var own) -> UTF8String.fromString(Packer.pack(value, own));
      case SparkType.Decimal(int precision, int scale) -> {
        if (!(value instanceof BigDecimal number)) {
          throw new SqlException(
              SqlState.BEYOND_ENGINE, "Spark cannot hold NaN in a numeric(p,s) column");
        }
        yield Decimal.apply(number, precision, scale);
      }
      case Simple.SMALLINT -> (Object) ((Long) value).shortValue();
      case Simple.INT, Simple.DATE ->
          (Object) Math.clamp((Long) value, Integer.MIN_VALUE, Integer.MAX_VALUE);
      case Simple.FLOAT -> (Object) ((Double) value).floatValue();
      case Simple.STRING -> UTF8String.fromString((String) value);
      case Simple _ -> value;
    };
  }

  public static @Nullable Object fromSpark(@Nullable Object value, DataType type) {
    return switch (value) {
      case null -> null;
      case UTF8String text ->
          type.equals(PACKED) ? Unpacker.unpack(text.toString()).value() : text.toString();
      case Decimal number ->
          number
              .toJavaBigDecimal()
              .setScale(((DecimalType) type).scale(), RoundingMode.UNNECESSARY);
      case Integer day when type.equals(DataTypes.DateType) ->
          day == Integer.MAX_VALUE
              ? Long.MAX_VALUE
              : day == Integer.MIN_VALUE ? Long.MIN_VALUE : (long) day;
      case Integer number -> number.longValue();
      case Short number -> number.longValue();
      case Float number -> number.doubleValue();
      default -> value;
    };
  }

  /** The next batch of rows, as our values. Wide rows make it shorter. */
  public static List<@Nullable Object[]> take(
      scala.collection.Iterator<InternalRow> rows, StructType schema) {
    StructField[] fields = schema.fields();
    List<@Nullable Object[]> batch = new ArrayList<>();
    for (long bytes = 0; batch.size() < Batches.ROWS && bytes < BATCH_BYTES && rows.hasNext(); ) {
      InternalRow row = rows.next();
      @Nullable Object[] values = new Object[fields.length];
      for (int i = 0; i < values.length; i++) {
        Object value = row.get(i, fields[i].dataType());
        bytes +=
            value instanceof UTF8String text
                ? text.numBytes()
                : value instanceof byte[] binary ? binary.length : 0;
        values[i] = fromSpark(value, fields[i].dataType());
      }
      batch.add(values);
    }
    return batch;
  }

  /** A value with a type that orders it rightly. */
  static Expr.Constant constant(@Nullable Object value, DataType type) {
    if (value != null && type.equals(PACKED)) {
      Unpacker.Value packed = Unpacker.unpack(value.toString());
      return new Expr.Constant(packed.value(), packed.type());
    }
    return new Expr.Constant(
        fromSpark(value, type),
        type instanceof DecimalType
            ? SqlType.NUMERIC
            : SIMPLE_TYPES.getOrDefault(type, SqlType.UNKNOWN));
  }
}
