package turntable.engineapi;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import java.util.UUID;
import org.jspecify.annotations.Nullable;
import turntable.sql.type.Interval;
import turntable.sql.type.NonFinite;

/** SQL values between nodes. Each is tagged with its form in memory, so reading needs no types. */
public final class Values {
  private enum Tag {
    NULL,
    FALSE,
    TRUE,
    LONG,
    DOUBLE,
    DECIMAL,
    NON_FINITE,
    STRING,
    BYTES,
    UUID,
    INTERVAL,
    LIST
  }

  private static final List<Tag> TAGS = List.of(Tag.values());
  private static final List<NonFinite> NON_FINITE = List.of(NonFinite.values());

  private Values() {}

  public static byte[] encode(List<@Nullable Object> values) {
    ByteBuf out = Unpooled.buffer(64);
    writeAll(values, out);
    return ByteBufUtil.getBytes(out);
  }

  public static List<@Nullable Object> decode(byte[] bytes) {
    return Arrays.asList(readRow(Unpooled.wrappedBuffer(bytes)));
  }

  /** Encodes rows until they end or fill {@code maxBytes}. */
  public static byte[] encodeRows(Iterator<@Nullable Object[]> rows, int maxBytes) {
    ByteBuf out = Unpooled.buffer(128);
    while (out.writerIndex() < maxBytes && rows.hasNext()) {
      writeAll(Arrays.asList(rows.next()), out);
    }
    return ByteBufUtil.getBytes(out);
  }

  public static List<@Nullable Object[]> decodeRows(byte[] bytes) {
    List<@Nullable Object[]> rows = new ArrayList<>();
    for (ByteBuf in = Unpooled.wrappedBuffer(bytes); in.isReadable(); ) {
      rows.add(readRow(in));
    }
    return rows;
  }

  private static void writeAll(List<? extends @Nullable Object> values, ByteBuf out) {
    out.writeInt(values.size());
    for (Object value : values) {
      write(value, out);
    }
  }

  private static void write(@Nullable Object value, ByteBuf out) {
    switch (value) {
      case null -> tag(Tag.NULL, out);
      case Long number -> tag(Tag.LONG, out).writeLong(number);
      case String text -> writeBytes(text.getBytes(StandardCharsets.UTF_8), tag(Tag.STRING, out));
      case BigDecimal number ->
          writeBytes(
              number.unscaledValue().toByteArray(), tag(Tag.DECIMAL, out).writeInt(number.scale()));
      case Boolean truth -> tag(truth ? Tag.TRUE : Tag.FALSE, out);
      case Double number -> tag(Tag.DOUBLE, out).writeDouble(number);
      case NonFinite number -> tag(Tag.NON_FINITE, out).writeByte(NON_FINITE.indexOf(number));
      case byte[] bytes -> writeBytes(bytes, tag(Tag.BYTES, out));
      case UUID id ->
          tag(Tag.UUID, out)
              .writeLong(id.getMostSignificantBits())
              .writeLong(id.getLeastSignificantBits());
      case Interval span ->
          tag(Tag.INTERVAL, out)
              .writeInt(span.months())
              .writeInt(span.days())
              .writeLong(span.micros());
      case List<?> list -> writeAll(list, tag(Tag.LIST, out));
      default -> throw new IllegalArgumentException("not a SQL value: " + value.getClass());
    }
  }

  @SuppressWarnings("EnumOrdinal") // Tags are never stored, and new ones go last.
  private static ByteBuf tag(Tag tag, ByteBuf out) {
    return out.writeByte(tag.ordinal());
  }

  private static void writeBytes(byte[] bytes, ByteBuf out) {
    out.writeInt(bytes.length).writeBytes(bytes);
  }

  private static @Nullable Object[] readRow(ByteBuf in) {
    @Nullable Object[] row = new Object[in.readInt()];
    for (int i = 0; i < row.length; i++) {
      row[i] = read(in);
    }
    return row;
  }

  private static @Nullable Object read(ByteBuf in) {
    return switch (TAGS.get(in.readByte())) {
      case NULL -> null;
      case FALSE -> false;
      case TRUE -> true;
      case LONG -> in.readLong();
      case DOUBLE -> in.readDouble();
      case DECIMAL -> {
        int scale = in.readInt();
        yield new BigDecimal(new BigInteger(readBytes(in)), scale);
      }
      case NON_FINITE -> NON_FINITE.get(in.readByte());
      case STRING -> in.readString(in.readInt(), StandardCharsets.UTF_8);
      case BYTES -> readBytes(in);
      case UUID -> new UUID(in.readLong(), in.readLong());
      case INTERVAL -> new Interval(in.readInt(), in.readInt(), in.readLong());
      case LIST -> Collections.unmodifiableList(Arrays.asList(readRow(in)));
    };
  }

  private static byte[] readBytes(ByteBuf in) {
    return ByteBufUtil.getBytes(in.readSlice(in.readInt()));
  }
}
