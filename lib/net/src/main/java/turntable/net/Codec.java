package turntable.net;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import java.lang.reflect.Type;
import java.util.Map;

/**
 * The bytes of a message. Derived from the type's declaration; docs/formats/records.md gives the
 * layout.
 */
public interface Codec<T> {
  void write(T value, ByteBuf out);

  T read(ByteBuf in);

  /**
   * The codec of a record, sealed interface or enum built from those and from primitives, their
   * boxes, strings, byte, int and long arrays, lists and maps. A component may be null only if it
   * is marked Nullable.
   */
  static <T> Codec<T> of(Class<T> type) {
    return of(type, Integer.MAX_VALUE);
  }

  /** The codec of a stored format's version, which lacks what is {@link Since} a later one. */
  @SuppressWarnings("unchecked")
  static <T> Codec<T> of(Class<T> type, int version) {
    return (Codec<T>) new DerivedCodecs(version).derive((Type) type, Map.of());
  }

  default byte[] toBytes(T value) {
    ByteBuf out = Unpooled.buffer(256);
    write(value, out);
    return ByteBufUtil.getBytes(out);
  }

  default T fromBytes(byte[] bytes) {
    return read(Unpooled.wrappedBuffer(bytes));
  }
}
