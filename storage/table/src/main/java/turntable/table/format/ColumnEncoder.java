package turntable.table.format;

import static java.util.Objects.requireNonNull;

import com.github.luben.zstd.ZstdCompressCtx;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufOutputStream;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.math.BigDecimal;
import java.util.UUID;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.apache.parquet.bytes.HeapByteBufferAllocator;
import org.apache.parquet.column.values.ValuesWriter;
import org.apache.parquet.column.values.delta.DeltaBinaryPackingValuesWriterForInteger;
import org.apache.parquet.column.values.delta.DeltaBinaryPackingValuesWriterForLong;
import org.jspecify.annotations.Nullable;
import turntable.kernel.vector.Form;
import turntable.kernel.vector.Vector;
import turntable.kernel.vector.Vectors;
import turntable.parquet.Bounds;
import turntable.sql.type.SqlType;
import turntable.sql.type.TypeCodec;
import turntable.sql.type.TypeKind;
import turntable.sql.type.Types;

/** Turns one column of a file into the bodies of Parquet data pages. */
final class ColumnEncoder {
  private static final int MAX_PARQUET_DIGITS = 38;

  /** Longer text has no bounds, which would swell the manifests. */
  private static final int MAX_BOUND_CHARS = 64;

  private static final int SLAB_BYTES = 2048;

  record Body(byte[] bytes, int rawLength) {}

  private final Schema.Field field;
  private final Vector vector;
  private final boolean @Nullable [] nulls;
  private final Encoding encoding;
  private final int scale;
  private final ByteBuf page = Unpooled.buffer(SLAB_BYTES);

  ColumnEncoder(Schema.Field field, Vector vector) {
    this.field = field;
    this.vector = vector;
    nulls = Vectors.nulls(vector);
    boolean numeric = Form.of(field.type()) == Form.DECIMALS;
    scale = numeric ? firstScale() : 0;
    encoding = numeric ? numericEncoding() : encodingOf(field.type());
  }

  Schema.Field field() {
    return field;
  }

  Encoding encoding() {
    return encoding;
  }

  int scale() {
    return scale;
  }

  int precision() {
    int most = encoding == Encoding.DECIMAL ? Values.LONG_DIGITS : MAX_PARQUET_DIGITS;
    return field.type().hasModifier()
        ? Math.clamp(field.type().precision(), Math.max(scale, 1), most)
        : most;
  }

  private static Encoding encodingOf(SqlType type) {
    if (type.array()) {
      return Encoding.TAGGED;
    }
    return switch (type.kind()) {
      case BOOL -> Encoding.BOOLEAN;
      case INT2, INT4 -> Encoding.INT32;
      case DATE -> Encoding.DATE;
      case FLOAT4, FLOAT8 -> Encoding.DOUBLE;
      case TEXT, VARCHAR, BPCHAR, NAME, JSON, JSONB -> Encoding.TEXT;
      case BYTEA -> Encoding.BYTES;
      case UUID -> Encoding.UUID_TEXT;
      default -> Form.of(type) == Form.LONGS ? Encoding.INT64 : Encoding.TAGGED;
    };
  }

  private int firstScale() {
    for (int row = 0; row < vector.size(); row++) {
      if (vector.get(row) instanceof BigDecimal number) {
        return number.scale();
      }
    }
    return field.type().hasModifier() ? field.type().scale() : 0;
  }

  private Encoding numericEncoding() {
    int digits = scale;
    if (vector instanceof Vector.Decimals decimals) {
      Bounds bounds = longBounds(decimals.unscaled(), 0, vector.size());
      if (bounds != null) {
        digits =
            Math.max(
                digits,
                Math.max(
                    BigDecimal.valueOf((Long) bounds.least()).precision(),
                    BigDecimal.valueOf((Long) bounds.greatest()).precision()));
      }
    } else {
      for (int row = 0; row < vector.size(); row++) {
        if (vector.get(row) instanceof BigDecimal number && number.scale() == scale) {
          digits = Math.max(digits, number.precision());
        } else if (!isNull(row)) {
          return Encoding.NUMERIC_TEXT;
        }
      }
    }
    if (digits <= Values.LONG_DIGITS) {
      return Encoding.DECIMAL;
    }
    return digits <= MAX_PARQUET_DIGITS ? Encoding.WIDE_DECIMAL : Encoding.NUMERIC_TEXT;
  }

  private boolean isNull(int row) {
    return nulls != null && nulls[row];
  }

  long nullCount() {
    return nulls == null ? 0 : IntStream.range(0, vector.size()).filter(this::isNull).count();
  }

  Body encode(int start, int end, ZstdCompressCtx zstd) {
    page.clear();
    writeLevels(start, end);
    if (encoding.isDelta()) {
      writeDeltas(start, end);
    } else if (vector instanceof Vector.Booleans flags) {
      writeBits(
          IntStream.range(start, end).filter(row -> !isNull(row)).toArray(),
          row -> flags.values()[row]);
    } else {
      writePlain(start, end);
    }
    byte[] raw = ByteBufUtil.getBytes(page);
    return new Body(encoding.isCompressed() ? zstd.compress(raw) : raw, raw.length);
  }

