package turntable.parquet;

import static java.util.Objects.requireNonNull;

import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.PrimitiveIterator;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import java.util.zip.CRC32;
import org.apache.parquet.format.ColumnMetaData;
import org.apache.parquet.format.CompressionCodec;
import org.apache.parquet.format.DataPageHeader;
import org.apache.parquet.format.DataPageHeaderV2;
import org.apache.parquet.format.Encoding;
import org.apache.parquet.format.FieldRepetitionType;
import org.apache.parquet.format.PageHeader;
import org.apache.parquet.format.SchemaElement;
import org.apache.parquet.format.Type;
import org.jspecify.annotations.Nullable;
import turntable.sql.SqlException;

/**
 * One column of one row group. Its values are a Boolean, a Long for either integer, a Float, a
 * Double or bytes.
 */
final class ChunkReader {
  /** What a dictionary's entry takes besides its bytes. */
  private static final int ENTRY_BYTES = 32;

  private static final int INT96_BYTES = 12;

  private final Source source;
  private final SchemaElement element;
  private final CompressionCodec codec;
  private final boolean optional;
  private long position;
  private List<Object> dictionary = List.of();
  private long dictionaryBytes;
  private long pageBytes;
  private int leftInPage;
  private LongSupplier levels = () -> 1;
  private Supplier<Object> values = List.of()::getFirst;

  ChunkReader(Source source, SchemaElement element, ColumnMetaData chunk) {
    this.source = source;
    this.element = element;
    codec = requireNonNull(chunk.getCodec());
    optional = element.getRepetition_type() == FieldRepetitionType.OPTIONAL;
    position =
        chunk.getDictionary_page_offset() > 0
            ? Math.min(chunk.getDictionary_page_offset(), chunk.getData_page_offset())
            : chunk.getData_page_offset();
  }

  @Nullable Object next() {
    while (leftInPage <= 0) {
      readPage();
    }
    leftInPage--;
    return levels.getAsLong() == 0 ? null : values.get();
  }

  void finish() {
    if (leftInPage > 0) {
      throw Source.damaged("a column has more values than its row group has rows");
    }
    source.host().reserve(-pageBytes - dictionaryBytes);
  }

  private void readPage() {
    Source.Page page = source.page(position);
    PageHeader header = page.header();
    int packedSize = header.getCompressed_page_size();
    int size = header.getUncompressed_page_size();
    if (packedSize < 0 || size < 0) {
      throw Source.damaged("a page has a negative size");
    }
    source.host().reserve((long) packedSize + size - pageBytes);
    pageBytes = (long) packedSize + size;
    ByteBuffer body = source.read(page.bodyAt(), packedSize);
    position = page.bodyAt() + packedSize;
    if (header.isSetCrc()) {
      CRC32 crc = new CRC32();
      crc.update(body.duplicate());
      if ((int) crc.getValue() != header.getCrc()) {
        throw Source.damaged("a page fails its checksum");
      }
    }
    if (header.isSetDictionary_page_header()) {
      readDictionary(
          requireNonNull(header.getDictionary_page_header()).getNum_values(),
          Codecs.expand(codec, body, size));
    } else if (header.isSetData_page_header()) {
      start(requireNonNull(header.getData_page_header()), Codecs.expand(codec, body, size));
    } else if (header.isSetData_page_header_v2()) {
      start(requireNonNull(header.getData_page_header_v2()), body, size);
    } else {
      throw Source.damaged("a page is of no known kind");
    }
  }

  private void readDictionary(int count, ByteBuffer in) {
    long bytes = in.remaining() + (long) ENTRY_BYTES * Math.max(0, count);
    source.host().reserve(bytes - dictionaryBytes);
    dictionaryBytes = bytes;
    dictionary = Stream.generate(plain(in)).limit(count).toList();
  }

  private void start(DataPageHeader header, ByteBuffer in) {
    if (optional && header.getDefinition_level_encoding() != Encoding.RLE) {
      throw SqlException.unsupported("Parquet's old bit-packed definition levels");
    }
    start(
        header.getNum_values(),
        take(in, optional ? in.getInt() : 0),
        requireNonNull(header.getEncoding()),
        in);
  }

  /** The second version leaves the levels uncompressed. */
  private void start(DataPageHeaderV2 header, ByteBuffer body, int size) {
    take(body, header.getRepetition_levels_byte_length());
    ByteBuffer definitions = take(body, header.getDefinition_levels_byte_length());
    int valueBytes = Objects.checkIndex(size - body.position(), size + 1);
    start(
        header.getNum_values(),
        definitions,
        requireNonNull(header.getEncoding()),
        Codecs.expand(
            header.isIs_compressed() ? codec : CompressionCodec.UNCOMPRESSED, body, valueBytes));
  }

