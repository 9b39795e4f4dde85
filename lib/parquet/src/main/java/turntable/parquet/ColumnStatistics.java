package turntable.parquet;

import static java.util.Objects.requireNonNull;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.apache.parquet.format.ColumnIndex;
import org.apache.parquet.format.ColumnMetaData;
import org.apache.parquet.format.ColumnOrder;
import org.apache.parquet.format.PageLocation;
import org.apache.parquet.format.Statistics;
import org.apache.parquet.format.Type;
import org.jspecify.annotations.Nullable;
import turntable.kernel.Restriction;
import turntable.parquet.page.Damage;
import turntable.parquet.page.Packed;
import turntable.parquet.page.PlainValues;
import turntable.parquet.page.ValueDecoder;
import turntable.sql.SqlException;
import turntable.sql.type.SqlType;
import turntable.sql.type.TypeCodec;
import turntable.sql.type.Types;

/** What a writer's statistics say of a flat column. Any that may mislead count as unknown. */
final class ColumnStatistics {
  private final ParquetFile file;
  private final FileColumn leaf;
  private final Type stored;
  private final Decoding decoding;
  private final TypeCodec codec;
  private final boolean ordered;
  private final boolean signed;

  ColumnStatistics(ParquetFile file, FileColumn leaf, SqlType type) {
    this.file = file;
    this.leaf = leaf;
    decoding = FileType.decodingAs(type, leaf, file.oldCalendar());
    stored = requireNonNull(leaf.element().getType());
    codec = Types.codec(type);
    FileType own = FileType.of(leaf, file.oldCalendar());
    List<ColumnOrder> orders = file.footer().getColumn_orders();
    // Until Arrow 4, when it took its present name, this writer compared decimals' bytes wrongly.
    boolean misordered =
        own.decoding() instanceof Decoding.Decimals
            && ValueDecoder.isSliced(stored)
            && String.valueOf(file.footer().getCreated_by()).startsWith("parquet-cpp ");
    ordered =
        orders != null
            && leaf.chunk() < orders.size()
            && orders.get(leaf.chunk()).isSetTYPE_ORDER()
            && own.kind() != FileType.Kind.INT96
            && own.kind() != FileType.Kind.INTERVAL
            && !misordered;
    signed = !ValueDecoder.isSliced(stored) && !isUnsigned(own.decoding());
  }

  /** It also takes a time of day for unsigned, which only makes for more caution. */
  private static boolean isUnsigned(Decoding decoding) {
    return (decoding instanceof Decoding.Longs longs && longs.least() == 0)
        || (decoding instanceof Decoding.Decimals decimals
            && decimals.storage() == Decoding.Decimals.Storage.UNSIGNED);
  }

  FileColumn leaf() {
    return leaf;
  }

  @Nullable Bounds ofFile() {
    Bounds all = null;
    for (int group = 0; group < file.footer().getRow_groupsSize(); group++) {
      ColumnMetaData chunk = chunk(group);
      if (!hasOnlyNulls(chunk)) {
        Bounds bounds = boundsOf(chunk.getStatistics());
        if (bounds == null) {
          return null;
        }
        all = all == null ? bounds : all.union(bounds, codec);
      }
    }
    return all;
  }

  /** Throws if a bound shows a time that no column can hold, such as one with nanoseconds. */
  void requireReadableTimes() {
    for (int group = 0; group < file.footer().getRow_groupsSize(); group++) {
      Statistics statistics = chunk(group).getStatistics();
      if (statistics != null && stored == Type.INT64) {
        Stream.of(statistics.min_value, statistics.max_value)
            .filter(bound -> bound != null && bound.remaining() == Long.BYTES)
            .forEach(this::valueOf);
      }
    }
  }

  boolean mayMatch(int group, Restriction restriction) {
    ColumnMetaData chunk = chunk(group);
    return !hasOnlyNulls(chunk) && mayHold(boundsOf(chunk.getStatistics()), restriction);
  }

  /** The rows of the pages that may match. */
  List<Span> rowsOf(
      ColumnIndex index, List<PageLocation> pages, long rows, Restriction restriction) {
    List<Boolean> empty = requireNonNull(index.getNull_pages());
    if (empty.size() != pages.size()) {
      throw Damage.of("its two indexes of pages disagree");
    }
    List<Span> spans = new ArrayList<>();
    for (int page = 0; page < pages.size(); page++) {
      long start = pages.get(page).getFirst_row_index();
      long end = page + 1 < pages.size() ? pages.get(page + 1).getFirst_row_index() : rows;
      boolean mayMatch =
          empty.get(page)
              // A writer without statistics may mark a page so, and then gives no true count.
              ? !index.isSetNull_counts()
                  || requireNonNull(index.getNull_counts()).get(page) != end - start
              : !ordered
                  || mayHold(
                      boundsOf(
                          requireNonNull(index.getMin_values()).get(page),
                          requireNonNull(index.getMax_values()).get(page)),
                      restriction);
      if (mayMatch) {
        boolean joins = !spans.isEmpty() && spans.getLast().end() == start;
        spans.add(new Span(joins ? spans.removeLast().start() : start, end));
      }
    }
    return spans;
  }

  private boolean mayHold(@Nullable Bounds bounds, Restriction restriction) {
    return bounds == null || bounds.mayHold(restriction, codec);
  }

  private ColumnMetaData chunk(int group) {
    return requireNonNull(file.chunk(group, leaf).getMeta_data());
  }

  private static boolean hasOnlyNulls(ColumnMetaData chunk) {
    Statistics statistics = chunk.getStatistics();
    return chunk.getNum_values() == 0
        || (statistics != null
            && statistics.isSetNull_count()
            && statistics.getNull_count() == chunk.getNum_values());
  }

  /** The older pair of fields was always compared as signed numbers. */
  private @Nullable Bounds boundsOf(@Nullable Statistics statistics) {
    if (statistics == null) {
      return null;
    }
    if ((ordered || signed) && statistics.isSetMin_value() && statistics.isSetMax_value()) {
      return boundsOf(statistics.min_value, statistics.max_value);
    }
    return signed && statistics.isSetMin() && statistics.isSetMax()
        ? boundsOf(statistics.min, statistics.max)
        : null;
  }

  /** A bound need not be a value: text may be cut within a character. */
  private @Nullable Bounds boundsOf(ByteBuffer low, ByteBuffer high) {
    try {
      Object least = Damage.guarding(() -> valueOf(low));
      Object greatest = Damage.guarding(() -> valueOf(high));
      if (least instanceof Double number) {
        return Bounds.ofFloats(number, (Double) greatest);
      }
      return codec.compare(least, greatest) <= 0 ? new Bounds(least, greatest) : null;
    } catch (SqlException _) {
      return null;
    }
  }

  /** A bound is plainly encoded, but without a length. */
  private Object valueOf(ByteBuffer bound) {
    byte[] bytes = new byte[bound.remaining()];
    bound.duplicate().get(bytes);
    int width = PlainValues.widthOf(stored, leaf.element().getType_length());
    if (width > 0 && width != bytes.length) {
      throw Damage.of("a bound has been cut");
    }
    long[] value = new long[1];
    new PlainValues(
            stored == Type.BYTE_ARRAY ? Type.FIXED_LEN_BYTE_ARRAY : stored,
            bytes.length,
            Packed.wrap(bytes, 0, bytes.length))
        .read(value, 1);
    return decoding.value(value[0], bytes);
  }
}
