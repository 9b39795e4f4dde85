package turntable.parquet;

import static java.util.Objects.requireNonNull;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Deque;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import turntable.kernel.Restriction;
import turntable.kernel.vector.Batch;
import turntable.kernel.vector.BatchStream;
import turntable.kernel.vector.Batches;
import turntable.kernel.vector.Vector;
import turntable.kernel.vector.Vectors;
import turntable.parquet.GroupReaders.Source;
import turntable.parquet.page.Damage;
import turntable.sql.type.Types;

/**
 * Some rows and columns of one file, in the file's order. Statistics rule out row groups and pages.
 * Of the rest it reads the restricted columns first, and the others only for the rows that are
 * left. It holds one page and one dictionary of each column, until it moves on or is closed.
 */
public final class FileScan implements BatchStream {
  /** Batches of many columns have fewer rows. */
  private static final int MAX_CELLS = 1 << 17;

  private static final int CELL_BYTES = 32;

  /** Where a read failed: a position in the file, and an output, or -1 if none is to blame. */
  public record FailedAt(long row, int output) {}

  private final ParquetFile file;
  private final RangedFile bytes;
  private final Selection selection;
  private final List<Span> groups;
  private final List<Source> sources = new ArrayList<>();
  private final List<GroupReaders.Test> tests = new ArrayList<>();
  private final List<List<RowFilter>> filters = new ArrayList<>();

  /** The outputs' numbers, with the restricted ones first. */
  private final int[] order;

  private final int batchRows;
  private final Holding memory;
  private final Deque<Span> spans = new ArrayDeque<>();
  private List<ColumnReader> readers = List.of();
  private int nextGroup;
  private long groupStart;
  private long position;
  private int output = -1;
  private long rowsExamined;

  public FileScan(
      ParquetFile file, RangedFile bytes, List<Output> outputs, Selection selection, Host host) {
    this.file = file;
    this.bytes = bytes;
    this.selection = selection;
    groups = file.rowGroups();
    memory = new Holding(host);
    for (Output each : outputs) {
      FileColumn column =
          each instanceof Output.Stored stored ? file.find(stored.field(), file.columns()) : null;
      sources.add(new Source(each, column));
      filters.add(new ArrayList<>());
    }
    selection.restrictions().forEach(this::restrict);
    order =
        IntStream.concat(
                IntStream.range(0, outputs.size()).filter(i -> !filters.get(i).isEmpty()),
                IntStream.range(0, outputs.size()).filter(i -> filters.get(i).isEmpty()))
            .toArray();
    batchRows = Math.clamp(MAX_CELLS / Math.max(1, outputs.size()), 1, Batches.ROWS);
  }

  private void restrict(Restriction restriction) {
    Source source = sources.get(restriction.field());
    RowFilter filter = new RowFilter(restriction, Types.codec(source.output().type()));
    boolean hopeless =
        switch (source.output()) {
          case Output.Constant constant -> !filter.admits(constant.value());
          case Output.Stored stored ->
              source.column() == null && !filter.admits(stored.missingValue());
          case Output.Position _ -> false;
        };
    if (hopeless) {
      nextGroup = groups.size();
    } else if (!(source.output() instanceof Output.Constant)) {
      filters.get(restriction.field()).add(filter);
    }
    if (source.isFlat()) {
      tests.add(
          new GroupReaders.Test(
              restriction,
              new ColumnStatistics(file, requireNonNull(source.column()), source.output().type())));
    }
  }

  /** How many rows so far no statistics have ruled out. */
  public long rowsExamined() {
    return rowsExamined;
  }

  /** What was being read when {@link #next} threw. */
  public FailedAt failedAt() {
    return new FailedAt(position, output);
  }

  @Override
  public @Nullable Batch next() {
    return Damage.<@Nullable Batch>guarding(() -> {
      Batch batch = null;
      while (batch == null && (!spans.isEmpty() || openGroup())) {
        memory.checkCancelled();
        batch = readSome();
      }
      return batch;
    });
  }

  private boolean openGroup() {
    while (spans.isEmpty()) {
      readers = List.of();
      memory.resize(0);
      while (nextGroup < groups.size() && !isSelected(groups.get(nextGroup))) {
        nextGroup++;
      }
      if (nextGroup == groups.size()) {
        return false;
      }
      memory.checkCancelled();
      Span rows = groups.get(nextGroup);
      groupStart = rows.start();
      position = groupStart;
      GroupReaders group = new GroupReaders(file, bytes, nextGroup++, rows, memory);
      List<Span> candidates = group.candidates(selection.rows(), tests);
      if (!candidates.isEmpty()) {
        memory.reserve(Math.min(batchRows, rows.length()) * sources.size() * CELL_BYTES);
        readers = group.open(sources, candidates);
        spans.addAll(candidates);
      }
    }
    return true;
  }

  private boolean isSelected(Span group) {
    return group.end() > selection.rows().start() && group.start() < selection.rows().end();
  }

  /** Null if none of the next rows is wanted. */
  private @Nullable Batch readSome() {
    Span span = spans.removeFirst();
    long row = span.start();
    position = groupStart + row;
    int count = (int) Math.min(span.length(), batchRows);
    for (output = 0; output < readers.size(); output++) {
      count = Math.min(count, readers.get(output).rowsAtHand(row));
    }
    if (count < span.length()) {
      spans.addFirst(new Span(row + count, span.end()));
    }
    rowsExamined += count;
    Batch batch = read(row, count);
    output = -1;
    return batch;
  }

  private @Nullable Batch read(long row, int count) {
    int[] picks = undeleted(count);
    Vector[] vectors = new Vector[order.length];
    for (int step = 0; step < order.length && (picks == null || picks.length > 0); step++) {
      output = order[step];
      vectors[output] = readOutput(row, count, picks);
      for (RowFilter filter : filters.get(output)) {
        int[] kept = filter.keep(vectors[output]);
        if (kept != null) {
          for (int done = 0; done <= step; done++) {
            vectors[order[done]] = Vectors.gather(vectors[order[done]], kept, kept.length);
          }
          for (int i = 0; picks != null && i < kept.length; i++) {
            kept[i] = picks[kept[i]];
          }
          picks = kept;
        }
      }
    }
    int size = picks == null ? count : picks.length;
    return size == 0 ? null : new Batch(vectors, size);
  }

  private Vector readOutput(long row, int count, int @Nullable [] picks) {
    try {
      return readers.get(output).read(row, count, picks);
    } catch (BadValue bad) {
      position += picks == null ? bad.row() : picks[bad.row()];
      throw bad.reason();
    }
  }

  /** Offsets from the present position. Null if none of these rows is deleted. */
  private int @Nullable [] undeleted(int count) {
    BitSet all = selection.deleted();
    BitSet deleted =
        position < all.length()
            ? all.get((int) position, (int) Math.min(position + count, all.length()))
            : null;
    if (deleted == null || deleted.isEmpty()) {
      return null;
    }
    deleted.flip(0, count);
    return deleted.stream().toArray();
  }

  @Override
  public void close() {
    spans.clear();
    readers = List.of();
    nextGroup = groups.size();
    memory.resize(0);
  }
}