  /** The definition levels are always a single run: a repeated 1, or a bit for each row. */
  private void writeLevels(int start, int end) {
    page.writeIntLE(0);
    if (nulls == null) {
      Values.writeUnsigned((long) (end - start) << 1, page);
      page.writeByte(1);
    } else {
      Values.writeUnsigned(((long) Math.ceilDiv(end - start, Byte.SIZE) << 1) | 1, page);
      writeBits(IntStream.range(start, end).toArray(), row -> !isNull(row));
    }
    page.setIntLE(0, page.writerIndex() - Integer.BYTES);
  }

  private void writeBits(int[] rows, IntPredicate isSet) {
    byte[] bits = new byte[Math.ceilDiv(rows.length, Byte.SIZE)];
    for (int i = 0; i < rows.length; i++) {
      if (isSet.test(rows[i])) {
        bits[i >> 3] |= (byte) (1 << (i & 7));
      }
    }
    page.writeBytes(bits);
  }

  private void writeDeltas(int start, int end) {
    boolean narrow = encoding == Encoding.INT32 || encoding == Encoding.DATE;
    HeapByteBufferAllocator heap = HeapByteBufferAllocator.getInstance();
    try (ValuesWriter writer =
        narrow
            ? new DeltaBinaryPackingValuesWriterForInteger(SLAB_BYTES, 8 * SLAB_BYTES, heap)
            : new DeltaBinaryPackingValuesWriterForLong(SLAB_BYTES, 8 * SLAB_BYTES, heap)) {
      for (int row = start; row < end; row++) {
        if (isNull(row)) {
          continue;
        }
        if (narrow) {
          writer.writeInteger(narrowed(longAt(row)));
        } else {
          writer.writeLong(longAt(row));
        }
      }
      writer.getBytes().writeAllTo(new ByteBufOutputStream(page));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private long longAt(int row) {
    return switch (vector) {
      case Vector.Longs longs -> longs.values()[row];
      case Vector.Decimals decimals -> decimals.unscaled()[row];
      default -> ((BigDecimal) requireNonNull(vector.get(row))).unscaledValue().longValueExact();
    };
  }

  int narrowed(long value) {
    boolean infinite =
        encoding == Encoding.DATE && (value == Long.MIN_VALUE || value == Long.MAX_VALUE);
    return infinite
        ? Math.clamp(value, Integer.MIN_VALUE, Integer.MAX_VALUE)
        : Math.toIntExact(value);
  }

  private void writePlain(int start, int end) {
    for (int row = start; row < end; row++) {
      if (isNull(row)) {
        continue;
      }
      if (vector instanceof Vector.Doubles doubles) {
        page.writeDoubleLE(doubles.values()[row]);
      } else {
        byte[] bytes = encoding.toBytes(requireNonNull(vector.get(row)));
        page.writeIntLE(bytes.length).writeBytes(bytes);
      }
    }
  }

  /** The bounds of some rows of a column of longs. */
  @Nullable Bounds pageBounds(int start, int end) {
    return vector instanceof Vector.Longs longs ? longBounds(longs.values(), start, end) : null;
  }

  /** The bounds of the whole column, if it is of longs, narrow numerics or short text. */
  @Nullable Bounds bounds() {
    if (vector instanceof Vector.Decimals decimals && encoding == Encoding.DECIMAL) {
      Bounds unscaled = longBounds(decimals.unscaled(), 0, vector.size());
      return unscaled == null
          ? null
          : new Bounds(
              BigDecimal.valueOf((Long) unscaled.least(), scale),
              BigDecimal.valueOf((Long) unscaled.greatest(), scale));
    }
    TypeKind kind = field.type().kind();
    return encoding == Encoding.TEXT && (kind == TypeKind.TEXT || kind == TypeKind.VARCHAR)
        ? textBounds()
        : pageBounds(0, vector.size());
  }

  private @Nullable Bounds longBounds(long[] values, int start, int end) {
    long least = Long.MAX_VALUE;
    long greatest = Long.MIN_VALUE;
    for (int row = start; row < end; row++) {
      if (!isNull(row)) {
        least = Math.min(least, values[row]);
        greatest = Math.max(greatest, values[row]);
      }
    }
    return least > greatest ? null : new Bounds(least, greatest);
  }

  private @Nullable Bounds textBounds() {
    TypeCodec codec = Types.codec(field.type());
    String least = null;
    String greatest = null;
    for (int row = 0; row < vector.size(); row++) {
      if (vector.get(row) instanceof String text) {
        if (text.length() > MAX_BOUND_CHARS) {
          return null;
        }
        if (least == null || codec.compare(text, least) < 0) {
          least = text;
        }
        if (greatest == null || codec.compare(text, greatest) > 0) {
          greatest = text;
        }
      }
    }
    return least == null || greatest == null ? null : new Bounds(least, greatest);
  }
}
