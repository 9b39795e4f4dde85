package turntable.sql.type;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.DataOutput;
import java.io.IOException;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * A value as bytes that describe themselves, for messages and spill files. They are never stored.
 */
@SuppressWarnings("EnumOrdinal")
public final class ValueBytes {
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
    RECORD,
    SHORT_DECIMAL,
    ZERO_BASED_LIST,
    RECORD_WITH_IDS
  }

  private static final List<Tag> TAGS = List.of(Tag.values());

  private static final int LONG_DIGITS = 18;

  private ValueBytes() {}

  public static void write(DataOutput out, @Nullable Object value) throws IOException {
    switch (value) {
      case null -> out.writeByte(Tag.NULL.ordinal());
      case Boolean flag -> tagged(out, Tag.BOOLEAN).writeBoolean(flag);
      case Long number -> tagged(out, Tag.LONG).writeLong(number);
      case Double number -> tagged(out, Tag.DOUBLE).writeDouble(number);
      case NonFinite special -> tagged(out, Tag.NON_FINITE).writeByte(special.ordinal());
      case String text -> writeBytes(tagged(out, Tag.STRING), text.getBytes(UTF_8));
      case byte[] bytes -> writeBytes(tagged(out, Tag.BYTES), bytes);
      case BigDecimal decimal when decimal.precision() <= LONG_DIGITS -> {
        tagged(out, Tag.SHORT_DECIMAL)
            .writeLong(decimal.scaleByPowerOfTen(decimal.scale()).longValue());
        out.writeInt(decimal.scale());
      }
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
        tagged(out, record.ids().isEmpty() ? Tag.RECORD : Tag.RECORD_WITH_IDS)
            .writeInt(record.size());
        for (int i = 0; i < record.size(); i++) {
          writeBytes(out, record.names().get(i).getBytes(UTF_8));
          writeType(out, record.types().get(i));
          write(out, record.get(i));
        }
        for (RowValue.TypeIds ids : record.ids()) {
          out.writeInt(ids.type());
          out.writeInt(ids.element());
        }
      }
      case List<?> list -> {
        tagged(out, SqlArrays.lowerBound(list) == 0 ? Tag.ZERO_BASED_LIST : Tag.LIST)
            .writeInt(list.size());
        for (Object element : list) {
          write(out, element);
        }
      }
      default -> throw new IllegalArgumentException("not a SQL value: " + value.getClass());
    }
  }

  public static @Nullable Object read(ByteBuffer in) {
    return switch (TAGS.get(in.get())) {
      case NULL -> null;
      case BOOLEAN -> in.get() != 0;
      case LONG -> in.getLong();
      case DOUBLE -> in.getDouble();
      case NON_FINITE -> NonFinite.values()[in.get()];
      case STRING -> new String(readBytes(in), UTF_8);
      case BYTES -> readBytes(in);
      case DECIMAL -> new BigDecimal(new BigInteger(readBytes(in)), in.getInt());
      case SHORT_DECIMAL -> BigDecimal.valueOf(in.getLong(), in.getInt());
      case UUID -> new UUID(in.getLong(), in.getLong());
      case INTERVAL -> new Interval(in.getInt(), in.getInt(), in.getLong());
      case RECORD -> readRecord(in, false);
      case RECORD_WITH_IDS -> readRecord(in, true);
      case LIST -> readList(in, 1);
      case ZERO_BASED_LIST -> readList(in, 0);
    };
  }

  private static List<?> readList(ByteBuffer in, int lowerBound) {
    @Nullable Object[] elements = new Object[in.getInt()];
    for (int i = 0; i < elements.length; i++) {
      elements[i] = read(in);
    }
    return SqlArrays.startingAt(lowerBound, Arrays.asList(elements));
  }

  private static void writeType(DataOutput out, SqlType type) throws IOException {
    out.writeByte(type.kind().ordinal());
    if (type.kind() == TypeKind.ENUM) {
      writeBytes(out, TypeBytes.of(type));
      return;
    }
    out.writeInt(type.typmod());
    out.writeBoolean(type.array());
  }

  private static RowValue readRecord(ByteBuffer in, boolean withIds) {
    List<String> names = new ArrayList<>();
    List<SqlType> types = new ArrayList<>();
    @Nullable Object[] values = new Object[in.getInt()];
    for (int i = 0; i < values.length; i++) {
      names.add(new String(readBytes(in), UTF_8));
      TypeKind kind = TypeKind.values()[in.get()];
      types.add(
          kind == TypeKind.ENUM
              ? TypeBytes.read(readBytes(in))
              : new SqlType(kind, in.getInt(), in.get() != 0));
      values[i] = read(in);
    }
    List<RowValue.TypeIds> ids = new ArrayList<>(0);
    while (withIds && ids.size() < values.length) {
      ids.add(new RowValue.TypeIds(in.getInt(), in.getInt()));
    }
    return new RowValue(names, types, ids, values);
  }

  private static DataOutput tagged(DataOutput out, Tag tag) throws IOException {
    out.writeByte(tag.ordinal());
    return out;
  }

  private static void writeBytes(DataOutput out, byte[] bytes) throws IOException {
    out.writeInt(bytes.length);
    out.write(bytes);
  }

  private static byte[] readBytes(ByteBuffer in) {
    byte[] bytes = new byte[in.getInt()];
    in.get(bytes);
    return bytes;
  }
}
