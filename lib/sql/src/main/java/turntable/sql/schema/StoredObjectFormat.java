package turntable.sql.schema;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.stream.IntStream;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;
import turntable.net.codec.Codec;
import turntable.sql.SqlException;
import turntable.sql.SqlState;

/**
 * A version byte, the object, and a checksum of both. Release e0207af34 gives the layout of version
 * 10 the version byte 9, and reads no other layout under that byte.
 */
final class StoredObjectFormat {
  static final int VERSION = 10;

  private static final int AMBIGUOUS_VERSION = 9;

  /** The cluster version under which nodes of e0207af34 may run. */
  private static final int CLUSTER_OF_E0207AF34 = 7;

  /** What it can hold is written in it, so that the nodes of its release can read that. */
  private static final int USUAL_VERSION = 8;

  /** For each version, from the first. */
  private static final List<Codec<StoredObject>> CODECS =
      IntStream.rangeClosed(1, VERSION)
          .mapToObj(each -> Codec.of(StoredObject.class, each))
          .toList();

  private StoredObjectFormat() {}

  static byte[] encode(StoredObject object) {
    byte[] newest = encode(object, VERSION, VERSION);
    for (int version = USUAL_VERSION; version < VERSION; version++) {
      byte[] older = encode(object, version, version);
      // A lost component makes the bytes shorter. They may differ anyway, as a map has no order.
      if (encode(decode(older), VERSION, VERSION).length == newest.length) {
        return older;
      }
    }
    return newest;
  }

  static byte[] storable(byte[] bytes, int clusterVersion) {
    return clusterVersion == CLUSTER_OF_E0207AF34 && bytes[0] >= AMBIGUOUS_VERSION
        ? encode(decode(bytes), AMBIGUOUS_VERSION, AMBIGUOUS_VERSION + 1)
        : bytes;
  }

  private static byte[] encode(StoredObject object, int version, int layout) {
    ByteBuf out = Unpooled.buffer().writeByte(version);
    CODECS.get(layout - 1).write(object, out);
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
    ByteBuf body = Unpooled.wrappedBuffer(bytes, 1, end - 1);
    StoredObject longer = bytes[0] == AMBIGUOUS_VERSION ? inLongerLayout(body.duplicate()) : null;
    return longer != null ? longer : CODECS.get(bytes[0] - 1).read(body);
  }

  /**
   * Null unless the bytes are exactly that. In the shorter layout a schema ends where the longer
   * has a flag, and a view has its owner's id there, which is no flag.
   */
  private static @Nullable StoredObject inLongerLayout(ByteBuf body) {
    try {
      StoredObject object = CODECS.get(AMBIGUOUS_VERSION).read(body);
      return body.isReadable() ? null : object;
    } catch (RuntimeException _) {
      return null;
    }
  }

  private static int checksum(ByteBuffer bytes) {
    CRC32C crc = new CRC32C();
    crc.update(bytes);
    return (int) crc.getValue();
  }
}
