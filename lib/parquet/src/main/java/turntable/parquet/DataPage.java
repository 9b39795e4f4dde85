package turntable.parquet;

import static java.util.Objects.requireNonNull;

import java.nio.ByteBuffer;
import java.util.Objects;
import java.util.function.IntFunction;
import org.apache.parquet.format.CompressionCodec;
import org.apache.parquet.format.DataPageHeader;
import org.apache.parquet.format.DataPageHeaderV2;
import org.apache.parquet.format.Encoding;
import org.apache.parquet.format.PageHeader;
import org.jspecify.annotations.Nullable;
import turntable.parquet.page.Codecs;
import turntable.parquet.page.Damage;
import turntable.parquet.page.Hybrid;
import turntable.parquet.page.Packed;
import turntable.parquet.page.ValueDecoder;
import turntable.sql.SqlException;

/** An open data page of either version: its two kinds of level, and its values. */
final class DataPage {
  private final FileColumn leaf;
  private final Encoding encoding;
  private final @Nullable Hybrid repetitions;
  private final @Nullable Hybrid definitions;
  private final ByteBuffer rest;
  private final @Nullable Dictionary dictionary;
  private final Host memory;
  private @Nullable ValueDecoder values;
  private int taken;

  DataPage(
      FileColumn leaf,
      PageHeader header,
      CompressionCodec codec,
      ByteBuffer body,
      IntFunction<byte[]> room,
      @Nullable Dictionary dictionary,
      Host memory) {
    this.leaf = leaf;
    this.dictionary = dictionary;
    this.memory = memory;
    encoding = encodingOf(header);
    int size = header.getUncompressed_page_size();
    DataPageHeader first = header.getData_page_header();
    if (first != null) {
      rest = Codecs.expand(codec, body, size, room);
      repetitions = levelsAfterLength(leaf.depth(), first.getRepetition_level_encoding());
      definitions = levelsAfterLength(leaf.defined(), first.getDefinition_level_encoding());
    } else {
      // The second version leaves the levels uncompressed.
      DataPageHeaderV2 second = requireNonNull(header.getData_page_header_v2());
      int start = body.position();
      repetitions =
          levels(leaf.depth(), Packed.take(body, second.getRepetition_levels_byte_length()));
      definitions =
          levels(leaf.defined(), Packed.take(body, second.getDefinition_levels_byte_length()));
      rest =
          Codecs.expand(
              second.isIs_compressed() ? codec : CompressionCodec.UNCOMPRESSED,
              body,
              Objects.checkIndex(size - (body.position() - start), size + 1),
              room);
    }
  }

  static int entriesOf(PageHeader header) {
    if (header.isSetData_page_header()) {
      return requireNonNull(header.getData_page_header()).getNum_values();
    }
    if (header.isSetData_page_header_v2()) {
      return requireNonNull(header.getData_page_header_v2()).getNum_values();
    }
    throw Damage.of("a page is of no known kind");
  }

  static Encoding encodingOf(PageHeader header) {
    return requireNonNull(
        header.isSetData_page_header()
            ? requireNonNull(header.getData_page_header()).getEncoding()
            : requireNonNull(header.getData_page_header_v2()).getEncoding());
  }

  private @Nullable Hybrid levelsAfterLength(int highest, @Nullable Encoding levelEncoding) {
    if (highest > 0 && levelEncoding != Encoding.RLE) {
      throw SqlException.unsupported("Parquet's old bit-packed levels");
    }
    return highest == 0 ? null : levels(highest, Packed.take(rest, rest.getInt()));
  }

  private static @Nullable Hybrid levels(int highest, ByteBuffer in) {
    return highest == 0
        ? null
        : new Hybrid(in, Integer.SIZE - Integer.numberOfLeadingZeros(highest));
  }

  /** Null if every level is 0. */
  @Nullable Hybrid repetitions() {
    return repetitions;
  }

  /** Null if every level is 0. */
  @Nullable Hybrid definitions() {
    return definitions;
  }

  /** What the values are indexes into, if they are. */
  @Nullable Dictionary dictionary() {
    if (!ValueDecoder.isIndexed(encoding)) {
      return null;
    }
    if (dictionary == null && values != null) {
      throw Damage.of("a column lacks its dictionary");
    }
    return dictionary;
  }

  /** How many entries have been read. */
  int taken() {
    return taken;
  }

  /** Reads the values of the entries whose levels were just read. */
  void readValues(int entries, long[] into, int count) {
    taken += entries;
    // A page of nothing but NULLs may lack even its encoding's header.
    if (count > 0) {
      if (values == null) {
        values =
            ValueDecoder.of(
                encoding,
                requireNonNull(leaf.element().getType()),
                leaf.element().getType_length(),
                rest,
                memory::reserve);
      }
      values.read(into, count);
    }
  }

  byte[] bytes() {
    return values == null ? ValueDecoder.NO_BYTES : values.bytes();
  }

  /** For an encoding whose values can take more room than its page. */
  int mostAtOnce() {
    return values == null ? 64 : values.mostAtOnce();
  }
}
