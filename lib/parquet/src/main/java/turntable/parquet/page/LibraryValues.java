package turntable.parquet.page;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import org.apache.parquet.bytes.ByteBufferInputStream;
import org.apache.parquet.column.values.ValuesReader;
import org.apache.parquet.column.values.delta.DeltaBinaryPackingValuesReader;
import org.apache.parquet.column.values.dictionary.DictionaryValuesReader;
import org.apache.parquet.column.values.plain.BinaryPlainValuesReader;
import org.apache.parquet.column.values.plain.FixedLenByteArrayPlainValuesReader;
import org.apache.parquet.column.values.plain.PlainValuesReader;
import org.apache.parquet.format.Encoding;
import org.apache.parquet.format.Type;
import org.jspecify.annotations.Nullable;

/**
 * Parquet's own readers behind the same interface, for a measurement. It is off because it is
 * slower; -Dparquet.library=true turns it on. See journal/decisions/columnar-reader.md.
 */
record LibraryValues(ValuesReader reader, Type type, boolean indexed, byte[] bytes)
    implements ValueDecoder {
  static final boolean ON = Boolean.getBoolean("parquet.library");

  static @Nullable LibraryValues of(Encoding encoding, Type type, int length, ByteBuffer in) {
    ValuesReader reader =
        switch (encoding) {
          case PLAIN_DICTIONARY, RLE_DICTIONARY -> new DictionaryValuesReader(null);
          case DELTA_BINARY_PACKED -> new DeltaBinaryPackingValuesReader();
          case PLAIN ->
              switch (type) {
                case INT32, FLOAT -> new PlainValuesReader.IntegerPlainValuesReader();
                case INT64, DOUBLE -> new PlainValuesReader.LongPlainValuesReader();
                case BYTE_ARRAY -> new BinaryPlainValuesReader();
                case FIXED_LEN_BYTE_ARRAY -> new FixedLenByteArrayPlainValuesReader(length);
                default -> null;
              };
          default -> null;
        };
    if (reader == null) {
      return null;
    }
    try {
      reader.initFromPage(Integer.MAX_VALUE, ByteBufferInputStream.wrap(in));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return new LibraryValues(reader, type, ValueDecoder.isIndexed(encoding), in.array());
  }

  @Override
  public void read(long[] into, int count) {
    if (indexed) {
      for (int i = 0; i < count; i++) {
        into[i] = reader.readValueDictionaryId();
      }
    } else if (type == Type.INT32 || type == Type.FLOAT) {
      for (int i = 0; i < count; i++) {
        into[i] = reader.readInteger();
      }
    } else if (type == Type.INT64 || type == Type.DOUBLE) {
      for (int i = 0; i < count; i++) {
        into[i] = reader.readLong();
      }
    } else {
      for (int i = 0; i < count; i++) {
        ByteBuffer value = reader.readBytes().toByteBuffer();
        into[i] = Slices.of(value.arrayOffset() + value.position(), value.remaining());
      }
    }
  }
}
