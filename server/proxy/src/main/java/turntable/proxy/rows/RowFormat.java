package turntable.proxy.rows;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import turntable.proxy.dispatch.result.Result.Chunk;
import turntable.proxy.wire.Replies.Field;
import turntable.sql.SqlException;
import turntable.sql.SqlState;
import turntable.sql.memory.WorkMemory;
import turntable.sql.type.Environment;
import turntable.sql.type.RowShape;
import turntable.sql.type.TypeCodec;
import turntable.sql.type.Types;

/** Turns values into DataRow messages and back, each column in its field's format. */
public final class RowFormat {
  /** The type byte, the length and the count of columns. */
  public static final int HEADER_BYTES = 7;

  private final List<Field> fields;
  private final List<TypeCodec> codecs;
  private final Environment environment;

  public RowFormat(List<Field> fields, Environment environment) {
    this.fields = fields;
    this.codecs = fields.stream().map(field -> Types.codec(field.type())).toList();
    this.environment = environment;
  }

  /** The size of the whole message that starts at {@code offset}. */
  public static int messageLength(byte[] rows, int offset) {
    return 1 + ByteBuffer.wrap(rows).getInt(offset + 1);
  }

  public Chunk encode(List<@Nullable Object[]> rows) {
    ByteBuf out = Unpooled.buffer();
    for (@Nullable Object[] row : rows) {
      int lengthAt = out.writeByte('D').writerIndex();
      out.writeInt(0).writeShort(fields.size());
      for (int i = 0; i < fields.size(); i++) {
        Object value = row[i];
        if (value == null) {
          out.writeInt(-1);
          continue;
        }
        if (fields.get(i).binary() && fields.get(i).isAccessList()) {
          throw new SqlException(
              SqlState.UNDEFINED_FUNCTION, "no binary output function available for type aclitem");
        }
        byte[] bytes =
            fields.get(i).binary()
                ? codecs.get(i).toBinary(value)
                : codecs.get(i).toText(value, environment).getBytes(UTF_8);
        if (bytes.length > WorkMemory.LARGE_BYTES) {
          WorkMemory.expectValue((long) out.writerIndex() + bytes.length);
        }
        out.writeInt(bytes.length).writeBytes(bytes);
      }
      out.setInt(lengthAt, out.writerIndex() - lengthAt);
    }
    return new Chunk(ByteBufUtil.getBytes(out), rows.size());
  }

  public List<@Nullable Object[]> decode(Chunk chunk) {
    ByteBuffer in = ByteBuffer.wrap(chunk.dataRows());
    List<@Nullable Object[]> rows = new ArrayList<>(chunk.rows());
    while (in.hasRemaining()) {
      in.position(in.position() + HEADER_BYTES);
      @Nullable Object[] row = new Object[fields.size()];
      for (int i = 0; i < row.length; i++) {
        int length = in.getInt();
        if (length >= 0) {
          byte[] bytes = new byte[length];
          in.get(bytes);
          row[i] =
              fields.get(i).binary()
                  ? RowShape.withNames(
                      codecs.get(i).fromBinary(bytes), fields.get(i).type(), environment)
                  : codecs.get(i).fromText(new String(bytes, UTF_8), environment);
        }
      }
      rows.add(row);
    }
    return rows;
  }
}
