package turntable.engine.write.rows;

import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import turntable.kernel.vector.Batches;
import turntable.table.Change;
import turntable.table.ChangeWriter;
import turntable.table.Row;
import turntable.table.Snapshot;
import turntable.table.Tables;

/** Reads and builds the changes of one table. */
public final class Changes {
  /** More rows than this go through a ChangeWriter, which may make files of them. */
  public static final int MAX_LISTED_ROWS = 1_000;

  public static final Change NONE = new Change.Rows(List.of());

  private static final int MAX_LISTED_BYTES = 256 << 10;

  /** History is read in slices of this many versions, so that little of it is in memory at once. */
  private static final int VERSIONS_AT_ONCE = 10_000;

  /** Each holds some pages in memory. */
  private static final int RUNS_MERGED_AT_ONCE = 16;

  private final Tables tables;
  private final long tableId;
  private final Layout layout;
  private volatile @Nullable Function<Change, byte[]> encoder;

  public Changes(Tables tables, long tableId, Layout layout) {
    this.tables = tables;
    this.tableId = tableId;
    this.layout = layout;
  }

  public Layout layout() {
    return layout;
  }

  public byte[] encode(Change change) {
    Function<Change, byte[]> known = encoder;
    if (known == null) {
      encoder = known = tables.encoder(layout.definition());
    }
    return known.apply(change);
  }

  public Change decode(byte[] change) {
    return tables.decode(change, layout.definition());
  }

  /** One change of the runs that executors wrote. Null if the ranges of two overlap. */
  public Change.@Nullable Files join(List<byte[]> runs, long position) {
    return tables.join(tableId, position, runs, layout.definition());
  }

  public Snapshot at(Version version) {
    return tables.at(tableId, version.number(), version.position(), layout.definition());
  }

  /** A table of only these rows. */
  public Snapshot only(List<Row> rows) {
    return tables.empty(tableId, layout.definition()).with(new Change.Rows(rows));
  }

  public void committed(Version version, Change change) {
    tables.committed(tableId, version.number(), version.position(), change, layout.definition());
  }

  /**
   * Whether a change after one version through another empties the table or has a row that passes
   * the test.
   */
  public boolean anyBetween(long after, Version through, Predicate<Row> test) {
    return anyChangeBetween(after, through, change -> any(change, test));
  }

  /**
   * As {@link #anyBetween}, for a test that only rows with a key of {@code own} can pass. It skips
   * the files that have none.
   */
  public boolean anyMeeting(Change own, long after, Version through, Predicate<Row> test) {
    return anyChangeBetween(
        after,
        through,
        change ->
            leaves(change)
                .anyMatch(leaf ->
                    !(leaf instanceof Change.Files && areApart(own, leaf)) && any(leaf, test)));
  }

  /**
   * Whether two changes surely have no key in common. Only primary keys can be compared in bulk.
   */
  public boolean areApart(Change first, Change second) {
    return layout.constraints() == 1 && !tables.overlap(first, second, layout.definition());
  }

  /** As {@link #anyBetween}, but says yes to a large change instead of reading it. */
  public boolean mayHaveBetween(long after, Version through, Predicate<Row> test) {
    return anyChangeBetween(
        after,
        through,
        change ->
            leaves(change)
                .anyMatch(leaf ->
                    (leaf instanceof Change.Files files && files.rows() > MAX_LISTED_ROWS)
                        || any(leaf, test)));
  }

  private boolean anyChangeBetween(long after, Version through, Predicate<Change> test) {
    return slicesBetween(after, through).anyMatch(test);
  }

  /** The rows written after one version through another. */
  public WrittenRows between(long after, Version through) {
    return new WrittenRows(tables, layout, slicesBetween(after, through).iterator());
  }

  private Stream<Change> slicesBetween(long after, Version through) {
    return LongStream.iterate(
            after, from -> from < through.number(), from -> from + VERSIONS_AT_ONCE)
        .mapToObj(from -> {
          long to = Math.min(through.number(), from + VERSIONS_AT_ONCE);
          return new Change.Several(
              tables.changesBetween(tableId, from, to, through.position(), layout.definition()));
        });
  }

  /**
   * Visits the rows written after one version through another. Returns false, part way, if the
   * table was emptied.
   */
  public boolean visitBetween(long after, Version through, Consumer<Row> visitor) {
    return !anyBetween(
        after,
        through,
        row -> {
          visitor.accept(row);
          return false;
        });
  }

