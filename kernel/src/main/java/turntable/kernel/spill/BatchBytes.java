package turntable.kernel.spill;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.ByteArrayOutputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.UUID;
import org.jspecify.annotations.Nullable;
import turntable.kernel.vector.Batch;
import turntable.kernel.vector.Form;
import turntable.kernel.vector.Vector;
import turntable.kernel.vector.VectorBuilder;
import turntable.sql.SqlException;
import turntable.sql.type.Interval;
import turntable.sql.type.NonFinite;
import turntable.sql.type.RowValue;
import turntable.sql.type.SqlType;
import turntable.sql.type.TypeKind;

/**
 * A batch as bytes that only this process will read. Values describe themselves, since a record's
 * type does not name its fields'.
 */
final class BatchBytes {
  private enum Tag {
    NULL,
    BOOLEAN,
    LONG,
    DOUBLE,
    DECIMAL,
    NON_FINITE,
    STRING,
    BYTES,
    UUID,
    INTERVAL,
    LIST,
    RECORD
  }

  private static final List<Tag> TAGS = List.of(Tag.values());

  private BatchBytes() {}

  static byte[] encode(Batch batch) throws IOException {
    var bytes = new ByteArrayOutputStream();
    var out = new DataOutputStream(bytes);
    out.writeInt(batch.size());
    out.writeInt(batch.columns().length);
    for (Vector column : batch.columns()) {
      writeVector(out, column, batch.size());
    }
    return bytes.toByteArray();
  }

  static Batch decode(ByteBuffer in) {
    int size = in.getInt();
    Vector[] columns = new Vector[in.getInt()];
    Arrays.setAll(columns, _ -> readVector(in, size));
    return new Batch(columns, size);
  }

  private static void writeVector(DataOutputStream out, Vector vector, int size)
      throws IOException {
    out.writeByte(Form.of(vector).ordinal());
    switch (vector) {
      case Vector.Longs v -> writeLongs(out, v.values(), v.nulls(), size);
      case Vector.Decimals v -> {
        out.writeInt(v.scale());
        writeLongs(out, v.unscaled(), v.nulls(), size);
      }
      case Vector.Booleans _, Vector.Doubles _, Vector.Boxed _ -> {
        for (int row = 0; row < size; row++) {
          writeValue(out, vector.get(row));
        }
      }
    }
  }

  private static Vector readVector(ByteBuffer in, int size) {
    Form form = Form.values()[in.get()];
    if (form == Form.LONGS) {
      return new Vector.Longs(readLongs(in, size), readNulls(in, size), size);
    }
    if (form == Form.DECIMALS) {
      int scale = in.getInt();
      return new Vector.Decimals(readLongs(in, size), scale, readNulls(in, size), size);
    }
    VectorBuilder builder = new VectorBuilder(form, size);
    for (int row = 0; row < size; row++) {
      builder.append(readValue(in));
    }
    return builder.build();
  }

  private static void writeLongs(
      DataOutputStream out, long[] values, boolean @Nullable [] nulls, int size)
      throws IOException {
    ByteBuffer buffer = ByteBuffer.allocate(size * Long.BYTES + 1 + (nulls == null ? 0 : size));
    buffer.asLongBuffer().put(values, 0, size);
    buffer.position(size * Long.BYTES).put((byte) (nulls == null ? 0 : 1));
    for (int row = 0; nulls != null && row < size; row++) {
      buffer.put((byte) (nulls[row] ? 1 : 0));
    }
    out.write(buffer.array());
  }

  private static long[] readLongs(ByteBuffer in, int size) {
    long[] values = new long[size];
    in.asLongBuffer().get(values);
    in.position(in.position() + size * Long.BYTES);
    return values;
  }

  private static boolean @Nullable [] readNulls(ByteBuffer in, int size) {
    if (in.get() == 0) {
      return null;
    }
    boolean[] nulls = new boolean[size];
    for (int row = 0; row < size; row++) {
      nulls[row] = in.get() != 0;
    }
    return nulls;
  }

