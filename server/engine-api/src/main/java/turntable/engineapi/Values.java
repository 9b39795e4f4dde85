package turntable.engineapi;

import io.netty.buffer.ByteBufOutputStream;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import org.jspecify.annotations.Nullable;
import turntable.sql.type.ValueBytes;

/** Parameters and rows as they travel between nodes. Reading them needs no types. */
public final class Values {
  private Values() {}

  public static byte[] encode(List<@Nullable Object> values) {
    return encodeRows(
        Collections.<@Nullable Object[]>singleton(values.toArray()).iterator(), Integer.MAX_VALUE);
  }

  public static List<@Nullable Object> decode(byte[] bytes) {
    return Arrays.asList(readRow(ByteBuffer.wrap(bytes)));
  }

  /** Encodes rows until they end or fill {@code maxBytes}. */
  public static byte[] encodeRows(Iterator<@Nullable Object[]> rows, int maxBytes) {
    try (ByteBufOutputStream out = new ByteBufOutputStream(Unpooled.buffer(64))) {
      while (out.writtenBytes() < maxBytes && rows.hasNext()) {
        @Nullable Object[] row = rows.next();
        out.writeInt(row.length);
        for (Object value : row) {
          ValueBytes.write(out, value);
        }
      }
      return ByteBufUtil.getBytes(out.buffer());
    } catch (IOException impossible) {
      throw new UncheckedIOException(impossible);
    }
  }

  public static List<@Nullable Object[]> decodeRows(byte[] bytes) {
    return decodeRows(ByteBuffer.wrap(bytes), Integer.MAX_VALUE);
  }

  /** Takes the next rows from {@code in}. */
  public static List<@Nullable Object[]> decodeRows(ByteBuffer in, int maxRows) {
    List<@Nullable Object[]> rows = new ArrayList<>();
    while (in.hasRemaining() && rows.size() < maxRows) {
      rows.add(readRow(in));
    }
    return rows;
  }

  private static @Nullable Object[] readRow(ByteBuffer in) {
    @Nullable Object[] row = new Object[in.getInt()];
    for (int i = 0; i < row.length; i++) {
      row[i] = ValueBytes.read(in);
    }
    return row;
  }
}