  /** Whether the change empties the table or has a row that passes the test. */
  public boolean any(Change change, Predicate<Row> test) {
    return switch (change) {
      case Change.Rows(List<Row> rows) -> rows.stream().anyMatch(test);
      case Change.Truncate _ -> true;
      case Change.Several(List<Change> changes) ->
          changes.stream().anyMatch(each -> any(each, test));
      case Change.Files files -> anyInFiles(files, test);
    };
  }

  private boolean anyInFiles(Change.Files files, Predicate<Row> test) {
    try (WrittenRows rows = new WrittenRows(tables, layout, List.<Change>of(files).iterator())) {
      return Stream.generate(rows::next).takeWhile(Objects::nonNull).anyMatch(test);
    }
  }

  public ChangeWriter writer(long position) {
    return tables.writer(tableId, position, layout.definition());
  }

  /** A change of rows that have distinct keys, as files if it is large. */
  public Change of(List<Row> rows, long position) {
    if (rows.isEmpty() || (isSmall(rows) && !tables.filesOnly())) {
      return new Change.Rows(rows);
    }
    try (ChangeWriter writer = writer(position)) {
      for (boolean deleted : List.of(true, false)) {
        List<@Nullable Object[]> fields =
            rows.stream().filter(row -> row.deleted() == deleted).map(layout::fields).toList();
        for (int start = 0; start < fields.size(); start += Batches.ROWS) {
          writer.add(
              Batches.of(
                  layout.fieldTypes(),
                  fields.subList(start, Math.min(fields.size(), start + Batches.ROWS))),
              deleted);
        }
      }
      return writer.finish();
    }
  }

  /**
   * One change with the effect of these in order. Neighbouring rows are merged, so that many small
   * changes make no large log entry.
   */
  public Change combine(List<Change> changes, long position) {
    List<Change> combined = new ArrayList<>();
    Map<RowKey, Row> run = new LinkedHashMap<>();
    changes.stream()
        .flatMap(Changes::leaves)
        .forEachOrdered(change -> {
          if (change instanceof Change.Rows(List<Row> rows)) {
            rows.forEach(row -> run.put(layout.primaryKey(row), row));
          } else {
            endRun(run, combined, position);
            combined.add(change);
          }
        });
    endRun(run, combined, position);
    return combined.size() == 1 ? combined.getFirst() : new Change.Several(combined);
  }

  /** As {@link #combine}, but as a few runs of files, which stay few as more is merged in. */
  public Change merge(List<Change> changes, long position) {
    List<Change> next = new ArrayList<>();
    int runs = 0;
    for (Change leaf : changes.stream().flatMap(Changes::leaves).toList()) {
      next.add(leaf);
      if (leaf instanceof Change.Files && ++runs % RUNS_MERGED_AT_ONCE == 0) {
        next = new ArrayList<>(List.of(tables.merge(tableId, position, next, layout.definition())));
      }
    }
    return tables.merge(tableId, position, next, layout.definition());
  }

  private void endRun(Map<RowKey, Row> run, List<Change> combined, long position) {
    if (!run.isEmpty()) {
      combined.add(of(List.copyOf(run.values()), position));
      run.clear();
    }
  }

  /** Whether these rows may ride in a log entry as they are. */
  public static boolean isSmall(Collection<Row> rows) {
    long bytes = 0;
    for (Row row : rows) {
      bytes += sizeOf(row.values());
    }
    return rows.size() <= MAX_LISTED_ROWS && bytes <= MAX_LISTED_BYTES;
  }

  /** Roughly, in bytes. */
  public static long sizeOf(@Nullable Object[] values) {
    long bytes = 0;
    for (Object value : values) {
      bytes +=
          switch (value) {
            case String text -> text.length();
            case byte[] binary -> binary.length;
            case BigDecimal number -> Math.max(Long.BYTES, number.precision() / 2);
            case List<?> elements -> sizeOf(elements.toArray());
            case null, default -> Long.BYTES;
          };
    }
    return bytes;
  }

  public static long oldestFilePosition(Change change) {
    if (change instanceof Change.Rows) {
      return Long.MAX_VALUE;
    }
    return leaves(change)
        .mapToLong(leaf ->
            leaf instanceof Change.Files files ? files.oldestFilePosition() : Long.MAX_VALUE)
        .min()
        .orElse(Long.MAX_VALUE);
  }

  public static Stream<Change> leaves(Change change) {
    return change instanceof Change.Several(List<Change> changes)
        ? changes.stream().flatMap(Changes::leaves)
        : Stream.of(change);
  }
}
