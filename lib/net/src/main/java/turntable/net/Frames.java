package turntable.net;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.handler.codec.ByteToMessageDecoder;
import io.netty.handler.codec.LengthFieldBasedFrameDecoder;
import org.jspecify.annotations.Nullable;
import turntable.net.codec.Codec;

/**
 * A frame is a length, a call number (0 if no reply is wanted, negative if it is traced), a
 * method's hash or a reply's status, and a message.
 */
final class Frames {
  /** Above the largest blob object and catalog snapshot chunk. */
  static final int MAX_BYTES = 256 << 20;

  /** Others may have to wait a while behind a frame of this size. */
  static final int LARGE_BYTES = 4 << 20;

  static final int REPLIED = 0;
  static final int FAILED = 1;
  static final int NOT_SERVED = 2;

  private Frames() {}

  /** {@code onLarge} runs whenever more of a large frame has arrived. */
  static LengthFieldBasedFrameDecoder decoder(Runnable onLarge) {
    var decoder = new LengthFieldBasedFrameDecoder(MAX_BYTES, 0, Integer.BYTES, 0, Integer.BYTES);
    decoder.setCumulator((allocator, begun, more) -> {
      int length = begun.readableBytes() < Integer.BYTES ? 0 : begun.getInt(begun.readerIndex());
      if (length >= LARGE_BYTES) {
        onLarge.run();
      }
      return ByteToMessageDecoder.MERGE_CUMULATOR.cumulate(
          allocator, withRoom(begun, length), more);
    });
    return decoder;
  }

  /** Netty would grow it by 4 MB at a time, and so copy gigabytes for the largest frames. */
  private static ByteBuf withRoom(ByteBuf begun, int length) {
    if (length < LARGE_BYTES || length <= begun.capacity() - begun.readerIndex()) {
      return begun;
    }
    ByteBuf whole = begun.alloc().buffer(length + LARGE_BYTES).writeBytes(begun);
    begun.release();
    return whole;
  }

  static <T> ByteBuf encode(long call, int kind, Codec<T> codec, T message) {
    return encode(call, kind, null, codec, message);
  }

  static <T> ByteBuf encode(
      long call, int kind, TracedCall.@Nullable Served served, Codec<T> codec, T message) {
    ByteBuf frame = ByteBufAllocator.DEFAULT.ioBuffer(512, MAX_BYTES);
    try {
      frame.writeInt(0).writeLong(call).writeInt(kind);
      if (served != null) {
        served.write(frame);
      }
      codec.write(message, frame);
      return frame.setInt(0, frame.readableBytes() - Integer.BYTES);
    } catch (RuntimeException e) {
      frame.release();
      throw e;
    }
  }
}
