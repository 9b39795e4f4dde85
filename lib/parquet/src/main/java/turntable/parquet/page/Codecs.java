package turntable.parquet.page;

import com.aayushatharva.brotli4j.Brotli4jLoader;
import com.aayushatharva.brotli4j.decoder.BrotliInputStream;
import com.github.luben.zstd.Zstd;
import com.github.luben.zstd.ZstdException;
import io.airlift.compress.v3.MalformedInputException;
import io.airlift.compress.v3.lz4.Lz4NativeDecompressor;
import io.airlift.compress.v3.snappy.SnappyNativeDecompressor;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.BufferUnderflowException;
import java.nio.ByteBuffer;
import java.util.function.IntFunction;
import java.util.zip.GZIPInputStream;
import org.apache.parquet.format.CompressionCodec;
import turntable.sql.SqlException;

/** Decompresses pages. */
public final class Codecs {
  private Codecs() {}

  public static ByteBuffer expand(CompressionCodec codec, ByteBuffer packed, int size) {
    return expand(codec, packed, size, byte[]::new);
  }

  /** The result is in the argument's array, or at the start of the one that {@code room} gives. */
  public static ByteBuffer expand(
      CompressionCodec codec, ByteBuffer packed, int size, IntFunction<byte[]> room) {
    if (codec == CompressionCodec.UNCOMPRESSED && packed.remaining() == size) {
      return packed;
    }
    byte[] in = packed.array();
    int start = packed.arrayOffset() + packed.position();
    int length = packed.remaining();
    byte[] out = room.apply(size);
    long written;
    try {
      written =
          size == 0
              ? 0
              : switch (codec) {
                case UNCOMPRESSED -> length;
                case SNAPPY ->
                    new SnappyNativeDecompressor().decompress(in, start, length, out, 0, size);
                case ZSTD -> Zstd.decompressByteArray(out, 0, size, in, start, length);
                case GZIP ->
                    fill(
                        new GZIPInputStream(new ByteArrayInputStream(in, start, length)),
                        out,
                        size);
                case BROTLI -> {
                  Brotli4jLoader.ensureAvailability();
                  yield fill(
                      new BrotliInputStream(new ByteArrayInputStream(in, start, length)),
                      out,
                      size);
                }
                case LZ4_RAW ->
                    new Lz4NativeDecompressor().decompress(in, start, length, out, 0, size);
                case LZ4 -> {
                  try {
                    yield expandHadoopBlocks(packed.slice(), out, size);
                  } catch (MalformedInputException
                      | BufferUnderflowException
                      | IllegalArgumentException _) {
                    // The format notes that some writers leave out the framing, and nothing says
                    // which did.
                    yield new Lz4NativeDecompressor().decompress(in, start, length, out, 0, size);
                  }
                }
                case LZO -> throw SqlException.unsupported("a Parquet file compressed with LZO");
              };
    } catch (IOException | MalformedInputException | IllegalArgumentException | ZstdException _) {
      written = -1;
    }
    if (written != size) {
      throw Damage.of("a page cannot be decompressed");
    }
    return Packed.wrap(out, 0, size);
  }

  /** Reading on to the end makes the stream verify its own checksum. */
  private static int fill(InputStream in, byte[] out, int size) throws IOException {
    try (in) {
      return in.readNBytes(out, 0, size) + (in.read() < 0 ? 0 : 1);
    }
  }

  /**
   * Each block has its expanded size, and then compressed parts that each follow their own size.
   */
  private static int expandHadoopBlocks(ByteBuffer in, byte[] out, int size) {
    int written = 0;
    while (in.hasRemaining()) {
      int block = in.getInt();
      if (block < 0 || block > size - written) {
        throw new MalformedInputException(in.position());
      }
      for (int end = written + block; written < end; ) {
        int length = in.getInt();
        int start = in.arrayOffset() + in.position();
        in.position(in.position() + length);
        written +=
            new Lz4NativeDecompressor()
                .decompress(in.array(), start, length, out, written, size - written);
      }
    }
    return written;
  }
}