  private void start(int count, ByteBuffer definitions, Encoding encoding, ByteBuffer in) {
    leftInPage = count;
    levels = optional ? new Integers.Hybrid(definitions, 1) : () -> 1;
    // A page of nothing but NULLs may lack even its encoding's header.
    values =
        () -> {
          values = decoder(encoding, in);
          return values.get();
        };
  }

  private Supplier<Object> decoder(Encoding encoding, ByteBuffer in) {
    Type type = element.getType();
    boolean ofBytes = type == Type.BYTE_ARRAY || type == Type.FIXED_LEN_BYTE_ARRAY;
    return switch (encoding) {
      case PLAIN -> plain(in);
      case PLAIN_DICTIONARY, RLE_DICTIONARY -> {
        LongSupplier indexes = new Integers.Hybrid(in, in.get());
        yield () -> dictionary.get(Math.toIntExact(indexes.getAsLong()));
      }
      case RLE -> {
        require(type == Type.BOOLEAN);
        LongSupplier flags = new Integers.Hybrid(take(in, in.getInt()), 1);
        yield () -> flags.getAsLong() != 0;
      }
      case DELTA_BINARY_PACKED -> {
        require(type == Type.INT32 || type == Type.INT64);
        LongSupplier numbers = new Integers.Deltas(in);
        yield () -> type == Type.INT32 ? (long) (int) numbers.getAsLong() : numbers.getAsLong();
      }
      case DELTA_LENGTH_BYTE_ARRAY -> {
        require(ofBytes);
        LongSupplier lengths = Integers.Deltas.before(in);
        yield () -> bytes(in, (int) lengths.getAsLong());
      }
      case DELTA_BYTE_ARRAY -> {
        require(ofBytes);
        yield withSharedPrefixes(in);
      }
      case BYTE_STREAM_SPLIT -> joinedStreams(in);
      default -> throw SqlException.unsupported("the Parquet encoding " + encoding);
    };
  }

  private static void require(boolean fits) {
    if (!fits) {
      throw Source.damaged("a page's encoding does not fit its type");
    }
  }

  private Supplier<Object> plain(ByteBuffer in) {
    return switch (requireNonNull(element.getType())) {
      case BOOLEAN -> {
        PrimitiveIterator.OfLong places =
            LongStream.iterate((long) in.position() * Byte.SIZE, bit -> bit + 1).iterator();
        yield () -> Integers.bits(in, places.nextLong(), 1) != 0;
      }
      case INT32 -> () -> (long) in.getInt();
      case INT64 -> in::getLong;
      case FLOAT -> in::getFloat;
      case DOUBLE -> in::getDouble;
      case BYTE_ARRAY -> () -> bytes(in, in.getInt());
      case INT96, FIXED_LEN_BYTE_ARRAY -> () -> bytes(in, width());
    };
  }

  private int width() {
    return switch (requireNonNull(element.getType())) {
      case INT32, FLOAT -> Integer.BYTES;
      case INT64, DOUBLE -> Long.BYTES;
      case INT96 -> INT96_BYTES;
      case FIXED_LEN_BYTE_ARRAY -> element.getType_length();
      case BOOLEAN, BYTE_ARRAY -> throw Source.damaged("a page's encoding does not fit its type");
    };
  }

  private static Supplier<Object> withSharedPrefixes(ByteBuffer in) {
    LongSupplier prefixes = Integers.Deltas.before(in);
    LongSupplier suffixes = Integers.Deltas.before(in);
    return new Supplier<>() {
      private byte[] last = {};

      @Override
      public Object get() {
        int shared = Objects.checkIndex((int) prefixes.getAsLong(), last.length + 1);
        ByteBuffer suffix = take(in, (int) suffixes.getAsLong());
        last = Arrays.copyOf(last, shared + suffix.remaining());
        suffix.get(last, shared, suffix.remaining());
        return last;
      }
    };
  }

  /** The page has every value's first byte, then every value's second, and so on. */
  private Supplier<Object> joinedStreams(ByteBuffer in) {
    int width = width();
    int count = in.remaining() / width;
    source.host().reserve(in.remaining());
    pageBytes += in.remaining();
    byte[] joined = new byte[count * width];
    for (int i = 0; i < joined.length; i++) {
      joined[i] = in.get(in.position() + i % width * count + i / width);
    }
    return plain(ByteBuffer.wrap(joined).order(ByteOrder.LITTLE_ENDIAN));
  }

  private static ByteBuffer take(ByteBuffer in, int length) {
    ByteBuffer part = in.slice(in.position(), length);
    in.position(in.position() + length);
    return part;
  }

  private static byte[] bytes(ByteBuffer in, int length) {
    ByteBuffer part = take(in, length);
    byte[] bytes = new byte[length];
    part.get(bytes);
    return bytes;
  }
}
