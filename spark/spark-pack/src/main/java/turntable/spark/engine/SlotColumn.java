package turntable.spark.engine;

import static java.util.Objects.requireNonNull;

import java.util.stream.IntStream;
import org.apache.spark.sql.types.DataType;
import org.apache.spark.sql.types.Decimal;
import org.apache.spark.sql.vectorized.ColumnVector;
import org.apache.spark.sql.vectorized.ColumnarArray;
import org.apache.spark.sql.vectorized.ColumnarMap;
import org.apache.spark.unsafe.types.UTF8String;
import org.jspecify.annotations.Nullable;
import turntable.kernel.vector.Vector;
import turntable.spark.SparkValues;
import turntable.sql.pack.SparkType;

/** One of our vectors, as Spark reads a column. Nothing is copied. */
final class SlotColumn extends ColumnVector {
  private final Vector values;
  private final SparkType stored;

  SlotColumn(Vector values, SparkType stored, DataType type) {
    super(type);
    this.values = values;
    this.stored = stored;
  }

  @Override
  public boolean hasNull() {
    return numNulls() > 0;
  }

  @Override
  public int numNulls() {
    return (int) IntStream.range(0, values.size()).filter(values::isNull).count();
  }

  @Override
  public boolean isNullAt(int row) {
    // A call through the interface would have too many targets to be inlined.
    return values instanceof Vector.Longs longs
        ? longs.isNull(row)
        : values instanceof Vector.Decimals decimals ? decimals.isNull(row) : values.isNull(row);
  }

  private Object boxed(int row) {
    return requireNonNull(SparkValues.toSpark(values.get(row), stored));
  }

  @Override
  public boolean getBoolean(int row) {
    return (Boolean) boxed(row);
  }

  @Override
  public short getShort(int row) {
    return (short) getLong(row);
  }

  /** The infinite dates become the largest and the smallest. */
  @Override
  public int getInt(int row) {
    return Math.clamp(getLong(row), Integer.MIN_VALUE, Integer.MAX_VALUE);
  }

  @Override
  public long getLong(int row) {
    return values instanceof Vector.Longs longs
        ? longs.values()[row]
        : (Long) requireNonNull(values.get(row));
  }

  @Override
  public float getFloat(int row) {
    return (float) getDouble(row);
  }

  @Override
  public double getDouble(int row) {
    return values instanceof Vector.Doubles doubles
        ? doubles.values()[row]
        : (Double) requireNonNull(values.get(row));
  }

  @Override
  public @Nullable Decimal getDecimal(int row, int precision, int scale) {
    if (isNullAt(row)) {
      return null;
    }
    return values instanceof Vector.Decimals decimals && decimals.scale() == scale
        ? Decimal.createUnsafe(decimals.unscaled()[row], precision, scale)
        : (Decimal) boxed(row);
  }

  @Override
  public @Nullable UTF8String getUTF8String(int row) {
    return (UTF8String) SparkValues.toSpark(values.get(row), stored);
  }

  @Override
  public byte @Nullable [] getBinary(int row) {
    return (byte[]) values.get(row);
  }

  @Override
  public byte getByte(int row) {
    throw noSuchColumn();
  }

  @Override
  public ColumnarArray getArray(int row) {
    throw noSuchColumn();
  }

  @Override
  public ColumnarMap getMap(int row) {
    throw noSuchColumn();
  }

  @Override
  public ColumnVector getChild(int ordinal) {
    throw noSuchColumn();
  }

  private static UnsupportedOperationException noSuchColumn() {
    return new UnsupportedOperationException("no slot has a column of this type");
  }

  @Override
  public void close() {}
}
