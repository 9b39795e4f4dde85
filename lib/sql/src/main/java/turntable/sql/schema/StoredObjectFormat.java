package turntable.sql.schema;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import java.util.zip.CRC32C;
import turntable.net.codec.Codec;
import turntable.sql.SqlException;
import turntable.sql.SqlState;

/** A version byte, the object, and a checksum of both. */
final class StoredObjectFormat {
  static final int VERSION = 9;

  /** What it can hold is written in it, so that the nodes of its release can read that. */
  private static final int USUAL_VERSION = 8;

  /** For each version, from the first. */
  private static final List<Codec<StoredObject>> CODECS =
      IntStream.rangeClosed(1, VERSION)
          .mapToObj(each -> Codec.of(StoredObject.class, each))
          .toList();

  private StoredObjectFormat() {}

  static byte[] encode(StoredObject object) {
    byte[] newest = encode(object, VERSION);
    byte[] usual = encode(object, USUAL_VERSION);
    return Arrays.equals(encode(decode(usual), VERSION), newest) ? usual : newest;
  }

  private static byte[] encode(StoredObject object, int version) {
    ByteBuf out = Unpooled.buffer().writeByte(version);
    CODECS.get(version - 1).write(object, out);
    return ByteBufUtil.getBytes(out.writeInt(checksum(out.nioBuffer())));
  }

  static StoredObject decode(byte[] bytes) {
    int end = bytes.length - Integer.BYTES;
    if (end < 1 || checksum(ByteBuffer.wrap(bytes, 0, end)) != ByteBuffer.wrap(bytes).getInt(end)) {
      throw new SqlException(SqlState.DATA_CORRUPTED, "a stored definition fails its checksum");
    }
    if (bytes[0] < 1 || bytes[0] > VERSION) {
      throw new SqlException(
          SqlState.FEATURE_NOT_SUPPORTED,
          "a stored definition has format version "
              + bytes[0]
              + ", and this release reads up to version "
              + VERSION);
    }
    return CODECS.get(bytes[0] - 1).read(Unpooled.wrappedBuffer(bytes, 1, end - 1));
  }

  private static int checksum(ByteBuffer bytes) {
    CRC32C crc = new CRC32C();
    crc.update(bytes);
    return (int) crc.getValue();
  }
}
