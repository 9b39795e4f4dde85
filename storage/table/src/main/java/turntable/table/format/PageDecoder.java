package turntable.table.format;

import java.nio.ByteBuffer;
import org.apache.parquet.format.Type;
import org.jspecify.annotations.Nullable;
import turntable.parquet.page.Deltas;
import turntable.parquet.page.Hybrid;
import turntable.parquet.page.Nulls;
import turntable.parquet.page.Packed;
import turntable.parquet.page.PlainValues;
import turntable.parquet.page.Slices;
import turntable.parquet.page.ValueDecoder;
import turntable.table.cache.PackedColumn;

/** Decodes the pages that ColumnEncoder writes, into the form in which they are cached. */
public final class PageDecoder {
  private PageDecoder() {}

  /** The page's stored body is at {@code start} in {@code source}. */
  public static PackedColumn decode(
      FileIndex index, int column, int page, byte[] source, int start, Decompressors zstd) {
    Encoding encoding = index.encoding(column);
    int slot = index.slot(column, page);
    int length = index.lengths()[slot];
    int rawLength = index.rawLengths()[slot];
    ByteBuffer in =
        encoding.isCompressed()
            ? Packed.wrap(zstd.decompress(source, start, length, rawLength), 0, rawLength)
            : Packed.wrap(source, start, length);
    long[] values = new long[index.rowsIn(page)];
    boolean[] nulls =
        Nulls.read(new Hybrid(Packed.take(in, in.getInt()), 1), values, values.length);
    int count = Nulls.countValues(nulls, values.length);
    decoder(encoding, in).read(values, count);
    Nulls.spread(values, count, nulls);
    return switch (encoding) {
      case BOOLEAN, INT32, INT64, DECIMAL, DOUBLE -> PackedColumn.ofNumbers(values, nulls);
      case DATE -> PackedColumn.ofNumbers(withInfinities(values), nulls);
      case TEXT, BYTES, WIDE_DECIMAL, NUMERIC_TEXT, UUID_TEXT, TAGGED ->
          PackedColumn.ofEntries(Packed.arrayOf(in), starts(values, nulls), nulls != null);
    };
  }

  private static ValueDecoder decoder(Encoding encoding, ByteBuffer in) {
    return switch (encoding) {
      case BOOLEAN -> new PlainValues(Type.BOOLEAN, 0, in);
      case INT32, DATE -> new Deltas(in, true);
      case INT64, DECIMAL -> new Deltas(in, false);
      case DOUBLE -> new PlainValues(Type.DOUBLE, 0, in);
      case TEXT, BYTES, WIDE_DECIMAL, NUMERIC_TEXT, UUID_TEXT, TAGGED ->
          new PlainValues(Type.BYTE_ARRAY, 0, in);
    };
  }

  private static int[] starts(long[] slices, boolean @Nullable [] nulls) {
    int[] starts = new int[slices.length];
    for (int row = 0; row < starts.length; row++) {
      starts[row] = nulls != null && nulls[row] ? PackedColumn.NULL : Slices.start(slices[row]);
    }
    return starts;
  }

  private static long[] withInfinities(long[] days) {
    for (int row = 0; row < days.length; row++) {
      if (days[row] == Integer.MIN_VALUE || days[row] == Integer.MAX_VALUE) {
        days[row] = days[row] < 0 ? Long.MIN_VALUE : Long.MAX_VALUE;
      }
    }
    return days;
  }
}
