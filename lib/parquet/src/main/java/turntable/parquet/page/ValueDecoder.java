package turntable.parquet.page;

import java.nio.ByteBuffer;
import java.util.function.LongConsumer;
import org.apache.parquet.format.Encoding;
import org.apache.parquet.format.Type;
import turntable.sql.SqlException;

/**
 * A page's values that are not NULL, each as a long: an integer, a boolean's 0 or 1, a float's
 * bits, an index into the dictionary, or one of the {@link Slices} of {@link #bytes}.
 */
public interface ValueDecoder {
  byte[] NO_BYTES = {};

  /** Puts the next values at the start of the array. */
  void read(long[] into, int count);

  /** What the last read's slices refer to. */
  default byte[] bytes() {
    return NO_BYTES;
  }

  /** A read of more values could take far more memory than the page does. */
  default int mostAtOnce() {
    return Integer.MAX_VALUE;
  }

  static boolean isIndexed(Encoding encoding) {
    return encoding == Encoding.PLAIN_DICTIONARY || encoding == Encoding.RLE_DICTIONARY;
  }

  static boolean isSliced(Type type) {
    return type == Type.BYTE_ARRAY || type == Type.FIXED_LEN_BYTE_ARRAY || type == Type.INT96;
  }

  /**
   * Decodes the rest of the buffer.
   *
   * @param fixedLength of a value, if the type is that of fixed byte arrays
   * @param reserve is told of any memory that it needs besides the page
   */
  static ValueDecoder of(
      Encoding encoding, Type type, int fixedLength, ByteBuffer in, LongConsumer reserve) {
    boolean ofBytes = type == Type.BYTE_ARRAY || type == Type.FIXED_LEN_BYTE_ARRAY;
    return switch (encoding) {
      case PLAIN -> new PlainValues(type, fixedLength, in);
      case PLAIN_DICTIONARY, RLE_DICTIONARY -> new Hybrid(in, in.get());
      case RLE -> {
        require(type == Type.BOOLEAN);
        yield new Hybrid(Packed.take(in, in.getInt()), 1);
      }
      case DELTA_BINARY_PACKED -> {
        require(type == Type.INT32 || type == Type.INT64);
        yield new Deltas(in, type == Type.INT32);
      }
      case DELTA_LENGTH_BYTE_ARRAY -> {
        require(ofBytes);
        yield new LengthsFirst(in);
      }
      case DELTA_BYTE_ARRAY -> {
        require(ofBytes);
        yield new SharedPrefixes(in, reserve);
      }
      case BYTE_STREAM_SPLIT -> {
        require(type != Type.BOOLEAN && type != Type.BYTE_ARRAY);
        reserve.accept(in.remaining());
        yield PlainValues.ofSplitStreams(type, fixedLength, in);
      }
      default -> throw SqlException.unsupported("the Parquet encoding " + encoding);
    };
  }

  private static void require(boolean fits) {
    if (!fits) {
      throw Damage.of("a page's encoding does not fit its type");
    }
  }
}
