package turntable.parquet;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import org.apache.parquet.format.ColumnChunk;
import org.apache.parquet.format.ColumnIndex;
import org.apache.parquet.format.PageLocation;
import org.jspecify.annotations.Nullable;
import turntable.kernel.Restriction;
import turntable.kernel.vector.Vector;
import turntable.kernel.vector.Vectors;
import turntable.sql.type.SqlType;

/** Finds which of a row group's rows may match, and opens a reader for each output. */
final class GroupReaders {
  /** What all of a scan's columns may read ahead together. */
  private static final int AHEAD_BYTES = 32 << 20;

  private static final int LEAST_AHEAD_BYTES = 4 << 10;

  /** An output, and the column that holds it, if one does. */
  record Source(Output output, @Nullable FileColumn column) {
    boolean isFlat() {
      return column != null
          && output instanceof Output.Stored stored
          && stored.field().shape() instanceof Field.Scalar
          && !stored.asJson();
    }
  }

  record Test(Restriction restriction, ColumnStatistics statistics) {}

  private final ParquetFile file;
  private final RangedFile bytes;
  private final int group;
  private final Span rows;
  private final Host memory;
  private final PageIndexes indexes;
  private final List<Runnable> firstReads = new ArrayList<>();
  private int aheadBytes;

  GroupReaders(ParquetFile file, RangedFile bytes, int group, Span rows, Host memory) {
    this.file = file;
    this.bytes = bytes;
    this.group = group;
    this.rows = rows;
    this.memory = memory;
    indexes = new PageIndexes(bytes, memory);
  }

  /**
   * Of some of the file's rows, those that the statistics leave, counted from the group's start.
   */
  List<Span> candidates(Span wanted, List<Test> tests) {
    List<Span> spans =
        Span.common(
            List.of(new Span(0, rows.length())),
            List.of(new Span(wanted.start() - rows.start(), wanted.end() - rows.start())));
    if (spans.isEmpty()
        || !tests.stream()
            .allMatch(test -> test.statistics().mayMatch(group, test.restriction()))) {
      return List.of();
    }
    indexes.fetch(tests.stream().map(test -> chunk(test.statistics().leaf())).toList(), true);
    for (Test test : tests) {
      ColumnChunk chunk = chunk(test.statistics().leaf());
      ColumnIndex bounds = indexes.bounds(chunk);
      List<PageLocation> pages = indexes.locations(chunk);
      if (bounds != null && !pages.isEmpty()) {
        spans =
            Span.common(
                spans, test.statistics().rowsOf(bounds, pages, rows.length(), test.restriction()));
      }
    }
    return spans;
  }

  private ColumnChunk chunk(FileColumn leaf) {
    return file.chunk(group, leaf);
  }

  /** Readers for some candidates, of which there is at least one. */
  List<ColumnReader> open(List<Source> sources, List<Span> spans) {
    long leaves =
        sources.stream()
            .map(Source::column)
            .filter(Objects::nonNull)
            .flatMap(FileColumn::leaves)
            .count();
    aheadBytes =
        (int)
            Math.min(
                bytes.requestBytes(),
                Math.max(LEAST_AHEAD_BYTES, AHEAD_BYTES / Math.max(1, leaves)));
    if (spans.getFirst().length() < rows.length()) {
      indexes.fetch(
          sources.stream()
              .filter(Source::isFlat)
              .map(source -> chunk(requireNonNull(source.column())))
              .toList(),
          false);
    }
    Span extent = new Span(spans.getFirst().start(), spans.getLast().end());
    List<ColumnReader> readers = sources.stream().map(source -> reader(source, extent)).toList();
    bytes.runAll(firstReads);
    return readers;
  }

  private ColumnReader reader(Source source, Span extent) {
    FileColumn column = source.column();
    return switch (source.output()) {
      case Output.Position(long base) ->
          (row, count, picks) -> positions(base + rows.start() + row, count, picks);
      case Output.Constant(SqlType type, var value) -> constant(type, value);
      case Output.Stored stored -> {
        if (column == null) {
          yield constant(stored.type(), stored.missingValue());
        }
        yield source.isFlat()
            ? flat(column, stored.type(), extent)
            : new NestedReader(file, column, stored, rows.length(), this::nestedPages, memory);
      }
    };
  }

  private static Vector positions(long first, int count, int @Nullable [] picks) {
    long[] values = new long[picks == null ? count : picks.length];
    Arrays.setAll(values, i -> first + (picks == null ? i : picks[i]));
    return new Vector.Longs(values, null, values.length);
  }

  private static ColumnReader constant(SqlType type, @Nullable Object value) {
    return (_, count, picks) -> Vectors.constant(type, value, picks == null ? count : picks.length);
  }

  private ColumnReader flat(FileColumn leaf, SqlType type, Span extent) {
    Decoding decoding = FileType.decodingAs(type, leaf, file.oldCalendar());
    Pages pages = pages(leaf, decoding);
    List<PageLocation> locations = indexes.locations(chunk(leaf));
    if (!locations.isEmpty()) {
      pages.useIndex(locations, extent);
    }
    firstReads.add(pages.prefetch());
    return new FlatReader(pages, decoding, memory);
  }

  private Pages nestedPages(FileColumn leaf, Decoding decoding) {
    Pages pages = pages(leaf, decoding);
    firstReads.add(pages.prefetch());
    return pages;
  }

  private Pages pages(FileColumn leaf, Decoding decoding) {
    return new Pages(
        leaf,
        decoding,
        requireNonNull(chunk(leaf).getMeta_data()),
        new ChunkBytes(bytes, aheadBytes, memory),
        memory);
  }
}