  private static void writeValue(DataOutputStream out, @Nullable Object value) throws IOException {
    switch (value) {
      case null -> out.writeByte(Tag.NULL.ordinal());
      case Boolean flag -> tagged(out, Tag.BOOLEAN).writeBoolean(flag);
      case Long number -> tagged(out, Tag.LONG).writeLong(number);
      case Double number -> tagged(out, Tag.DOUBLE).writeDouble(number);
      case NonFinite special -> tagged(out, Tag.NON_FINITE).writeByte(special.ordinal());
      case String text -> writeBytes(tagged(out, Tag.STRING), text.getBytes(UTF_8));
      case byte[] bytes -> writeBytes(tagged(out, Tag.BYTES), bytes);
      case BigDecimal decimal -> {
        writeBytes(tagged(out, Tag.DECIMAL), decimal.unscaledValue().toByteArray());
        out.writeInt(decimal.scale());
      }
      case UUID uuid -> {
        tagged(out, Tag.UUID).writeLong(uuid.getMostSignificantBits());
        out.writeLong(uuid.getLeastSignificantBits());
      }
      case Interval interval -> {
        tagged(out, Tag.INTERVAL).writeInt(interval.months());
        out.writeInt(interval.days());
        out.writeLong(interval.micros());
      }
      case RowValue record -> {
        tagged(out, Tag.RECORD).writeInt(record.size());
        for (int i = 0; i < record.size(); i++) {
          writeBytes(out, record.names().get(i).getBytes(UTF_8));
          writeType(out, record.types().get(i));
          writeValue(out, record.get(i));
        }
      }
      case List<?> list -> {
        tagged(out, Tag.LIST).writeInt(list.size());
        for (Object element : list) {
          writeValue(out, element);
        }
      }
      default ->
          throw SqlException.unsupported("spilling a value of " + value.getClass().getSimpleName());
    }
  }

  private static @Nullable Object readValue(ByteBuffer in) {
    return switch (TAGS.get(in.get())) {
      case NULL -> null;
      case BOOLEAN -> in.get() != 0;
      case LONG -> in.getLong();
      case DOUBLE -> in.getDouble();
      case NON_FINITE -> NonFinite.values()[in.get()];
      case STRING -> new String(readBytes(in), UTF_8);
      case BYTES -> readBytes(in);
      case DECIMAL -> new BigDecimal(new BigInteger(readBytes(in)), in.getInt());
      case UUID -> new UUID(in.getLong(), in.getLong());
      case INTERVAL -> new Interval(in.getInt(), in.getInt(), in.getLong());
      case RECORD -> readRecord(in);
      case LIST -> {
        @Nullable Object[] elements = new Object[in.getInt()];
        for (int i = 0; i < elements.length; i++) {
          elements[i] = readValue(in);
        }
        yield Collections.unmodifiableList(Arrays.asList(elements));
      }
    };
  }

  private static void writeType(DataOutputStream out, SqlType type) throws IOException {
    out.writeByte(type.kind().ordinal());
    out.writeInt(type.typmod());
    out.writeBoolean(type.array());
  }

  private static RowValue readRecord(ByteBuffer in) {
    List<String> names = new ArrayList<>();
    List<SqlType> types = new ArrayList<>();
    @Nullable Object[] values = new Object[in.getInt()];
    for (int i = 0; i < values.length; i++) {
      names.add(new String(readBytes(in), UTF_8));
      types.add(new SqlType(TypeKind.values()[in.get()], in.getInt(), in.get() != 0));
      values[i] = readValue(in);
    }
    return new RowValue(names, types, values);
  }

  private static DataOutputStream tagged(DataOutputStream out, Tag tag) throws IOException {
    out.writeByte(tag.ordinal());
    return out;
  }

  private static void writeBytes(DataOutputStream out, byte[] bytes) throws IOException {
    out.writeInt(bytes.length);
    out.write(bytes);
  }

  private static byte[] readBytes(ByteBuffer in) {
    byte[] bytes = new byte[in.getInt()];
    in.get(bytes);
    return bytes;
  }
}
