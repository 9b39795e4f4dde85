package turntable.engine.run;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import java.nio.charset.StandardCharsets;
import java.util.List;
import org.jspecify.annotations.Nullable;
import turntable.engineapi.Reply;
import turntable.kernel.vector.Batch;
import turntable.kernel.vector.BatchStream;
import turntable.kernel.vector.Vector;
import turntable.sql.type.Environment;
import turntable.sql.type.SqlType;
import turntable.sql.type.TypeCodec;
import turntable.sql.type.Types;

/**
 * Encodes a query's rows as the protocol's DataRow messages, so that a proxy only passes them on.
 */
public final class DataRows implements AutoCloseable {
  /** Large enough to hide a round trip, and small enough not to delay other replies. */
  private static final int CHUNK_BYTES = 256 << 10;

  private static final int NULL_LENGTH = -1;

  private final BatchStream stream;
  private final TypeCodec[] codecs;
  private final boolean[] binary;
  private final Environment session;
  private @Nullable Batch batch;
  private int row;

  DataRows(BatchStream stream, List<SqlType> types, List<Boolean> formats, Environment session) {
    this.stream = stream;
    this.session = session;
    this.codecs = new TypeCodec[types.size()];
    this.binary = new boolean[types.size()];
    for (int i = 0; i < codecs.length; i++) {
      codecs[i] = Types.codec(types.get(i));
      binary[i] = !formats.isEmpty() && formats.get(formats.size() == 1 ? 0 : i);
    }
  }

  Reply.Rows next() {
    ByteBuf out = Unpooled.buffer(256);
    int count = 0;
    while (true) {
      if (batch == null || row == batch.size()) {
        batch = stream.next();
        row = 0;
      }
      if (batch == null || out.writerIndex() >= CHUNK_BYTES) {
        return new Reply.Rows(ByteBufUtil.getBytes(out), count, batch != null);
      }
      writeRow(batch.columns(), out);
      row++;
      count++;
    }
  }

  private void writeRow(Vector[] columns, ByteBuf out) {
    int start = out.writeByte('D').writerIndex();
    out.writeInt(0).writeShort(codecs.length);
    for (int i = 0; i < codecs.length; i++) {
      Object value = columns[i].get(row);
      if (value == null) {
        out.writeInt(NULL_LENGTH);
      } else {
        byte[] bytes =
            binary[i]
                ? codecs[i].toBinary(value)
                : codecs[i].toText(value, session).getBytes(StandardCharsets.UTF_8);
        out.writeInt(bytes.length).writeBytes(bytes);
      }
    }
    out.setInt(start, out.writerIndex() - start);
  }

  @Override
  public void close() {
    stream.close();
  }
}
